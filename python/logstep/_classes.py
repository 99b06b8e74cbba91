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

# Every host and launch gives a class the same name. Workers get this table from their script.
BY_NAME: dict[str, type] = {}
_NAMES: dict[type, str] = {}


def name(cls: type, digest: str) -> None:
    """Names a class, unless it has a name."""
    if cls not in _NAMES:
        twins = sum(known.startswith(digest) for known in BY_NAME)
        adopt({f"{digest}-{twins}": cls})


def adopt(classes: dict[str, type]) -> None:
    BY_NAME.update(classes)
    _NAMES.update({cls: name for name, cls in classes.items()})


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
    return cloudpickle.dumps(cls, 4)


def _find(name: str, copy: bytes) -> type:
    """The copy is for another script, which reads the output and lacks the class."""
    if name not in BY_NAME:
        adopt({name: pickle.loads(copy)})
    return BY_NAME[name]
