"""A step that changes a host path is not returned once those files have been cleared."""

import os
import shutil
import tempfile
from pathlib import Path

import logstep
import pytest
from test_lead import ends_of, launch  # noqa: F401

CHUNKS = """
    import glob, logging, mmap, shutil
    FOLDER = os.environ.get("SCRIPT", "chunks")
    def put(path, text):
        with open(path + ".draft", "w") as draft: draft.write(text)
        os.rename(path + ".draft", path)
    def clear(): shutil.rmtree(FOLDER, ignore_errors=True), os.mkdir(FOLDER)
    def make(n):
        assert n == 0 or "halfway" not in os.environ.get("FAIL", "")
        put(f"{{FOLDER}}/{{n}}", "1")
        yield n, n
    def later(n):
        {later}
        yield n, n
    {above}
    options = dict(threads=1, keep_going=True, overwrite="--overwrite" in sys.argv)
    with logstep.Job("out", host_path=FOLDER, **options) as job:
        {before}
        job.run(range(3), map=make)
        total = sum(int(open(it).read()) for it in glob.glob(FOLDER + "/?"))
        {between}
        job.run(range(3), map=later)
        os.environ.get("FAIL") and sys.exit(3)
    with open("total", "w") as file: file.write(str(total))
    {after}
"""


def chunks(**parts):
    os.makedirs(os.environ.get("SCRIPT", "chunks"), exist_ok=True)
    return CHUNKS.format(
        **{**dict.fromkeys(("above", "before", "between", "later", "after"), "pass"), **parts}
    )


@pytest.fixture(params=["in the project", "in /tmp"])
def anywhere(request, monkeypatch, tmp_path_factory):
    if request.param == "in /tmp":
        monkeypatch.setenv("SCRIPT", str(tmp_path_factory.mktemp("scratch") / "chunks"))


def assert_is_refused_or_done_again(run, script):
    for _ in range(2):
        said = run(script, status=1)
        assert "step 1 has saved work" in said and "chunks" in said
    assert "is reused" not in run(script, "--overwrite")
    assert Path("total").read_text() == "3"


@pytest.mark.parametrize(
    "place, code",
    [
        ("between", "clear()"),
        ("between", "os.rename(FOLDER, FOLDER + str(time.time_ns())), os.mkdir(FOLDER)"),
        ("between", "os.system('ln -sfn chunks link; rm link/0')"),
        ("between", "os.system('truncate -s0 chunks/0')"),
        ("between", "open(FOLDER + '/0', 'r+').truncate(0)"),
        ("between", "open(FOLDER + '/0', 'a').truncate(0)"),
        ("between", "with open(FOLDER + '/0', 'r+b') as f: mmap.mmap(f.fileno(), 0)[0] = 48"),
        ("between", "os.system('cp -al chunks work; : >work/0')"),
        ("between", "with open(FOLDER + '/0') as f: open(f'/proc/self/fd/{f.fileno()}', 'w')"),
        ("later", "os.link(f'chunks/{n}', it := f'chunks/{time.time_ns()}'), os.truncate(it, 0)"),
        ("before", "clear()"),
        ("later", "open(f'{FOLDER}/{n}', 'a').truncate(0)"),
        ("later", "open(f'{FOLDER}/{n}', 'a').close(), os.remove(f'{FOLDER}/{n}')"),
        ("later", "put(f'{FOLDER}/{n}', '2')"),
        ("later", "open(f'{FOLDER}/{n}', 'r+').write('2')"),
        ("later", "os.remove(f'{FOLDER}/{n}')"),
    ],
)
def test_a_resume_does_not_pass_over_cleared_files(run, monkeypatch, place, code):
    monkeypatch.setenv("FAIL", "at the end")
    run(script := chunks(**{place: code}), status=3)
    monkeypatch.delenv("FAIL")
    assert_is_refused_or_done_again(run, script)


@pytest.mark.parametrize("place", ["above", "before"])
def test_nor_over_those_of_some_saved_tasks(run, monkeypatch, anywhere, place):
    monkeypatch.setenv("FAIL", "halfway")
    run(script := chunks(**{place: "clear()"}), status=1)
    monkeypatch.delenv("FAIL")
    assert_is_refused_or_done_again(run, script)


@pytest.mark.parametrize("mode", ["r+", "a"])
@pytest.mark.parametrize("place", ["above", "before"])
def test_nor_over_one_that_is_emptied_before_the_step(run, monkeypatch, anywhere, place, mode):
    empty = f"os.path.exists(FOLDER + '/0') and open(FOLDER + '/0', '{mode}').truncate(0)"
    monkeypatch.setenv("FAIL", "halfway")
    run(script := chunks(**{place: empty}), status=1)
    monkeypatch.delenv("FAIL")
    assert_is_refused_or_done_again(run, script)


