"""On several hosts, only one script changes shared files, and no step reads an old round's."""

import os
import random
import signal
import threading
from contextlib import suppress
from pathlib import Path

import logstep
import pytest
from test_faults import await_true

HELPERS = """
    def use(turn):
        open(f"signs/using{{turn}}", "w").close()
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
    def tee(text): os.system(f'(echo round; printf "{{text}}") | tee table')
    def until(path, seconds):
        end = time.monotonic() + seconds
        while not os.path.exists(path) and time.monotonic() < end: time.sleep(0.01)
    def once():
        "True for the first host, the first time."
        is_due = not (host or os.path.lexists("signs/once"))
        # A script that came later would lead a launch of its own.
        joined = lambda: __import__("glob").glob("*.state/lead/1/joined/*")
        while is_due and len(joined()) < {hosts}: time.sleep(0.01)
        return is_due and not os.symlink(str(os.getpid()), "signs/once")
    def die():
        "The first host does, once. The others go on when its watcher has said so."
        once() and os.kill(os.getpid(), 9)
        while host and not os.path.exists("signs/lost"): time.sleep(0.01)
    host = int(os.environ["HOST"])
    options = dict(hosts=f"{{sys.argv[1]}}.[1-{hosts}]", host_index=host, threads=1)
"""
# Each round's task reads the table. That of the second waits while there is a file `hold`.
ROUNDS = """
    with logstep.Job("out", suspect_after="5s", **options) as job:
        for turn in range(2):
            {between}
            job.run([turn], map=use)
"""
# The second job reads the table.
TWO_JOBS = """
    def fit():
        until("out", 7)
        os.system("printf new | tee $(echo elbat | rev)")
    with logstep.Job("one", suspect_after="5s", **options) as job:
        job.run([(0, 0)])
        {between}
    with logstep.Job("out", suspect_after="5s", start_wait="5s", **options) as job:
        job.run([0], map=lambda n: [(n, open("tab" + "le").read())])
"""
THEN = "\n            "
DIES = "turn and die()" + THEN


@pytest.fixture
def launch(start, monkeypatch):
    def launch(between, hosts=3, script=ROUNDS, only=None):
        scripts = []
        for host in only or range(hosts):
            monkeypatch.setenv("HOST", str(host))
            scripts.append(start((HELPERS + script).format(between=between, hosts=hosts), subnet))
        return scripts

    def tell_of_loss():
        while not ended.wait(0.01):
            with suppress(OSError):
                if any(here.glob("*.state/lead/*/gone")):
                    return (here / "signs/lost").touch()

    os.mkdir("signs")
    subnet, here = f"127.{random.randrange(6, 255)}.{random.randrange(256)}", Path.cwd()
    ended = threading.Event()
    threading.Thread(target=tell_of_loss).start()
    yield launch
    ended.set()


@pytest.fixture
def two_jobs(launch):
    Path("table").write_text("old")
    return lambda between: launch(between, script=TWO_JOBS)


def ends_of(scripts):
    said = "".join(it.communicate(timeout=180)[1] for it in scripts)
    return [it.returncode for it in scripts], said


def answer():
    return list(logstep.read("out"))[0][1] if os.path.exists("out") else None


# A script that stands by ends the programs that it has started.
TELLS = "os.system('sleep 600 >/dev/null 2>&1 & echo $! >signs/new; mv signs/new signs/program')"


def go_on_once_a_script_stands_by():
    def has_ended():
        try:
            return ") Z" in Path(f"/proc/{int(Path('signs/program').read_text())}/stat").read_text()
        except (FileNotFoundError, ProcessLookupError):
            return True

    await_true(lambda: os.path.exists("signs/program") and has_ended())
    os.remove("hold")


def assert_ends(scripts, statuses, expected):
    found, said = ends_of(scripts)
    assert (found, answer()) == (statuses, expected), said
    return said


@pytest.mark.parametrize(
    "between",
    [
        # Each takes longer than any silence that the others put up with.
        "if job.is_first_host: write(str(turn), lambda: until('out', 15 * turn))",
        "if (first := first if turn else job.is_first_host):"
        " write(str(turn), lambda: until('out', 15 * turn))",
        "write(str(turn), lambda: until('out', 15 * turn * (not host)))",
        # No thread can run meanwhile.
        "if job.is_first_host: __import__('ctypes').PyDLL(None).sleep(15 * turn), write(str(turn))",
    ],
)
def test_a_step_waits_for_what_the_first_host_writes(launch, between):
    assert "takes its place" not in assert_ends(launch(between), [0, 0, 0], "round\n1")


def test_even_if_a_scheduler_signals_its_processes_and_its_script_has_a_handler(launch):
    between = """if job.is_first_host:
                tracer = open("/proc/self/status").read().split("TracerPid:")[1].split()[0]
                for number in 1, 2, 10, 12, 15: os.kill(int(tracer), number)
                write(str(turn), lambda: until('out', 15 * turn))"""
    assert "takes its place" not in assert_ends(launch(between), [0, 0, 0], "round\n1")


