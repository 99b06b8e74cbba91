"""Files that a script writes between steps, on several hosts, for the next step to read."""

import os
import random
import sys
from pathlib import Path
from types import SimpleNamespace

import logstep
import pytest
from logstep import _first_host
from test_faults import await_true


class Wrong(Exception):
    """A step has read another version of a file than it would have on one machine."""


# Each round's task reads the table. That of the second waits while there is a file `hold`.
ROUNDS = """
    def use(turn):
        open(f"using{{turn}}", "w").close()
        while turn and os.path.exists("hold"): time.sleep(0.01)
        yield 0, open("tab" + "le").read()
    def replace(text):
        open(f"draft{{host}}", "w").write("round\\n" + text)
        os.replace(f"draft{{host}}", "table")
    def write(text, pause=lambda: None):
        with open("table", "w", buffering=1) as table:
            table.write("round\\n")
            pause()
            table.write(text)
    def until(path, seconds):
        end = time.monotonic() + seconds
        while not os.path.exists(path) and time.monotonic() < end: time.sleep(0.01)
    host = int(os.environb[b"HOST"])
    hosts = ",".join(f"{{sys.argv[1]}}.{{n}}" for n in range(1, {hosts} + 1))
    with logstep.Job("out", threads=1, hosts=hosts, host_index=host, suspect_after="5s") as job:
        for turn in range(2):
            {between}
            job.run([turn], map=use)
"""


@pytest.fixture
def launch(start, monkeypatch):
    def launch(between, hosts=3):
        scripts = []
        for host in range(hosts):
            monkeypatch.setenv("HOST", str(host))
            scripts.append(start(ROUNDS.format(between=between, hosts=hosts), subnet))
        return scripts

    subnet = f"127.{random.randrange(6, 255)}.{random.randrange(256)}"
    return launch


def ends_of(scripts):
    said = "".join(it.communicate(timeout=180)[1] for it in scripts)
    return [it.returncode for it in scripts], said


def answer():
    return list(logstep.read("out"))[0][1] if os.path.exists("out") else None


@pytest.mark.parametrize(
    "asks", ["job.is_first_host", "(first := first if turn else job.is_first_host)"]
)
def test_a_step_waits_for_what_the_first_host_writes(launch, asks):
    # It takes longer than any silence that the others put up with.
    scripts = launch(f"if {asks}: write(str(turn), lambda: until('out', 15 * turn))")
    statuses, said = ends_of(scripts)
    assert (statuses, answer()) == ([0, 0, 0], "round\n1"), said


DIES = "if turn and host == 0: os.kill(os.getpid(), 9)\n            "


def test_even_if_it_is_in_a_long_call_that_lets_no_thread_run(launch):
    sleep = "__import__('ctypes').PyDLL(None).sleep(15 * turn)"
    statuses, said = ends_of(launch(f"if job.is_first_host: {sleep}, write(str(turn))"))
    assert (statuses, answer()) == ([0, 0, 0], "round\n1"), said


def test_or_if_a_scheduler_signals_its_processes_and_its_script_has_a_handler(launch):
    between = """import glob
            def mine(process):
                try: return (os.getcwd() + "/out.state/runs/first") in open(process + "/cmdline", errors="replace").read()
                except OSError: return False
            if job.is_first_host:
                for beat in filter(mine, glob.glob('/proc/[0-9]*')): os.kill(int(beat[6:]), 10)
                write(str(turn), lambda: until('out', 15 * turn))"""
    statuses, said = ends_of(launch(between))
    assert (statuses, answer()) == ([0, 0, 0], "round\n1"), said


def test_the_first_hosts_script_has_no_child_that_it_has_not_started(launch):
    between = """write('0')
            with __import__('contextlib').suppress(ChildProcessError): os.wait()"""
    assert ends_of(launch(between, hosts=2))[0] == [0, 0]


