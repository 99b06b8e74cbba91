"""`overwrite=True`, under kills and with hosts that are late or paused."""

import os
import random
import shutil
import signal
import subprocess
import sys
from itertools import count
import time
from pathlib import Path
from textwrap import dedent

import logstep
import pytest
from conftest import FIRST_LINES
from test_faults import await_true, ran

TRIPWIRE = Path(__file__).parents[2] / "crates/cli/tests/processes/harness/tripwire.c"
SCRIPT = """
    def step(name, function):
        def mapper(pair):
            open("ran", "a").write(name + "\\n")
            yield 0, function(pair[1])
        return mapper
    cluster = dict(argument.split("=") for argument in sys.argv[1:])
    with logstep.Job("out", threads=1, overwrite=True, **cluster) as job:
        pairs = job.run([(0, 1)], map=step("first", lambda n: n + 1))
        pairs = job.run(pairs, map=step("second", lambda n: n * 10))
        pairs = job.run(pairs, map=step("third", lambda n: n + 3))
        assert "FAIL" not in os.environ
        if os.environ.pop("PAUSE", None):
            open("paused", "w")
            os.kill(os.getpid(), 19)
    print(job.is_first_host)
"""
EDITED = SCRIPT.replace("n * 10", "n * 20")


def output():
    return list(logstep.read("out"))[0][1] if os.path.exists("out") else None


def ran_since():
    steps = ran()
    Path("ran").unlink(missing_ok=True)
    return steps


def status():
    return os.popen("logstep status out --json").read()


def test_an_edit_to_an_unfinished_job_keeps_the_steps_before_it(run, monkeypatch):
    monkeypatch.setenv("FAIL", "1")
    run(SCRIPT, status=1)
    assert "discards" not in run(SCRIPT, status=1) and ran_since() == ["first", "second", "third"]
    assert "step 2 no longer holds, since its `map` changed" in run(EDITED, status=1)
    assert ran_since() == ["second", "third"]
    monkeypatch.delenv("FAIL")
    run(EDITED)
    assert (ran_since(), output()) == ([], 43)


def test_a_finished_job_is_run_again_and_that_run_resumes(run, monkeypatch):
    script = SCRIPT.replace("n + 1", "n + os.path.exists('signs')")
    run(script)
    Path("signs").touch()
    assert (ran_since(), output()) == (["first", "second", "third"], 13)
    said = run(script.replace("overwrite=True", "overwrite=False"))
    assert "is the output of an earlier run" in said and not ran()
    monkeypatch.setenv("FAIL", "1")
    run(script, status=1)
    assert (ran_since(), output()) == (["first", "second", "third"], 13)
    monkeypatch.delenv("FAIL")
    run(script)
    assert (ran_since(), output()) == ([], 23)


def test_an_output_that_has_been_restored_from_a_backup_is_replaced_again(run):
    run(SCRIPT)
    os.system("cp -a out backup")
    run(EDITED)
    os.system("rm -r out; cp -a backup out")
    run(EDITED)
    assert output() == 43


def test_an_output_that_has_lost_a_part_is_replaced_but_not_with_the_users_files(run):
    run(SCRIPT)
    ran_since()
    os.remove("out/part-00000")
    assert '"state":"failed"' in status()
    for name in "notes", ".notes":
        Path("out", name).touch()
        assert f"did not write {name}" in run(SCRIPT, status=1) and not ran()
        Path("out", name).unlink()
    run(SCRIPT)
    assert output() == 23 and '"state":"complete"' in status()
    assert not list(Path("out.state/replaced").glob("*/part-*"))


def test_a_kill_at_any_step_of_replacing_the_output_leaves_the_old_or_none_or_the_new(
    run, monkeypatch
):
    """The steps are the engine's, whose tests kill it likewise. So they are saved beforehand."""
    shorter = "\n".join(line for line in SCRIPT.splitlines() if "third" not in line)
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "trip.so", TRIPWIRE], check=True)
    # The watcher's signs of life come by the clock, so they must not be counted.
    apart = '[ "$1" = python-script ] && unset LD_PRELOAD && apart=setsid'
    Path("bin").mkdir(), Path("signs").mkdir()
    Path("bin/logstep").write_text(f'#!/bin/sh\n{apart}\nexec $apart {shutil.which("logstep")} "$@"')
    Path("bin/logstep").chmod(0o755)
    monkeypatch.setenv("PATH", os.path.abspath("bin"), prepend=":")
    run(SCRIPT)
    os.chmod("out", 0o710)
    with monkeypatch.context() as patch:
        patch.setenv("FAIL", "1")
        run(shorter, status=1)
    subprocess.run("mkdir saved && cp -a out out.state saved", shell=True, check=True)
    seen = set()
    ran_since()
    for step in count(1):
        subprocess.run("rm -r out out.state && cp -a saved/* .", shell=True, check=True)
        Path("job.py").write_text(FIRST_LINES + dedent(shorter))
        trip = f"TRIP_FILE=signs/changes{step} TRIP_SIGN=signs/tripped TRIP_AT={step} TRIP_SIGNAL=9"
        command = ["env", "LD_PRELOAD=./trip.so", *trip.split(), sys.executable, "job.py"]
        ended = subprocess.run(command, start_new_session=True, capture_output=True).returncode
        seen.add(output())
        # Once the new one is there, overwrite=True would run the job again.
        run(shorter.replace("overwrite=True", f"overwrite={output() != 20}"))
        assert output() == 20 and os.stat("out").st_mode & 0o777 == 0o710
        assert not list(Path("out.state/replaced").glob("*/part-*"))
        assert not list(Path().glob(".out.*"))
        if ended != -signal.SIGKILL:
            break
    assert (ended, seen, ran()) == (0, {23, None, 20}, [])


