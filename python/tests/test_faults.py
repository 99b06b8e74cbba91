"""Exceptions, crashes, stops and resumes."""

import os
import random
import shutil
import signal
import time
from pathlib import Path

import logstep
import pytest


class GaveUp(Exception):
    """A script has failed on a fault that a job should survive."""


# The second step's tasks from 20 on wait for the file `go`.
TWO_STEPS = """
    OFFSETS = {"a", "b", "c"}
    def helper(n):
        return n + len(OFFSETS)
    def first(n):
        open("ran", "a").write(f"first {n}\\n")
        yield n, helper(n)
    def second(pair):
        open("ran", "a").write(f"second {pair[0]}\\n")
        while pair[0] >= 20 and not os.path.exists("go"):
            time.sleep(0.01)
        yield pair[0] % 3, pair[1]
    cluster = dict(argument.split("=") for argument in sys.argv[1:])
    with logstep.Job("out", nodes=2, threads=1, **cluster) as job:
        print(list(job.run(job.run(range(40), map=first), map=second, reduce=lambda _, v: sum(v))))
"""
ANSWER = "[(0, 315), (1, 286), (2, 299)]\n"


def ran():
    return Path("ran").read_text().splitlines() if os.path.exists("ran") else []


def await_true(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.01)


def await_waiting_task():
    await_true(lambda: any(f"second {n}" in ran() for n in range(20, 40)))


def processes_in_this_folder():
    def is_here(process):
        try:
            return os.readlink(process / "cwd") == os.getcwd()
        except OSError:
            return False

    return [
        it for it in Path("/proc").glob("[0-9]*") if is_here(it) and int(it.name) != os.getpid()
    ]


@pytest.mark.parametrize("stop, status", [(signal.SIGINT, 75), (signal.SIGKILL, -9)])
def test_a_stopped_script_leaves_no_process_and_goes_on_after_its_last_step(
    start, run, stop, status
):
    script = start(TWO_STEPS)
    await_waiting_task()
    script.send_signal(stop)
    assert script.wait(60) == status and not os.path.exists("out")
    await_true(lambda: not processes_in_this_folder())
    Path("go").touch()
    assert run(TWO_STEPS).startswith(ANSWER)
    assert ran().count("first 7") == 1


# The first attempt's program stops after one line, until it is ended.
READS_A_PROGRAM = """
    import subprocess
    def count(_):
        command = "echo; mkdir once && exec sleep 600; echo"
        program = subprocess.Popen(["sh", "-c", command], stdout=subprocess.PIPE)
        os.makedirs(f"pids/{os.getpid()} {program.pid}")
        yield 0, len(program.stdout.readlines())
        open("returned", "w").close()
        while os.path.exists("hold"): time.sleep(0.01)
    with logstep.Job("out", threads=1) as job:
        print(list(job.run([0], map=count)))
"""


def worker_and_program():
    await_true(lambda: os.path.exists("once") and list(Path().glob("pids/*")))
    return map(int, os.listdir("pids")[0].split())


def test_a_call_does_not_count_if_a_signal_to_stop_may_have_cut_its_program_short(start):
    script = start(READS_A_PROGRAM)
    for process in worker_and_program():
        os.kill(process, signal.SIGTERM)
    assert script.communicate(timeout=120)[0] == "[(0, 2)]\n"


def test_nor_if_the_program_is_the_first_to_get_that_signal(start, run):
    Path("hold").touch()
    script = start(READS_A_PROGRAM)
    worker, program = worker_and_program()
    os.kill(program, signal.SIGTERM)
    await_true(lambda: os.path.exists("returned"))
    os.kill(worker, signal.SIGTERM)
    script.terminate()
    assert script.wait(120) == 75
    os.remove("hold")
    assert run(READS_A_PROGRAM).startswith("[(0, 2)]")


def test_nor_if_it_gets_it_long_before_the_worker(start):
    script = start(READS_A_PROGRAM)
    os.kill([*worker_and_program()][1], signal.SIGTERM)
    assert script.communicate(timeout=120)[0] == "[(0, 2)]\n"