def test_a_hosts_own_pause_is_not_taken_for_the_first_hosts_silence(monkeypatch):
    clock = SimpleNamespace(now=0, monotonic=lambda: clock.now)
    monkeypatch.setattr(_first_host, "time", clock)
    follower = _first_host._Following(Path("sign").absolute(), "state", 0)
    Path("sign").write_text('[1, ["name", 1, {}, "passed"]]')
    verdicts = []
    for clock.now in 0, 100, 102, 104, 106, 108:
        verdicts.append(follower._look())
    assert verdicts == [False] * 5 + [True]


def test_a_step_waits_too_if_the_script_has_asked_an_earlier_job(launch, monkeypatch):
    earlier = "    first = logstep.Job('x', hosts=hosts, host_index=host).is_first_host\n    with "
    monkeypatch.setattr(
        sys.modules[__name__], "ROUNDS", ROUNDS.replace("    with logstep", earlier + "logstep")
    )
    statuses, said = ends_of(launch("if first: write(str(turn), lambda: until('out', 6 * turn))"))
    assert (statuses, answer()) == ([0, 0, 0], "round\n1"), said


def test_no_host_begins_a_job_while_the_first_is_still_at_work_before_it(launch, monkeypatch):
    before = """    logstep._first_host._SILENT_SECONDS = 0
    if logstep.Job('x', hosts=hosts, host_index=host).is_first_host: time.sleep(600)
    with logstep"""
    script = ROUNDS.replace("    with logstep", before).replace("threads=1", 'start_wait="1s"')
    monkeypatch.setattr(sys.modules[__name__], "ROUNDS", script)
    Path("table").write_text("old")
    statuses, said = ends_of(launch("pass")[1:])
    assert statuses == [1, 1] and "the first host has not begun this job" in said


# The second job reads the table. The first host may be silent for 5 s between the two.
TWO_JOBS = """
    logstep._first_host._SILENT_SECONDS = 5
    host = int(os.environb[b"HOST"])
    options = dict(hosts=f"{{sys.argv[1]}}.[1-{hosts}]", host_index=host, threads=1, suspect_after="5s")
    def fit():
        end = time.monotonic() + 15
        while not os.path.exists("out") and time.monotonic() < end: time.sleep(0.01)
        os.system("printf new | tee $(echo elbat | rev)")
    def die(): host or os.kill(os.getpid(), 9)
    with logstep.Job("one", **options) as job:
        job.run([(0, 0)])
        {between}
    with logstep.Job("out", start_wait="5s", **options) as job:
        job.run([0], map=lambda n: [(n, open("tab" + "le").read())])
"""


@pytest.fixture
def two_jobs(launch, monkeypatch):
    monkeypatch.setattr(sys.modules[__name__], "ROUNDS", TWO_JOBS)
    Path("table").write_text("old")
    return launch


@pytest.mark.parametrize(
    "between",
    [
        "if job.is_first_host: fit()",
        "first = job.is_first_host\n    if first: fit()",
        "pass\n    if job.is_first_host: fit()",
    ],
)
def test_a_job_waits_for_what_the_first_host_does_after_the_last_step_of_another(two_jobs, between):
    statuses, said = ends_of(two_jobs(between))
    assert (statuses, answer()) == ([0, 0, 0], "new"), said


def test_but_not_for_one_that_was_lost_in_that_job_and_would_only_have_printed(two_jobs):
    between = "die()\n    if job.is_first_host: print('the table is next')"
    statuses, said = ends_of(two_jobs(between))
    assert (statuses, answer()) == ([-9, 0, 0], "old"), said


