"""A resume is the script run again. Its own files are those of plain Python, or it is refused."""

import os
import shutil
import sqlite3
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import files_in, plain_environment
from test_faults import await_true
from test_lead import THEN

# Step 1 makes two chunks, which the script copies. Step 2 fails until it may go on.
CHUNKS = """
    import glob, logging, shutil
    {above}
    def make(n): yield n, (logstep.out() / str(n)).write_text(str(n))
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
            made = job.run(range(2), map=make)
            for n in "01": shutil.copyfile(made.files / n, "chunks/" + n)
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


def plain_twice(given, tmp_path_factory):
    """What `job.py` prints and leaves in plain Python, if it fails once and is then run again."""
    folder = tmp_path_factory.mktemp("plain")
    subprocess.run(given, shell=True, cwd=folder, check=True), shutil.copy("job.py", folder)
    how = {"cwd": folder, "env": plain_environment(tmp_path_factory.mktemp("steps")), "text": True}
    first = subprocess.run([sys.executable, "job.py"], capture_output=True, check=False, **how)
    assert "AssertionError" in first.stderr, first.stderr
    (folder / "go").touch()
    return subprocess.check_output([sys.executable, "job.py"], **how), files_in(folder)


CLEARS = "shutil.rmtree('chunks', ignore_errors=True)"
MAKES, TELLS = "open('a', 'w').write('x')", "open('b', 'w').write(str(had))"
ADDS_ROWS = "os.makedirs('d', exist_ok=True); open('d/rows', 'a').write('row')"
# What the script does to its own copies takes nothing from a saved step.
CLEARING = [
    {"between": "merge()"},
    {"above": "open('merged', 'w').close()", "between": "merge()"},
    {"before": CLEARS},
    {"before": "os.system('rm -rf chunks')"},
    {"tidy": CLEARS},
    {"above": CLEARS},
    {"above": "os.system('rm -f chunks/*')"},
    {"above": "[*map(os.remove, glob.glob('chunks/*'))]"},
    {"above": CLEARS, "between": "os.remove('chunks/0')"},
    {"above": CLEARS, "between": CLEARS},
    {"above": "os.system('mkdir -p chunks; echo head >chunks/0')"},
    {"above": "os.path.exists('go') and os.rename('chunks', 'backup')"},
    *(
        {"above": f"os.path.exists('go') and os.system('{chore}')"}
        for chore in [
            "cp new/0 chunks/0; rm new/0",
            "mv new/0 chunks/0",
            "rm chunks/0; mv new/0 chunks/0",
            "rm -r chunks; mv new chunks",
            "rm chunks/*; mv new chunks",
            "rm chunks/*; cp new/0 chunks/new; rm new/0",
            "rm chunks/*; mkdir chunks/new",
            "touch newer; rm chunks/*",
            "mv chunks trash; rm -rf trash",
        ]
    ),
    {"before": "os.path.exists('d/rows') and os.remove('d/rows')", "between": ADDS_ROWS},
    {"before": "os.system('rm -f d/rows')", "between": ADDS_ROWS},
    {"before": "shutil.rmtree('d', ignore_errors=True)", "between": ADDS_ROWS},
    {"before": "open('table', 'w').write('head')", "between": "open('table', 'a').write('row')"},
]
# A script that asks whether its own file is there gets "yes".
ASKING = [
    {"between": "new = not os.path.exists('a'); open('a', 'w').write(str(new))"},
    {"between": "new = os.access('a', 0); open('a', 'w').write(str(new))"},
    {"between": "os.system('test -e a; echo $? >a')"},
    {"between": "open('a-2' if os.path.isfile('a') else 'a', 'w').write('x')"},
    {"before": "os.mkdir('run%d' % len(glob.glob('run*')))"},
    {"between": f"had = os.path.exists('a'); had or open('a', 'w'); {TELLS}"},
    {"between": f"had = 0{THEN}if os.path.exists('a'): had = 1{THEN}{MAKES}; {TELLS}"},
    {"between": f"had = 'old' if os.path.isfile('a') else 'new'; {TELLS}; {MAKES}"},
    {"before": f"had = os.path.exists('a'); {TELLS}", "between": MAKES},
    {"before": f"had = sorted(os.listdir('new')); {TELLS}", "between": "open('new/1', 'w')"},
    {
        "above": "had = __import__('pathlib').Path('a').resolve().exists()",
        "between": f"{MAKES}; {TELLS}",
    },
    {"above": "os.path.exists('a') and os.replace('a', 'a.bak')", "between": MAKES},
    # It merges its own result, which it has begun anew or renamed into place.
    {"between": "os.system('cat chunks/* >chunks/all')"},
    {"between": "os.system('cat new/* >draft; mv draft new/all')"},
    # It finds that its inputs have gone.
    {"above": "os.system('cat new/* >merged; rm new/*')"},
]


@pytest.mark.parametrize("parts", CLEARING + ASKING)
def test_a_resume_leaves_what_plain_python_does(run, halted, tmp_path_factory, parts):
    os.system(given := "mkdir new; printf 'only copy' >new/0")
    said = run(halted(**parts))
    printed, files = plain_twice(given, tmp_path_factory)
    assert said.startswith(printed) and "step 1 is reused" in said
    assert files_in() == files


SQL = "__import__('sqlite3').connect('db').executescript"


@pytest.mark.parametrize(
    "parts, own",
    [
        ({"between": "open('rows', 'a').write('row')"}, "rows"),
        ({"between": "os.system('echo row >>old')"}, "old"),
        ({"before": "os.path.exists('d/rows')", "between": ADDS_ROWS}, "d/rows"),
        ({"above": "rows = open('rows', 'a')", "between": "rows.write('x'), rows.flush()"}, "rows"),
        ({"between": "it = open('old').read(); open('old', 'w').write(it + '+')"}, "old"),
        (
            {"above": "it = open('old').read()", "between": "open('old', 'w').write(it + '+')"},
            "old",
        ),
        ({"between": "with open('old', 'r+') as it: it.read(), it.write('+')"}, "old"),
        ({"between": "os.replace('old', 'old.bak'), open('old', 'w').write('new')"}, "old"),
        ({"between": "os.path.exists('c') or open('c', 'w').write('x'), open('c').read()"}, "c"),
        ({"between": f"had = open('a').read() if os.path.exists('a') else {MAKES}; {TELLS}"}, "a"),
        (
            {"between": "it = os.popen('cat chunks/*').read(); open('chunks/all', 'w').write(it)"},
            "chunks/all",
        ),
        ({"between": f"{SQL}('create table if not exists t(x); insert into t values (1)')"}, "db"),
        ({"between": f"{SQL}('drop table if exists t; create table t as select 1')"}, "db"),
        (
            {
                "above": "import shelve",
                "between": "with shelve.open('sums') as it: it['n'] = it.get('n', 0) + 1",
            },
            "sums",
        ),
    ],
)
def test_but_it_takes_up_no_file_that_an_earlier_launch_has_written_in_place(
    run, halted, parts, own
):
    Path("old").write_text("given")
    script, files = halted(**parts), files_in()
    for arguments in [], ["--overwrite"]:
        assert f"the script takes up {own}" in run(script, *arguments, status=1)
        assert files_in() == files
    os.system(f"rm -f {own}*; printf given >old")
    assert "step 1 is reused" in run(script)


def test_unless_the_user_vouches_for_it(run, halted):
    script = halted(between="open('rows', 'a').write('x')")
    run(script.replace("threads=1", "threads=1, assume_unchanged='rows'"))
    assert Path("rows").read_text() == "xx"


def test_nor_does_a_rerun_once_the_steps_have_been_done_again(run, halted):
    script = halted(between=ADDS_ROWS)
    edited = script.replace("range(2)", "range(3)")
    for arguments in [script], [edited, "--overwrite"], [edited, "--overwrite"], [edited]:
        assert "d/rows" in run(*arguments, status=1) and Path("d/rows").read_text() == "row"


CACHES = "os.path.exists('c') or (open('draft', 'w').write('x'), os.rename('draft', 'c'))"


@pytest.mark.parametrize(
    "parts",
    [
        {"above": "logging.basicConfig(filename='log')", "between": "logging.error('here')"},
        {"before": "logging.basicConfig(filename='log')", "between": "logging.error('here')"},
        {"above": "open('diary', 'a').write('launch')"},
        {"before": "assert glob.glob('chunks/*.in') == ['chunks/given.in']"},
        {"between": "shutil.rmtree('chunks')"},
        {"between": "os.system('rm -r chunks')"},
        {"between": "assert not os.system('echo >rows && gzip -f rows')"},
        {"between": "shutil.copy('chunks/0', 'copy'), open('lock', 'a')"},
        {"between": f"{CACHES}, open('c').read()"},
        {
            "above": "os.path.exists('c') or open('c', 'w').write('x')",
            "between": "open('c').read()",
        },
        {"between": "os.system('touch old'), open('old').read()"},
        {"between": f"{SQL}('select * from t')"},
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
        {"between": "[open(it, 'w') for it in 'ab' if not os.path.exists(it)], open('c', 'w')"},
    ],
)
def test_everyday_scripts_resume_and_run_again(run, halted, parts):
    os.mkdir("chunks"), Path("chunks/given.in").touch(), Path("old").write_text("of another job")
    sqlite3.connect("db").executescript("create table t(x)")
    script = halted(**parts)
    assert "step 1 is reused" in run(script)
    assert "step 2 is reused" in run(script)


def test_a_script_that_is_told_to_stop_may_tidy_up(run):
    stop = "os.path.exists('go') or (os.kill(os.getpid(), 15), time.sleep(600))"
    run(script := chunks(between=stop, tidy="shutil.rmtree('chunks')"), status=75)
    assert not os.path.exists("chunks")
    Path("go").touch()
    assert (said := run(script)).startswith("[(0, 2)]") and "step 1 is reused" in said


def test_a_script_may_clear_its_state_too(run, halted):
    script = halted(above="os.system('rm -rf chunks ou*')")
    for _ in range(2):
        assert run(script).startswith("[(0, 2)]")


def test_a_step_is_not_returned_if_the_script_has_since_changed_what_that_used(run):
    script = """
        with logstep.Job("out", threads=1, overwrite="--overwrite" in sys.argv) as job:
            print(list(job.run([0], map=lambda n: [(n, sorted(os.listdir("inbox")))])))
            os.path.exists("inbox/a") and os.rename("inbox/a", "done")
            os.path.exists("go") or sys.exit(3)
    """
    os.system("mkdir inbox; touch inbox/a inbox/b"), run(script, status=3), Path("go").touch()
    assert "its `map` changed (inbox)" in run(script, status=1)
    assert run(script, "--overwrite").startswith("[(0, ['b'])]")


def test_but_it_is_if_the_script_writes_each_rounds_file_again(run):
    script = """
        with logstep.Job("out", threads=1) as job:
            for turn in range(3):
                with open("model", "w") as model: print(turn, file=model)
                job.run([0], map=lambda n: [(n, open("model").read())])
    """
    run(script)
    assert run(script).count("is reused") == 3


def test_a_later_jobs_files_are_not_taken_for_an_earlier_ones(run):
    script = """
        for turn in "12":
            with logstep.Job("out" + turn, threads=1) as job:
                made = job.run([turn], map=lambda it: [(0, (logstep.out() / "a").write_text(it))])
            os.system(f"cp {made.files}/a chunk; cat chunk >merged{turn}")
    """
    for _ in range(2):
        run(script)
        assert Path("merged1").read_text() + Path("merged2").read_text() == "12"


ONCE = """
    def once(blow):
        if not os.path.exists("result"):
            with open("result", "w", buffering={buffering}) as file:
                file.write("first\\n"), os.path.exists("go") or blow(), file.write("second")
    with logstep.Job("out", threads=1) as job: job.run([(0, 0)])
    once(lambda: ({blow}, time.sleep(600)))
    print(open("result").read())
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
@pytest.mark.parametrize(
    "opens", ['open("result", "w",', 'open("result", "w").close() or open("result", "a",']
)
def test_a_file_that_was_cut_short_is_not_read(run, blow, buffering, status, opens):
    script = ONCE.format(blow=blow, buffering=buffering).replace('open("result", "w",', opens)
    run(script, status=status), Path("go").touch()
    assert "the script takes up result" in run(script, status=1)
    os.remove("result")
    assert run(script).startswith("first\nsecond")


