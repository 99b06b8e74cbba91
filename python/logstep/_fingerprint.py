"""Digests that change when a function or its data does, and are otherwise the same on every host.

A plain pickle will not do. It names a function without its code, lists a set in an order that
differs from process to process, and shows which equal strings happen to be one object.
"""

from __future__ import annotations

import hashlib
import io
import os
import pickle
import sys
from enum import EnumMeta
from functools import reduce
from types import CodeType, FunctionType, ModuleType
from typing import Any, Iterator, NamedTuple

import cloudpickle

from . import _classes
from ._own_code import imported_by, is_own, is_own_module, names_in

# What every class has, or what tells only where it was written.
_CLASS_TRIVIA = {"__dict__", "__weakref__", "__doc__", "__firstlineno__", "__slotnames__"}
_ATOMS = frozenset({int, float, str, bytes, bool, type(None), tuple, list, dict})
# Code that uses one of these may read any variable of a module.
_REFLECTION = {"getattr", "globals", "vars", "__dict__", "eval"}


# In a worker: the `lru_cache`s that it has met, and the digests of variables that it has checked.
_caches: set[Any] = set()
_checked: set[tuple[Any, str, str]] = set()


class Variable(NamedTuple):
    """An attribute of one of the user's own modules, classes or functions, as the script has it.

    Workers import those modules afresh, so they would not see that the script has set `config.k`.
    """

    owner: ModuleType | type | FunctionType
    name: str
    digest: str
    pickles: bool
    value: Any

    def assign(self) -> None:
        """In a worker. An equal value is left alone, since other objects may refer to it."""
        key = self.owner, self.name, self.digest
        if key in _checked:
            return
        ours = getattr(self.owner, self.name, self)
        if hasattr(ours, "cache_clear"):
            _caches.add(ours)
        if ours is not self and _Walk().variable(self.owner, self.name).digest == self.digest:
            if not self.pickles:
                _checked.add(key)
        elif self.pickles:
            setattr(self.owner, self.name, self.value)
            for cache in _caches:
                cache.cache_clear()
        else:
            raise pickle.PicklingError(
                f"{self.owner.__name__}.{self.name} has changed since it was imported, and cannot "
                "be pickled for the workers: pass what they need of it as `shared`"
            )


class Definition(NamedTuple):
    """A function that workers import, with the digest of its code as the script imported it."""

    module: ModuleType
    name: str
    digest: str

    def check(self) -> None:
        """In a worker, which may have started after the module was edited."""
        found = _look_up(self.module, self.name)
        if not isinstance(found, FunctionType) or _Walk().digest(found.__code__) != self.digest:
            raise ImportError(f"{self.module.__file__} was edited while the script ran")


class Fingerprint:
    """Covers the user's own code that `thing` can reach, and the variables that this code names.

    Installed packages count by name alone.
    """

    def __init__(self, thing: Any) -> None:
        walk = _Walk()
        digest = walk.digest(thing)
        self._variables = list(walk.variables())
        self._definitions = list(walk.definitions.values())
        named = sorted((it.owner.__name__, it.name, it.digest) for it in self._variables)
        self.digest = _Walk().digest((digest, named))
        for cls in walk.classes:
            _classes.name(cls, _Walk().digest(cls))

    def adopt(self) -> None:
        """Makes a worker's copies of the user's own modules agree with the script's."""
        for variable in self._variables:
            variable.assign()
        for definition in self._definitions:
            definition.check()


def file_stamp(task: Any) -> tuple[int, int] | None:
    """The size and date of the file that a task names, if it names one."""
    try:
        status = os.stat(task) if isinstance(task, (str, os.PathLike)) else None
    except (OSError, ValueError):
        return None
    return (status.st_size, status.st_mtime_ns) if status and os.path.isfile(task) else None


def _look_up(module: ModuleType, dotted_name: str) -> Any:
    return reduce(lambda scope, name: getattr(scope, name, None), dotted_name.split("."), module)


