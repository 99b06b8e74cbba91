"""What gives a wrong answer with status 0, as the known issues or the limits say.

Each test states the right behaviour.
"""

import os
import socketserver
import tempfile
import threading
from pathlib import Path

import pytest
from test_faults import await_true
from test_resumes import HALF, Mixed
from test_whole_job import change_midway

is_open = pytest.mark.xfail(strict=True, raises=Mixed, reason="see the README and docs/limits.md")


def outcome(start, script):
    """What a script has printed, or nothing if it has failed."""
    process = start(script)
    printed, _ = process.communicate(timeout=120)
    return "" if process.returncode else printed


@is_open
@pytest.mark.parametrize(
    "definitions, edit",
    [
        (
            "import json; json.V = sum(it.endswith('.fq') for it in os.listdir())\n"
            "f = lambda n: json.V",
            "touch b.fq",
        ),
        (
            "f = lambda n: int(os.popen('perl date.pl').read())",
            "touch -d @2 a.fq",
        ),
    ],
    ids=["a setting from the working folder's listing", "the date of a file that is read"],
)
def test_a_resume_does_not_mix_two_versions_of(start, run, definitions, edit):
    os.system("echo reads >a.fq; touch -d @1 a.fq")
    Path("date.pl").write_text("open F, 'a.fq'; <F>; print((stat F)[9])")
    run(definitions + HALF, status=1)
    os.system(edit), Path("go").touch()
    if "[(0, 1), (1, 2)]" in outcome(start, definitions + HALF):
        raise Mixed


@is_open
def test_two_steps_see_one_listing_of_the_working_folder(start):
    count = "sum(it.endswith('.fq') for it in os.listdir())"
    _, statuses, _ = change_midway(start, "touch b.fq", count)
    if statuses == [0]:
        raise Mixed


@is_open
def test_two_steps_see_one_listing_of_a_folder_for_temporary_files(start):
    with tempfile.NamedTemporaryFile(dir="/var/tmp") as unique:
        staged = Path(f"{unique.name}.fq")
        count = f"os.listdir('/var/tmp').count('{staged.name}')"
        _, statuses, _ = change_midway(start, f"touch {staged}", count)
        staged.unlink()
    if statuses == [0]:
        raise Mixed


@is_open
def test_a_path_that_was_taken_from_a_result_does_not_follow_an_edit_of_the_output(start):
    script = start("""
        def make(n): yield n, (logstep.out() / "table").write_bytes(b"1" * 2**20)
        with logstep.Job("out", threads=1) as job:
            path = job.run([0], map=make).files / "table"
        open("paused", "w").close()
        while not os.path.exists("go"): time.sleep(0.01)
        print(path.read_bytes()[:6])
    """)
    await_true(Path("paused").exists)
    with open("out/files/table", "r+b") as table:
        table.write(b"edited")
    Path("go").touch()
    if "edited" in script.communicate(timeout=120)[0]:
        raise Mixed


@is_open
def test_a_resume_notices_an_edit_of_a_later_steps_constant_that_a_file_names(start, run):
    Path("name").write_text("__main__.K")
    script = "import pydoc\nK = 1\nf = lambda n: pydoc.locate(open('name').read())" + HALF
    run(script := script + "    job.run([0], map=lambda n: [(n, K)])", status=1)
    Path("go").touch()
    if "[(0, 1), (1, 2)]" in outcome(start, script.replace("K = 1", "K = 2")):
        raise Mixed


@is_open
def test_a_resume_notices_an_edit_of_what_a_server_reads_for_its_tasks(start, run):
    class Cat(socketserver.StreamRequestHandler):
        def handle(self):
            self.wfile.write(table.read_bytes())

    table = Path("table").absolute()
    table.write_text("1")
    with socketserver.TCPServer(("127.0.0.1", 0), Cat) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        ask = f"int(socket.create_connection({server.server_address}).recv(1))"
        run(script := f"import socket; f = lambda n: {ask}" + HALF, status=1)
        table.write_text("2"), Path("go").touch()
        printed = outcome(start, script)
        server.shutdown()
    if "[(0, 1), (1, 2)]" in printed:
        raise Mixed