def test_a_script_that_was_paused_does_not_undo_a_later_one(start, run, monkeypatch):
    run(SCRIPT.replace("n * 10", "n * 5"))
    monkeypatch.setenv("PAUSE", "1")
    paused = start(SCRIPT.replace("n + 3", "n + 4").replace("n * 10", "n * 5"))
    await_true(lambda: os.path.exists("paused"))
    await_true(has_no_beat)
    monkeypatch.delenv("PAUSE")
    assert "is still running" in run(EDITED, status=1)
    # As if its machine were out of reach.
    os.system("rm -r out.state/lead/*/doors")
    run(EDITED)
    paused.send_signal(signal.SIGCONT)
    assert (paused.wait(60), output()) == (1, 43)


# The second step reads what the first has written. The script that has "a" waits for `go`.
TWO_AT_ONCE = """
    def wait(place):
        if sys.argv[1] == "a" and place == os.environ["PAUSE"]:
            open("ran", "a").write("waits")
            while not os.path.exists("go"): time.sleep(0.01)
    def make(n):
        with open(logstep.out() / f"part{n}", "w") as part: part.write(sys.argv[1])
        yield n, n
    def use(n):
        n and wait("in a step")
        yield n, open(made.files / f"part{n}").read()
    with logstep.Job("out", threads=1, overwrite=True) as job:
        made = job.run([0, 1], map=make)
        if sys.argv[1] == "b": sys.exit(3)
        wait("between steps")
        job.run([0, 1], map=use)
"""


@pytest.mark.parametrize("place", ["in a step", "between steps"])
def test_the_earlier_steps_of_a_script_that_is_running_are_left_alone(start, run, monkeypatch, place):
    monkeypatch.setenv("PAUSE", place)
    first = start(TWO_AT_ONCE, "a")
    await_true(ran)
    assert "is still running" in run(TWO_AT_ONCE, "b", status=1)
    Path("go").touch()
    assert first.wait(120) == 0 and list(logstep.read("out")) == [(0, "a"), (1, "a")]


def has_no_beat():
    """A script's last beat comes just after it has been paused."""

    def beats():
        return [it.read_bytes() for it in sorted(Path("out.state/lead").glob("*/beat"))]

    before = beats()
    time.sleep(2)
    return beats() == before


@pytest.mark.parametrize("is_paused", [False, True])
def test_nor_does_a_new_run_spoil_a_script_that_adds_a_step_to_a_finished_job(
    start, run, monkeypatch, is_paused
):
    script = TWO_AT_ONCE.replace("overwrite=True", "overwrite=sys.argv[1] == 'b'")
    monkeypatch.setenv("PAUSE", "nowhere")
    run(script.replace("job.run([0, 1], map=use)", "pass"), "a")
    shutil.rmtree("out")
    monkeypatch.setenv("PAUSE", "between steps")
    first = start(script, "a")
    await_true(ran)
    first.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)
    if is_paused:
        await_true(has_no_beat)
    assert "is still running" in run(script, "b", status=1)
    first.send_signal(signal.SIGCONT), Path("go").touch()
    assert (first.wait(120), output()) == (0, "a")


def test_hosts_overwrite_together_and_never_alone(start):
    hosts = "hosts=" + ",".join(f"127.2.{os.getpid() % 255}.{n}" for n in (1, 2))
    options = hosts, f"port={random.randrange(22000, 24000)}"
    for script, answer in [(SCRIPT, 23), (EDITED, 43)] * 3:
        both = [start(script, *options, "start_wait=60s", f"host_index={it}") for it in (0, 1)]
        assert [it.communicate(timeout=120)[0] for it in both] == ["True\n", "False\n"]
        assert output() == answer
    ran_since()
    late = start(SCRIPT, *options, "start_wait=3s", "host_index=1")
    assert "would discard" in late.communicate(timeout=120)[1]
    assert (ran(), output()) == ([], 43)


