"""Each task and each key is as it would be in a plain loop, whichever others share its call."""

import os
import sys
import tempfile
import zipfile
from argparse import Namespace
from pathlib import Path
from types import SimpleNamespace
from xml.etree.ElementTree import XML

import logstep
import numpy as np
import pandas as pd
import pytest

KEYS = [(key, None) for key in range(40)]
SCRATCH = {
    "variable": lambda: os.environ["TMPDIR"],
    "tempfile": tempfile.gettempdir,
    "shell": lambda: os.popen('printf %s "$TMPDIR"').read(),
}


@pytest.mark.parametrize("way", SCRATCH)
def test_each_key_has_its_own_scratch_folder(way):
    def stage(key, _):
        Path(folder := SCRATCH[way](), f"{key}.txt").touch()
        return [it.name for it in Path(folder).rglob("*.txt")]

    with logstep.Job("out", threads=1) as job:
        assert list(job.run(KEYS, reduce=stage)) == [(key, [f"{key}.txt"]) for key, _ in KEYS]


def test_each_key_has_its_own_folder_for_files_by_the_variable_too():
    def pack(key, _):
        (folder := Path(os.environ["LOGSTEP_OUT"])).joinpath(f"{key}.txt").touch()
        with zipfile.ZipFile(folder / f"{key}.zip", "w") as archive:
            for path in folder.glob("*.txt"):
                archive.write(path, path.name)

    with logstep.Job("out", threads=1) as job:
        job.run(KEYS, reduce=pack)
    for key, _ in KEYS:
        assert zipfile.ZipFile(f"out/files/{key}.zip").namelist() == [f"{key}.txt"]


class Slotted:
    __slots__ = ("seed",)


def test_the_padding_of_records_is_no_change():
    rows = np.ones(20000, np.dtype([("a", "u1"), ("b", "f8"), ("c", "u1")], align=True))
    tasks = (rows[["a", "b"]][n::5] for n in range(5))
    with logstep.Job("out", threads=1) as job:
        assert job.run(tasks, map=lambda it: [(0, it["b"].sum())]).values_of(0) == [4000] * 5


@pytest.mark.parametrize(
    "make, spoil",
    [
        (lambda: [1, 2], list.clear),
        (lambda: XML("<a><b/></a>"), lambda it: it.clear()),
        (lambda: XML('<row score="1"/>'), lambda it: it.clear()),
        (lambda: [Namespace(seed=1)], lambda it: setattr(it[0], "seed", 2)),
        (lambda: [Slotted()], lambda it: setattr(it[0], "seed", 2)),
        (lambda: pd.DataFrame({"x": [1, 2]}), lambda it: it.__setitem__("x", [3, 4])),
        (lambda: (0, {"rows": np.ones(3)}), lambda it: it[1]["rows"].fill(0)),
    ],
)
def test_a_generator_that_changes_what_it_has_yielded_is_refused(make, spoil):
    def tasks(then):
        for _ in range(3):
            yield (item := make())
            then(item)

    def count(task):
        yield 0, len(task)

    with logstep.Job("out", threads=1) as job:
        with pytest.raises(ValueError, match="yield a copy"):
            job.run(tasks(spoil), map=count)
        assert job.run(tasks(id), map=count).values_of(0) == [len(make())] * 3


def test_a_reader_with_threads_of_its_own_is_refused(monkeypatch):
    """It stands in for pysam's, whose workers would wait for those threads for ever."""

    class HTSFile:
        __module__ = "pysam"
        mode, filename, threads = "rb", __file__, 2

    reader = HTSFile()
    monkeypatch.setitem(sys.modules, "pysam", SimpleNamespace(HTSFile=HTSFile))
    with pytest.raises(logstep.JobAborted, match="reads with threads"), logstep.Job("out") as job:
        job.run([0], map=lambda n: [(n, reader.mode)])