@pytest.mark.parametrize(
    "between, error",
    [
        ("die()\n    if job.is_first_host: fit()", "has not begun this job"),
        ("die()\n    if not job.is_first_host: print()\n    else: fit()", "has not begun this job"),
        ("pass\n    if job.is_first_host: sys.exit('no fit')", "has not begun this job"),
        ("if job.is_first_host: sys.exit('no fit')", "script has failed"),
        ("if job.is_first_host: sys.exit(os.system('false'))", "script has failed"),
        ("if job.is_first_host: sys.exit(143)", "script has failed"),
        ("pass\n    if job.is_first_host: 1 / 0", "script has failed"),
        ("if job.is_first_host: 1 / 0", "script has failed"),
        (
            "pass\n    open(f'left{host}', 'w')\n    if job.is_first_host:\n"
            "        while not (os.path.exists('left1') and os.path.exists('left2')): time.sleep(0.01)\n"
            "        __import__('shutil').rmtree('one.state'), time.sleep(600)",
            "has not begun this job",
        ),
    ],
)
def test_nor_does_it_go_on_without_what_that_host_may_have_made(two_jobs, between, error):
    statuses, said = ends_of(two_jobs(between)[1:])
    assert statuses == [1, 1] and error in said and not answer(), said


@pytest.mark.xfail(strict=True, raises=Wrong, reason="nobody asks between the jobs")
def test_nor_if_the_script_has_kept_the_answer_for_that(two_jobs):
    ends_of(two_jobs("first = job.is_first_host\n    die()\n    if first: fit()"))
    if answer() == "old":
        raise Wrong


def test_a_first_host_whose_handler_of_a_signal_exits_is_only_lost(launch):
    between = "__import__('signal').signal(15, lambda *_: sys.exit(143))\n            "
    between += "if turn and not host: os.kill(os.getpid(), 15), time.sleep(600)\n            "
    between += "replace('0')\n            "
    statuses, said = ends_of(launch(between + "if job.is_first_host: print(turn)"))
    assert (statuses, answer()) == ([143, 0, 0], "round\n0"), said


def test_no_host_goes_on_once_the_first_hosts_own_code_has_failed(launch):
    statuses, said = ends_of(launch("if job.is_first_host: write(str(1 // (1 - turn)))"))
    assert (
        statuses == [1, 1, 1] and said.count("JobFailed: the first host's script has failed") == 2
    )


def test_a_finished_job_can_be_run_again_though_the_first_host_is_ahead(launch):
    late = "host and os.path.exists('again') and until('left', 600)\n            "
    between = late + "if job.is_first_host: write(str(turn))"
    assert ends_of(launch(between))[0] == [0, 0, 0]
    Path("again").touch()
    first, *others = launch(between)
    assert ends_of([first])[0] == [0]
    Path("left").touch()
    statuses, said = ends_of(others)
    assert statuses == [0, 0], said


def test_what_another_hosts_script_has_written_is_not_taken_for_the_tasks_work(launch, monkeypatch):
    cat = ROUNDS.replace('open("tab" + "le").read()', 'os.popen("cat conf/table").read()')
    monkeypatch.setattr(sys.modules[__name__], "ROUNDS", cat.replace('"table")', '"conf/table")'))
    os.mkdir("conf")
    between = "time.sleep(host * 0.5), replace('0')\n            if turn: sys.exit(3)"
    for _ in range(2):
        statuses, said = ends_of(launch(between))
        assert statuses == [3, 3, 3], said


def test_no_step_waits_for_a_first_host_that_is_stuck_in_a_step_that_is_over(launch):
    stuck = "logstep._first_host._STUCK_SECONDS = 1\n            "
    stuck += "if not host: job._note_missing_files = lambda: time.sleep(600)\n            "
    _, *others = launch(stuck + "if job.is_first_host: print(turn)\n            replace('0')")
    statuses, said = ends_of(others)
    assert (statuses, answer()) == ([0, 0], "round\n0") and "without the first host" in said


def test_an_edit_counts_on_all_hosts_to_a_file_that_the_first_wrote_in_an_earlier_launch(launch):
    between = "if job.is_first_host and not os.path.exists('table'): write('old')\n            "
    between += "if turn: sys.exit(3)"
    assert ends_of(launch(between))[0] == [3, 3, 3]
    Path("table").write_text("new")
    statuses, said = ends_of(launch(between))
    assert statuses == [1, 1, 1] and said.count("its `map` changed (table)") == 3


