"""A launch that meets another, which is running or may be."""

import os
from contextlib import suppress
from pathlib import Path
from subprocess import TimeoutExpired

import logstep
import pytest
from test_faults import await_true, ran
from test_lead import ends_of, launch  # noqa: F401

WAITS = """
    def note(n): yield n, print(n, file=open("ran", "a"))
    with logstep.Job("out", threads=1, overwrite=True) as job:
        job.run([1], map=note)
        open("paused", "w").close()
        while not os.path.exists("go"): time.sleep(0.01)
        job.run([2], map=note)
"""


@pytest.mark.parametrize("first_status", [0, -9])
def test_the_same_command_waits_for_a_lone_script_and_repeats_nothing(start, first_status):
    first = start(WAITS)
    await_true(Path("paused").exists)
    second = start(WAITS, "--threads=1")
    assert "so this one waits" in second.stderr.readline()
    first_status and (first.kill(), first.wait()), Path("go").touch()
    assert ends_of([first, second])[0] == [first_status, 0]
    assert ran() == ["1", "2"] and list(logstep.read("out")) == [(2, None)]


def test_one_that_clears_a_folder_takes_nothing_from_the_first_ones_tasks(start, run):
    script = """
        os.system("rm -rf chunks")
        def make(n):
            (logstep.out() / "chunk").write_text("x"), open("paused", "w").close()
            while not os.path.exists("go"): time.sleep(0.01)
            yield n, n
        with logstep.Job("out", threads=1) as job: job.run([0], map=make)
    """
    first = start(script)
    await_true(Path("paused").exists), os.mkdir("chunks")
    assert "wait for it, or stop it first" in run(script, status=1)
    Path("go").touch()
    assert ends_of([first])[0] == [0] and Path("out/files/chunk").read_text() == "x"


@pytest.mark.parametrize(
    "above, between",
    [
        ("open('table', 'w').write('head')", "open('table', 'a').write('row')"),
        ("table = open('table', 'w', 1)", "print('row', file=table)"),
        ("os.system('rm -f table')", "open('table', 'w').write('row')"),
    ],
)
@pytest.mark.parametrize("then", ["pass", "job.run([0], map=lambda n: [(n, n)])"])
def test_both_stop_if_it_has_cleared_a_file_of_the_first_ones_script(
    start, run, above, between, then
):
    script = f"""
        {above}
        with logstep.Job("out", threads=1) as job:
            job.run([(0, 0)])
            {between}, open("paused", "w").close()
            while not os.path.exists("go"): time.sleep(0.01)
            {then}
    """
    first = start(script)
    await_true(Path("paused").exists)
    assert "has cleared its table above the `with` block, so both stop" in run(script, status=1)
    Path("go").touch()
    assert ends_of([first])[0] == [1] and not os.path.exists("out")
    assert "step 1 is reused" in run(script) and Path("table").read_text().count("row") == 1


@pytest.mark.parametrize(
    "begin",
    ["open('table', 'w').write('head')", "logging.basicConfig(filename='log', filemode='w')"],
)
def test_one_that_has_begun_a_file_does_not_wait(start, run, begin):
    first = start(script := f"    import logging; {begin}; logging.error('here')" + WAITS)
    await_true(Path("paused").exists)
    assert "wait for it, or stop it first" in run(script, status=1)
    Path("go").touch()
    assert ends_of([first])[0] == [0]


def put_out_of_reach(start):
    """As if it were paused on another machine."""
    first = start(WAITS)
    await_true(Path("paused").exists)
    door = Path("out.state/lead/1/doors/0")
    address = door.read_text()
    first.kill(), await_true(lambda: not door.exists())
    door.write_text(address), os.remove("out.state/lead/1/gone"), Path("go").touch()
    os.system("""sed -i 's/"machine":"/&another-/' out.state/lead/terms/1""")


