"""A known issue: a paused host's task can still write through a descriptor that it has."""

import os
import signal
from pathlib import Path

import pytest
from test_faults import await_true
from test_lead import assert_ends, launch  # noqa: F401
from test_script_files import Spoilt
from test_whole_job import cells, workers_of


@pytest.mark.xfail(strict=True, raises=Spoilt, reason="writes are not traced")
def test_a_task_that_wakes_after_its_step_does_not_write_to_a_file_that_it_has_open(launch):  # noqa: F811
    script = """
    def halt():
        "Names its node and its host, and waits by calls that need no tracer."
        node = open("/proc/self/status").read().split("TracerPid:")[1].split()[0]
        engine = open(f"/proc/{{node}}/stat").read().split()[3]
        bell = os.open("signs/bell", os.O_RDWR)
        os.write(os.open("signs/halted", os.O_WRONLY), f"{{node}} {{engine}}".encode())
        os.read(bell, 1)
    def work(n, turn):
        with open(f"cell{{n}}", "w") as cell:
            if os.environ["HOST"] == "2" and not os.path.getsize("signs/halted"): halt()
            else:
                while not os.path.getsize("signs/halted"): time.sleep(0.01)
            cell.write(turn), cell.flush()
        yield 0, 1
    how = dict(start_wait="120s", suspect_after="5s", host_var="HOST", nodes=1)
    with logstep.Job("out", **how, **options) as job:
        job.run(range(9), map=work, shared="a")
    if job.is_first_host:
        for n in range(9): open(f"cell{{n}}", "w").write("b")
    """
    halted = Path("signs/halted")
    halted.touch(), os.mkfifo("signs/bell")
    scripts = launch("", script=script)
    await_true(halted.read_text)
    node, engine = map(int, halted.read_text().split())
    os.kill(engine, signal.SIGSTOP), os.kill(node, signal.SIGSTOP)
    assert_ends(scripts[:2], [0, 0], 1)
    with open("signs/bell", "r+b", buffering=0) as bell:
        bell.write(b"!")
    await_true(lambda: "a" in cells() or not workers_of(node))
    os.kill(node, signal.SIGCONT), os.kill(engine, signal.SIGCONT)
    assert_ends(scripts[2:], [0], 1)
    if cells() != {"b"}:
        raise Spoilt
