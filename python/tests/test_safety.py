"""A script reads, replaces and deletes only what is its own."""

import os
import random
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

FLAKY_STAT = Path(__file__).parents[2] / "crates/cli/tests/processes/harness/flaky_stat.c"
STRANGER = 65534
SUBNET = random.randrange(255)
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it acts as another user")


@needs_root
def test_a_stranger_who_holds_the_workers_socket_is_not_taken_for_a_worker():
    address = f"logstep-test-{os.urandom(8).hex()}"
    listen = f"""if 1:
        import os, socket
        os.setuid({STRANGER})
        listener = socket.socket(socket.AF_UNIX)
        listener.bind("\\0{address}")
        listener.listen()
        print(flush=True)
        while node := listener.accept()[0]:
            node.send(bytes(4)), node.close()
    """
    with subprocess.Popen([sys.executable, "-c", listen], stdout=subprocess.PIPE) as stranger:
        stranger.stdout.readline()
        step = f"logstep python-step --serial --output=out --module=0 --tasks=1 --workers={address}"
        said = subprocess.run(step.split(), stderr=subprocess.PIPE, text=True).stderr
        stranger.kill()
    assert "another user has taken their socket" in said and not Path("out").exists()


SCRIPT = """
    with logstep.Job(sys.argv[1], state=sys.argv[2], threads=1, overwrite=True) as job:
        job.run(range(9), map=lambda n: [(n, "x" * 100)])
        assert "FAIL" not in os.environ
"""


def mode_of(path):
    return os.stat(path).st_mode & 0o7777