def test_a_host_that_is_late_at_its_own_launch_does_not_start_the_work_again(start):
    hosts = "hosts=" + ",".join(f"127.3.{os.getpid() % 255}.{n}" for n in (1, 2))
    options = hosts, f"port={random.randrange(22000, 24000)}", "start_wait=1s"
    for index in 0, 1:
        script = start(SCRIPT, *options, f"host_index={index}")
        said = script.communicate(timeout=120)[1]
        assert script.returncode == 0, said
    assert "come late" in said and ran_since() == ["first", "second", "third"]
    both = [start(SCRIPT, *options[:2], f"host_index={index}") for index in (0, 1)]
    assert [it.wait(120) for it in both] == [0, 0] and set(ran()) == {"first", "second", "third"}


def test_steps_are_kept_that_were_saved_after_a_kill_at_the_very_end_of_a_run(start, monkeypatch):
    subnet = f"127.5.{random.randrange(256)}"

    def launch(script, second_host):
        options = f"hosts={subnet}.1,{subnet}.{second_host}", "start_wait=60s"
        for host in [start(script, *options, f"host_index={it}") for it in (0, 1)]:
            host.communicate(timeout=120)
        return ran_since()

    # Each host dies at its first look at the output that is in place.
    kill = """
    sys.addaudithook(
        lambda event, it: event == "open"
        and str(it[0]).endswith("out/index.json")
        and os.path.exists(it[0])
        and os.kill(os.getpid(), 9)
    )"""
    launch(kill + SCRIPT, 2)
    assert output() == 23 and not os.path.exists("out.state/script/1.finished")
    monkeypatch.setenv("FAIL", "1")
    assert set(launch(EDITED, 2)) == {"first", "second", "third"}
    assert launch(EDITED, 3) == []


def test_a_finished_job_still_knows_its_output_once_the_state_folder_has_been_moved(run):
    run(SCRIPT)
    os.renames("out.state", "disk/state")
    run(EDITED, "state=disk/state")
    assert output() == 43


def test_a_script_that_is_paused_as_it_buries_the_old_output_puts_back_another_folder(run):
    run(SCRIPT)
    swap = """
    def swap(event, paths):
        if event == "os.rename" and "/replaced/" in str(paths[1]) and not os.path.exists("old"):
            os.system("mv out old; mkdir out; touch out/theirs")
    sys.addaudithook(swap)"""
    assert "out is not this job's output" in run(swap + EDITED, status=1)
    assert os.listdir("out") == ["theirs"]
    os.rename("out", "theirs"), ran_since(), run(swap + EDITED)
    assert (ran_since(), output()) == ([], 43)


def test_a_step_that_was_killed_before_its_clean_up_is_tidied_by_the_next_launch(run):
    script = """
        def keep(_, values):
            os.system("mkdir -p kept; cp -a out.state/step-1.state/runs kept")
            return values
        with logstep.Job("out", threads=1, keep_going=True, host_path=["go", "kept"]) as job:
            job.run([0, 1], map=lambda n: [(n, n and os.stat("go").st_size)], reduce=keep)
    """
    run(script, status=1), Path("go").touch(), run(script)
    # As if the clean-up had not happened.
    os.system("cp -a kept/runs out.state/step-1.state")
    assert list(Path("out.state").rglob("*.pack"))
    run(script)
    assert not list(Path("out.state").rglob("*.pack"))


@pytest.mark.parametrize(
    "step",
    [
        "logstep.read('out')",
        "[0], map=lambda _: logstep.read('link')",
        "[0], map=lambda _: old, reduce=lambda key, values: 1",
        "['out/part-00000'], map=lambda path: [(0, open(path, 'rb').read())]",
        "[0], map=lambda _: [(0, os.system('cat out/part-* >/dev/null'))]",
        "[0], map=lambda _: [(0, os.system('ls -l link >/dev/null'))]",
        "os.chmod('link', 0o770) or [0], map=lambda _: [(0, open('out/part-00000', 'rb').read())]",
    ],
)
def test_an_input_in_the_old_output_is_refused(run, step):
    run(SCRIPT)
    os.symlink("out", "link")
    script = f"""
        old = logstep.read("out")
        with logstep.Job("out", threads=1, overwrite=True) as job:
            job.run({step})
    """
    assert "would delete the input" in run(script, status=1)
    assert output() == 23
    os.system("cp -al out copy; ln -sfn copy link")
    for before in "'", 'read("', " ":
        script = script.replace(f"{before}out", f"{before}copy")
    run(script)


