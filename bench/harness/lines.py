"""Input for `logstep stream`, with the right answer to check each output against."""

import json
from functools import cached_property
from pathlib import Path

from . import tools


class Lines:
    """Files of 100-byte lines, whose keys are `even`, `zipf`, `hot-range` or `giant-key`."""

    def __init__(self, folder, shape, megabytes, seed, files=128):
        self.folder = tools.fresh(folder / "input")
        self._numpy = [tools.python_with("numpy"), Path(__file__).with_name("numpy_lines.py")]
        tools.run(*self._numpy, "write", self.folder, shape, files, megabytes, seed)
        self.files = sorted(self.folder.iterdir())

    @cached_property
    def sorted(self):
        """A file of the lines after a stable sort."""
        path = self.folder.parent / "sorted"
        sort = """LC_ALL=C sort -s -t $'\\t' -k1,1 -S 25% --parallel "$(nproc)" -T "$1" -o "$2" "${@:3}" """
        tools.shell(sort, path.parent, path, *self.files)
        return path

    def check_sorted(self, output):
        """The parts, in name order, must be what a stable sort gives."""
        tools.shell('cat "${@:2}" | cmp - "$1" >&2', self.sorted, *sorted(output.glob("part-*")))

    def check_grouped(self, output):
        """The parts must hold the same lines, with each key's lines together in one part."""
        found = self._summarize(output.glob("part-*"))
        tools.check(found == self._summary, f"{output} has {found}, not {self._summary}")

    @cached_property
    def _summary(self):
        return self._summarize([self.sorted])

    def _summarize(self, files):
        return json.loads(tools.run(*self._numpy, "summarize", *files))
