#!/usr/bin/env python3
"""Puts the bugs of crates/sim/old-bugs.toml back, one at a time, and prints what catches each.

That is a seed of the simulator, a violation that the model checker finds, or a test.
It works on a copy of the sources, in target/old-bugs, where a seed can then be replayed.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
COPY = ROOT / "target/old-bugs"
SOUND = COPY / "sound-simulator"

Bug = dict[str, Any]


def copy_tree():
    """Writes only the files that differ, and dates them now, since Cargo goes by dates."""
    for folder, subfolders, names in os.walk(ROOT):
        subfolders[:] = [it for it in subfolders if it != "target" and (it == ".cargo" or not it.startswith("."))]
        for source in filter(Path.is_file, (Path(folder, name) for name in names)):
            path, content = COPY / source.relative_to(ROOT), source.read_bytes()
            if not path.exists() or path.read_bytes() != content:
                path.parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(content)


def planted(source: str, bug: Bug, condition: str = "true") -> str:
    for old, new in [(bug["from"], bug["to"]), *bug.get("also", [])]:
        if source.count(old) != 1:
            raise ValueError(f"{bug['file']} no longer has exactly one {old!r}")
        source = source.replace(old, new.replace("PLANTED", condition))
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
        replay = ["env", "OLD_BUG=", SOUND, "replay", str(seed), *focus]
        passes = subprocess.run(replay, capture_output=True).returncode == 0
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


def is_caught_alone(name: str, bug: Bug, seeds: int) -> bool:
    path = COPY / bug["file"]
    sound = path.read_text()
    try:
        path.write_text(planted(sound, bug))
        return is_caught(name, bug, seeds)
    finally:
        path.write_text(sound)


def plant_together(bugs: dict[str, Bug]) -> None:
    """Each bug then strikes only while the variable OLD_BUG has its name."""
    for name, bug in bugs.items():
        path = COPY / bug["file"]
        path.write_text(planted(path.read_text(), bug, f'std::env::var("OLD_BUG").is_ok_and(|it| it == "{name}")'))


def is_caught(name: str, bug: Bug, seeds: int) -> bool:
    os.environ["OLD_BUG"] = name
    try:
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
    # Gains a build for each bug but the first. Off, because it leaves out most bugs. `make test` turns it on.
    parser.add_argument("--together", action="store_true", help="plant only the bugs that can share one build")
    options = parser.parse_args()
    names = options.names or bugs
    all_fit = all([fits(name, bugs[name]) for name in names])
    if options.dry_run or not all_fit:
        return 0 if all_fit else 1
    copy_tree()
    os.environ["CARGO_TARGET_DIR"] = str(COPY / "target")
    if options.together:
        names = [name for name in names if "PLANTED" in bugs[name]["to"]]
        plant_together({name: bugs[name] for name in names})
    if any(bugs[name].keys().isdisjoint(["scenario", "test"]) for name in names):
        shutil.copy(build(), SOUND)
    check = is_caught if options.together else is_caught_alone
    caught = [check(name, bugs[name], options.seeds) for name in names]
    print(f"{sum(caught)} of {len(caught)} caught")
    return 0 if all(caught) else 1


if __name__ == "__main__":
    sys.exit(main())