def test_nor_over_one_that_the_script_empties_after_opening_it_for_an_update(run):
    run(script := chunks(after="open(FOLDER + '/0', 'r+').truncate(0)"))
    assert_is_refused_or_done_again(run, script)


HELD = """
    rows = os.open("rows", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    def add(n):
        with open("rows", "a") as file: print(n, file=file)
        yield n, n
    with logstep.Job("out", threads=1, host_path="rows") as job:
        job.run(range(3), map=add)
        {then}
"""


def test_nor_over_one_that_it_has_kept_open_through_the_step(run):
    run(script := HELD.format(then="os.ftruncate(rows, 0), os.write(rows, b'7\\n' * 9)"))
    assert "step 1 has saved work, but its tasks wrote rows" in run(script, status=1)


def test_a_log_may_be_added_to_but_takes_the_users_word_to_be_emptied_or_removed(run):
    run(script := HELD.format(then="os.write(rows, b'done')"))
    assert "is reused" in run(script)
    for clear in Path("rows").write_bytes, lambda _: os.remove("rows"):
        clear(b"")
        assert "its tasks wrote rows" in run(script, status=1)
        assert "is reused" in run(script.replace("threads=1", "threads=1, assume_unchanged='rows'"))


RENAMED = """
    def make(n):
        os.makedirs((draft := {draft}) + "/deep")
        with open(draft + "/deep/rows", "w") as file: file.write("1")
        os.rename(draft, f"chunks/{{n}}")
        yield n, n
    with logstep.Job("out", threads=1, host_path="chunks") as job:
        os.makedirs("chunks", exist_ok=True)
        job.run(range(3), map=make)
        {then}
"""


@pytest.mark.parametrize("draft", ["f'chunks/{n}.draft'", "f'{logstep.out()}/draft'"])
def test_nor_over_those_in_a_folder_that_a_task_has_renamed_into_place(run, draft):
    run(script := RENAMED.format(draft=draft, then="os.system('rm -f chunks/1/deep/rows')"))
    assert "its tasks wrote chunks/1/deep/rows" in run(script, status=1)


def test_the_script_may_keep_a_file_of_its_own_in_such_a_folder(run):
    then = "print(1, file=open('chunks/1/deep/summary', 'w'))"
    run(script := RENAMED.format(draft="f'chunks/{n}.draft'", then=then))
    for _ in range(2):
        assert "is reused" in run(script)


@pytest.mark.parametrize("mode", ["delete", "wal"])
@pytest.mark.parametrize("who", ["ask(0)", "job.run([0], map=ask)"])
@pytest.mark.parametrize("query, status", [("select * from t", 0), ("delete from t", 1)])
def test_a_database_may_be_read_but_not_changed(run, mode, who, query, status):
    script = f"""
        import contextlib, sqlite3
        def execute(text):
            with contextlib.closing(sqlite3.connect("db/rows")) as database:
                database.executescript(text)
            return []
        def make(n):
            return execute("pragma journal_mode={mode}; create table t as select 1 as x")
        def ask(n): return execute("{query}")
        with logstep.Job("out", threads=1, host_path="db") as job:
            job.run([0], map=make), {who}
    """
    os.mkdir("db")
    run(script)
    assert ("step 1 has saved work" if status else "is reused") in run(script, status=status)


def test_nor_does_the_rerun_of_a_finished_job(run):
    run(script := chunks(after="clear()"))
    assert "step 1 has saved work" in run(script, status=1)
    assert Path("total").read_text() == "3"
    assert "is reused" in run(script.replace("**options", "assume_unchanged=FOLDER, **options"))


def test_the_same_holds_for_a_file_that_the_script_has_opened_for_its_tasks(run):
    script = chunks(
        above="logging.basicConfig(filename=FOLDER + '/rows', filemode='w')",
        later="logging.error(n)",
    )
    run(script)
    assert "step 2 has saved work, but its tasks wrote chunks/rows" in run(script, status=1)


