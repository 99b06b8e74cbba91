"""Generated scripts leave the files that one plain run leaves, or are refused and spoil nothing.

For more of them: `SEEDS=100:400 pytest -n 12 -rP test_against_plain_python.py | grep ^outcome`.
"""

import os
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

SEEDS = range(*map(int, os.environ.get("SEEDS", "0:24").split(":")))
FAULTS = "none", "stop", "kill", "rerun", "lose first", "pause first"
FIRST_LINES = """
import glob, os, shutil, subprocess, sys, time
HOST = os.environ["HOST"]
if HOST != "plain":
    import logstep
import numpy as np

class Plain:
    is_first_host = True
    def __enter__(self): pass
    def __exit__(self, *_): pass
    def run(self, tasks, map=lambda pair: [pair]):
        return sorted(pair for task in tasks for pair in map(task))

def get(path): return open(path).read() if os.path.exists(path) else "none"
def put(path, text):
    # A task may run twice, and so writes under another name first.
    draft = f"../drafts/{os.getpid()}"
    with open(draft, "w") as file: file.write(text)
    os.rename(draft, path)
def write(path, text, mode="w"):
    with open(path, mode) as file: print(text, file=file)
def merge(pattern, path, removes):
    with open(path, "w") as merged:
        for chunk in sorted(glob.glob(pattern)):
            print(open(chunk).read(), file=merged, flush=True)
            removes and os.remove(chunk)
            point(f"merging {path}")
def make_arrays(path):
    for n in range(3): np.memmap(f"{path}-{n}", "u1", "w+", shape=(3, 4096)).flush()
def fill(path, n):
    rows = np.memmap(f"{path}-{n}", "u1", "r+", shape=(3, 4096))
    rows[n] = n + 1
    rows.flush()
def point(name): HOST == "0" and halt_at(name)
def halt_at(name):
    if os.path.exists(f"../signs/{name}"):
        open("../signs/reached", "w").close()
        while os.path.exists(f"../signs/{name}"): time.sleep(0.01)

job = Plain() if HOST == "plain" else logstep.Job(
    "../out", hosts=sys.argv[1], host_index=int(HOST), threads=1, save_every="100ms",
    start_wait="120s", host_path=["../signs", "../drafts"], host_var="HOST",
)
seen = []
"""
# Each has the step's number, and that of a step which is not later.
IN_TASKS = [
    "pass",
    "put(f'd{step}/{{n}}', f'{step} {{n}}')",
    "put(f'd{step}/{{n}}', get('model'))",
    "put(f'd{step}/{{n}}', get(f'd{before}/{{n}}') + '+')",
    "put(f'cells/{{n}}', f'round {step}')",
    "put(f'cells/{step}-{{n}}', 'new')",
    "os.system(f'echo {step} >../drafts/$$ && mv ../drafts/$$ d{step}/{{n}}')",
    "os.system(f'rm -f d{before}/{{n}}')",
    "fill('rows{step}', n)",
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
        if "fill" in work:
            lines += [f"{guard}make_arrays('rows{step}')"]
        lines += [f"pairs = list(job.run(range(3), map=task{step}))"]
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


def files_in(folder):
    paths = Path(folder).rglob("*")
    return {str(it.relative_to(folder)): it.is_dir() or it.read_bytes() for it in paths}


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
    """Says whether the job is to be launched again."""
    is_alone = len(first.scripts) == 1
    if fault == "stop":
        for script in first.scripts:
            script.terminate()
    elif fault == "kill":
        first.end()
    else:
        first.strike(0, signal.SIGKILL if fault == "lose first" else signal.SIGSTOP)
    point.unlink()
    if fault == "pause first":
        # It wakes once the others have ended, or under their feet.
        others, awake = first.scripts[1:], time.monotonic() + 25
        first.until(lambda: all(it.poll() is not None for it in others) or time.monotonic() > awake)
        first.strike(0, signal.SIGCONT)
    return fault in ("stop", "kill") or fault == "lose first" and is_alone


@pytest.mark.parametrize("seed", SEEDS)
def test_a_script_leaves_what_a_plain_run_does_or_is_refused(launch, seed):
    rng = random.Random(seed)
    script, points = generate(rng)
    hosts, fault = (1, 3)[seed % 2], FAULTS[seed // 2 % len(FAULTS)]
    Path("job.py").write_text(script)
    for folder in "plain", "work", "signs", "drafts":
        os.mkdir(folder)
    Path("plain/input").write_text("given"), Path("work/input").write_text("given")
    plain = {**os.environ, "HOST": "plain"}
    subprocess.run([sys.executable, "../job.py"], cwd="plain", env=plain, check=True)

    point, before = Path("signs", rng.choice(points)), None
    if fault not in ("none", "rerun"):
        point.touch()
    last = launch(hosts)
    is_struck = last.until(Path("signs/reached").exists)
    if fault == "rerun" or is_struck and strike(last, fault, point):
        statuses = last.statuses()
        assert fault != "rerun" or statuses == [0] * hosts, last.said()
        last.end()
        before, last = files_in("work"), launch(hosts)
    statuses = set(last.statuses()) - {-signal.SIGKILL}

    refusal = re.search(r"the script (uses|has used|would remove)\b", last.said())
    print(f"outcome on {hosts}, {fault}:", refusal[0] if refusal else "the same files")
    if statuses == {0}:
        assert files_in("work") == files_in("plain"), last.said()
        assert f"{list(logstep.read('out'))}\n" == Path("plain/result").read_text()
    else:
        assert statuses == {1} and refusal and (is_struck or before), last.said()
        # Before it is refused, it may write an earlier round's version of what it can make again.
        kept = {name: it for name, it in (before or {}).items() if not is_remade(name)}
        assert kept.items() <= files_in("work").items(), last.said()


def is_remade(name):
    """From the saved steps' pairs alone."""
    return name in ("model", "draft", "table", "tool.in")