def test_the_first_hosts_script_has_no_child_that_it_has_not_started(launch):
    between = """write('0')
            with __import__('contextlib').suppress(ChildProcessError): os.wait()"""
    assert ends_of(launch(between, hosts=2))[0] == [0, 0]


def test_a_hosts_own_pause_is_not_taken_for_the_first_hosts_silence(launch):
    between = "turn and open(f'signs/{host}', 'w').write(open('/proc/self/status').read())" + THEN
    between += "if job.is_first_host: write(str(turn), lambda: turn and until('go', 600))"
    scripts = launch(between, hosts=2)
    signs = Path("signs/0"), Path("signs/1")
    await_true(lambda: all(it.exists() and it.stat().st_size for it in signs))
    watchers = [int(it.read_text().split("TracerPid:")[1].split()[0]) for it in signs]
    for watcher in watchers:
        os.kill(watcher, signal.SIGSTOP)
    os.system("sleep 12")
    for watcher in reversed(watchers):
        os.kill(watcher, signal.SIGCONT)
        os.system("sleep 1")
    Path("go").touch()
    assert "takes its place" not in assert_ends(scripts, [0, 0], "round\n1")


def test_a_step_waits_too_if_the_script_has_asked_an_earlier_job(launch):
    script = "    first = logstep.Job('x', **options).is_first_host" + ROUNDS
    between = "if first: write(str(turn), lambda: until('out', 6 * turn))"
    assert_ends(launch(between, script=script), [0, 0, 0], "round\n1")


def test_no_host_begins_a_job_while_the_first_is_still_at_work_before_it(launch):
    script = "    if logstep.Job('x', **options).is_first_host: time.sleep(600)"
    script += ROUNDS.replace("**options", 'start_wait="1s", **options')
    Path("table").write_text("old")
    statuses, said = ends_of(launch("pass", script=script)[1:])
    assert statuses == [1, 1] and "the first host has not begun this job" in said


@pytest.mark.parametrize(
    "between",
    [
        "if job.is_first_host: fit()",
        "first = job.is_first_host\n    if first: fit()",
        "pass\n    if job.is_first_host: fit()",
        "pass\n    if logstep.is_first_host(): fit()",
    ],
)
def test_a_job_waits_for_what_the_first_host_does_after_the_last_step_of_another(two_jobs, between):
    assert_ends(two_jobs(between), [0, 0, 0], "new")


@pytest.mark.parametrize(
    "between, error",
    [
        ("pass\n    if job.is_first_host: sys.exit('no fit')", "script has failed"),
        ("if job.is_first_host: sys.exit('no fit')", "script has failed"),
        ("if job.is_first_host: sys.exit(os.system('false'))", "script has failed"),
        ("pass\n    if job.is_first_host: 1 / 0", "script has failed"),
        ("if job.is_first_host: 1 / 0", "script has failed"),
        (
            "pass\n    open(f'signs/{host}', 'w')\n    if job.is_first_host:\n"
            "        until('signs/1', 600), until('signs/2', 600)\n"
            "        os.system('rm -rf one.state'), time.sleep(600)",
            "has not begun this job",
        ),
    ],
)
def test_no_job_goes_on_without_what_that_host_has_failed_to_make(two_jobs, between, error):
    statuses, said = ends_of(two_jobs(between)[1:])
    assert statuses == [1, 1] and error in said and not answer(), said


def test_no_host_goes_on_once_the_first_hosts_own_code_has_failed(launch):
    said = assert_ends(launch("if job.is_first_host: write(str(1 // (1 - turn)))"), [1] * 3, None)
    assert said.count("JobAborted: the first host's script has failed: ZeroDivisionError") == 2


@pytest.mark.parametrize("guard", ["if job.is_first_host: ", ""])
def test_a_finished_job_can_be_run_again_though_the_first_host_is_ahead(launch, guard):
    between = f"host and os.path.exists('signs/again') and until('go', 600){THEN}"
    between += f"{guard}write(str(turn))"
    assert ends_of(launch(between))[0] == [0, 0, 0]
    Path("signs/again").touch()
    first, *others = launch(between)
    assert ends_of([first])[0] == [0]
    Path("go").touch()
    assert_ends(others, [0, 0], "round\n1")


def test_what_another_hosts_script_has_written_is_not_taken_for_the_tasks_work(launch):
    script = ROUNDS.replace("map=use", "map=lambda n: [(n, os.popen('cat table').read())]")
    between = "time.sleep(host * 0.5), replace('0')" + THEN + "if turn: sys.exit(3)"
    for _ in range(2):
        statuses, said = ends_of(launch(between, script=script))
        assert statuses == [3, 3, 3], said


