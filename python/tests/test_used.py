"""Tasks get one version of each file and variable. `stream`'s tests have the many cases."""

import os
import subprocess
from pathlib import Path

from logstep import _earlier_release
from logstep._storage import digest, revise
from test_reruns import write
from test_resumes import HALF

FILE_FAULTS = Path(__file__).parents[2] / "crates/cli/tests/processes/harness/file_faults.c"


def test_a_variable_with_an_everyday_name_is_compared(run, monkeypatch):
    script = "f = lambda n: os.environ['WINDOW']" + HALF
    monkeypatch.setenv("WINDOW", "1000")
    run(script, status=1), write("go", "")
    monkeypatch.setenv("WINDOW", "500")
    assert "$WINDOW has changed" in run(script, status=1)


def test_a_moved_project_goes_on_with_its_own_programs(run, monkeypatch):
    write("a/bin/nl", "#!/bin/sh\necho own")
    os.chmod("a/bin/nl", 0o755)
    path = os.environ["PATH"]
    script = "os.chdir(os.environ['PWD'])\nf = lambda n: os.popen('nl </dev/null').read()" + HALF

    def run_in(folder, status):
        monkeypatch.setenv("PWD", os.path.abspath(folder))
        monkeypatch.setenv("PATH", f"{os.path.abspath(folder)}/bin:{path}")
        return run(script, status=status)

    run_in("a", 1), os.rename("a", "b"), write("b/go", "")
    assert run_in("b", 0).count("own\\n") == 2


def test_an_error_in_listing_a_folder_is_no_change_and_costs_no_work(run, monkeypatch):
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "faults.so", FILE_FAULTS], check=True)
    fault = {"FAULT": "5", "FAULT_CALL": "opendir", "FAULT_PATH": "*notes", "FAULT_FIRST": "1"}
    fault.update(FAULT_LAST="999999", FAULT_LOG="signs", LD_PRELOAD=os.path.abspath("faults.so"))
    half = HALF.replace("threads=1", f"threads=1, overwrite=True, host_var={list(fault)}")
    script = "f = lambda n: (open('ran', 'a').write(str(n)), os.listdir('notes'))" + half
    write("notes/a", ""), run(script, status=1), write("go", "")
    with monkeypatch.context() as faulty:
        for name, value in fault.items():
            faulty.setenv(name, value)
        assert "Input/output error" in run(script, status=1)
    run(script)
    assert Path("ran").read_text() == "01"


def test_a_variable_and_a_large_file_that_0_1_0_has_noted_are_compared(run, monkeypatch):
    Path("table").write_bytes(bytes(2 << 20))
    version = f"{2 << 20} bytes like {digest([bytes(4096)] * 4)}"
    for folder, note in ("m", ("table", version)), ("m-variables", ("BUILD", digest("hg19"))):
        os.mkdir(f"opened-{folder}")
        revise(Path(f"opened-{folder}/note-0").absolute(), [note])
    monkeypatch.setenv("BUILD", "hg19")
    assert not _earlier_release.changed_files(Path.cwd(), "m")
    monkeypatch.setenv("BUILD", "hg38")
    Path("table").write_bytes(b"x" * (2 << 20))
    assert list(dict(_earlier_release.changed_files(Path.cwd(), "m"))) == ["table", "$BUILD"]
