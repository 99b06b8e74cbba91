"""Generated scripts leave what plain Python does, killed at the same point and run again.

Or else they are refused, and leave each file as that second run has it at some moment.

For more of them: `SEEDS=100:400 pytest -n 12 -rP test_against_plain_python.py | grep ^outcome`.
"""

import os
import pickle
import random
import re
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import logstep
import pytest
from conftest import files_in, plain_environment
from test_faults import await_true

SEEDS = range(*map(int, os.environ.get("SEEDS", "0:24").split(":")))
FAULTS = "none", "stop", "kill", "rerun", "lose first", "pause first"
FIRST_LINES = """
import logstep
import glob, os, shutil, subprocess, sys, time
import numpy as np
HOST = os.environ["HOST"]

def get(path): return open(path).read() if os.path.exists(path) else "none"
def put(name, text):
    with open(logstep.out() / str(name), "a") as file: file.write(text)
def keep(folder):
    os.makedirs(folder, exist_ok=True)
    for it in glob.glob(f"{made.files}/*"): shutil.copyfile(it, f"{folder}/{os.path.basename(it)}")
def write(path, text, mode="w"):
    with open(path, mode) as file: print(text, file=file)
def merge(pattern, path, removes):
    with open(path, "w") as merged:
        for chunk in sorted(glob.glob(pattern)):
            print(open(chunk).read(), file=merged, flush=True)
            removes and os.remove(chunk)
            point(f"merging {path}")
def fill(n):
    rows = np.memmap(logstep.out() / str(n), "u1", "w+", shape=(3, 4096))
    rows[n] = n + 65
def point(name): HOST == "0" and halt_at(name)
def halt_at(name):
    if os.path.exists(f"../signs/{name}"):
        open("../signs/reached", "w").close()
        while os.path.exists(f"../signs/{name}"): time.sleep(0.01)

job = logstep.Job(
    "../out", hosts=sys.argv[1], host_index=int(HOST), threads=1, save_every="100ms",
    start_wait="120s", host_path="../signs", host_var="HOST",
)
seen, made = [], None
"""
# In plain Python, this notes each version of each file before anything can change that.
NOTES_VERSIONS = """
import atexit, numpy, pathlib, pickle, runpy, sys
versions, is_looking = set(), False
def look(event="open", _=None):
    global is_looking
    may_change = event in ("open", "os.remove", "os.rename", "os.rmdir", "subprocess.Popen")
    if may_change and not is_looking:
        is_looking, paths = True, pathlib.Path().rglob("*")
        versions.add(tuple((str(it), it.is_dir() or it.read_bytes()) for it in paths))
        is_looking = False
atexit.register(lambda: (look(), pathlib.Path("../versions").write_bytes(pickle.dumps(versions))))
sys.addaudithook(look)
runpy.run_path("../job.py", run_name="__main__")
"""
# Each has the step's number, and that of a step which is not later.
IN_TASKS = [
    "pass",
    "put(n, f'{step} {{n}}')",
    "put(n, get('model'))",
    "put(n, (get(made.files / str(n)) if made else '') + '+')",
    "put(n, get(f'd{before}/{{n}}') + '+')",
    "put(f'{step}-{{n}}', 'new')",
    "os.system(f'echo {step} >>$LOGSTEP_OUT/{{n}}')",
    "fill(n)",
]
IN_SCRIPT = [
    "write('model', pairs)",
    "write('draft', pairs), os.replace('draft', 'model')",
    "write('table', pairs, 'a')",
    "write('table', 'header'), write('table', pairs, 'a')",
    "os.path.exists('list') or write('list', 'header'), write('list', {step}, 'a')",
    "write('total', get('total') + '{step}')",
    "write('input', get('input') + '{step}')",
    "write('count{step}', len(os.listdir('cells')))",
    "write('size{step}', [os.path.exists(f'd{earlier}/{{n}}') for n in range(3)])",
    "merge('d{earlier}/*', 'merged{step}', False)",
    "merge('d{earlier}/*', 'merged{step}', True)",
    "merge('cells/*', 'merged{step}', False)",
    "shutil.rmtree('d{earlier}', ignore_errors=True)",
    "shutil.rmtree('d{next}'), os.mkdir('d{next}')",
    "os.path.exists('d{earlier}') and os.rename('d{earlier}', 'moved{earlier}')",
    "shutil.copytree('cells', 'copy{step}', dirs_exist_ok=True)",
    "subprocess.run('cat cells/* >joined{step} 2>/dev/null; rm -f cells/*', shell=True)",
    "write('tool.in', pairs), subprocess.run('rev tool.in >tool{step}', shell=True)",
]
ON_EVERY_HOST = ["seen.append(get('model'))", "seen.append(get('cells/1'))"]


