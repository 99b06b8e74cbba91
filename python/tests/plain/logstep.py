"""The module's interface in plain Python, with one process and nothing saved."""

import os
import tempfile
from collections import defaultdict
from pathlib import Path


class Result(list):
    files: Path


def out():
    return Path(os.environ["LOGSTEP_OUT"])


def is_first_host():
    return True


class Job:
    is_first_host = True

    def __init__(self, *_, **__):
        pass

    def __enter__(self):
        return self

    def __exit__(self, *_):
        pass

    def run(self, tasks, map=lambda pair: [pair]):
        os.environ["LOGSTEP_OUT"] = folder = tempfile.mkdtemp(dir=os.environ["PLAIN_STEPS"])
        groups = defaultdict(list)
        for key, value in (pair for task in tasks for pair in map(task)):
            groups[key].append(value)
        result = Result((key, value) for key in sorted(groups) for value in groups[key])
        result.files = Path(folder)
        return result