@pytest.fixture
def elsewhere():
    """A folder on another file system."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        yield Path(folder)


@pytest.mark.parametrize(
    "spoil, refusal",
    [
        pytest.param(f"chown {STRANGER} state", "belongs to another account", marks=needs_root),
        ("chmod g+w state", "can write in"),
        ("mv state theirs && ln -s theirs state", "is a link"),
        ("rm -r state/script", "script/id is missing"),
        ("rm -r state/script state/witnesses", "neither empty nor"),
    ],
)
def test_no_step_is_taken_from_a_state_folder_that_is_not_the_users_own(run, spoil, refusal):
    script = SCRIPT.replace("overwrite=True", "")
    run(script, "out", "state")
    subprocess.run(f"rm -r out && {spoil}", shell=True, check=True)
    said = run(script, "out", "state", status=1)
    assert refusal in said and "reused" not in said


@pytest.mark.parametrize("paths", [("out", "out/state"), ("state/out", "state")])
def test_the_output_and_the_state_folder_do_not_lie_within_each_other(run, paths):
    assert "lies inside" in run(SCRIPT, *paths, status=1)


def test_a_planted_grave_deletes_nothing(run, elsewhere):
    Path("thesis").touch()
    Path("state").mkdir()
    for grave in elsewhere / ".out.replaced/1", Path("state/replaced/1"):
        if "state" in grave.parts:
            run(SCRIPT, "out", "state")
        grave.mkdir(parents=True)
        (grave / "checksums.tsv").write_text(f"0\t0\t{os.getcwd()}/thesis\n")
    for _ in range(2):
        run(SCRIPT, "out", "state")
        run(SCRIPT, elsewhere / "out", "other")
    assert Path("thesis").exists() and not list(elsewhere.glob(".*/*/part-*"))


def test_the_output_of_another_job_and_a_copy_of_its_own_are_not_replaced(run):
    run(SCRIPT, "theirs", "their-state")
    run(SCRIPT, "out", "state")
    shutil.copytree("out", "copy")
    for other in "theirs", "copy":
        assert "is not this job's output" in run(SCRIPT, other, "state", status=1)


def test_saved_work_is_private_and_an_output_keeps_the_access_of_the_folder_before_it(run):
    run("    os.umask(0o002)" + SCRIPT, "out", "state")
    assert (mode_of("state"), mode_of("out")) == (0o700, 0o775)
    os.mkdir("empty")
    group = STRANGER if os.geteuid() == 0 else os.getegid()
    for output, state in ("out", "state"), ("empty", "other"):
        os.chown(output, -1, group)
        os.chmod(output, 0o2750)
        run(SCRIPT, output, state)
        assert (mode_of(output), os.stat(output).st_gid) == (0o2750, group)


def test_a_damaged_step_is_not_published(run, monkeypatch):
    # As if the damage had come after the resume's check.
    script = "    logstep.Result._look_for_damage = lambda _: None" + SCRIPT
    monkeypatch.setenv("FAIL", "1")
    run(script, "out", "state", status=1)
    monkeypatch.delenv("FAIL")
    part = Path("state/step-1/part-00000")
    part.write_bytes(part.read_bytes().replace(b"x", b"y", 1))
    assert "has been damaged" in run(script, "out", "state", status=1)
    assert sorted(os.listdir()) == ["job.py", "state"]
    os.system("rm -r state/step-1 state/step-1.state")
    run(script, "out", "state")


def test_an_error_of_storage_is_not_taken_for_a_missing_input(run, monkeypatch):
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "flaky.so", FLAKY_STAT], check=True)
    script = """
        with logstep.Job("out", threads=1, overwrite=True) as job:
            job.run(["in/flaky"], map=lambda path: [(0, open(path).read())])
            sys.exit(3)
    """
    os.mkdir("in")
    Path("in/flaky").touch()
    run(script, status=3)
    monkeypatch.setenv("LD_PRELOAD", os.path.abspath("flaky.so"))
    said = run(script, status=1)
    assert "Input/output error" in said and "discards" not in said
    monkeypatch.delenv("LD_PRELOAD")
    assert "step 1 is reused" in run(script, status=3)


def test_a_script_does_not_go_on_in_a_state_folder_that_has_been_replaced(run):
    script = """
        with logstep.Job("out", threads=1) as job:
            job.run([(0, 0)])
            os.rename("out.state", "aside"), os.mkdir("out.state")
            job.run([(0, 0)])
    """
    assert "no longer the state folder" in run(script, status=1) and not os.listdir("out.state")


def test_a_host_with_a_wrong_mount_in_the_state_folder_publishes_nothing(run, elsewhere):
    Path("state").mkdir(0o700)
    Path("state/runs").symlink_to(elsewhere)
    assert "check this host's mount" in run(SCRIPT, "out", "state", status=1)
    assert not Path("out").exists()


@pytest.mark.parametrize("is_apart", [False, True])
def test_a_host_does_not_publish_in_a_folder_that_it_alone_sees(run, elsewhere, is_apart):
    script = f"""
        logstep._output._VOTE_SECONDS = 0.1
        hosts = [f"127.5.{random.randrange(255)}.{{n}}" for n in (1, 2)]
        cluster = dict(threads=1, hosts=hosts, host_index=sys.argv[2], start_wait="1s")
        with logstep.Job(sys.argv[1], state="state", **cluster) as job: job.run([(0, 0)])
    """
    shared = elsewhere / "shared" if is_apart else Path("shared")
    run(script, shared / "out", "0")
    assert "sees another folder" in run(script, elsewhere / "private/out", "1", status=1)
    assert os.listdir(shared) == ["out"] and not os.listdir(elsewhere / "private")


def all_but_one_die(run, outputs, status):
    """Each host has its own path for the output, as if it had other mounts. The last survives."""
    script = f"""
        logstep._output._VOTE_SECONDS = 0.1
        hosts = [f"127.7.{SUBNET}.{{n + 1}}" for n in range({len(outputs)})]
        cluster = dict(threads=1, hosts=hosts, host_index=sys.argv[2], start_wait="1s")
        with logstep.Job(sys.argv[1], state="state", **cluster) as job:
            job.run([(0, 0)])
            if int(sys.argv[2]) < len(hosts) - 1: os.kill(os.getpid(), 9)
    """
    for index, output in enumerate(outputs):
        said = run(script, output, str(index), status=-9 if index < len(outputs) - 1 else status)
    return said


@pytest.mark.parametrize("is_private", [True, False], ids=["own disk", "bare mount point"])
def test_a_lone_survivor_does_not_publish_in_a_folder_that_it_alone_sees(
    run, elsewhere, is_private
):
    sound, wrong = (Path("shared/out"), elsewhere / "out")[:: 1 if is_private else -1]
    assert "sees another folder" in all_but_one_die(run, [sound, wrong], 1) and not wrong.exists()
    # Its mount has been mended.
    all_but_one_die(run, [sound, sound], 0)
    assert os.listdir(sound.parent) == ["out"]


def test_a_lone_survivor_publishes_where_most_of_the_dead_would_have(run, elsewhere):
    sound = elsewhere / "shared/out"
    all_but_one_die(run, [elsewhere / "private/out", sound, sound], 0)
    assert os.listdir(sound.parent) == ["out"]


def test_a_host_that_sees_another_state_folder_leaves_nothing_beside_the_output(run, elsewhere):
    script = f"""
        hosts = [f"127.9.{SUBNET}.{{n}}" for n in (1, 2)]
        cluster = dict(threads=1, hosts=hosts, host_index=0, start_wait="1s")
        with logstep.Job("out", state=sys.argv[1], **cluster) as job:
            if sys.argv[1] != "state": os.kill(os.getpid(), 9)
            job.run([(0, 0)])
    """
    run(script, elsewhere / "state", status=-9)
    run(script, "state")
    assert sorted(os.listdir()) == ["job.py", "out", "state"]


def test_hosts_publish_together_on_another_file_system(start, elsewhere):
    script = f"""
        hosts = [f"127.6.{random.randrange(255)}.{{n}}" for n in (1, 2, 3)]
        cluster = dict(threads=1, hosts=hosts, host_index=sys.argv[2])
        with logstep.Job(sys.argv[1], state="state", **cluster) as job: job.run([(0, 0)])
    """
    hosts = [start(script, elsewhere / "out", index) for index in "012"]
    assert [it.wait(120) for it in hosts] == [0, 0, 0] and os.listdir(elsewhere) == ["out"]


@pytest.mark.parametrize("umask", ["0o002", "0o022"])
def test_the_output_and_the_saved_step_cannot_be_changed_through_each_other(run, umask):
    run(f"os.umask({umask})\nwith logstep.Job('out') as job: job.run([(0, 0)])")
    assert [it.stat().st_nlink for it in Path("out").iterdir()] == [1, 1, 1]
    assert mode_of("out/part-00000") == 0o666 & ~int(umask, 8)


@pytest.mark.parametrize("files", [["runs/events"], ["runs/events", "published"], ["runs"]])
def test_a_folder_is_not_taken_for_a_state_folder_because_it_has_runs(run, files):
    for name in files:
        Path("mine", name).parent.mkdir(parents=True, exist_ok=True)
        Path("mine", name).touch()
    before = sorted(Path("mine").rglob("*"))
    script = "with logstep.Job('out', state='mine') as job: job.run([(0, 0)])"
    assert "neither empty nor" in run(script, status=1)
    assert sorted(Path("mine").rglob("*")) == before


@pytest.mark.parametrize("action", ["signal.SIG_IGN", "reap"])
def test_a_failure_is_noticed_whatever_the_script_does_with_sigchld(run, action):
    script = f"""
        import contextlib, signal
        def reap(*_):
            with contextlib.suppress(ChildProcessError):
                while os.waitpid(-1, os.WNOHANG)[0]: pass
        signal.signal(signal.SIGCHLD, {action})
        def action():
            # Only its bit, since the C library takes a signal of its own with the first thread.
            masks = [it.split() for it in open("/proc/self/status") if it[:6] in ("SigIgn", "SigCgt")]
            return [int(mask, 16) >> (signal.SIGCHLD - 1) & 1 for _, mask in masks]
        before = action()
        with logstep.Job("out", state=sys.argv[1]) as job:
            job.run([int(sys.argv[2])], map=lambda n: [(n, 1 / n)])
        assert before == action()
    """
    assert "JobAborted" in run(script, "out/state", "1", status=1) and not os.path.exists("out")
    assert "ZeroDivisionError" in run(script, "one", "0", status=1)
    run(script, "two", "1")


def test_and_its_handler_is_not_called_for_nothing(run):
    run("""
        import signal
        def reap(*_): os.wait()
        signal.signal(signal.SIGCHLD, reap)
        logstep.Job("out").is_first_host
    """)


def test_a_disk_with_no_room_for_that_copy_is_named_and_costs_no_step(run):
    script = """
        def fill(event, _):
            if event == "shutil.copyfile" and not os.path.exists("room"): raise OSError(28, "full")
        sys.addaudithook(fill)
        with logstep.Job("out") as job: job.run([(0, 0)])
    """
    assert "full: make room" in run(script, status=1)
    assert sorted(os.listdir()) == ["job.py", "out.state"]
    Path("room").touch()
    assert "step 1 is reused" in run(script)


SWAP = """
    def swap():
        if not os.path.exists("real"):
            os.system("mv out.state real; cp -a real out.state; chown 65534 out.state")
    with logstep.Job("out", threads=1) as job:
        first = job.run([(0, "secret")])
        {then}
"""


@needs_root
@pytest.mark.parametrize("use", ["print(list(first))", "job.run([(0, 0)])"])
def test_a_folder_that_takes_the_place_of_the_state_folder_is_neither_read_nor_written(run, use):
    said = run(SWAP.format(then=f"swap(); {use}"), status=1)
    assert "another account's" in said and "'secret'" not in said
    assert not os.path.exists("out.state/step-2")


@needs_root
def test_nor_if_it_comes_just_as_a_step_is_launched(run):
    hook = "logstep._engine._start = lambda it, real=logstep._engine._start: swap() or real(it)"
    run(SWAP.format(then=f"{hook}; list(job.run([(0, 0)]))"), status=1)
    assert not list(Path("out.state").glob("step-2")) + list(Path("out.state").glob("step-2.state/*"))


@needs_root
def test_the_stub_that_glusterfs_shows_of_a_new_record_is_no_damage(run):
    script = """
        from pathlib import Path
        Path("record").touch(0o1000), Path("whole").write_text("7")
        time.sleep = lambda _: os.replace("whole", "record")
        print(logstep._storage.recall(Path("record")))
    """
    assert run(script).startswith("7\n")