def generate(rng):
    """A script, and the names of the points at which it can be struck."""
    steps, functions, points = rng.randint(2, 3), [], []
    guard = rng.choice(["if job.is_first_host: ", "if job.is_first_host: ", ""])
    folders = ["cells", *(f"d{it}" for it in range(1, steps + 2))]
    lines = [f"for folder in {folders}: os.makedirs(folder, exist_ok=True)"]
    for step in range(1, steps + 1):
        numbers = {
            "step": step,
            "before": step - 1,
            "next": step + 1,
            "earlier": rng.randint(1, step),
        }
        work = rng.choice(IN_TASKS).format(**numbers)
        functions += [
            f"def task{step}(n):",
            f"    n == 2 and halt_at('task {step}')",
            f"    {work}",
            f"    yield n, {step}",
        ]
        lines += [f"pairs = list(made := job.run(range(3), map=task{step}))"]
        lines += [guard + rng.choice(["pass", f"keep('d{step}')", "keep('cells')"])]
        for chore in rng.sample(IN_SCRIPT, rng.randint(0, 2)):
            lines += [guard + chore.format(**numbers)]
            points += [f"merging merged{step}"] * 2 * chore.startswith("merge")
        lines += [rng.choice(ON_EVERY_HOST)] * (rng.random() < 0.3)
        lines += [f"point('after {step}')"]
        points += [f"task {step}", f"after {step}"]
    lines += ["pairs = list(job.run(list(enumerate(seen))))"]
    last = {"step": 0, "next": steps + 1, "earlier": rng.randint(1, steps)}
    ending = [guard + rng.choice(IN_SCRIPT).format(**last), "write('result', pairs)"]
    block = ["with job:", *(f"    {it}" for it in lines)]
    return "\n".join([FIRST_LINES, *functions, *block, *ending, ""]), points


class Launch:
    """Of `job.py`. Each host has a session of its own, so that all its processes can be struck."""

    def __init__(self, hosts, subnet):
        self.logs = [Path(f"log{host}") for host in range(hosts)]
        command = [sys.executable, "../job.py", f"{subnet}.[1-{hosts}]"]
        self.scripts = []
        for host, path in enumerate(self.logs):
            with path.open("w") as log:
                how = {"stdin": subprocess.DEVNULL, "stderr": log, "start_new_session": True}
                variables = {**os.environ, "HOST": str(host)}
                self.scripts.append(subprocess.Popen(command, cwd="work", env=variables, **how))

    def processes(self, host):
        found = []
        for stat in (it / "stat" for it in Path("/proc").glob("[0-9]*")):
            with suppress(OSError):
                state, _, _, session = stat.read_text().rpartition(")")[2].split()[:4]
                if int(session) == self.scripts[host].pid and state != "Z":
                    found.append(int(stat.parent.name))
        return found

    def strike(self, host, number):
        struck = set()
        while new := set(self.processes(host)) - struck:
            struck |= new
            for process in new:
                with suppress(ProcessLookupError):
                    os.kill(process, number)

    def said(self):
        return "".join(it.read_text() for it in self.logs)

    def until(self, condition):
        """Says whether that has come before all scripts have ended."""
        deadline = time.monotonic() + 300
        while not condition() and any(it.poll() is None for it in self.scripts):
            assert time.monotonic() < deadline, self.said()
            time.sleep(0.02)
        return condition()

    def statuses(self):
        self.until(lambda: False)
        return [it.returncode for it in self.scripts]

    def end(self):
        for host, script in enumerate(self.scripts):
            self.strike(host, signal.SIGKILL)
            script.wait()


@pytest.fixture
def launch():
    launches, subnet = [], f"127.{random.randrange(6, 255)}.{random.randrange(256)}"

    def launch(hosts):
        launches.append(Launch(hosts, subnet))
        return launches[-1]

    yield launch
    for it in launches:
        it.end()


def strike(first, fault, point):
    if fault == "stop":
        for script in first.scripts:
            script.terminate()
    elif fault == "kill":
        first.end()
    else:
        first.strike(0, signal.SIGKILL if fault == "lose first" else signal.SIGSTOP)
    point.unlink()
    if fault == "pause first":
        first.until(lambda: all(it.poll() is not None for it in first.scripts[1:]))
        first.strike(0, signal.SIGCONT)


