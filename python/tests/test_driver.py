"""A script that has changed a file, or asked who is first, is never replaced."""

# The fixtures are imported.
# ruff: noqa: F811

import os
import signal
from pathlib import Path

import pytest
from test_faults import await_true
from test_lead import (  # noqa: F401
    DIES,
    ROUNDS,
    THEN,
    TWO_JOBS,
    answer,
    assert_ends,
    ends_of,
    launch,
    two_jobs,
)

LOST = "stopped, since the first host's script was lost"
ONCE = "if not turn and job.is_first_host: write('0')" + THEN
KEEPS = "first = first if turn else job.is_first_host" + THEN


def assert_stops_and_resumes(launch, expected, between, script=ROUNDS, first=-9):
    statuses, said = ends_of(launch(between, script=script))
    assert statuses == [first, 75, 75] and said.count(LOST) == 2, said
    assert "takes its place" not in said
    said = assert_ends(launch(between, script=script), [0, 0, 0], expected)
    assert "step 1 is reused" in said


@pytest.mark.parametrize(
    "between, expected",
    [
        (DIES + "if job.is_first_host: write(str(turn))", "1"),
        (DIES + "write(str(turn))", "1"),
        (DIES + "host or write(str(turn))", "1"),
        (ONCE + DIES + "if job.is_first_host: print(turn, file=open('progress', 'wa'[turn]))", "0"),
        (ONCE + DIES + "if turn and job.is_first_host: write('1')", "1"),
        (DIES + "if job.is_first_host: tee(turn)", "1"),
        (DIES + "turn or replace('x')" + THEN + "if job.is_first_host: replace(str(turn))", "1"),
        (
            DIES + "ask = lambda: job.is_first_host" + THEN + "if ask(): ask(), replace(str(turn))",
            "1",
        ),
        (
            DIES
            + KEEPS
            + THEN.join(
                ["turn or replace('x')", "job.run([(0, 0)])", "if first: write(str(turn))"]
            ),
            "1",
        ),
        (DIES + "if job.is_first_host: print(turn)" + THEN + ONCE, "0"),
        (DIES + "if job.is_first_host: __import__('shutil').copy('table', f'copy{turn}')", "given"),
    ],
)
def test_the_launch_stops_if_its_driver_is_lost_and_the_same_command_resumes(
    launch, between, expected
):
    Path("table").write_text("round\ngiven")
    assert_stops_and_resumes(launch, f"round\n{expected}", between)


@pytest.mark.parametrize(
    "ending, path, text",
    [
        ("        die()\n    open('summary', 'w').write('done')", "summary", "done"),
        ("    if job.is_first_host: write('last', die)", "table", "round\nlast"),
    ],
)
def test_so_it_does_after_the_last_step(launch, ending, path, text):
    assert_stops_and_resumes(
        launch, "round\n0", "job.is_first_host and write('0')", ROUNDS + ending
    )
    assert Path(path).read_text() == text


def test_and_between_two_jobs(launch):
    between = "first = job.is_first_host\n    die()\n    if first: fit()"
    assert_stops_and_resumes(launch, "new", between, TWO_JOBS)


def test_and_if_the_script_has_asked_above_its_block(launch):
    Path("table").write_text("given")
    script = "    logstep.Job('x', **options).is_first_host" + ROUNDS
    assert_stops_and_resumes(launch, "given", DIES + "pass", script)


STOPS = "once() and (os.kill(os.getpid(), 15), time.sleep(600))"


@pytest.mark.parametrize(
    "handler",
    ["lambda *_: sys.exit(143)", "lambda *_: (signal.signal(15, signal.SIG_IGN), sys.exit(143))"],
)
def test_a_driver_whose_handler_of_a_signal_exits_is_only_lost(launch, handler):
    between = f"import signal; signal.signal(15, {handler}){THEN}turn and {STOPS}{THEN}replace('0')"
    assert_stops_and_resumes(launch, "round\n0", between, first=143)


def test_so_is_one_that_is_stopped_below_the_block(launch):
    script = ROUNDS + f"    write('last', lambda: {STOPS})"
    assert_stops_and_resumes(launch, "round\n0", "job.is_first_host and write('0')", script, 75)
    assert Path("table").read_text() == "round\nlast"


def test_and_one_whose_exit_only_looks_like_that(two_jobs):
    assert_ends(two_jobs("if job.is_first_host: sys.exit(143)"), [143, 75, 75], None)


def test_but_any_error_of_the_drivers_fails_all(launch):
    # A script that comes after the failure takes itself for the next launch.
    between = "open(f'signs/{host}', 'w'), [until(f'signs/{it}', 600) for it in range(4)]" + THEN
    between += "if turn and job.is_first_host: open('ran', 'a').write('x'), open('missing')" + THEN
    said = assert_ends(launch(between + "replace('0')", hosts=4), [1] * 4, None)
    assert Path("ran").read_text() == "x" and said.count("failed: FileNotFoundError") == 3