def test_the_remedy_for_steps_that_a_serial_run_has_left_works(run):
    run(SCRIPT.replace("threads=1", "serial=True"))
    assert "remove the folders of this and all later steps" in run(EDITED, status=1)
    os.system("rm -r out.state/step-*")
    run(EDITED)
    assert output() == 43


class Deleted(Exception):
    pass


def test_so_is_an_old_output_that_was_read_before_the_step(run, start):
    run(SCRIPT)
    script = """
        old = list(logstep.read("out"))
        with logstep.Job("out", threads=1, overwrite=True) as job:
            job.run(old, map=lambda pair: [(0, pair[1] + 1)])
    """
    start(script).communicate(timeout=120)
    if output() != 23:
        raise Deleted


def test_a_rerun_notices_a_moved_output_though_its_client_keeps_the_name(run, monkeypatch):
    client = TRIPWIRE.with_name("cached_names.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "client.so", client, "-ldl"], check=True)
    script = """
        with logstep.Job("results/out", threads=1) as job:
            job.run([(1, 1)])
    """
    os.mkdir("results")
    run(script)
    os.rename("results/out", "results/old")
    monkeypatch.setenv("LD_PRELOAD", os.path.abspath("client.so"))
    run(script)
    assert list(logstep.read("results/out")) == [(1, 1)]


class Mistaken(Exception):
    pass


def test_a_command_may_have_the_outputs_name_as_a_mere_word(run, start):
    script = """
        with logstep.Job("out", threads=1, overwrite=True) as job:
            job.run([0], map=lambda _: [(0, os.system("echo look out"))])
    """
    run(script)
    if "would delete the input" in start(script).communicate(timeout=120)[1]:
        raise Mistaken


# Task 0 of the last step is saved, and task 1 fails until it may go on.
UNDONE = """
    def note(n):
        assert n == 0 or os.path.exists("go")
        print(n, file=open("ran", "a"))
        yield n, os.environ["BUILD"]
    with logstep.Job("out", threads=1, keep_going=True, overwrite="--overwrite" in sys.argv) as job:
        {first}
        job.run([0, 1], map=note)
"""


@pytest.mark.parametrize(
    "first",
    [
        "",
        "job.run([(0, 0)])",
        "job.run(job.run([(0, 0)]))",
        "job.run([0], map=lambda n: [(n, open(logstep.out() / 'made', 'w').write(os.environ['BUILD']))])",
    ],
)
def test_undo_brings_back_a_scripts_work_and_its_environment(run, monkeypatch, first):
    script = UNDONE.format(first=first)
    monkeypatch.setenv("BUILD", "old"), run(script, status=1)
    monkeypatch.setenv("BUILD", "new"), run(script, "--overwrite", status=1)
    subprocess.run(["logstep", "undo", "out"], check=True)
    monkeypatch.setenv("BUILD", "old"), Path("go").touch(), ran_since()
    run(script)
    assert list(logstep.read("out")) == [(0, "old"), (1, "old")] and ran() == ["1"]


def test_undo_brings_back_a_step_though_no_later_one_has_begun(run):
    script = """
        with logstep.Job("out", threads=1, overwrite="--overwrite" in sys.argv) as job:
            job.run([(0, "old")])
            if not os.path.exists("go"): sys.exit(3)
    """
    run(script, status=3), run(script.replace("old", "new"), "--overwrite", status=3)
    subprocess.run(["logstep", "undo", "out"], check=True), Path("go").touch()
    assert "step 1 is reused" in run(script) and list(logstep.read("out")) == [(0, "old")]
    assert not os.path.exists("out.state/superseded")
    run(script.replace("old", "new"), "--overwrite")
    assert list(logstep.read("out")) == [(0, "new")]


def test_and_an_environment_though_no_step_has_been_done_again(run, monkeypatch):
    script = """
        if "--overwrite" in sys.argv: logstep._engine._start = lambda _: sys.exit(75)
        with logstep.Job("out", threads=1, overwrite="--overwrite" in sys.argv) as job:
            job.run([0], map=lambda n: [(n, open(logstep.out() / "made", "w").write(os.environ["BUILD"]))])
            if not os.path.exists("go"): sys.exit(3)
    """
    monkeypatch.setenv("BUILD", "old"), run(script, status=3)
    monkeypatch.setenv("BUILD", "new"), run(script, "--overwrite", status=75)
    subprocess.run(["logstep", "undo", "out"], check=True), Path("go").touch()
    monkeypatch.setenv("BUILD", "old")
    assert "step 1 is reused" in run(script)
