"""How values name a class that the script defines, and that so cannot be imported.

cloudpickle would copy the class into each value under a random id. `==` and `isinstance` would then
fail between values from two hosts or two launches, and old values would bring back old methods.
"""

from __future__ import annotations

import io
import pickle
import sys
from functools import lru_cache, reduce
from typing import Any

import cloudpickle

from ._objects import is_a

# Every host and launch gives a class the same name.
_BY_NAME: dict[str, type] = {}
NAMES: dict[type, str] = {}
_COPIES: dict[str, type] = {}


def name(cls: type, digest: str) -> None:
    """Names a class, unless it has a name or can be imported."""
    if cls not in NAMES and (cls.__module__ == "__main__" or "<locals>" in cls.__qualname__):
        twins = sum(known.startswith(digest) for known in _BY_NAME)
        NAMES[cls] = f"{digest}-{twins}"
        _BY_NAME[NAMES[cls]] = cls


def dumps(value: Any) -> bytes:
    file = io.BytesIO()
    _Pickler(file, 4).dump(value)
    return file.getvalue()


class _Pickler(cloudpickle.CloudPickler):
    def reducer_override(self, thing: Any) -> Any:
        if isinstance(thing, type) and thing in NAMES:
            return _find, (NAMES[thing], _copy(thing))
        if is_a(thing, "numpy.ndarray") and not thing.dtype.isnative and not thing.dtype.names:
            if is_a(thing, "numpy.ma.MaskedArray"):
                # A view of another type would lose the fill value.
                mask, fill = thing.mask, thing.fill_value
                return _masked, (type(thing), thing.data, mask, fill)
            # NumPy unpickles it in this machine's order of bytes, unless it seems to be in that.
            return type(thing).view, (thing.view(thing.dtype.newbyteorder()), thing.dtype)
        return super().reducer_override(thing)


def _masked(cls: type, data: Any, mask: Any, fill_value: Any) -> Any:
    return cls(data, mask=mask, fill_value=fill_value)


@lru_cache(maxsize=None)
def _copy(cls: type) -> bytes:
    """Empty if its methods use something that does not pickle. Only this script then reads it."""
    try:
        return cloudpickle.dumps(cls, 4)
    except (pickle.PicklingError, TypeError):
        return b""


def _find(name: str, copy: bytes) -> type:
    """The script's class of that name, as pickle would find it. The copy is for one that has none."""
    if name in _BY_NAME:
        return _BY_NAME[name]
    path = name.partition("-")[0].split(".")
    cls = reduce(lambda it, part: getattr(it, part, None), path, sys.modules["__main__"])
    if not isinstance(cls, type):
        cls = _unpickled(name, copy)
    NAMES.setdefault(cls, name)
    return cls


def _unpickled(name: str, copy: bytes) -> type:
    if not copy:
        raise pickle.UnpicklingError(f"only the script that made it has the class {name}")
    if name not in _COPIES:
        _COPIES[name] = pickle.loads(copy)
    return _COPIES[name]
