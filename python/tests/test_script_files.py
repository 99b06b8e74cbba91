"""What a resume does with the script's own files, and what it leaves alone."""

import os
import signal
import sqlite3
from pathlib import Path

import logstep
import pytest
from test_faults import await_true
from test_lead import ROUNDS, THEN, assert_ends, ends_of, launch  # noqa: F401

# Step 1 makes two chunks. Step 2 fails until it may go on.
CHUNKS = """
    import glob, logging, shutil
    {above}
    def make(n): yield n, open(f"chunks/{{n}}", "w").write(str(n))
    def count(_):
        assert os.path.exists("go")
        yield 0, len(glob.glob("chunks/*"))
    def merge():
        with open("merged", "w") as merged:
            for it in sorted(glob.glob("chunks/*")): merged.write(open(it).read()), os.remove(it)
    with logstep.Job("out", threads=1, overwrite="--overwrite" in sys.argv) as job:
        {before}
        os.makedirs("chunks", exist_ok=True)
        try:
            job.run(range(2), map=make)
            {between}
            print(list(job.run([0], map=count)))
        finally:
            {tidy}
"""


def chunks(above="", before="", between="", tidy="pass"):
    return CHUNKS.format(above=above, before=before, between=between, tidy=tidy)


@pytest.fixture
def halted(run):
    def halted(**parts):
        assert "AssertionError" in run(script := chunks(**parts), status=1)
        Path("go").touch()
        return script

    return halted


def test_a_merged_file_is_not_emptied_and_overwrite_begins_again(run, halted):
    script = halted(between="merge()")
    assert "the script has used chunks/0" in run(script, status=1)
    assert Path("merged").read_text() == "01"
    assert "the job begins again" in run(script, "--overwrite")
    assert "the script has used chunks/0" in run(script, status=1)
    assert Path("merged").read_text() == "01"


@pytest.mark.parametrize(
    "clear", ["shutil.rmtree('chunks', ignore_errors=True)", "os.system('rm -rf chunks')"]
)
def test_a_saved_steps_files_are_cleared_only_if_it_is_done_again(run, halted, clear):
    script = halted(before=clear)
    assert "the script would remove" in run(script, status=1)
    assert sorted(os.listdir("chunks")) == ["0", "1"]
    assert run(script, "--overwrite").startswith("[(0, 2)]")


def test_a_resume_does_not_go_on_without_what_a_failure_has_tidied_away(run, halted):
    script = halted(tidy="shutil.rmtree('chunks')")
    assert "chunks/0" in run(script, status=1)
    assert run(script, "--overwrite").startswith("[(0, 2)]")


def test_a_script_that_is_told_to_stop_keeps_its_tasks_files(run):
    stop = "os.path.exists('go') or (os.kill(os.getpid(), 15), time.sleep(600))"
    script = chunks(between=stop, tidy="shutil.rmtree('chunks')")
    assert "is kept" in run(script, status=75)
    Path("go").touch()
    assert run(script).startswith("[(0, 2)]") and not os.path.exists("chunks")


def test_rows_are_not_added_to_a_database_twice(run, halted):
    insert = "create table if not exists t(x); insert into t values (1)"
    script = halted(between=f"__import__('sqlite3').connect('db').executescript('{insert}')")
    assert "the script uses db" in run(script, status=1)
    assert sqlite3.connect("db").execute("select * from t").fetchall() == [(1,)]