def test_the_finished_steps_of_one_that_is_out_of_reach_stay_until_it_is_called_dead(start, run):
    put_out_of_reach(start)
    edited = WAITS.replace("[1]", "[3]")
    for _ in range(2):
        assert "remove " + os.path.abspath("out.state/lead/unheard") in run(edited, status=1)
    os.remove("out.state/lead/unheard"), run(edited)
    assert ran() == ["1", "3", "2"]


def test_but_the_same_command_goes_on_with_them(start, run):
    put_out_of_reach(start)
    run(WAITS), run(WAITS.replace("[1]", "[3]"))
    assert ran() == ["1", "2", "3", "2"]


def test_a_later_job_waits_only_once_for_a_lost_host(launch):  # noqa: F811
    script = """
    def send(request, real=logstep._watcher.send, **fields):
        waits = fields.get("patience", 0) > 2 or "engine" in request and "=2s" not in str(fields)
        waits and print("waits", file=sys.stderr)
        return real(request, **{{**fields, "patience": 0}} if "patience" in fields else fields)
    with logstep.Job("one", **options) as job: job.run([(0, 0)])
    host and os.kill(os.getpid(), 9), write("new")
    logstep._watcher.send = send
    with logstep.Job("out", **options) as job: job.run([0], map=use)
    """
    statuses, said = ends_of(launch("", hosts=2, script=script))
    assert statuses == [0, -9] and said.split().count("waits") == 1, said


def test_a_script_that_joins_a_job_and_clears_a_file_takes_none_of_its_tasks(launch):  # noqa: F811
    script = """
    if host == 0: os.system("rm -f chunk")
    options["port"] = 7100 if os.path.exists("paused") else 7000
    with logstep.Job("out", start_wait="120s", **options) as job:
        made = job.run([0], map=lambda n: [(n, (logstep.out() / "chunk").write_text("x"))])
        if options["port"] == 7100: sys.exit(3)
        open("paused", "w").close(), until("go", 600)
        job.run([0], map=lambda n: [(n, (made.files / "chunk").read_text())])
    """
    scripts = launch("", hosts=2, script=script)
    await_true(Path("paused").exists)
    assert ends_of(launch("", hosts=2, script=script, only=[0]))[0] == [3]
    Path("go").touch()
    assert ends_of(scripts)[0] == [0, 0] and list(logstep.read("out")) == [(0, "x")]


def test_but_the_job_is_stopped_if_that_was_a_file_of_its_driver(launch):  # noqa: F811
    script = """
    if host == 0: open("table", "w").write("head")
    options["port"] = 7100 if os.path.exists("paused") else 7000
    with logstep.Job("out", start_wait="120s", **options) as job:
        job.run([(0, 0)])
        if host == 0: open("table", "a").write("row"), open("paused", "w").close()
        until("go", 600)
        job.run([0], map=lambda n: [(n, open("table").read())])
    """
    scripts = launch("", hosts=2, script=script)
    await_true(Path("paused").exists)
    statuses, said = ends_of(launch("", hosts=2, script=script, only=[0]))
    assert statuses == [1] and "so both stop" in said, said
    Path("go").touch()
    assert ends_of(scripts)[0] == [1, 1] and not os.path.exists("out")


class TakenOver(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=TakenOver, reason="the second takes the finished job's lead")
def test_a_rerun_spares_the_hosts_that_wait_for_their_drivers_last_lines(launch, monkeypatch):  # noqa: F811
    script = """
    options["hosts"] = sys.argv[1] + os.environ["PAUSE"]
    with logstep.Job("out", **options) as job:
        job.is_first_host and open("model", "w").close()
        job.run([(0, 0)])
    logstep.is_first_host() and (open("paused", "w").close(), until("go", 600))
    """
    monkeypatch.setenv("PAUSE", ".[1-2]")
    first = launch("", hosts=2, script=script)
    await_true(Path("paused").exists), monkeypatch.setenv("PAUSE", ".[3-4]")
    second = launch("", hosts=2, script=script)
    with suppress(TimeoutExpired):
        first[1].wait(timeout=100)
    Path("go").touch()
    statuses, said = ends_of(first + second)
    if "another script has taken over" in said:
        raise TakenOver
    assert statuses == [0] * 4, said