@pytest.mark.parametrize(
    "between",
    [
        "write('9' * (9 - host) + ' of its own')",
        "replace(str(turn))\n            job.run([(0, 0)])\n            replace('x')\n            job.run([(0, 0)])\n"
        "            if job.is_first_host: os.system(f'(echo round; printf {turn}) | tee table')",
        "turn or write('1000')\n            if turn and job.is_first_host: write('1')",
    ],
)
def test_a_file_may_rightly_be_shorter_or_older_than_a_hosts_own_script_left_it(launch, between):
    """No call fails, whichever host makes it."""
    patient = "logstep._rewritten._WAIT_SECONDS = 600\n            "
    all_call = "\n            job.run(range(9), map=lambda n: time.sleep(0.2) or use(0))"
    statuses, said = ends_of(launch(patient + between + all_call))
    assert statuses == [0, 0, 0] and "still writing" not in said


def test_no_function_uses_what_a_lost_first_host_would_have_written(launch):
    between = "if job.is_first_host: write(str(turn))"
    dying = (
        "if turn and host == 0 and os.path.exists('dies'): os.kill(os.getpid(), 9)\n            "
    )
    Path("dies").touch()
    statuses, said = ends_of(launch(dying + between))
    assert statuses == [-9, 1, 1] and "only its script writes" in said and not answer()
    Path("dies").unlink()
    statuses, said = ends_of(launch(dying + between))
    assert (statuses, answer()) == ([0, 0, 0], "round\n1"), said


@pytest.mark.parametrize("text", ["turn", "turn + 5"])
def test_a_resume_takes_the_first_hosts_word_on_its_files_though_that_is_ahead(launch, text):
    between = "if job.is_first_host: write(str(eval(os.environb[b'TEXT'])))\n            "
    between += "if turn and not os.path.exists('go'): sys.exit(3)"
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("TEXT", "turn")
        assert ends_of(launch(between))[0] == [3, 3, 3]
        Path("go").touch()
        patch.setenv("TEXT", text)
        statuses, said = ends_of(launch(between))
    if text == "turn":
        assert (statuses, answer()) == ([0, 0, 0], "round\n1"), said
    else:
        assert statuses == [1, 1, 1] and said.count("its `map` changed (table)") == 3


def test_but_the_job_goes_on_if_it_would_only_have_printed(launch):
    between = "if not turn and job.is_first_host: write('0')\n            "
    between += DIES + "if job.is_first_host: print(turn, file=open('progress', 'a'))"
    statuses, said = ends_of(launch(between))
    assert (statuses, answer()) == ([-9, 0, 0], "round\n0"), said


@pytest.mark.xfail(strict=True, raises=Wrong, reason="nobody has seen which file it writes there")
def test_nor_what_it_would_have_written_at_a_line_that_it_has_never_reached(launch):
    between = "if not turn and job.is_first_host: write('0')\n            "
    ends_of(launch(between + DIES + "if turn and job.is_first_host: write('1')"))
    if answer() == "round\n0":
        raise Wrong


@pytest.mark.xfail(strict=True, raises=Wrong, reason="tee may only have read it")
def test_nor_what_its_program_writes_in_each_round(launch):
    ends_of(launch(DIES + "if job.is_first_host: os.system(f'echo {turn} | tee table')"))
    if answer() == "0\n":
        raise Wrong


@pytest.mark.parametrize("is_shared, statuses", [(False, [-9, 1, 1]), (True, [-9, 0, 0])])
def test_a_file_is_the_first_hosts_unless_all_write_it_after_that_line(launch, is_shared, statuses):
    between = DIES + "turn or replace('0')\n            if job.is_first_host: replace('0')"
    between += "\n            turn or replace('0')" * is_shared
    assert ends_of(launch(between))[0] == statuses


