"""Digests that change when a function or its data does, and are otherwise the same on every host.

A plain pickle will not do. It names a function without its code, lists a set in an order that
differs from process to process, and shows which equal strings happen to be one object.
"""

from __future__ import annotations

import hashlib
import os
import pickle
import sys
import sysconfig
from functools import lru_cache
from types import CodeType, FunctionType, ModuleType
from typing import Any, Iterator

import cloudpickle

# What every class has, or what tells only where it was written.
_CLASS_TRIVIA = {"__dict__", "__weakref__", "__doc__", "__firstlineno__", "__slotnames__"}
_ATOMS = frozenset({int, float, str, bytes, bool, type(None), tuple, list, dict})


def fingerprint(thing: Any) -> str:
    """Covers the script's own code that `thing` can reach, and the globals that this code names.

    Installed packages count by name alone.
    """
    return _digest(thing, ())


def file_stamp(task: Any) -> tuple[int, int] | None:
    """The size and date of the file that a task names, if it names one."""
    try:
        status = os.stat(task) if isinstance(task, (str, os.PathLike)) else None
    except (OSError, ValueError):
        return None
    return (status.st_size, status.st_mtime_ns) if status and os.path.isfile(task) else None


def _digest(thing: Any, enclosing: tuple[int, ...]) -> str:
    try:
        return _Hasher(enclosing, shares=False).digest(thing)
    except (RecursionError, ValueError):
        # It contains itself.
        return _Hasher(enclosing, shares=True).digest(thing)


class _Hasher(cloudpickle.CloudPickler):
    def __init__(self, enclosing: tuple[int, ...], shares: bool) -> None:
        self._hash = hashlib.blake2b(digest_size=8)
        self._enclosing = enclosing
        self._known: dict[int, tuple[Any, str]] = {}
        super().__init__(self, protocol=5)
        self.fast = not shares

    def digest(self, thing: Any) -> str:
        self.dump(thing)
        return self._hash.hexdigest()

    def write(self, data: Any) -> None:
        self._hash.update(pickle.PickleBuffer(data).raw())

    def persistent_id(self, thing: Any) -> str | None:
        """Stands a digest in for whatever would not pickle alike each time."""
        if type(thing) in _ATOMS:
            return None
        if id(thing) in self._enclosing:
            return f"recursion {self._enclosing.index(id(thing))}"
        if id(thing) not in self._known:
            inner = (*self._enclosing, id(thing))
            essence = _essence(thing, inner)
            if essence is None:
                return None
            self._known[id(thing)] = thing, _digest(essence, inner)
        return self._known[id(thing)][1]


def _essence(thing: Any, enclosing: tuple[int, ...]) -> Any:
    if isinstance(thing, (set, frozenset)):
        return sorted(_digest(item, enclosing) for item in thing)
    if isinstance(thing, CodeType):
        return thing.co_code, thing.co_consts, thing.co_names, thing.co_varnames
    if isinstance(thing, FunctionType) and _is_own(thing.__module__):
        names = sorted(set(_names(thing.__code__)) & thing.__globals__.keys())
        cells = [cell.cell_contents for cell in thing.__closure__ or ()]
        used = [(name, thing.__globals__[name]) for name in names]
        return thing.__code__, thing.__defaults__, thing.__kwdefaults__, cells, used
    if isinstance(thing, type) and _is_own(thing.__module__):
        members = {name: it for name, it in vars(thing).items() if name not in _CLASS_TRIVIA}
        members.pop("_abc_impl", None)
        return thing.__qualname__, thing.__bases__, members
    if isinstance(thing, ModuleType) and _is_own(thing.__name__) and hasattr(thing, "__file__"):
        with open(thing.__file__ or os.devnull, "rb") as source:
            modules = [it for it in vars(thing).values() if isinstance(it, ModuleType)]
            return source.read(), modules
    if callable(thing) and hasattr(thing, "__wrapped__"):
        return (thing.__wrapped__,)
    return None


def _names(code: CodeType) -> Iterator[str]:
    yield from code.co_names
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _names(constant)


@lru_cache(maxsize=None)
def _is_own(module: str | None) -> bool:
    """Whether a module is the script or lies beside it, as opposed to being installed."""
    if module == "__main__":
        return True
    path = getattr(sys.modules.get(module or ""), "__file__", None)
    if path is None or (module or "").partition(".")[0] == "logstep":
        return False
    return "-packages" not in path and not path.startswith(sysconfig.get_path("stdlib"))