def test_a_script_may_write_a_report_and_then_remove_its_state(run):
    run("""
        with logstep.Job("out", threads=1) as job: job.run([(0, 0)])
        with open("report", "w"): __import__("shutil").rmtree("out.state")
        open("more", "w").close()
    """)
    assert not os.path.exists("out.state")


@pytest.mark.parametrize("has_other_name", [False, True])
def test_a_launch_that_may_only_be_paused_writes_nothing_into_the_resumes_file(
    run, halted, has_other_name
):
    script = halted(between="open('table', 'w').write('x')")
    await_true(lambda: "Ended" in os.popen("cat out.state/written/.1-1").read())
    os.system("sed -i /Ended/d $(find */written -type f)")
    has_other_name and os.link("table", "published")
    with open("table", "a") as held:
        run(script), has_other_name or held.write(" of the first launch")
    assert Path("table").read_text() == "x"
    assert not has_other_name or os.path.samefile("table", "published")


def test_a_script_that_has_changed_a_file_is_not_started_again_for_its_environment(
    run, halted, monkeypatch
):
    monkeypatch.setenv("K", "old")
    script = halted(above="open('diary', 'a').write('x')")
    monkeypatch.setenv("K", "new")
    assert "differs in $K, and this script is not started again" in run(script, status=1)
    assert Path("diary").read_text() == "xx"
    assert "step 1 is reused" in run(script.replace("threads=1", "threads=1, host_var='K'"))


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