@pytest.mark.parametrize(
    "between",
    [
        "log = lambda: job.is_first_host\n            if job.is_first_host: log(), replace(str(turn))",
        "turn or replace('start')\n            first = first if turn else job.is_first_host\n"
        "            job.run([(0, 0)])\n            if first: replace(str(turn))",
    ],
)
def test_so_it_is_if_that_host_asks_again_or_has_kept_the_answer(launch, between):
    statuses, said = ends_of(launch(DIES + between))
    assert statuses == [-9, 1, 1] and "only its script writes" in said


def test_a_job_that_is_run_again_in_a_loop_does_not_mistake_its_own_first_host(launch, monkeypatch):
    loop = """
    host = int(os.environb[b"HOST"])
    for turn in range(2):
        with logstep.Job("out", overwrite=True, hosts=f"{{sys.argv[1]}}.[1-{hosts}]", host_index=host, threads=1) as job:
            job.run(job.run([(0, turn)]))
            {between}
    """
    monkeypatch.setattr(sys.modules[__name__], "ROUNDS", loop)
    statuses, said = ends_of(launch("host or turn or time.sleep(10)"))
    assert (statuses, answer()) == ([0, 0, 0], 1), said


def test_asking_keeps_no_local_variable_alive(run):
    run("""
        def main():
            file = open("table", "w")
            if logstep.Job("out").is_first_host: file.write("row")
            del file
            assert open("table").read() == "row"
        main()
    """)


@pytest.mark.parametrize(
    "work",
    [
        "turn and job.is_first_host: print('table', open('table').read()), open('other', 'w')",
        "job.is_first_host: __import__('shutil').copy('table', f'copy{turn}')",
    ],
)
def test_a_file_that_it_would_only_have_read_stops_nothing(launch, work):
    Path("table").write_text("input")
    statuses, said = ends_of(launch(f"{DIES}if {work}"))
    assert (statuses, answer()) == ([-9, 0, 0], "input"), said


def read_while_the_other_host_writes(launch, write, text, then="until('never', 600)"):
    """That host is slow to reach the second round's write, which the first has made already."""
    Path("hold").touch()
    slow = f"if turn and host: until('using1', 600), {write}({text!r}), {then}"
    first, _ = launch(f"{slow}\n            {write}(str(turn))", hosts=2)
    await_true(lambda: os.path.exists("using1") and Path("table").read_text() == "round\n" + text)
    Path("hold").rename("seen")
    return ends_of([first])


@pytest.mark.parametrize("write, text", [("write", ""), ("write", "0"), ("replace", "0")])
def test_a_function_waits_while_a_slow_host_puts_part_of_a_file_there_or_an_old_one(
    launch, write, text
):
    catches_up = "until('seen', 600), until('out', 3)"
    statuses, said = read_while_the_other_host_writes(launch, write, text, catches_up)
    assert (statuses, answer()) == ([0], "round\n1"), said


def test_a_call_runs_once_though_a_slow_host_replaces_its_file_with_the_same(launch, monkeypatch):
    reads_first = ROUNDS.replace(
        "def use(turn):", "def use(turn):\n        open('tab' + 'le').read()"
    )
    counts = reads_first.replace("yield 0,", "open('ran', 'a').write(str(turn))\n        yield 0,")
    monkeypatch.setattr(sys.modules[__name__], "ROUNDS", counts)
    Path("hold").touch()
    slow = (
        "if turn and host: until('using1', 600), replace('1'), os.remove('hold'), until('no', 600)"
    )
    first, _ = launch(f"{slow}\n            replace(str(turn))", hosts=2)
    assert ends_of([first])[0] == [0] and Path("ran").read_text() == "01"


@pytest.mark.parametrize("write, text", [("write", ""), ("replace", "0")])
def test_and_fails_if_that_host_never_catches_up(launch, monkeypatch, write, text):
    monkeypatch.setattr(
        sys.modules[__name__], "ROUNDS", "\n    logstep._rewritten._WAIT_SECONDS = 0" + ROUNDS
    )
    statuses, said = read_while_the_other_host_writes(launch, write, text)
    assert statuses == [1] and "is still writing" in said and not answer()