def test_two_hosts_run_one_script_and_one_finishes_it_alone(start):
    hosts = "hosts=" + ",".join(
        f"127.{random.randrange(1, 255)}.{os.getpid() % 255}.{n}" for n in (1, 2)
    )
    first, second = (start(TWO_STEPS, hosts, f"host_index={index}") for index in (0, 1))
    await_waiting_task()
    first.kill()
    Path("go").touch()
    assert second.communicate(timeout=120)[0] == ANSWER
    assert ran().count("first 7") == 1


@pytest.mark.parametrize(
    "old, new, named",
    [
        ("n + len", "n - len", "`map` changed (helper)"),
        ('"c"', '"d"', "`map` changed (OFFSETS)"),
        ("sum(v)", "max(v)", "`reduce` changed"),
        ("40", "41", "`tasks` changed"),
    ],
)
def test_a_change_is_refused_by_name_but_a_comment_is_no_change(run, old, new, named):
    Path("go").touch()
    run(TWO_STEPS)
    Path("ran").unlink()
    reused = [
        f"logstep: step {n} is reused from {os.getcwd()}/out.state/step-{n}\n" for n in (1, 2)
    ]
    said, _, last = run("    # A comment.\n" + TWO_STEPS).partition("logstep: warning: ")
    assert said == ANSWER + "".join(reused) and not ran()
    assert "is the output of an earlier run" in last and last.count("\n") == 1
    assert f"its {named}" in run(TWO_STEPS.replace(old, new), status=1)


def test_a_changed_file_among_the_tasks_is_refused(run):
    script = """
        with logstep.Job("out", threads=1) as job:
            job.run(["data"], map=lambda path: [(open(path).read(), 1)])
    """
    Path("data").write_text("old")
    run(script)
    Path("data").write_text("newer")
    assert "its `map` changed (data)" in run(script, status=1)


def test_an_exception_comes_back_with_its_traceback_and_its_task(run):
    script = """
        def invert(n):
            yield n, 1 / (n - 107)
        with logstep.Job("out", nodes=2, threads=1) as job:
            job.run(range(100, 110), map=invert)
    """
    said = run(script, status=1)
    for words in ["JobFailed", "task 7", "map of 107", "in invert", "ZeroDivisionError"]:
        assert words in said
    assert not os.path.exists("out")


def test_a_worker_that_dies_costs_one_attempt(run):
    script = """
        def fragile(n):
            yield 0, n
            if n == 3 and not os.path.exists("died"):
                open("died", "w")
                os.kill(os.getpid(), 9)
        with logstep.Job("out", nodes=2, threads=1) as job:
            print(list(job.run(range(5), map=fragile, reduce=lambda _, values: values)))
    """
    assert run(script).startswith("[(0, [0, 1, 2, 3, 4])]\n")


def test_the_steps_after_a_host_has_died_go_on_without_it(start):
    script = """
        hosts = [f"127.0.{sys.argv[1]}.{n}" for n in (1, 2)]
        with logstep.Job("out", threads=1, hosts=hosts, host_index=sys.argv[2]) as job:
            pairs = [(0, 0)]
            for _ in range(3):
                pairs = job.run(pairs, map=lambda pair: [(0, pair[1] + 1)])
                if sys.argv[2] == "0":
                    os._exit(1)
            print(list(pairs))
    """
    subnet = str(random.randrange(1, 255))
    _, survivor = start(script, subnet, "0"), start(script, subnet, "1")
    assert survivor.communicate(timeout=120)[0] == "[(0, 3)]\n"


def test_a_script_is_not_complete_when_only_its_latest_step_is(run):
    script = """
        with logstep.Job("out", threads=1) as job:
            job.run([(1, 1)])
            if os.path.exists("stop"): sys.exit(3)
    """
    Path("stop").touch()
    run(script, status=3)
    assert '"state":"stopped"' in os.popen("logstep status out.state --json").read()
    Path("stop").unlink()
    run(script)
    assert '"state":"complete"' in os.popen("logstep status out.state --json").read()


