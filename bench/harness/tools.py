"""A benchmark's surroundings: its options, its scratch folder, and the programs that it runs."""

import argparse
import os
import random
import shlex
import shutil
import subprocess
import sys
import textwrap
import threading
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SCRATCH = ROOT / "scratch" / "bench"
CORES = len(os.sched_getaffinity(0))
# apt refuses to run twice at once.
_INSTALLING = threading.Lock()


def parser(name, description):
    """The options that every benchmark has."""
    options = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = options.add_argument
    # Gains time, which was not measured. Off, because its figures mean little. Turn it on to see
    # that a benchmark still runs. No journal entry is about it.
    add("--small", action="store_true", help="a quick try, whose results stay in --work")
    add("--seed", type=int, default=random.randrange(10**6), help="default: a new one")
    add("--repeats", type=int, default=3, help="timed runs of each contender (default: 3)")
    add("--work", type=absolute, default=SCRATCH / name, help="the folder for data")
    add("--binary", type=absolute, help="the program to measure (default: build this tree)")
    options.set_defaults(name=name)
    return options


def absolute(path):
    return Path(path).resolve()


def logstep(options):
    """The program to measure."""
    return options.binary or build("--bin", "logstep")


def programs(options):
    """The program to measure, and any --baseline, which is named after its file."""
    older = {options.baseline.name: options.baseline} if options.baseline else {}
    return {"logstep": logstep(options)} | older


def build(kind, name):
    """Builds a `--bin` or an `--example` of this tree, and returns its path."""
    need_packages("build-essential", "libclang-dev", "zlib1g-dev")
    run("cargo", "build", "--release", "--locked", "--quiet", kind, name, cwd=ROOT)
    release = ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "release"
    return release / "examples" / name if kind == "--example" else release / name


def need_packages(*packages):
    """Installs the Debian packages that are missing, or says how to."""
    with _INSTALLING:
        run(ROOT / "scripts" / "need-packages.sh", *packages)


def python_with(*packages):
    """A Python that has these packages, in an environment of the benchmarks' own."""
    python = SCRATCH / "venv" / "bin" / "python"
    if not python.exists():
        run(sys.executable, "-m", "venv", python.parents[1])
    run(python, "-m", "pip", "install", "--quiet", "--disable-pip-version-check", *packages)
    return python


def run(*command, **popen):
    """Runs a command and returns its stdout. Its stderr is shown only if it fails."""
    words = list(map(str, command))
    done = subprocess.run(words, capture_output=True, text=True, check=False, **popen)
    shown = textwrap.shorten(shlex.join(words), 300)
    check(done.returncode == 0, f"`{shown}` exited {done.returncode}\n{done.stderr}")
    return done.stdout


def shell(script, *arguments, **popen):
    """Runs a pipeline, which finds its arguments in $1, $2 and so on."""
    return run(*bash(script, *arguments), **popen)


def bash(script, *arguments):
    return ["bash", "-euo", "pipefail", "-c", script, "bash", *map(str, arguments)]


def check(condition, failure):
    """Ends the benchmark unless `condition` holds: a wrong answer has no speed."""
    if not condition:
        sys.exit(f"FAILED: {failure}")


def fresh(folder):
    """Makes `folder` exist and be empty."""
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    return folder


def say(message):
    print(message, flush=True)
