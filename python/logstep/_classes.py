"""How values name a class that the script defines, and that so cannot be imported.

cloudpickle would copy the class into each value under a random id. `==` and `isinstance` would then
fail between values from two hosts or two launches, and old values would bring back old methods.
"""

from __future__ import annotations

import io
import pickle
from functools import lru_cache
from typing import Any

import cloudpickle

# Every host and launch gives a class the same name.
BY_NAME: dict[str, type] = {}
_NAMES: dict[type, str] = {}


def name(cls: type, digest: str) -> None:
    """Names a class, unless it has a name or can be imported."""
    if cls not in _NAMES and (cls.__module__ == "__main__" or "<locals>" in cls.__qualname__):
        twins = sum(known.startswith(digest) for known in BY_NAME)
        _adopt(f"{digest}-{twins}", cls)


def _adopt(name: str, cls: type) -> None:
    BY_NAME[name], _NAMES[cls] = cls, name


def dumps(value: Any) -> bytes:
    file = io.BytesIO()
    _Pickler(file, 4).dump(value)
    return file.getvalue()


class _Pickler(cloudpickle.CloudPickler):
    def reducer_override(self, thing: Any) -> Any:
        if isinstance(thing, type) and thing in _NAMES:
            return _find, (_NAMES[thing], _copy(thing))
        return super().reducer_override(thing)


@lru_cache(maxsize=None)
def _copy(cls: type) -> bytes:
    """Empty if its methods use something that does not pickle. Only this script then reads it."""
    try:
        return cloudpickle.dumps(cls, 4)
    except (pickle.PicklingError, TypeError):
        return b""


def _find(name: str, copy: bytes) -> type:
    """The copy is for another script, which reads the output and lacks the class."""
    if name not in BY_NAME:
        if not copy:
            raise pickle.UnpicklingError(f"only the script that made it has the class {name}")
        _adopt(name, pickle.loads(copy))
    return BY_NAME[name]