def test_no_step_waits_for_a_host_that_the_step_before_ended_without(start):
    script = """
        hosts = [f"127.1.{sys.argv[1]}.{n}" for n in (1, 2, 3)]
        def die_on_first_host(n):
            while not os.path.exists("dying"):
                if os.environ["HOST"] == "0":
                    open("dying", "w")
                    os.kill(int(os.environ["SCRIPT"]), 9)
                time.sleep(0.01)
            yield 0, n
        os.environ.update(HOST=sys.argv[2], SCRIPT=str(os.getpid()))
        cluster = dict(threads=1, hosts=hosts, host_index=sys.argv[2], start_wait="1h")
        with logstep.Job("out", **cluster) as job:
            pairs = job.run(range(30), map=die_on_first_host, reduce=lambda _, v: sum(v))
            for _ in range(3):
                pairs = job.run(pairs, map=lambda pair: [(0, pair[1] + 1)])
            print(list(pairs))
    """
    subnet = str(random.randrange(1, 255))
    for survivor in [start(script, subnet, index) for index in "012"][1:]:
        assert survivor.communicate(timeout=120)[0] == "[(0, 438)]\n"


@pytest.mark.parametrize(
    "function",
    [
        "import helpers\nf = lambda x: [(0, helpers.h(x))]",
        "def f(x):\n    import tools.other\n    yield 0, tools.other.g(x)",
    ],
)
def test_a_change_in_a_module_that_is_imported_indirectly_is_refused(run, function):
    script = f"{function}\nwith logstep.Job('out', threads=1) as job: job.run([1], map=f)"
    Path("helpers.py").write_text("from tools.other import g\ndef h(x): return g(x)")
    Path("tools").mkdir()
    Path("tools/other.py").write_text("def g(x): return x")
    run(script)
    run(script)
    Path("tools/other.py").write_text("def g(x): return 100 * x")
    assert "its `map` changed" in run(script, status=1)


# The lead then reads no saved step in advance.
AS_IF_LARGE = "        logstep._saved._CHECKED_BYTES = 0"


def test_a_damaged_step_is_refused_and_the_remedy_works(run):
    script = AS_IF_LARGE + """
        with logstep.Job("out", nodes=1, threads=1) as job:
            first = job.run([1], map=lambda x: [(x, "AAAA")])
            if os.path.exists("stop"): sys.exit(3)
            print(list(job.run(first)))
    """
    Path("stop").touch()
    run(script, status=3)
    Path("stop").unlink()
    part = Path("out.state/step-1/part-00000")
    part.write_bytes(part.read_bytes().replace(b"AAAA", b"AAAE"))
    assert "part-00000 is damaged" in run(script, status=1)
    Path("out.state/step-1/index.json").unlink()
    assert "cannot read the result of step 1" in run(script, status=1)
    os.system("rm -r out.state/step-1 out.state/step-1.state")
    assert "AAAA" in run(script)


def test_a_module_that_is_edited_while_the_script_runs_counts_as_it_was_imported(run):
    Path("helpers.py").write_text("def f(x): yield 0, x")
    script = """
        import helpers
        with open("helpers.py", "a") as source: source.write(" * 100")
        with logstep.Job("out", threads=1) as job:
            print(list(job.run([1], map=helpers.f)))
    """
    assert run(script).startswith("[(0, 1)]")
    assert "its `map` changed" in run(script, status=1)


def test_what_a_function_writes_to_stderr_is_in_the_logs(run):
    said = run("""
        with logstep.Job("out", nodes=2, threads=1) as job:
            job.run(range(4), map=lambda n: print("seen", n, file=sys.stderr) or [])
    """)
    assert "seen" in said
    assert "task 3: seen 3" in os.popen("logstep logs out.state --task 3").read()


TWO_HOSTS = """
        os.environ["HOST"] = sys.argv[2]
        hosts = [f"127.4.{sys.argv[1]}.{n}" for n in (1, 2)]
        job = logstep.Job("out", threads=1, hosts=hosts, host_index=sys.argv[2])
"""


def on_two_hosts(start, script):
    """Each one's status, and all that they have said."""
    # The same in each launch, since the script's arguments are compared.
    subnet = str(1 + os.getpid() % 254)
    both = [start(TWO_HOSTS + script, subnet, index) for index in "01"]
    said = "".join(it.communicate(timeout=120)[1] for it in both)
    return [it.returncode for it in both], said