def run_plainly(point, times):
    """With a `point`, the first of these `times` is killed there."""
    how = {"cwd": "plain", "env": {**plain_environment("steps"), "HOST": "0"}}
    if point:
        point.touch()
        first = subprocess.Popen([sys.executable, "../job.py", ""], **how)
        await_true(Path("signs/reached").exists)
        first.kill(), first.wait(), point.unlink()
    for _ in range(times - bool(point)):
        last = subprocess.run([sys.executable, "-c", NOTES_VERSIONS, ""], check=False, **how)
    return last.returncode, [dict(it) for it in pickle.loads(Path("versions").read_bytes())]


@pytest.mark.parametrize("seed", SEEDS)
def test_a_script_leaves_what_plain_python_does_or_is_refused(launch, seed):
    rng = random.Random(seed)
    script, points = generate(rng)
    hosts, fault = (1, 3)[seed % 2], FAULTS[seed // 2 % len(FAULTS)]
    compare(launch, script, rng.choice(points), hosts, fault)


# Each harms its own files in a second run. The lines go above the block, and after each step.
HARMS_ITSELF = {
    "merges and moves its inputs": (
        "merge('input*', 'merged', False), os.makedirs('done', exist_ok=True)\n"
        "for it in glob.glob('input*'): shutil.move(it, 'done')",
        "pass",
    ),
    "keeps one backup": (
        "os.path.exists('input') and os.replace('input', 'input.bak')",
        "write('input', 'new')",
    ),
    "takes the first free folder": (
        "folder = next(f'run{n}' for n in range(9) if os.system(f'mkdir run{n} 2>&-') == 0)",
        "write(f'{folder}/{step}', step)",
    ),
}


@pytest.mark.parametrize("fault", ["stop", "kill"])
@pytest.mark.parametrize("habit", HARMS_ITSELF)
def test_so_does_one_that_harms_its_own_files_if_it_is_run_again(launch, habit, fault):
    above, after_step = HARMS_ITSELF[habit]
    lines = [
        FIRST_LINES,
        "def task(n): yield n, n == 5 and halt_at('task')",
        above,
        "with job:",
        "    for step in 0, 3:",
        "        pairs = list(job.run(range(step, step + 3), map=task))",
        f"        {after_step}",
        "write('result', pairs)",
    ]
    assert compare(launch, "\n".join(lines), "task", 1, fault)


def compare(launch, script, name_of_point, hosts, fault):
    """Says whether the script has run to its end, and was not refused."""
    Path("job.py").write_text(script)
    for folder in "plain", "work", "signs", "steps":
        os.mkdir(folder)
    Path("plain/input").write_text("given"), Path("work/input").write_text("given")

    point = Path("signs", name_of_point)
    if fault not in ("none", "rerun"):
        point.touch()
    last = launch(hosts)
    if is_struck := last.until(Path("signs/reached").exists):
        strike(last, fault, point)
    statuses = set(last.statuses()) - {-signal.SIGKILL}
    assert statuses <= {0, 75} and (is_struck or statuses == {0}), last.said()
    if is_run_again := fault == "rerun" or statuses != {0}:
        last.end()
        statuses = set((last := launch(hosts)).statuses())
    point.unlink(missing_ok=True), Path("signs/reached").unlink(missing_ok=True)
    plain_status, versions = run_plainly(is_struck and is_run_again and point, 1 + is_run_again)

    refusal = re.search("the script takes up|since then its|the job has changed", last.said())
    print(f"outcome on {hosts}, {fault}:", refusal[0] if refusal else "the same files")
    if statuses == {0}:
        assert plain_status == 0 and files_in("work") == files_in("plain"), last.said()
        assert f"{list(logstep.read('out'))}\n" == Path("plain/result").read_text()
        return True
    assert statuses == {1} and is_run_again and (refusal or plain_status), last.said()
    left = files_in("work")
    for name in set().union(left, *versions):
        known, found = [it.get(name) for it in versions], left.get(name)
        # A program may be refused as it writes.
        may_be_cut = name.startswith("joined") and found is not None
        is_begun = may_be_cut and any(it.startswith(found) for it in filter(None, known))
        assert found in known or is_begun, (name, last.said())
    return False
