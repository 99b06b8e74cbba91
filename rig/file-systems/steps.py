"""steps.py HOSTS: a job of several steps that pass files to each other, run by steps.sh.

Each round's tasks read the script's model and the chunks of the round before. `$HOST` is the
host's index. A task of round 2 leaves `$signals/reached`, and waits for `$signals/hold` to go.
"""

from __future__ import annotations

import os
import sys
import time
from pathlib import Path
from typing import Iterator

import logstep

ROUNDS, TASKS = 3, 9
SIGNALS = Path(os.environ["signals"])  # noqa: SIM112


def total_in(step: logstep.Result | None) -> int:
    return sum(int(it.read_text()) for it in step.files.iterdir()) if step else 0


def work(task: int, shared: tuple[int, logstep.Result | None]) -> Iterator[tuple[int, int]]:
    turn, earlier = shared
    if (turn, task) == (2, TASKS - 1):
        (SIGNALS / "reached").touch()
        while (SIGNALS / "hold").exists():
            time.sleep(0.1)
    time.sleep(0.3)
    value = int(Path("model").read_text()) + total_in(earlier) + task
    (logstep.out() / str(task)).write_text(str(value))
    yield 0, value


def add(_: int, values: list[int], __: object) -> int:
    return sum(values)


def main() -> None:
    with logstep.Job(
        "out",
        hosts=sys.argv[1],
        host_index=int(os.environ["HOST"]),
        host_path=SIGNALS,
        threads=1,
        memory="128MiB",
        save_every="1s",
        start_wait="300s",
    ) as job:
        total, step = 1, None
        if job.is_first_host:
            Path("table").write_text("")
        for turn in range(1, ROUNDS + 1):
            if job.is_first_host:
                Path("model").write_text(str(total))
            step = job.run(range(TASKS), map=work, reduce=add, shared=(turn, step))
            [(_, total)], chunks = step, total_in(step)
            if chunks != total:
                sys.exit(f"the chunks of round {turn} add up to {chunks}, and not {total}")
            if job.is_first_host:
                with open("table", "a") as table:
                    print(total, file=table)


main()
