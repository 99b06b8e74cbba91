"""Three chained steps. The arguments are a folder of inputs, a log, and cluster options."""

import hashlib
import os
import sys
import time
from pathlib import Path

if __name__ == "__main__":
    import logstep


def note(log, step, task):
    with open(log, "a") as file:
        file.write(f"{time.time()} start {1000 * step + task} {os.environ['LOGSTEP_CHECK_COMMAND']}\n")


def edges(path, log):
    if log:
        note(log, 1, int(Path(path).name))
        time.sleep(0.3)
    for line in Path(path).read_text().splitlines():
        source, target, label = line.split()
        yield int(source), (int(target), label)


def reverse(pair, log):
    source, targets = pair
    if log and source % 100 == 0:
        note(log, 2, 0)
        time.sleep(0.1)
    for target, label in targets:
        yield (target % 700, label[:1]), (source, label)


def lengths(pair, log):
    if log and pair[0][0] % 100 == 0:
        note(log, 3, 0)
        time.sleep(0.05)
    for source, label in pair[1]:
        yield label[:2], source + len(label)


def keep(key, values, log):
    return values


def add(key, values, log):
    return sum(values)


STEPS = [
    {"map": edges, "reduce": keep},
    {"map": reverse, "reduce": keep},
    {"map": lengths, "combine": add, "reduce": add},
]


def plain_answer(tasks):
    """The last step's pairs, by ordinary loops."""
    for step in STEPS:
        groups = {}
        for task in tasks:
            for key, value in step["map"](task, None):
                groups.setdefault(key, []).append(value)
        tasks = [(key, step["reduce"](key, groups[key], None)) for key in sorted(groups)]
    return tasks


def main(folder, log, *words):
    options = {flag[2:].replace("-", "_"): value for flag, value in zip(words[::2], words[1::2])}
    options["overwrite"] = "overwrite" in options
    tasks = sorted(map(str, Path(folder).iterdir()))
    with logstep.Job(**options, host_var=["CHECK_COMMAND", "CHECK_ERRORS", "PATH"], host_path=log or None) as job:
        for number, step in enumerate(STEPS, 1):
            tasks = job.run(tasks, shared=log, **step)
            print(f"step {number} has returned", file=sys.stderr, flush=True)
        answer = hashlib.sha256(repr(list(tasks)).encode()).hexdigest()
        print(f"the last step gave {answer}", file=sys.stderr, flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