@pytest.mark.parametrize(
    "put",
    [
        "replace({})",
        "write({})",
        pytest.param(
            "os.system('(echo round; printf \"%s\") | tee table' % {})",
            marks=pytest.mark.xfail(strict=True, raises=Wrong, reason="tee may only have read it"),
        ),
    ],
)
def test_nor_does_it_use_an_old_one_that_differs_from_its_own_scripts(launch, put):
    """The other host is slow to write the first round's, once a step has met it."""
    Path("hold").touch()
    between = "logstep._rewritten._WAIT_SECONDS = 0\n            "
    between += "job.run([(0, 0)]), host and until('using1', 600)\n            "
    between += put.format("f'{turn}, written by host {host}'")
    between += "\n            if host and not turn: until('never', 600)"
    first, _ = launch(between, hosts=2)
    await_true(lambda: os.path.exists("using1") and "host 1" in Path("table").read_text())
    Path("hold").rename("seen")
    statuses, said = ends_of([first])
    if answer() == "round\n0, written by host 1":
        raise Wrong
    assert statuses == [1] and "is still writing" in said and not answer(), said


def test_the_first_host_may_remove_the_state_folder_before_the_others_have_left(
    launch, monkeypatch
):
    ending = """
        if host: open(f"done{{host}}", "w").close(), until("removed", 600)
        else: until("done1", 600)
    if not host: os.system("rm -r out.state; touch removed")
    """
    monkeypatch.setattr(sys.modules[__name__], "ROUNDS", ROUNDS + ending)
    statuses, said = ends_of(launch("write('0')", hosts=2))
    assert (statuses, answer()) == ([0, 0], "round\n0"), said


@pytest.mark.xfail(strict=True, raises=Wrong, reason="all have written it since they asked")
def test_a_kept_answer_guards_a_file_that_all_hosts_began_after_the_question(launch):
    between = "first = first if turn else job.is_first_host\n            turn or replace('start')\n"
    between += "            job.run([(0, 0)])\n            if first: replace(str(turn))"
    ends_of(launch(DIES + between))
    if answer() == "round\n0":
        raise Wrong


class Blocked(Exception):
    """A finished job is said to be running."""


@pytest.mark.xfail(strict=True, raises=Blocked, reason="its script still holds the lock")
def test_a_job_that_was_finished_without_its_paused_first_host_can_be_overwritten(launch, start):
    _, *others = launch("if turn and not host: os.kill(os.getpid(), 19)\n            replace('0')")
    assert ends_of(others)[0] == [0, 0]
    again = start("with logstep.Job('out', overwrite=True) as job: job.run([(0, 1)])")
    if "is still running" in again.communicate(timeout=120)[1]:
        raise Blocked


class Stopped(Exception):
    """The job could have done without its first host."""


@pytest.mark.xfail(strict=True, raises=Stopped, reason="it looks like an exit of the script's own")
def test_a_first_host_whose_handler_removes_itself_and_exits_is_only_lost(launch):
    between = """import signal
            signal.signal(15, lambda *_: (signal.signal(15, signal.SIG_IGN), sys.exit(143)))
            if turn and not host: os.kill(os.getpid(), 15), time.sleep(600)
            replace('0')
            if job.is_first_host: print(turn)"""
    if "script has failed" in ends_of(launch(between))[1]:
        raise Stopped


@pytest.mark.xfail(strict=True, raises=Stopped, reason="the file is noted at both lines")
def test_a_file_that_a_lost_first_host_wrote_once_may_be_used_though_it_logs_each_round(launch):
    between = "if job.is_first_host: print(turn)\n            "
    between += "if not turn and job.is_first_host: write('0')"
    if "only its script writes" in ends_of(launch(DIES + between))[1]:
        raise Stopped