@pytest.mark.parametrize(
    "place, code",
    [
        ("above", "own = open(FOLDER + '/log', 'w')"),
        ("between", "put(FOLDER + '/summary', 'x')"),
        ("later", "put(f'{FOLDER}/later-{n}', '2')"),
        ("between", "open(FOLDER + '/0', 'r+').read(), open(FOLDER + '/1', 'a').write(' ')"),
        ("later", "open(f'{FOLDER}/{n}', 'a').write(' ')"),
        ("later", "open(f'{FOLDER}/{n}', 'r+').read()"),
        ("later", "open(f'{FOLDER}/{n}.draft', 'w').close(), os.remove(f'{FOLDER}/{n}.draft')"),
    ],
)
def test_other_changes_there_do_not_count(run, place, code):
    run(script := chunks(**{place: code}))
    assert run(script).count("is reused") == 2


def test_nor_does_a_marker_that_all_write_again(run):
    script = """
        def mark(n): return [(n, open("marker", "w").close())]
        with logstep.Job("out", threads=1, host_path="marker") as job:
            job.run([0], map=mark), mark(0), job.run([1], map=mark)
    """
    run(script)
    assert run(script).count("is reused") == 2


@pytest.mark.parametrize("end, status", [("halfway", 1), ("at the end", 3)])
@pytest.mark.parametrize("purge", ["rm -r {}", "rm {}/0", ": >{}/0"])
def test_a_resume_does_not_pass_over_a_purge(run, monkeypatch, anywhere, end, status, purge):
    monkeypatch.setenv("FAIL", end)
    run(script := chunks(), status=status)
    monkeypatch.delenv("FAIL")
    os.system(purge.format(os.environ.get("SCRIPT", "chunks"))), chunks()
    assert_is_refused_or_done_again(run, script)


def test_nor_over_a_file_that_has_been_cut_short(run):
    run(script := chunks().replace('"1")', '"0001")'))
    os.truncate("chunks/1", 2)
    assert_is_refused_or_done_again(run, script)


def test_nor_over_one_that_only_a_killed_attempt_has_made(run):
    put = 'put(f"{FOLDER}/{n}", "1")'
    once = f'os.path.exists(f"{{FOLDER}}/{{n}}") or ({put}, n == 2 and os.kill(os.getpid(), 9))'
    run(script := chunks().replace(put, once))
    os.remove("chunks/2")
    assert_is_refused_or_done_again(run, script)


def test_nor_over_a_purge_of_the_first_hosts_own_disk(launch, monkeypatch):  # noqa: F811
    script = """
    def make(n): yield n, open(os.environ["SCRIPT"] + f"/{{n}}", "w").close()
    with logstep.Job("out", host_path=[os.environ["SCRIPT"], "signs"], **options) as job:
        job.run(range(6), map=make)
    """
    with tempfile.TemporaryDirectory(dir="/dev/shm") as own:
        monkeypatch.setenv("SCRIPT", own)
        assert ends_of(launch("", hosts=2, script=script))[0] == [0, 0]
        os.remove(f"{own}/3")
        statuses, said = ends_of(launch("", hosts=2, script=script))
    assert statuses == [1, 1] and "step 1 has saved work" in said


def test_but_goes_on_once_the_files_are_back_or_on_the_users_word(run):
    run(script := chunks())
    os.rename("chunks", "kept")
    assert "its tasks wrote chunks/0" in run(script, status=1)
    vouched = script.replace("**options", "assume_unchanged=FOLDER, **options")
    assert run(vouched).count("is reused") == 2
    shutil.copytree("kept", "chunks")
    assert run(script).count("is reused") == 2


def test_what_its_own_tasks_have_taken_away_is_not_missed(run):
    script = """
        def make(n):
            os.mkdir("parts/lock"), open(f"parts/{n}", "w").close(), os.rmdir("parts/lock")
            yield n, n
        def join(n, _): os.remove(f"parts/{n}")
        with logstep.Job("out", threads=1, host_path="parts") as job:
            job.run(range(3), map=make, reduce=join)
    """
    os.mkdir("parts"), run(script)
    assert "is reused" in run(script)


def test_only_the_first_host_may_clear_them(launch):  # noqa: F811
    script = """
    import glob, shutil
    def make(n): yield n, open(f"chunks/{{n}}", "w").close()
    def count(n): yield n, len(glob.glob("chunks/*"))
    with logstep.Job("out", host_path=["chunks", "signs"], **options) as job:
        try:
            job.run(range(6), map=make)
            host == 2 and sys.exit(75)
            until("signs/left", 600)
            job.run([0], map=count)
        finally:
            host == 2 and shutil.rmtree("chunks")
    """
    os.mkdir("chunks")
    *staying, leaving = launch("", script=script)
    assert ends_of([leaving])[0] == [75]
    Path("signs/left").touch()
    statuses, said = ends_of(staying)
    assert statuses == [0, 0] and list(logstep.read("out")) == [(0, 6)], said
