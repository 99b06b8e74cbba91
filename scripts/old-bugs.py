#!/usr/bin/env python3
"""Puts the bugs of crates/sim/old-bugs.toml back, one at a time, and prints what catches each.

That is a seed of the simulator, a violation that the model checker finds, or a test.
It works on a copy of the committed tree, in target/old-bugs, where a seed can then be replayed.
"""

import argparse
import io
import re
import shutil
import subprocess
import sys
import tarfile
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
COPY = ROOT / "target/old-bugs"
SOUND = COPY / "sound-simulator"


def copy_tree():
    """Writes only the files that differ, and dates them now, since Cargo goes by dates."""
    archive = subprocess.run(["git", "archive", "HEAD"], cwd=ROOT, check=True, capture_output=True)
    with tarfile.open(fileobj=io.BytesIO(archive.stdout)) as tree:
        for member in filter(tarfile.TarInfo.isfile, tree):
            path, content = COPY / member.name, tree.extractfile(member).read()
            if not path.exists() or path.read_bytes() != content:
                path.parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(content)


def planted(source, bug):
    for old, new in [(bug["from"], bug["to"]), *bug.get("also", [])]:
        if source.count(old) != 1:
            raise ValueError(f"{bug['file']} no longer has exactly one {old!r}")
        source = source.replace(old, new)
    return source


def build():
    built = subprocess.run(["cargo", "build", "-q", "-p", "logstep-sim"], cwd=COPY, capture_output=True, text=True)
    if built.returncode != 0:
        raise ValueError(f"it does not build:\n{built.stderr}")
    return COPY / "target/debug/logstep-sim"


def first_failure(bug, seeds):
    """The line of a seed that shows the bug's symptom and passes without the bug, if there is one."""
    simulator, first = build(), 0
    focus = ["--faults", bug["faults"]] if "faults" in bug else []
    while first < seeds:
        batch = [simulator, "seeds", str(seeds - first), "--first", str(first), "--fail-fast", *focus]
        lines = subprocess.run(batch, capture_output=True, text=True).stdout.splitlines()
        failures = {int(line.split()[1].rstrip(":")): line for line in lines if line.startswith("seed ")}
        if not failures:
            return None
        seed = min(failures)
        passes = subprocess.run([SOUND, "replay", str(seed), *focus], capture_output=True).returncode == 0
        if passes and re.search(bug["symptom"], failures[seed]):
            return failures[seed]
        first = seed + 1
    return None


def first_violation(bug):
    """What the model checker finds in the bug's scenario, if that is its symptom."""
    test = ["cargo", "test", "-q", "-p", "logstep-engine", "--test", "commit_protocol"]
    tested = subprocess.run([*test, "--", "--include-ignored", bug["scenario"]], cwd=COPY, capture_output=True, text=True)
    if "test result" not in tested.stdout:
        raise ValueError(f"it does not build:\n{tested.stderr}")
    found = re.search("^violation: (.*)", tested.stdout, re.MULTILINE)
    if found and not re.search(bug["symptom"], found[1]):
        raise ValueError(f"it has another symptom: {found[1]}")
    return found and found[1]


def failing_test(bug):
    """The name of the bug's test, if that fails with its symptom. `make test` sees it pass without the bug."""
    arguments = bug["test"].split()
    if "processes" in arguments:
        # Some of those run this job, which Cargo does not build for one test.
        subprocess.run(["cargo", "build", "-q", "-p", "logstep", "--example", "appending"], cwd=COPY, capture_output=True)
    tested = subprocess.run(["cargo", "test", "-q", *arguments], cwd=COPY, capture_output=True, text=True)
    if "running 1 test" not in tested.stdout:
        raise ValueError(f"it does not build, or has not just one test:\n{tested.stderr}")
    found = re.search(r"^---- (\S+) stdout ----$(.*)", tested.stdout, re.MULTILINE | re.DOTALL)
    if found and not re.search(bug["symptom"], found[2]):
        raise ValueError(f"it has another symptom: {found[2]}")
    return found and f"the test {found[1]} fails"


def is_caught(name, bug, seeds):
    path = COPY / bug["file"]
    sound = path.read_text()
    try:
        path.write_text(planted(sound, bug))
        if "scenario" in bug:
            failure, check = first_violation(bug), "the model checker"
        elif "test" in bug:
            failure, check = failing_test(bug), "its test"
        else:
            failure, check = first_failure(bug, seeds), f"{seeds} seeds"
        print(f"{name}: {failure or f'NOT CAUGHT by {check}'}", flush=True)
        return failure is not None
    except ValueError as error:
        print(f"{name}: CANNOT BE PLANTED: {error}", flush=True)
        return False
    finally:
        path.write_text(sound)


def fits(name, bug):
    """Whether the working tree still has the code that the bug replaces."""
    try:
        planted((ROOT / bug["file"]).read_text(), bug)
    except (OSError, ValueError) as error:
        print(f"{name}: {error}; bring crates/sim/old-bugs.toml up to date")
        return False
    return True


def main():
    bugs = tomllib.loads((ROOT / "crates/sim/old-bugs.toml").read_text())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the bugs to plant [default: all]")
    parser.add_argument("--seeds", type=int, default=20_000, help="the most to run for each")
    # Gains a build for each bug; that was not timed. Off, because it shows no bug being caught.
    # `make test` turns it on. See journal/fault-tests.md.
    parser.add_argument("--dry-run", action="store_true", help="only check that each still fits the code")
    options = parser.parse_args()
    names = options.names or bugs
    if options.dry_run:
        return 0 if all([fits(name, bugs[name]) for name in names]) else 1
    copy_tree()
    if any(bugs[name].keys().isdisjoint(["scenario", "test"]) for name in names):
        shutil.copy(build(), SOUND)
    caught = [is_caught(name, bugs[name], options.seeds) for name in names]
    print(f"{sum(caught)} of {len(caught)} caught")
    return 0 if all(caught) else 1


if __name__ == "__main__":
    sys.exit(main())