def test_a_full_shared_disk_is_not_held_against_the_host_that_meets_it(start):
    script = """
        import types
        os.statvfs = lambda _: types.SimpleNamespace(f_bavail=0, f_blocks=100)
        os.makedirs("failed", exist_ok=True)
        def work(n):
            is_full = len(os.listdir("failed")) < 20
            # Three times at most, which a task survives.
            marks = [it for it in (f"failed/{n}{it}" for it in "abc") if not os.path.exists(it)]
            if is_full and os.environ["HOST"] == "1" and marks:
                open(marks[0], "w").close()
                raise OSError(28, "No space left on device")
            time.sleep(0.002 * is_full)
            yield n, 0
        with job: job.run(range(2000), map=work)
    """
    statuses, said = on_two_hosts(start, script)
    assert statuses == [0, 0] and "tasks fail there" not in said


def test_a_nodes_port_may_be_taken_between_steps(start):
    script = """
        import socket
        cluster = dict(threads=1, nodes=1, hosts=hosts, host_index=sys.argv[2], port=7300)
        with logstep.Job("out", **cluster) as job:
            pairs = job.run([(0, 0)])
            taken = socket.create_server((hosts[int(sys.argv[2])], 7301))
            job.run(pairs)
    """
    statuses, said = on_two_hosts(start, script)
    assert statuses == [0, 0], said


@pytest.mark.parametrize("call", ["mkdir", "stat"])
def test_a_host_whose_storage_fails_between_steps_exits_with_the_others(start, call):
    script = f"""
        def fail(*_, **__): raise OSError(5, "Input/output error")
        with job:
            pairs = job.run([(0, 0)])
            if sys.argv[2] == "1":
                # The other host is ahead, or soon will be.
                while not os.path.exists("out.state/step-2.state"): time.sleep(0.01)
                os.{call} = fail
            job.run(pairs)
            while sys.argv[2] == "1" and not os.access("out", os.F_OK): time.sleep(0.01)
    """
    statuses, said = on_two_hosts(start, script)
    assert statuses == [0, 0], said


def test_a_host_whose_storage_fails_from_the_start_waits_for_it(start):
    script = """
        real, began = os.listdir, time.monotonic()
        def listdir(path="."):
            if time.monotonic() < began + 8 and "out.state" in str(path): raise OSError(116, "Stale")
            return real(path)
        if sys.argv[2] == "1": os.listdir = listdir
        with job: job.run([(0, 0)])
    """
    statuses, said = on_two_hosts(start, script)
    assert statuses == [0, 0], said


def test_a_host_that_cannot_write_may_be_the_first_to_reach_a_step(start):
    script = """
        def fail(*_, **__): raise OSError(5, "Input/output error")
        with job:
            pairs = job.run([(0, 0)])
            if sys.argv[2] == "1":
                os.mkdir = fail
                logstep._lead.warn = lambda _: open("gone", "w").close()
            deadline = time.monotonic() + 60
            while sys.argv[2] == "0" and not os.path.exists("gone") and time.monotonic() < deadline:
                time.sleep(0.01)
            job.run(pairs)
    """
    statuses, said = on_two_hosts(start, script)
    assert statuses == [0, 0], said


@pytest.mark.parametrize("call", ["mkdir", "stat", "lstat", "listdir", "link", "fsync", "rename"])
def test_a_script_outlasts_a_passing_error_of_storage_before_between_and_after_steps(run, call):
    said = run(f"""
        real, script, errors = os.{call}, os.getpid(), []
        def failing(path=".", *more, **options):
            is_storage = type(path) is int or os.path.relpath(path).startswith(("out", ".out"))
            if errors and is_storage and os.getpid() == script: raise errors.pop()
            return real(path, *more, **options)
        def fail_twice(): errors[:] = [OSError(5, "Input/output error"), OSError(116, "Stale")]
        os.{call} = failing
        fail_twice()
        with logstep.Job("out", threads=1) as job:
            fail_twice()
            pairs = job.run([(0, 1)])
            fail_twice()
            job.run(pairs)
            fail_twice()
        print(list(logstep.read("out")))
    """)
    assert said.startswith("[(0, 1)]")