def test_an_edit_counts_on_all_hosts_to_a_file_that_the_first_wrote_in_an_earlier_launch(launch):
    between = "if job.is_first_host and not os.path.exists('table'): write('old')" + THEN
    between += "if turn: sys.exit(3)"
    assert ends_of(launch(between))[0] == [3, 3, 3]
    Path("table").write_text("new")
    statuses, said = ends_of(launch(between))
    assert statuses == [1, 1, 1] and said.count("its `map` changed (table)") == 3, said


@pytest.mark.parametrize(
    "between, expected",
    [
        ("write('9' * (9 - host) + ' of its own')", "round\n999999999 of its own"),
        (
            THEN.join(["replace(str(turn))", "job.run([(0, 0)])", "replace('x')"])
            + THEN.join(["", "job.run([(0, 0)])", "if job.is_first_host: tee(turn)"]),
            "round\n1",
        ),
        ("turn or write('1000')" + THEN + "if turn and job.is_first_host: write('1')", "round\n1"),
    ],
)
def test_all_tasks_read_the_first_hosts_version_of_what_every_script_writes(
    launch, between, expected
):
    script = ROUNDS.replace("[turn], map=use", "range(9), map=lambda n: time.sleep(0.2) or use(0)")
    assert_ends(launch(between, script=script), [0, 0, 0], expected)
    assert {text for _, text in logstep.read("out")} == {expected}
    assert not list(Path().glob("draft*"))


@pytest.mark.parametrize("text", ["turn", "turn + 1", "turn + 5"])
def test_a_resume_takes_the_first_hosts_word_on_its_files_though_that_is_ahead(launch, text):
    between = "if job.is_first_host: write(str(eval(open('signs/text').read())))" + THEN
    between += "if turn and not os.path.exists('go'): sys.exit(3)"
    # What the script reads above its job would count.
    between = between.replace("open('signs/text').read()", "os.readlink('signs/text')")
    os.symlink("turn", "signs/text")
    assert ends_of(launch(between))[0] == [3, 3, 3]
    os.system(f"ln -sfn '{text}' signs/text; touch go")
    if text == "turn":
        assert_ends(launch(between), [0, 0, 0], "round\n1")
    else:
        said = assert_ends(launch(between), [1, 1, 1], None)
        assert said.count("its `map` changed (table)") == 3


def test_a_file_of_a_hosts_own_is_written_and_a_database_can_be_read(launch):
    between = """import sqlite3
            open(f"log{host}", "w").write(str(turn)), job.is_first_host and replace("0")
            assert sqlite3.connect("db").execute("select * from t").fetchall() == [(7,)]"""
    __import__("sqlite3").connect("db").executescript("create table t as select 7")
    script = ROUNDS.replace("**options", "host_path=['signs', 'log%d' % host], **options")
    assert_ends(launch(between, script=script), [0, 0, 0], "round\n0")
    assert [Path(f"log{host}").read_text() for host in range(3)] == ["1"] * 3


def test_a_script_is_told_that_only_one_may_update_a_file_in_place(launch):
    Path("table").write_text("old")
    said = assert_ends(launch("open('table', 'r+').write('new')", hosts=2), [0, 0], "new")
    assert "may change table" in said and "if job.is_first_host" in said


def test_a_job_that_is_run_again_in_a_loop_does_not_mistake_its_own_first_host(launch):
    loop = """
    for turn in range(2):
        with logstep.Job("out", overwrite=True, **options) as job:
            job.run(job.run([(0, turn)]))
            {between}
    """
    assert_ends(launch("host or turn or time.sleep(8)", script=loop), [0, 0, 0], 1)


def test_a_job_within_anothers_block_has_the_same_first_host(launch):
    between = """with logstep.Job(f"inner{turn}", **options) as inner:
                write(f"inner {turn}")
                assert list(inner.run([0], map=use)) == [(0, f"round\\ninner {turn}")]
            write(str(turn))"""
    assert_ends(launch(between), [0, 0, 0], "round\n1")


def test_asking_keeps_no_local_variable_alive(run):
    run("""
        def main():
            file = open("table", "w")
            if logstep.Job("out").is_first_host and logstep.is_first_host(): file.write("row")
            del file
            assert open("table").read() == "row"
        main()
    """)


@pytest.mark.parametrize("put", ["write", "replace", "tee"])
@pytest.mark.parametrize("late_turn", [0, 1])
def test_a_slow_host_puts_no_old_or_partial_file_under_a_running_step(launch, put, late_turn):
    """It gets to its own write of that round while the second round's task is running."""
    Path("hold").touch()
    between = THEN.join(
        [
            "job.run([(0, 0)])",
            f"is_late = host and turn == {late_turn}",
            f"is_late and (until('signs/using1', 600), {TELLS})",
            "if is_late or not host: "
            f"{put}(f'{{turn}}, by host {{host}}' if turn == 0 or not host else '')",
        ]
    )
    scripts = launch(between, hosts=2)
    go_on_once_a_script_stands_by()
    assert_ends(scripts, [0, 0], "round\n1, by host 0")


