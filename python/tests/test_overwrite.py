"""`overwrite=True`, under kills and with hosts that are late or paused."""

import os
import random
import shutil
import signal
import subprocess
import sys
from itertools import count
from pathlib import Path

import logstep
from test_faults import await_true, ran

TRIPWIRE = Path(__file__).parents[2] / "crates/cli/tests/processes/harness/tripwire.c"
SCRIPT = """
    def step(name, function):
        def mapper(pair):
            open("ran", "a").write(name + "\\n")
            yield 0, function(pair[1])
        return mapper
    cluster = dict(argument.split("=") for argument in sys.argv[1:])
    with logstep.Job("out", threads=1, overwrite=True, **cluster) as job:
        pairs = job.run([(0, 1)], map=step("first", lambda n: n + 1))
        pairs = job.run(pairs, map=step("second", lambda n: n * 10))
        pairs = job.run(pairs, map=step("third", lambda n: n + 3))
        if os.environ.pop("PAUSE", None):
            open("paused", "w")
            os.kill(os.getpid(), 19)
    print(job.is_first_host)
"""
EDITED = SCRIPT.replace("n * 10", "n * 20")


def output():
    return list(logstep.read("out"))[0][1] if os.path.exists("out") else None


def ran_since():
    steps = ran()
    Path("ran").unlink(missing_ok=True)
    return steps


def status():
    return os.popen("logstep status out --json").read()


def test_an_edit_to_a_step_keeps_those_before_it_and_those_that_it_does_not_change(run):
    run(SCRIPT)
    assert "discards" not in run(SCRIPT) and ran_since() == ["first", "second", "third"]
    assert "step 2 no longer holds, since its `map` changed" in run(EDITED)
    assert (ran_since(), output()) == (["second", "third"], 43)
    run(SCRIPT.replace("n * 10", "20 * n"))
    assert (ran_since(), output()) == (["second"], 43)
    run(SCRIPT)
    assert (ran_since(), output()) == (["second", "third"], 23)

    os.remove("out/part-00000")
    assert '"state":"failed"' in status()
    Path("out/notes").touch()
    assert "did not write notes" in run(SCRIPT, status=1)
    os.remove("out/notes")
    run(SCRIPT)
    assert (ran_since(), output()) == ([], 23) and '"state":"complete"' in status()
    assert not list(Path("out.state/replaced").glob("*/part-*"))


def test_a_kill_at_any_step_of_replacing_the_output_leaves_the_old_or_none_or_the_new(run):
    """The steps are the engine's, whose tests kill it likewise. So only the script changes here."""
    shorter = "\n".join(line for line in SCRIPT.splitlines() if "third" not in line)
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "trip.so", TRIPWIRE], check=True)
    seen = set()
    for step in count(1):
        shutil.rmtree("out", ignore_errors=True)
        shutil.rmtree("out.state/replaced", ignore_errors=True)
        run(SCRIPT)
        Path("job.py").write_text(Path("job.py").read_text().splitlines()[0] + "\nif 1:" + shorter)
        trip = f"TRIP_FILE=changes{step} TRIP_SIGN=tripped TRIP_AT={step} TRIP_SIGNAL=9"
        command = ["env", "LD_PRELOAD=./trip.so", *trip.split(), sys.executable, "job.py"]
        ended = subprocess.run(command, start_new_session=True).returncode
        seen.add(output())
        run(shorter)
        assert output() == 20
        if ended != -signal.SIGKILL:
            break
    assert (ended, seen, ran()) == (0, {23, None, 20}, ["first", "second", "third"])


def test_a_script_that_was_paused_does_not_undo_a_later_one(start, run, monkeypatch):
    run(SCRIPT.replace("n * 10", "n * 5"))
    monkeypatch.setenv("PAUSE", "1")
    paused = start(SCRIPT.replace("n + 3", "n + 4").replace("n * 10", "n * 5"))
    await_true(lambda: "T" in Path(f"/proc/{paused.pid}/stat").read_text().split()[2])
    monkeypatch.delenv("PAUSE")
    run(EDITED)
    paused.send_signal(signal.SIGCONT)
    assert (paused.wait(60), output()) == (1, 43)


def test_hosts_overwrite_together_and_never_alone(start):
    hosts = "hosts=" + ",".join(f"127.2.{os.getpid() % 255}.{n}" for n in (1, 2))
    options = hosts, f"port={random.randrange(22000, 24000)}", "start_wait=3s"
    for script, answer in [(SCRIPT, 23), (EDITED, 43)] * 3:
        both = [start(script, *options, f"host_index={index}") for index in (0, 1)]
        assert [it.communicate(timeout=120)[0] for it in both] == ["True\n", "False\n"]
        assert output() == answer
    ran_since()
    late = start(SCRIPT, *options, "host_index=1")
    assert "would discard" in late.communicate(timeout=120)[1]
    assert (ran(), output()) == ([], 43)