@pytest.mark.parametrize("hosts", [1, 2])
@pytest.mark.parametrize("last", ["pass", "job.run(first)"])
@pytest.mark.parametrize("large", [False, True])
def test_a_step_that_was_found_damaged_is_done_again_by_the_same_command(start, hosts, last, large):
    script = "\n" + AS_IF_LARGE * large + f"""
        with job:
            first = job.run([1], map=lambda n: [(n, "AAAA")])
            if not os.path.exists("go"): sys.exit(3)
            {last}
    """
    # A script that begins after another has found the damage takes itself for the next launch.
    together = """
        open("signs/began-" + sys.argv[2], "w").close()
        while not all(os.path.exists("signs/began-" + it) for it in "01"): time.sleep(0.01)
    """

    def launch():
        if hosts == 2:
            os.system("mkdir -p signs; rm -f signs/began-*")
            return on_two_hosts(start, together + script)[0]
        return [start('        job = logstep.Job("out", threads=1)' + script).wait(120)]

    assert launch() == [3] * hosts
    Path("go").touch()
    part = Path("out.state/step-1/part-00000")
    for _ in range(2):
        part.write_bytes(part.read_bytes().replace(b"AAAA", b"AAAE"))
        assert (not large or launch() == [1] * hosts) and launch() == [0] * hosts
        assert b"AAAA" in Path("out/part-00000").read_bytes()
        os.system("rm -r out out.state/step-2 out.state/step-2.state")


def test_so_is_one_that_has_lost_a_part(run):
    script = """
        with logstep.Job("out", threads=1) as job:
            print(list(job.run([(0, 7)]))), sys.exit(3)
    """
    run(script, status=3), os.remove("out.state/step-1/part-00000")
    assert run(script, status=3).startswith("[(0, 7)]")


def found_damaged(run, first, status=1):
    """Returns a script whose first step has `AAAA` in its pairs, and has just been found damaged."""
    script = f"""
        with logstep.Job("out", threads=1, overwrite="overwrite" in sys.argv) as job:
            first = job.run({first})
            job.run([0], map=lambda n: [(0, (logstep.out() / "0").write_text("new"))])
            if not os.path.exists("go"): sys.exit(3)
            print(list(first))
    """
    Path("d").mkdir()
    Path("d/0").write_text("old")
    run(script, status=3)
    Path("go").touch()
    part = Path("out.state/step-1/part-00000")
    part.write_bytes(part.read_bytes().replace(b"AAAA", b"AAAE"))
    assert "is damaged" in run(script, status=status)
    return script


@pytest.mark.parametrize(
    "first",
    [
        "['d/0'], map=lambda path: [('AAAA', open(path).read())]",
        "[0], map=lambda n: [('AAAA', (logstep.out() / '0').write_text('one'))]",
    ],
)
def test_a_damaged_step_is_done_again_and_leaves_a_later_ones_file_of_the_same_name(run, first):
    # A step with files is checked before the script reads it, and so is mended at once.
    assert "step 2 is reused" in run(found_damaged(run, first, status=int("out()" not in first)))
    assert Path("out/files/0").read_text() == "new"


def test_but_not_once_its_input_has_been_rewritten(run):
    script = found_damaged(run, "['d/0'], map=lambda path: [('AAAA', open(path).read())]")
    Path("d/0").write_text("new")
    assert "its `map` changed (d/0)" in run(script, status=1)


def test_a_damaged_step_must_give_the_same_pairs_again(run):
    first = "[0], map=lambda n: [('AAAA', 1 + os.path.exists('go'))]"
    script = found_damaged(run, first)
    assert "has given other pairs" in run(script, status=1)
    run(script, status=1)
    assert "[('BBBB', 2)]" in run(script.replace("AAAA", "BBBB"), "overwrite")