@pytest.mark.parametrize(
    "parts",
    [
        {"above": "logging.basicConfig(filename='log')", "between": "logging.error('here')"},
        {"before": "logging.basicConfig(filename='log')", "between": "logging.error('here')"},
        {"before": "assert glob.glob('chunks/*.in') == ['chunks/given.in']"},
        {"between": "shutil.rmtree('chunks')"},
        {"between": "os.system('rm -r chunks')"},
        {"between": "assert not os.system('echo >rows && gzip -f rows')"},
        {"between": "shutil.copy('chunks/0', 'copy'), open('lock', 'a')"},
        {"between": "os.path.exists('c') or open('c', 'w').write('x'), open('c').read()"},
        {
            "above": "import h5py",
            "between": "with h5py.File('old', 'w') as it: it['t'] = time.time()",
        },
        {"above": "import pandas", "between": "pandas.DataFrame([1]).to_csv('old')"},
        {"above": "import pandas", "between": "pandas.DataFrame([time.time()]).to_csv('new')"},
        {"above": "import h5py", "between": "h5py.File('new', 'w').close()"},
        {"between": "os.path.exists('a') and print('again'), open('a', 'w').write('x')"},
        {"before": "[*filter(os.path.isfile, os.listdir())]", "between": "os.system('date >a')"},
        {"between": "assert not os.path.isdir('a'); open('a', 'w').write('x')"},
        {"between": "assert not os.system('ln -sf a link; ln -sf b link')"},
        {"before": "os.path.exists('a') and os.remove('a')", "between": "os.system('date >a')"},
        {"between": "os.path.isdir('d') or os.mkdir('d'), open(f'd/{time.time()}', 'w')"},
        {"between": "glob.glob('*.in'), open(f'log{time.time()}', 'w'), open('a1', 'w')"},
        {"between": "has = os.path.exists('a'); has or open('a', 'w'); os.system('date +%N >b')"},
        {"between": "print(f'{os.path.exists(chr(97))}'), open('a', 'w'), open('b', 'w')"},
        {"between": "[open(it, 'w') for it in 'ab' if not os.path.exists(it)], open('c', 'w')"},
        {
            "above": "def has(it): return os.path.exists(it) and os.path.getsize(it) > 0",
            "between": f"if has('a'): it = open('a').read(){THEN}"
            f"else: open('a', 'w').write(it := str(1)){THEN}open('b', 'w').write(it)",
        },
    ],
)
def test_everyday_scripts_resume_and_run_again(run, halted, parts):
    os.mkdir("chunks"), Path("chunks/given.in").touch(), Path("old").write_text("of another job")
    script = halted(**parts)
    assert "step 1 is reused" in run(script)
    assert "step 2 is reused" in run(script)


ADDS_ROWS = "os.makedirs('d', exist_ok=True); open('d/rows', 'a').write('row')"


@pytest.mark.parametrize(
    "clear",
    [
        "os.path.exists('d/rows') and os.remove('d/rows')",
        "os.system('rm -f d/rows')",
        "shutil.rmtree('d', ignore_errors=True)",
    ],
)
def test_a_script_may_remove_its_table_if_that_is_there_and_then_append(run, halted, clear):
    script = halted(before=clear, between=ADDS_ROWS)
    for reused in "12":
        assert f"step {reused} is reused" in run(script) and Path("d/rows").read_text() == "row"


def test_but_not_only_look_for_it_even_if_the_steps_are_done_again(run, halted):
    script = halted(before="os.path.exists('d/rows')", between=ADDS_ROWS)
    edited = script.replace("range(2)", "range(3)")
    for arguments in [script], [edited, "--overwrite"], [edited, "--overwrite"], [edited]:
        assert "d/rows" in run(*arguments, status=1) and Path("d/rows").read_text() == "row"


INDEXES = """
    import glob
    from pathlib import Path
    def make(name): yield name, open(name, "w").write("x")
    {above}
    with logstep.Job("out", threads=1) as job:
        job.run(["d/a.bam"], map=make)
        open("found", "w").write(str({between}))
        job.run(["d/a.bam.bai"], map=make)
"""


@pytest.mark.parametrize(
    "above, between, status",
    [
        ("Path('d/a.bam').resolve()", "0", 0),
        ("os.path.islink('d/a.bam') or os.path.exists('d/a.bam')", "0", 1),
        ("Path('d/a.bam').resolve().exists()", "0", 1),
        ("", "glob.glob('d/*.bam')", 0),
        ("", "[*Path('d').glob('*.bam')]", 0),
        ("", "[*Path('d').rglob('a.?am')]", 0),
        ("", "glob.glob('d/*.ba?')", 1),
        ("", "glob.glob('d/*.bai') + glob.glob('d/*.bam')", 1),
        ("", "glob.glob('d/*.bam') + os.listdir('d')", 1),
        ("", "(glob.glob('d/*.bam'), os.popen('ls d').read())", 1),
    ],
)
def test_only_what_the_script_can_learn_of_a_later_steps_files_counts(run, above, between, status):
    os.mkdir("d"), run(script := INDEXES.format(above=above, between=between))
    found = Path("found").read_text()
    for _ in range(2):
        assert ("the script has used d/a.bam" in run(script, status=status)) == status
    assert Path("found").read_text() == found


