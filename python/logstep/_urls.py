"""Refusing a URL where a path is expected. `s3://bucket` would become a folder called `s3:`."""

from __future__ import annotations

import os
import re

_SCHEME = re.compile(r"([A-Za-z][A-Za-z0-9+.-]*:)(//?)")


def refuse_urls(*paths: str | os.PathLike[str] | None) -> None:
    """`pathlib` drops a URL's second slash, so one is enough unless there is such a folder."""
    for path in (os.fsdecode(it) for it in paths if it is not None):
        found = _SCHEME.match(path)
        if found and (found[2] == "//" or not os.path.isdir(found[1])):
            raise ValueError(
                f"{path} is a URL, and logstep reads and writes only files: give a path that "
                "every host has mounted, and copy to or from there"
            )