@pytest.mark.parametrize("harm", ["truncate -s -1 part-00000", "rm part-00000", "rm index.json"])
def test_overwrite_does_a_damaged_step_again_from_the_same_input(run, harm):
    script = """
        with logstep.Job("out", threads=1, overwrite=True) as job:
            print(list(job.run(["d0"], map=lambda path: [(0, open(path).read())])))
            job.run([0], map=lambda n: [(0, (logstep.out() / "d0").write_text("new"))])
            sys.exit(3)
    """
    Path("d0").write_text("old")
    run(script, status=3)
    assert os.system(f"cd out.state/step-1 && {harm}") == 0
    assert run(script, status=3).startswith("[(0, 'old')]")
    assert Path("out.state/step-2/files/d0").read_text() == "new"


def test_a_repair_that_writes_files_again_does_not_undo_a_later_steps_work(run):
    script = """
        with logstep.Job("out", threads=1) as job:
            raw = job.run([0], map=lambda n: [("AAAA", (logstep.out() / "0").write_text("raw"))])
            cleans = lambda n: [(n, os.system(f"sed s/raw/clean/ {raw.files}/0 >$LOGSTEP_OUT/0"))]
            clean = job.run([0], map=cleans)
            if not os.path.exists("go"): sys.exit(3)
            print(list(job.run(raw, map=lambda _: [(0, (clean.files / "0").read_text())])))
    """
    run(script, status=3)
    Path("go").touch()
    part = Path("out.state/step-1/part-00000")
    part.write_bytes(part.read_bytes().replace(b"AAAA", b"AAAE"))
    assert "[(0, 'clean')]" in (said := run(script))
    assert "is damaged" in said and "step 2 is reused" in said


def test_a_later_step_is_not_reused_once_the_one_before_has_given_other_pairs(run):
    script = """
        def draw(n):
            open("drawn", "w").write(number := os.urandom(8).hex())
            yield n, number
        with logstep.Job("out", threads=1, overwrite=True, host_path="drawn") as job:
            first = job.run([0], map=draw)
            second = job.run([0], map=lambda n: [(n, os.popen("cat $(echo nward | rev)").read())])
            sys.exit(3 if list(first) == list(second) else 4)
    """
    run(script, status=3)
    Path("out.state/step-1/index.json").unlink()
    run(script, status=3)


@pytest.mark.parametrize(
    "name, old, new", [("index.json", b",80]", b",0]"), ("checksums.tsv", b"\t120\t", b"\t80\t")]
)
def test_a_damaged_index_or_list_gives_no_other_pairs(run, name, old, new):
    script = """
        with logstep.Job("out", threads=1) as job:
            print(len(list(job.run(range(3), map=lambda n: [(n, "x" * 10)]))))
            sys.exit(3)
    """
    assert run(script, status=3).startswith("3\n")
    path = Path("out.state/step-1", name)
    assert old in path.read_bytes()
    path.write_bytes(path.read_bytes().replace(old, new))
    assert "has a damaged" in run(script, status=1)


def test_a_sound_part_of_another_run_is_damage(run):
    script = AS_IF_LARGE + """
        with logstep.Job("out", threads=1, overwrite=True) as job:
            first = job.run([(0, sys.argv[1])])
            if not os.path.exists("go"): sys.exit(3)
            print(list(first))
    """
    part = Path("out.state/step-1/part-00000")
    run(script, "old", status=3)
    backup = part.read_bytes()
    run(script, "new", status=3)
    part.write_bytes(backup), Path("go").touch()
    assert "is of another run" in run(script, "new", status=1)
    assert run(script, "new").startswith("[(0, 'new')]")


def test_a_step_that_another_build_has_saved_is_reused(run, monkeypatch, tmp_path):
    script = """
        with logstep.Job("out", threads=1, overwrite="overwrite" in sys.argv) as job:
            job.run([(0, 0)])
            sys.exit(3)
    """
    run(script, status=3)
    shutil.copytree(logstep.__path__[0], "new/logstep")
    with open("new/logstep/_keys.py", "a") as source:
        source.write("# Another release.\n")
    monkeypatch.setenv("PYTHONPATH", os.path.abspath("new"), prepend=":")
    assert "is reused" in run(script, status=3)
    monkeypatch.undo(), monkeypatch.chdir(tmp_path)
    assert "is reused" in run(script, status=3)