@pytest.mark.parametrize(
    "between, ending, path, text",
    [
        (
            ONCE + DIES + "if job.is_first_host: print(turn, file=open('rows', 'a'))",
            "",
            "rows",
            "0\n",
        ),
        (
            ONCE,
            "    if job.is_first_host:\n"
            "        if not os.path.exists('cut'): open('cut', 'w', 1).write('x\\n'), die()\n"
            "        print(open('cut').read())",
            "cut",
            "x\n",
        ),
    ],
)
def test_its_resume_adds_no_row_again_and_reads_no_cut_file(launch, between, ending, path, text):
    assert ends_of(launch(between, script=ROUNDS + ending))[0] == [-9, 75, 75]
    statuses, said = ends_of(launch(between, script=ROUNDS + ending))
    assert statuses == [1, 1, 1] and said.count(f"the script takes up {path}") == 3, said
    assert Path(path).read_text() == text


@pytest.mark.parametrize(
    "between, expected",
    [
        ("pass", "given"),
        ("os.makedirs(f'd/{turn}', exist_ok=True)", "given"),
        ("__import__('logging').basicConfig(filename='log')", "given"),
        ("__import__('sqlite3').connect('db').execute('select * from t')", "given"),
        ("turn and write('1')", "round\n1"),
        ("turn and job.is_first_host and write('1')", "round\n1"),
        (
            "turn and job.is_first_host and (print(open('table').read()), open('other', 'w'))",
            "given",
        ),
    ],
)
def test_another_host_takes_the_place_of_a_first_one_that_has_done_neither(
    launch, between, expected
):
    Path("table").write_text("given")
    __import__("sqlite3").connect("db").executescript("create table t as select 7")
    said = assert_ends(launch(DIES + between), [-9, 0, 0], expected)
    assert said.count("takes its place") == 1


@pytest.mark.parametrize(
    "between, expected",
    [
        ("die()\n    if job.is_first_host: print('the table is next')", "old"),
        ("die()\n    if job.is_first_host: fit()", "new"),
        ("die()\n    if not job.is_first_host: print()\n    else: fit()", "new"),
    ],
)
def test_also_between_two_jobs(two_jobs, between, expected):
    assert_ends(two_jobs(between), [-9, 0, 0], expected)


def test_and_if_that_has_an_error_which_may_be_its_hosts(launch):
    Path("table").write_text("given")
    assert_ends(launch("turn and not host and open('missing')"), [1, 0, 0], "given")


@pytest.mark.parametrize("work, status", [("replace('0')", 75), ("pass", 0)])
def test_no_host_waits_for_a_first_one_that_is_stuck_in_a_step_that_is_over(launch, work, status):
    Path("table").write_text("given")
    between = "if not host: logstep._causes.Causes.forget = lambda _: time.sleep(600)" + THEN
    assert_ends(launch(between + work)[1:], [status] * 2, None if status else "given")


PAUSE = "once() and os.kill(os.getpid(), 19)"


@pytest.mark.parametrize(
    "between",
    [
        f"turn and {PAUSE}{THEN}if job.is_first_host: write(str(turn))",
        f"write(str(turn), lambda: turn and {PAUSE})",
    ],
)
def test_a_paused_driver_is_never_doubled(launch, between):
    paused, *others = launch(between)
    assert_ends(others, [75, 75], None)
    table, again = Path("table").read_text(), launch(between)
    for script in again:
        assert "so this one waits" in script.stderr.readline()
    assert Path("table").read_text() == table
    paused.send_signal(signal.SIGCONT)
    assert ends_of([paused])[0] == [75]
    assert_ends(again, [0, 0, 0], "round\n1")


def test_nor_does_one_add_to_the_next_launchs_file_below_the_block(launch):
    ending = f"    with open('rows', 'a') as it: {PAUSE}, it.write('x')\n"
    ending += "    open('rows', 'a').write('y')"
    between = "job.is_first_host and write('0')"
    paused, *others = launch(between, script=ROUNDS + ending)
    assert ends_of(others)[0] == [75, 75]
    assert ends_of(launch(between, script=ROUNDS + ending))[0] == [0, 0, 0]
    paused.send_signal(signal.SIGCONT)
    assert ends_of([paused])[0] == [0] and Path("rows").read_text() == "xy"


def test_a_first_host_that_wakes_after_it_was_replaced_does_not_become_a_second_driver(launch):
    Path("table").write_text("given")
    between = (
        f"turn and ({PAUSE}, host and until_first_is_paused()){THEN}turn and write(f'by {{host}}')"
    )
    helper = """
    def until_first_is_paused():
        while not os.path.lexists("signs/once"): time.sleep(0.01)
        status = "/proc/%s/stat" % os.readlink("signs/once")
        while ") T" not in open(status).read().upper(): time.sleep(0.01)
        open("signs/stopped", "w"), until("go", 600)"""
    paused, *others = launch(between, script=helper + ROUNDS)
    # Its watcher shows life once more, for the time before the pause.
    await_true(Path("signs/stopped").exists)
    watcher = int(Path(f"/proc/{paused.pid}/status").read_text().split("TracerPid:")[1].split()[0])
    os.kill(watcher, signal.SIGSTOP), Path("go").touch()
    assert ends_of(others)[0] == [0, 0]
    os.kill(watcher, signal.SIGCONT), paused.send_signal(signal.SIGCONT)
    assert ends_of([paused])[0] == [0]
    assert Path("table").read_text() == answer() in ("round\nby 1", "round\nby 2")


def test_a_job_that_was_finished_without_its_paused_first_host_can_be_overwritten(launch, run):
    Path("table").write_text("given")
    assert ends_of(launch(f"turn and {PAUSE}")[1:])[0] == [0, 0]
    run("with logstep.Job('out', overwrite=True) as job: job.run([(0, 1)])")
    assert answer() == 1