def test_tasks_that_are_listed_lazily_count_as_the_scripts_listing(run):
    script = """
        def use_up(path):
            assert path.name == "a" or os.path.exists("go")
            yield path.name, path.unlink()
        with logstep.Job("out", threads=1, overwrite=True, keep_going=True) as job:
            job.run("ab", map=lambda it: [(0, open(f"d/{it}", "w").write(it))])
            print(len(list(job.run(__import__("pathlib").Path("d").glob("*"), map=use_up))))
    """
    os.mkdir("d"), run(script, status=1), Path("go").touch()
    assert run(script).startswith("2\n")


def test_a_replaced_first_host_writes_nothing_through_a_file_that_it_has_open(launch):  # noqa: F811
    scripts = launch("write(str(turn), lambda: host or turn or os.kill(os.getpid(), 19))")
    assert_ends(scripts[1:], [0, 0], "round\n1")
    scripts[0].send_signal(signal.SIGCONT)
    assert ends_of(scripts[:1])[0] == [0] and Path("table").read_text() == "round\n1"


def test_a_file_that_all_hosts_write_above_the_block_is_refused_before_any_step(launch):  # noqa: F811
    said = assert_ends(launch("pass", script="    write('0')" + ROUNDS), [1, 1, 1], None)
    assert said.count("has changed table above the `with` block") == 3


def test_a_file_after_the_last_step_costs_no_host_and_no_warning(launch):  # noqa: F811
    script = ROUNDS.replace("**options", "overwrite=True, **options")
    script += "        os.makedirs('a/b', exist_ok=True), open('a/b/result', 'w').write('x')"
    for _ in range(2):
        said = assert_ends(launch("host or write('0')", script=script), [0, 0, 0], "round\n0")
        assert "idle" not in said and Path("a/b/result").read_text() == "x"


@pytest.mark.parametrize("end", ["sys.exit(3)", "raise SystemExit(3)", "exit(3)", "os._exit(3)"])
def test_hosts_that_stand_by_exit_as_the_first_does_below_the_block(launch, end):  # noqa: F811
    scripts = launch("host or write('0')", script=ROUNDS + f"    write('last'); {end}")
    assert_ends(scripts, [3, 3, 3], "round\n0")


def test_a_first_host_that_is_stopped_below_the_block_is_replaced(launch):  # noqa: F811
    ending = "    write('last', lambda: host or (os.kill(os.getpid(), 15), time.sleep(600)))"
    scripts = launch("job.is_first_host and write('0')", script=ROUNDS + ending)
    assert_ends(scripts, [75, 0, 0], "round\n0")
    assert Path("table").read_text() == "round\nlast"


def test_hosts_stand_by_through_a_later_job(launch):  # noqa: F811
    first = """
    with logstep.Job("one", **options) as job: job.run([(0, 0)])
    write("new")"""
    assert_ends(launch("pass", script=first + ROUNDS)[1:], [0, 0], "round\nnew")


def test_a_paused_first_host_is_not_taken_for_a_dead_job(launch, run):  # noqa: F811
    between = "host or write('0')" + THEN
    between += "if turn: open(f'signs/{host}', 'w'), host or os.kill(os.getpid(), 19)" + THEN
    scripts = launch(between + "turn and until('go', 600)")
    await_true(lambda: all(os.path.exists(f"signs/{host}") for host in range(3)))
    other = "with logstep.Job('out', overwrite=True) as job: job.run([(0, 1)])"
    assert "is still running" in run(other, status=1)
    scripts[0].send_signal(signal.SIGCONT), Path("go").touch()
    assert_ends(scripts, [0, 0, 0], "round\n0")


