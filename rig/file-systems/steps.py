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


def work(task: int, turn: int) -> Iterator[tuple[int, int]]:
    if (turn, task) == (2, TASKS - 1):
        (SIGNALS / "reached").touch()
        while (SIGNALS / "hold").exists():
            time.sleep(0.1)
    time.sleep(0.3)
    earlier = sum(int(it.read_text()) for it in Path(f"round{turn - 1}").glob("*"))
    value = int(Path("model").read_text()) + earlier + task
    draft = Path(f"drafts/{os.urandom(8).hex()}")
    draft.write_text(str(value))
    draft.rename(f"round{turn}/{task}")
    yield 0, value


def add(_: int, values: list[int], __: int) -> int:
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
        total = 1
        if job.is_first_host:
            Path("drafts").mkdir(exist_ok=True)
            Path("table").write_text("")
        for turn in range(1, ROUNDS + 1):
            if job.is_first_host:
                Path(f"round{turn}").mkdir(exist_ok=True)
                Path("model").write_text(str(total))
            [(_, total)] = job.run(range(TASKS), map=work, reduce=add, shared=turn)
            chunks = sum(int(it.read_text()) for it in Path(f"round{turn}").glob("*"))
            if chunks != total:
                sys.exit(f"the chunks of round {turn} add up to {chunks}, and not {total}")
            if job.is_first_host:
                with open("table", "a") as table:
                    print(total, file=table)


main()