def test_a_call_runs_once_though_a_slow_host_replaces_its_file_with_the_same(launch):
    script = """
    def count(turn):
        open("tab" + "le").read()
        yield from use(turn)
        open("ran", "a").write(str(turn))""" + ROUNDS.replace("map=use", "map=count")
    Path("hold").touch()
    slow = f"if turn and host: until('signs/using1', 600), {TELLS}, replace('1')"
    first, _ = launch(slow + THEN + "host or replace(str(turn))", hosts=2, script=script)
    go_on_once_a_script_stands_by()
    assert ends_of([first])[0] == [0] and Path("ran").read_text() == "01"


def test_a_step_fails_if_a_late_host_writes_its_file_above_the_with_block(launch):
    """There no script knows of the others yet."""
    script = "    host and until('signs/using1', 600), write('start'), host and os.remove('hold')"
    script += ", host and until('go', 600)"
    script += ROUNDS.replace("**options", 'start_wait="1s", **options')
    Path("hold").touch()
    first, _ = launch("write(str(turn))", hosts=2, script=script)
    assert "has changed while the job ran" in assert_ends([first], [1], None)


def test_the_first_host_may_remove_the_state_folder_before_the_others_have_left(launch):
    ending = """
        if host: open("signs/done", "w").close(), until("signs/removed", 600)
        else: until("signs/done", 600)
    if not host: os.system("rm -r out.state; touch signs/removed")
    """
    assert_ends(launch("host or write('0')", hosts=2, script=ROUNDS + ending), [0, 0], "round\n0")


def test_a_file_that_all_hosts_write_above_the_block_is_refused_before_any_step(launch):
    said = assert_ends(launch("pass", script="    write('0')" + ROUNDS), [1, 1, 1], None)
    assert said.count("has changed table above the `with` block") == 3


def test_a_file_after_the_last_step_costs_no_host_and_no_warning(launch):
    script = ROUNDS.replace("**options", "overwrite=True, **options")
    script += "        os.makedirs('a/b', exist_ok=True), open('a/b/result', 'w').write('x')"
    for _ in range(2):
        said = assert_ends(launch("host or write('0')", script=script), [0, 0, 0], "round\n0")
        assert "idle" not in said and Path("a/b/result").read_text() == "x"


@pytest.mark.parametrize("end", ["sys.exit(3)", "raise SystemExit(3)", "exit(3)", "os._exit(3)"])
def test_hosts_that_stand_by_exit_as_the_first_does_below_the_block(launch, end):
    scripts = launch("host or write('0')", script=ROUNDS + f"    write('last'); {end}")
    assert_ends(scripts, [3, 3, 3], "round\n0")


def test_hosts_stand_by_through_a_later_job(launch):
    first = """
    with logstep.Job("one", **options) as job: job.run([(0, 0)])
    write("new")"""
    assert_ends(launch("pass", script=first + ROUNDS)[1:], [0, 0], "round\nnew")


def test_a_paused_first_host_is_not_taken_for_a_dead_job(launch, run):
    between = "host or write('0')" + THEN
    between += "if turn: open(f'signs/{host}', 'w'), host or os.kill(os.getpid(), 19)" + THEN
    scripts = launch(between + "turn and until('go', 600)")
    await_true(lambda: all(os.path.exists(f"signs/{host}") for host in range(3)))
    other = "with logstep.Job('out', overwrite=True) as job: job.run([(0, 1)])"
    assert "is still running" in run(other, status=1)
    scripts[0].send_signal(signal.SIGCONT), Path("go").touch()
    assert_ends(scripts, [0, 0, 0], "round\n0")


def test_a_key_is_reduced_again_only_in_a_worker_that_has_not_changed_its_entry(launch):
    script = """
    def update(key, values, table):
        print(key, file=open("ran", "a"))
        while key == 119 and os.path.exists("hold"): time.sleep(0.01)
        table[key][0] += 1
        return table[key][0]
    with logstep.Job("out", start_wait="120s", **options) as job:
        table = dict((key, [0]) for key in range(120))
        job.run(range(6), map=lambda *_: enumerate(range(120)), reduce=update, shared=table)
    """
    Path("hold").touch(), Path("ran").touch()
    scripts = launch("", script=script)
    await_true(lambda: len(set(Path("ran").read_text().split())) == 120)
    scripts[2].kill(), scripts[2].wait(), os.remove("hold")
    assert_ends(scripts, [0, 0, -9], 1)
    assert {times for _, times in logstep.read("out")} == {1}