class _Walk:
    """Digests things, and notes the user's own modules, classes and code that it meets in them."""

    def __init__(self) -> None:
        self._owners: dict[ModuleType | type, None] = {}
        self._names: set[str] = set()
        self.definitions: dict[FunctionType, Definition] = {}
        self.classes: dict[type, None] = {}
        # Such as locks and open files. They do not pickle, and count by their type alone.
        self.opaque_objects = 0

    def digest(self, thing: Any, enclosing: tuple[int, ...] = ()) -> str:
        try:
            return _Hasher(self, enclosing, shares=False).digest(thing)
        except (RecursionError, ValueError):
            # It contains itself.
            return _Hasher(self, enclosing, shares=True).digest(thing)

    def variable(self, owner: ModuleType | type | FunctionType, name: str) -> Variable:
        value, opaque_before = getattr(owner, name), self.opaque_objects
        digest = self.digest(value)
        pickles = self.opaque_objects == opaque_before
        return Variable(owner, name, digest, pickles, value if pickles else None)

    def variables(self) -> Iterator[Variable]:
        """Each may lead to more code, which may name more variables."""
        seen: set[tuple[Any, str]] = set()
        while fresh := [place for place in self._named_places() if place not in seen]:
            seen.update(fresh)
            yield from (self.variable(*place) for place in fresh)

    def _named_places(self) -> Iterator[tuple[Any, str]]:
        for function in self.definitions:
            for name in "__defaults__", "__kwdefaults__":
                if getattr(function, name):
                    yield function, name
        takes_all = not self._names.isdisjoint(_REFLECTION)
        for owner in self._owners:
            for name, value in vars(owner).items():
                is_method = isinstance(owner, type) and hasattr(value, "__get__")
                is_special = name.startswith("__") or name == "_abc_impl"
                if (takes_all or name in self._names) and not (is_method or is_special):
                    yield owner, name

    def essence(self, thing: Any, enclosing: tuple[int, ...]) -> Any:
        """What to digest in place of something that would not pickle alike each time."""
        if isinstance(thing, (set, frozenset)):
            return sorted(self.digest(item, enclosing) for item in thing)
        if isinstance(thing, CodeType):
            return thing.co_code, thing.co_consts, thing.co_names, thing.co_varnames
        if isinstance(thing, FunctionType) and is_own(thing.__module__):
            return self._function(thing)
        if isinstance(thing, type) and is_own(thing.__module__):
            if thing.__module__ == "__main__" or "<locals>" in thing.__qualname__:
                self.classes[thing] = None
            elif not isinstance(thing, EnumMeta):
                self._owners[thing] = None
            members = {name: it for name, it in vars(thing).items() if name not in _CLASS_TRIVIA}
            members.pop("_abc_impl", None)
            return thing.__qualname__, thing.__bases__, members
        if isinstance(thing, ModuleType) and is_own_module(thing):
            self._owners[thing] = None
            with open(vars(thing).get("__file__") or os.devnull, "rb") as source:
                return thing.__name__, source.read()
        if callable(thing) and hasattr(thing, "__wrapped__"):
            return (thing.__wrapped__,)
        return None

    def _function(self, function: FunctionType) -> Any:
        names, scope = names_in(function), function.__globals__
        self._names |= names
        module = sys.modules.get(scope.get("__name__", ""))
        if module and module.__name__ != "__main__" and vars(module) is scope:
            self._owners[module], used = None, []
            if _look_up(module, function.__qualname__) is function:
                code = self.digest(function.__code__)
                self.definitions[function] = Definition(module, function.__qualname__, code)
        else:
            # The script's own functions travel with their globals.
            used = [(name, scope[name]) for name in sorted(names & scope.keys())]
        cells = [cell.cell_contents for cell in function.__closure__ or ()]
        defaults = function.__defaults__, function.__kwdefaults__
        return function.__code__, defaults, cells, used, list(imported_by(function))


class _Hasher(cloudpickle.CloudPickler):
    def __init__(self, walk: _Walk, enclosing: tuple[int, ...], shares: bool) -> None:
        self._walk = walk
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

    def reducer_override(self, thing: Any) -> Any:
        is_special = isinstance(thing, (type, FunctionType)) or type(thing) in self.dispatch_table
        if is_special and not isinstance(thing, io.IOBase):
            return super().reducer_override(thing)
        try:
            return thing.__reduce_ex__(5)
        except (TypeError, RuntimeError, pickle.PicklingError):
            self._walk.opaque_objects += 1
            return str, (type(thing).__qualname__,)

    def persistent_id(self, thing: Any) -> str | None:
        """Stands a digest in for whatever would not pickle alike each time."""
        if type(thing) in _ATOMS:
            return None
        if id(thing) in self._enclosing:
            return f"recursion {self._enclosing.index(id(thing))}"
        if id(thing) not in self._known:
            inner = (*self._enclosing, id(thing))
            essence = self._walk.essence(thing, inner)
            if essence is None:
                return None
            self._known[id(thing)] = thing, self._walk.digest(essence, inner)
        return self._known[id(thing)][1]