@pytest.mark.parametrize("options", ["", "unwatched=True"])
@pytest.mark.parametrize(
    "ending, status", [("    1 / 0", 1), ("1 / 0", 1), ("sys.exit(3)", 3), ("", 0)]
)
def test_the_folder_of_exits_has_the_scripts_own_status(run, monkeypatch, options, ending, status):
    os.mkdir("exits"), monkeypatch.setenv("LOGSTEP_EXITS", os.path.abspath("exits"))
    run(
        f"with logstep.Job('out', {options}) as job:\n    job.run([(0, 0)])\n{ending}",
        status=status,
    )
    await_true(lambda: os.listdir("exits"))
    assert os.listdir("exits") == [str(status)]


def test_a_key_is_reduced_again_only_in_a_worker_that_has_not_changed_its_entry(launch):  # noqa: F811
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


def test_a_guarded_result_is_written_though_the_first_host_is_lost_in_it(launch):  # noqa: F811
    script = ROUNDS + "    if job.is_first_host: write('last', die)"
    assert_ends(launch("job.is_first_host and write('0')", script=script), [-9, 0, 0], "round\n0")
    assert Path("table").read_text() == "round\nlast"


def test_a_replaced_first_host_appends_nothing_when_it_wakes(launch):  # noqa: F811
    ending = "    with open('rows', 'a') as it: host or os.kill(os.getpid(), 19), it.write('x')"
    scripts = launch("job.is_first_host and write('0')", script=ROUNDS + ending)
    assert ends_of(scripts[1:])[0] == [0, 0]
    scripts[0].send_signal(signal.SIGCONT)
    assert ends_of(scripts[:1])[0] == [0] and Path("rows").read_text() == "x"


def test_a_file_keeps_its_other_name_after_the_loss_of_a_whole_host(run, halted):
    script = halted(between="open('table', 'w').write('x')")
    os.link("table", "published"), os.system("sed -i /Ended/d $(find */history -type f)")
    run(script)
    assert os.path.samefile("table", "published")


def test_a_result_beside_its_chunks_is_not_taken_for_one(run, halted):
    script = halted(between="os.system('cat chunks/* >chunks/all')")
    assert "the script has used chunks/all" in run(script, status=1)


TWO_JOBS = """
    for turn in "12":
        {before}
        with logstep.Job("out" + turn, threads=1) as job:
            job.run([turn], map=lambda it: [(0, open("chunk", "w").write(it))])
        os.system("cat chunk >merged" + turn)
"""


def test_a_result_is_not_made_again_from_a_later_jobs_chunks(run):
    run(script := TWO_JOBS.format(before=""))
    assert "the script has used chunk" in run(script, status=1)
    assert Path("merged1").read_text() == "1"


class Spoilt(Exception):
    """A file is not as one plain run leaves it."""


class Refused(Exception):
    """A sound script has failed."""


def files_here():
    paths = (it for it in Path().rglob("*") if not it.parts[0].startswith("out"))
    return {it: it.is_dir() or it.read_bytes() for it in paths}


MAKES, TELLS = "open('a', 'w').write('x')", "open('b', 'w').write(str(had))"


@pytest.mark.parametrize(
    "parts, own",
    [
        ({"between": "new = not os.path.exists('a'); open('a', 'w').write(str(new))"}, "a"),
        ({"between": "new = os.access('a', 0); open('a', 'w').write(str(new))"}, "a"),
        ({"between": "os.system('test -e a; echo $? >a')"}, "a"),
        ({"between": "open('a-2' if os.path.isfile('a') else 'a', 'w').write('x')"}, "a"),
        ({"before": "os.mkdir('run%d' % len(glob.glob('run*')))"}, "run0"),
        ({"between": f"had = os.path.exists('a'); had or open('a', 'w'); {TELLS}"}, "a"),
        ({"between": f"had = 0{THEN}if os.path.exists('a'): had = 1{THEN}{MAKES}; {TELLS}"}, "a"),
        ({"between": f"had = 'old' if os.path.isfile('a') else 'new'; {TELLS}; {MAKES}"}, "a"),
        (
            {
                "above": "def has(it): return __import__('pathlib').Path(it).exists()",
                "between": f"had = dict(a=has('a')); {MAKES}; {TELLS}",
            },
            "a",
        ),
        (
            {
                "before": "had = os.path.exists('a'); open('b', 'w').write(str(had))",
                "between": "open('a', 'w').write('x')",
            },
            "a",
        ),
    ],
)
def test_a_script_does_nothing_else_for_finding_its_own_file(run, halted, parts, own):
    script, files = halted(**parts), files_here()
    assert f"the script asks whether {own} is there" in run(script, status=1)
    assert files_here() == files
    os.system(f"rm -r {own}")
    assert "step 1 is reused" in run(script) and files_here() == files