def test_nor_does_one_script_go_on_with_a_program_that_has_been_replaced(run, monkeypatch):
    # The earlier build differs only in the digest that it gives.
    Path("bin").mkdir()
    Path("bin/logstep").write_text(
        "#!/bin/bash\n"
        'if [[ $1 = --version ]]; then echo "python digest 0123"; exit; fi\n'
        '[[ -e upgraded ]] || set -- "${@/#--program=0123/--setting=a=b}"\n'
        f'exec {shutil.which("logstep")} "$@"\n'
    )
    Path("bin/logstep").chmod(0o755)
    monkeypatch.setenv("PATH", os.path.abspath("bin"), prepend=":")
    script = """
        with logstep.Job("out", threads=1) as job:
            job.run([(0, 0)])
            open("upgraded", "w").close()
            job.run([(0, 0)])
    """
    assert "replaced by another build" in run(script, status=1)
    assert os.path.exists("out.state/step-1") and not os.path.exists("out.state/step-2.state")


def test_an_edit_that_is_undone_after_it_has_written_files_does_not_revive_the_saved_step(run):
    script = """
        def make(n):
            (logstep.out() / f"made{n}").write_text(VERSION)
            assert n == 0 or VERSION == "old"
            yield n, n
        with logstep.Job("out", threads=1, overwrite=True, keep_going=True) as job:
            job.run([0, 1], map=make)
            sys.exit(3)
    """
    old, new = (f"        VERSION = {it!r}{script}" for it in ("old", "new"))
    run(old, status=3), run(new, status=1), run(old, status=3)
    assert Path("out.state/step-1/files/made0").read_text() == "old"
    assert "is reused" in run(old, status=3)


def test_but_it_does_if_it_has_written_none(run):
    script = """
        with logstep.Job("out", threads=1, overwrite="overwrite" in sys.argv) as job:
            job.run([1], map=lambda n: [(n, 1 / n)])
            sys.exit(3)
    """
    run(script, status=3), run(script.replace("1 / n", "n / 0"), "overwrite", status=1)
    assert "is reused" in run(script, status=3)


def test_a_damaged_step_is_done_again_though_a_later_one_has_written_its_own_file_twice(run):
    script = """
        with logstep.Job("out", threads=1, overwrite=True) as job:
            first = job.run([(0, 0)])
            job.run(first, map=lambda _: [(open(logstep.out() / "own", "w").close() or 0, os.stat("go").st_size)])
            sys.exit(3)
    """
    run(script, status=1), Path("go").touch(), run(script, status=3)
    Path("out.state/step-1/part-00000").unlink()
    assert "is damaged, so that step is done again" in run(script, status=3)


def test_a_damaged_table_of_what_functions_have_read_is_not_passed_over(run):
    script = """
        with logstep.Job("out", threads=1) as job:
            job.run([0], map=lambda n: [(n, open("table%d" % n).read())])
            sys.exit(3)
    """
    Path("table0").write_text("old")
    run(script, status=3)
    for table in Path("out.state").rglob("*.uses"):
        table.write_bytes(table.read_bytes().replace(b"table0", b"job.py"))
    Path("table0").write_text("new")
    assert "is reused" not in run(script, status=1)


def test_a_repair_does_not_pass_an_output_that_has_the_same_damage(run):
    script = """
        with logstep.Job("out", threads=1) as job:
            print(list(job.run([0], map=lambda n: [(n, "AAAA")])))
    """
    run(script)
    for part in Path("out/part-00000"), Path("out.state/step-1/part-00000"):
        part.write_bytes(part.read_bytes().replace(b"AAAA", b"AAAE"))
    run(script, status=1)
    assert "out is damaged too" in run(script, status=1)
    os.system("rm -r out")
    assert "is reused" in run(script) and b"AAAA" in Path("out/part-00000").read_bytes()


def test_an_error_of_storage_does_not_confirm_damage(run):
    script = found_damaged(run, "[0], map=lambda n: [('AAAA', n)]")
    part = Path("out.state/step-1/part-00000")
    part.write_bytes(part.read_bytes().replace(b"AAAE", b"AAAA"))
    Path("sitecustomize.py").write_text(
        "import sys\n"
        "errors = [OSError(5, 'Input/output error')]\n"
        "def hook(event, arguments):\n"
        "    if errors and event == 'open' and str(arguments[0]).endswith('step-1/part-00000'):\n"
        "        raise errors.pop()\n"
        "sys.addaudithook(hook)\n"
    )
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", os.getcwd(), prepend=":")
        assert "step 1 is reused" in run(script)


def test_a_damaged_step_is_done_again(run):
    script = """
        with logstep.Job("out", threads=1) as job:
            job.run([(1, "AAAA")])
            if not os.path.exists("go"): sys.exit(3)
    """
    run(script, status=3)
    Path("go").touch()
    part = Path("out.state/step-1/part-00000")
    part.write_bytes(part.read_bytes().replace(b"AAAA", b"AAAE"))
    assert "so that step is done again" in run(script) and list(logstep.read("out")) == [(1, "AAAA")]


def test_so_is_an_earlier_one_that_the_script_reads(run):
    script = """
        with logstep.Job("out", threads=1) as job:
            print(list(job.run([(1, "AAAA")])))
            job.run([(0, 0)])
    """
    run(script)
    part = Path("out.state/step-1/part-00000")
    part.write_bytes(part.read_bytes().replace(b"AAAA", b"AAAE"))
    assert (said := run(script)).startswith("[(1, 'AAAA')]") and "step 2 is reused" in said


@pytest.mark.xfail(strict=True, raises=GaveUp, reason="the script cannot go back to the step")
def test_and_one_that_is_damaged_once_the_script_has_gone_past_it(start):
    script = """
        with logstep.Job("out", threads=1) as job:
            job.run([(1, "AAAA")])
            os.system("test -e once || sed -i s/AAAA/AAAE/ out.state/step-1/part*; touch once")
    """
    if "has been damaged" in start(script).communicate(timeout=120)[1]:
        raise GaveUp


def test_a_stop_that_comes_as_the_script_forks_its_workers_is_not_lost(run):
    script = """
        os.register_at_fork(before=lambda it=os.getpid(): it == os.getpid() and os.kill(it, 15))
        with logstep.Job("out", threads=1) as job: job.run([(0, 0)])
    """
    run(script, status=75)


@pytest.mark.parametrize("name", ["ENOTCONN", "ESHUTDOWN", "EHOSTDOWN", "ETIMEDOUT"])
def test_a_script_outlasts_a_client_that_loses_its_server_for_a_moment(run, name):
    run(f"""
        errors = [OSError(__import__("errno").{name}, "cut off")]
        def fail(event, _):
            if event == "os.listdir" and errors and "done" in globals(): raise errors.pop()
        sys.addaudithook(fail)
        with logstep.Job("out", threads=1) as job: done = job.run([(0, 0)])
        assert not errors
    """)


def test_a_module_that_cannot_be_looked_at_is_not_left_out_of_the_comparison(run):
    Path("own.py").write_text("K = 1")
    script = """
        import errno, own
        real = os.stat
        def failing(path, **options):
            if str(path).endswith("own.py"):
                raise OSError(errno.EIO, "Input/output error", path)
            return real(path, **options)
        os.stat = failing
        with logstep.Job("out", threads=1) as job:
            job.run([(0, own.K)])
    """
    assert "Input/output error" in run(script, status=1)


def test_a_task_outlasts_kills_of_its_worker(start):
    script = start("""
    def wait(n):
        with open("ran", "a") as log:
            print(os.getpid(), file=log)
        while not os.path.exists("go"):
            time.sleep(0.01)
        yield n, n
    with logstep.Job("out", nodes=1, threads=1) as job:
        assert list(job.run([7], map=wait)) == [(7, 7)]
    """)
    for kills in range(6):
        await_true(lambda kills=kills: len(ran()) > kills or script.poll() is not None)
        assert script.poll() is None, "the kills have failed the job"
        os.kill(int(ran()[-1]), signal.SIGKILL)
    Path("go").touch()
    assert script.wait(60) == 0