def test_nor_does_it_choose_another_name_after_its_last_step(run):
    script = """
        with logstep.Job("out", threads=1) as job: job.run([(0, 0)])
        name = "report"
        while os.path.exists(name): name = "new-" + name
        open(name, "w").write("x")
    """
    run(script)
    assert "asks whether report is there" in run(script, status=1)
    assert not os.path.exists("new-report")


ONCE = """
    def once(blow):
        if not os.path.exists("result"):
            with open("result", "w", buffering={buffering}) as file:
                file.write("first\\n"), os.path.exists("go") or blow(), file.write("second")
    with logstep.Job("out", threads=1) as job: job.run([(0, 0)])
    once(lambda: ({blow}, time.sleep(600)))
"""


@pytest.mark.parametrize(
    "blow, buffering, status",
    [
        ("os.kill(os.getpid(), 9)", 1, -9),
        ("os.kill(os.getpid(), 9)", -1, -9),
        ("os.kill(os.getpid(), 15)", -1, 75),
        ("os._exit(3)", 1, 3),
    ],
)
def test_a_file_that_was_cut_short_is_not_taken_for_done(run, blow, buffering, status):
    run(script := ONCE.format(blow=blow, buffering=buffering), status=status)
    Path("go").touch()
    assert "the script takes result as it is" in run(script, status=1)
    os.remove("result"), run(script), run(script)
    assert Path("result").read_text() == "first\nsecond"


def test_nor_one_that_was_cut_as_rows_were_added(run):
    script = ONCE.format(blow="os.kill(os.getpid(), 15)", buffering=1)
    begun = 'open("result", "w").close() or os.kill(os.getpid(), 0) or open("result", "a",'
    run(script := script.replace('open("result", "w",', begun), status=75)
    assert "the script takes result as it is" in run(script, status=1)


def test_one_that_python_has_closed_at_its_exit_is_whole(run):
    script = """
        with logstep.Job("out", threads=1) as job: job.run([(0, 0)])
        if not os.path.exists("result"): (file := open("result", "w")).write("x")
    """
    run(script), run(script)


def test_a_script_may_write_a_report_and_then_remove_its_state(run):
    run("""
        with logstep.Job("out", threads=1) as job: job.run([(0, 0)])
        with open("report", "w"): __import__("shutil").rmtree("out.state/history")
        os.kill(os.getpid(), 0)
        assert not os.path.exists("out.state/history")
    """)


def test_a_cut_one_is_not_taken_by_the_host_that_takes_over(launch):  # noqa: F811
    ending = "    if job.is_first_host and not os.path.exists('result'):\n"
    ending += "        with open('result', 'w') as it: die(), it.write('x')"
    scripts = launch("job.is_first_host and write('0')", script=ROUNDS + ending)
    assert "takes result as it is" in assert_ends(scripts, [-9, 1, 1], "round\n0")


@pytest.mark.xfail(strict=True, raises=Spoilt, reason="it looks just like a cache")
def test_what_a_script_learns_of_its_own_file_gets_into_no_other(start, halted):
    between = f"had = bool(open('a').read()) if os.path.exists('a') else not {MAKES}; {TELLS}"
    start(halted(between=between)).communicate(timeout=120)
    if Path("b").read_text() != "False":
        raise Spoilt


@pytest.mark.xfail(strict=True, raises=Refused, reason="it might add rows instead")
def test_a_table_may_be_made_anew_in_a_database(start, halted):
    anew = "drop table if exists t; create table t as select 1"
    script = halted(between=f"__import__('sqlite3').connect('db').executescript('{anew}')")
    if "the script uses db" in start(script).communicate(timeout=120)[1]:
        raise Refused
