"""Digests that change when a function or its data does, and are otherwise the same on every host.

A plain pickle will not do. It names a function without its code, lists a set in an order that
differs from process to process, and shows which equal strings happen to be one object.
"""

from __future__ import annotations

import hashlib
import io
import marshal
import os
import random
import re
import sys
from argparse import Namespace
from collections import Counter, defaultdict, deque
from contextlib import suppress
from functools import partial
from types import CellType, CodeType, FunctionType, ModuleType, SimpleNamespace
from typing import Any, Callable, Iterable

from . import _classes, _common, _salt
from ._errors import JobAborted
from ._objects import LOCKS, NotUnderstood, essence, is_a
from ._own_code import (
    Uses,
    imported_by,
    is_importable,
    is_own,
    is_own_function,
    is_own_module,
    uses_of,
)
from ._readers import remembers_its_place
from ._result import Result
from ._storage import digest

_ATOMS = frozenset({int, float, complex, str, bytes, bool, type(None), type(...)})
# What every class has, what tells only where it was written, and what is derived from the rest.
_CLASS_TRIVIA = (
    *("__doc__", "__firstlineno__", "__slotnames__", "_abc_impl", "__signature__"),
    *("__pydantic_core", "__pydantic_parent", "__pydantic_serial", "__pydantic_validator"),
)
_CODE = "code consts names varnames freevars argcount kwonlyargcount flags exceptiontable".split()
# Code that uses one of these may read any variable of a module.
_REFLECTION = {"getattr", "globals", "vars", "__dict__", "eval", "exec", "attrgetter"}
_EXPRESSION = re.compile(r"[@{$%<>=*+~(]| [-/] ")
_SEEKS_BY_INDEX = {"fetch", "pileup", "count", "count_coverage", "mate", "head", "reset"}
_EXPRESSION_LETTERS = 1 << 16
_READS_DOCUMENTATION = {"__doc__", "getdoc", "__annotations__", "signature", "get_type_hints"}
_IMPORTS_BY_STRING = {"import_module", "__import__"}
# The name under which the salt of Python's hashes counts, for code that may go through a set.
SALT = "the order of sets"
# And the order of a set whose members may hash by their addresses, which no salt makes the same.
ADDRESSES = "the order of sets of objects"


class Fingerprint:
    """Covers one argument of `Job.run`, the user's own code that it reaches, and that code's variables.

    Installed functions and classes count by name alone.

    Attributes:
        digests: One for the argument, and one for each variable, so that a change has a name.
        hints: Digests of what may or may not matter, so that a change deserves only a warning.
        texts: The strings and paths that it met, apart from those within the tasks.
        expressions: The strings that it met, anywhere, that look as if they name a variable.
        words: Those in the strings of the code, any of which may name a variable of the environment.
        outputs: The folders of the other jobs' outputs that it met.
        classes: The user's own classes that it met.
        modules: Those of the user's own modules of which the code may read any variable.
        installed: The names of other modules that it met, or whose classes or functions it met.
        names: Of the globals and attributes in the code.
        variables: Each global or enclosing variable, with a function that reads its present value.
        cursors: The random generators and open files that it met, by their variables' names.
        held_files: Likewise, those within installed packages' objects.
        locks: Likewise.
    """

    def __init__(self, name: str, thing: Any, given: Iterable[str] = ()) -> None:
        """`given` are the `expressions` among the function's arguments."""
        self.expressions = set(given)
        # The globals of each function that may look variables up by strings.
        self._searched_scopes: list[tuple[Uses, dict[str, Any]]] = []
        self.digests: dict[str, str] = {}
        self.hints: dict[str, str] = {}
        self.words: set[str] = set()
        self.outputs: set[str] = set()
        self.texts: set[Any] = set()
        self.variables: list[tuple[str, Callable[[], Any]]] = []
        self.cursors: list[tuple[str, Any]] = []
        self.held_files: list[tuple[str, Any]] = []
        self.classes: dict[type, None] = {}
        self._functions: list[FunctionType] = []
        self.installed: set[str] = set()
        self.names: set[str] = set()
        self.locks: list[tuple[str, Any]] = []
        self.rewinds = _common.Rewinds()
        self.needs_salt = False
        # The ids of sets whose order depends on the salt, and whether a variable only follows `in`.
        self.salted_sets: set[int] = set()
        self.only_searched: dict[int, bool] = {}
        # The present order of each set of objects, by its id.
        self.set_orders: dict[int, str] = {}
        self.repeats_a_generator = False
        self._name = name
        self._queue: deque[tuple[str, Any]] = deque([("", thing)])
        self._queued: set[tuple[int, str]] = set()
        self.modules: dict[ModuleType, None] = {}
        while self._queue:
            self._add(*self._queue.popleft())
            if not self._queue:
                self._queue_module_variables()
                self._queue_script_variables()
                self._queue_subclasses()
                self._queue_documentation()
                self._queue_variables_in_texts()
        self._add_precision()
        self.rewinds.uses_an_index = bool(self.names & _SEEKS_BY_INDEX)
        commands = (it for it in self.texts if type(it) is str and "$" in it)
        self.words.update(self.texts.intersection(os.environ), *map(_words_in, commands))
        if self.needs_salt or not all(map(self.only_searched.get, self.salted_sets)):
            self._put(SALT, digest(hash(SALT)))
        if orders := [it for at, it in self.set_orders.items() if not self.only_searched.get(at)]:
            self._put(ADDRESSES, digest(orders))
        for variable, cursor in self.cursors:
            if _common.is_generator(cursor) and not self.rewinds.cover(cursor):
                self._put(variable, _Walk(self, variable, set()).digest(_common.state(cursor)))

    def _add(self, variable: str, value: Any) -> None:
        is_tasks = self._name == "tasks" and not variable
        walk = _Walk(self, variable or self._name, texts := set())
        self._put(variable, walk.digest(value))
        self.texts.update(() if is_tasks else texts)
        strings = (it for it in texts if type(it) is str and len(it) < _EXPRESSION_LETTERS)
        self.expressions.update(filter(_EXPRESSION.search, strings))
        if walk.key_orders:
            self.hints[f"the order of the keys in `{walk.variable}`"] = digest(walk.key_orders)

    def _put(self, variable: str, value: str) -> None:
        """Variables of different functions may have one name."""
        name = f"{self._name}: {variable}" if variable else self._name
        self.digests[name] = digest([self.digests[name], value]) if name in self.digests else value

    def enqueue(self, owner: Any, variable: str, value: Any) -> None:
        if (id(owner), variable) in self._queued:
            return
        self._queued.add((id(owner), variable))
        self._queue.append((variable, value))
        if type(owner) is dict:
            self.variables.append((variable, partial(owner.get, variable.rpartition(".")[2])))
        elif type(owner) is CellType:
            self.variables.append((variable, lambda: owner.cell_contents))

    def _queue_module_variables(self) -> None:
        """Any name in the code may be that of an attribute of any module that was met."""
        # The code that gets a module as a task, or in `shared`, is in another fingerprint.
        takes_all = self._name in ("tasks", "shared") or not self.names.isdisjoint(_REFLECTION)
        for module in self.modules:
            for name, value in sorted(vars(module).items()):
                if name in self.names or takes_all and not name.startswith("__"):
                    self.enqueue(vars(module), _qualified(vars(module), name), value)

    def _queue_script_variables(self) -> None:
        """Code that reaches them by a frame or an import may mean any of its words."""
        imports_it = "__main__" in self.texts and self.names & _IMPORTS_BY_STRING
        is_reached = imports_it or "__main__" in self.installed or "f_globals" in self.names
        scope = vars(sys.modules["__main__"]) if is_reached else {}
        for name, value in sorted(scope.items()):
            is_meant = (name in self.names or name in self.texts) and not name.startswith("__")
            if is_meant and (_is_plain(value) or _is_data(value)):
                self.enqueue(scope, name, value)

    def _queue_variables_in_texts(self) -> None:
        """A query or a template may lie in a variable or an argument, and not in the code."""
        for uses, scope in self._searched_scopes:
            takes_words = _reads_globals(uses) or uses.names & {"eval", "evaluate"}
            pattern = re.compile(r"\w+" if takes_words else r"(?<=@)\w+")
            words = {word for text in self.expressions for word in pattern.findall(text)}
            for name in sorted(scope.keys() & (words | self.texts | uses.names if takes_words else words)):
                if not name.startswith("__") and (_is_plain(scope[name]) or _is_data(scope[name])):
                    self.enqueue(scope, _qualified(scope, name), scope[name])

    def _queue_subclasses(self) -> None:
        for cls in self.classes if "__subclasses__" in self.names else ():
            self.enqueue(cls, f"the subclasses of {cls.__qualname__}", type.__subclasses__(cls))

    def _queue_documentation(self) -> None:
        """It counts only if the code may read it."""
        if self.names.isdisjoint(_READS_DOCUMENTATION):
            return
        for cls in self.classes:
            self.enqueue(cls, f"the documentation of {cls.__qualname__}", cls.__doc__)
        for function in self._functions:
            name = f"the annotations of {function.__qualname__}"
            self.enqueue(function, name, function.__annotations__)

    def _add_precision(self) -> None:
        """Of the packages that have it as a setting, on which all their results depend."""
        packages = {module.partition(".")[0] for module in self.installed} & sys.modules.keys()
        if "decimal" in packages:
            context = sys.modules["decimal"].getcontext()
            self._put("decimal's precision", digest([context.prec, context.rounding]))
        if "mpmath" in packages:
            self._put("mpmath's precision", digest(sys.modules["mpmath"].mp.prec))

    def meet_function(self, function: FunctionType) -> None:
        """Queues the variables that one of the user's own functions uses."""
        uses, scope = uses_of(function.__code__), function.__globals__
        self._functions += [function] if function.__annotations__ else []
        self.names |= uses.names | (
            _words(uses) if uses.names & {"format", "format_map"} else set()
        )
        self.texts |= uses.texts
        if _reads_globals(uses) or uses.names & {"query", "eval", "evaluate"}:
            self._searched_scopes.append((uses, scope))
        self.expressions.update(filter(_EXPRESSION.search, uses.texts))
        self.words.update(_words_in(function.__code__))
        self.installed.update(module for module, _, _ in uses.imports)
        self.modules.update(dict.fromkeys(imported_by(function)))
        if uses.names & _IMPORTS_BY_STRING:
            own = [sys.modules[name] for name in sorted(sys.modules) if is_own(name)]
            self.modules.update(dict.fromkeys(it for it in own if it.__name__ != "__main__"))
        cells = _cells(function)
        places = [(cell, name, cell.cell_contents) for name, cell in cells.items()]
        places += [
            (scope, name, scope[name]) for name in _globals(uses, scope) if name not in cells
        ]
        values = {"random": random, **{name: value for _, name, value in places}}
        for method, name in uses.rewinds:
            self.rewinds.add(method, values.get(name))
        for owner, name, value in places:
            variable = _qualified(scope, name) if owner is scope else name
            if isinstance(value, (set, frozenset)) and uses.variables.get(name) == {"in"}:
                self.only_searched.setdefault(id(value), True)
            else:
                self.only_searched[id(value)] = False
            read = uses.variables.get(name, {None})
            if _is_namespace(value) and read <= vars(value).keys():
                # What else it holds, such as the script's number of nodes, is free to change.
                for option in sorted(read):
                    self.enqueue(vars(value), f"{variable}.{option}", getattr(value, option))
            elif value is not sys.argv or name != "argv":
                self.enqueue(owner, variable, value)
        for index in [None] if None in uses.arguments else sorted(uses.arguments):
            if index is None:
                self.enqueue(sys, "sys.argv", sys.argv[1:])
            else:
                self.enqueue(sys, f"sys.argv[{index}]", sys.argv[index:][:1])
        self.needs_salt |= uses.makes_sets
        if "hash" in uses.variables and "hash" not in scope and function.__name__ != "__hash__":
            self.enqueue(sys, "hash()", hash("differs unless PYTHONHASHSEED is set"))


class _Walk:
    """Digests one variable's value. It keeps its own stack, since data may be nested to any depth."""

    def __init__(self, found: Fingerprint, variable: str, texts: set[Any]) -> None:
        self.variable = variable
        self.key_orders: list[str] = []
        self._found = found
        self._texts = texts
        # Each is kept alive, so that its id is not used again.
        self._seen: dict[int, tuple[int, Any]] = {}
        self._generators: set[int] = set()
        # While it is within an object of an installed class, the height of the stack below that.
        self._installed_above: int | None = None

    def digest(self, root: Any) -> str:
        hasher, stack = hashlib.sha256(), [root]
        while stack:
            if self._installed_above == len(stack):
                self._installed_above = None
            thing = stack.pop()
            kind = type(thing)
            if kind in _ATOMS:
                hasher.update(marshal.dumps(thing, 2))
                if kind is str or kind is bytes:
                    self._texts.add(thing)
            elif kind is memoryview:
                hasher.update(thing if thing.c_contiguous else thing.tobytes())
            elif kind is not tuple and id(thing) in self._seen:
                hasher.update(b"again %d" % self._seen[id(thing)][0])
                if id(thing) in self._generators:
                    self._found.repeats_a_generator = True
            else:
                if kind is not tuple:
                    self._seen[id(thing)] = len(self._seen), thing
                parts = thing if kind is tuple or kind is list else self._parts(thing)
                if self._installed_above is None and _keeps_its_files(kind):
                    self._installed_above = len(stack)
                hasher.update(b"%b %d" % (kind.__name__.encode(), len(parts)))
                kinds = set(map(type, parts))
                if kinds <= _ATOMS:
                    hasher.update(marshal.dumps(parts, 2))
                    if str in kinds or bytes in kinds:
                        self._texts.update(it for it in parts if type(it) in (str, bytes))
                else:
                    stack += reversed(parts)
        return hasher.hexdigest()[:16]

    def _parts(self, thing: Any) -> list[Any]:
        kind, found = type(thing), self._found
        if kind in (dict, defaultdict, Counter):
            keys = list(thing)
            if len(keys) > 1 and set(map(type, keys)) == {str} and not _salt.is_fixed():
                # If it was made from a set, its order differs from launch to launch.
                self.key_orders.append(digest(keys))
                keys.sort()
            return [*keys, *map(thing.get, keys), getattr(thing, "default_factory", None)]
        if isinstance(thing, (set, frozenset)):
            if not set(map(type, thing)) <= {int, float}:
                found.salted_sets.add(id(thing))
            if not set(map(type, thing)) <= {int, float, str, bytes}:
                found.set_orders[id(thing)] = digest(list(map(_sketch, thing)))
            return [kind, sorted(thing, key=_sketch), getattr(thing, "__dict__", None)]
        if kind is CodeType:
            fields = [getattr(thing, f"co_{field}", None) for field in _CODE]
            # Its names and strings are not among the data.
            sets = set(found.salted_sets), dict(found.set_orders)
            code = _Walk(found, "", set()).digest(fields)
            # Its constant sets are among `Uses`.
            found.salted_sets, found.set_orders = sets
            return [memoryview(code.encode())]
        if kind is FunctionType:
            return self._function(thing)
        if isinstance(thing, type):
            return self._class(thing)
        if isinstance(thing, ModuleType):
            if is_own_module(thing):
                found.modules[thing] = None
            else:
                found.installed.add(thing.__name__)
            return [thing.__name__]
        if kind is Result:
            found.outputs.update([] if thing._state else [thing._folder])
            # Its values may be objects of these classes, whose methods the step may call.
            for cls in thing._classes:
                self._class(cls)
            return [thing._content]
        if _common.is_generator(thing):
            if shared_name := _common.global_name(thing):
                return [shared_name]
            found.cursors.append((self.variable, thing))
            self._generators.add(id(thing))
            return []
        return self._object(thing)

    def _function(self, function: FunctionType) -> list[Any]:
        defaults = function.__defaults__, function.__kwdefaults__, vars(function)
        if is_own_function(function):
            self._found.meet_function(function)
            return [function.__code__, *defaults]
        name = _name(function.__globals__.get("__name__"), function.__qualname__)
        if not is_own(function.__module__) and is_importable(function):
            self._found.installed.add(function.__module__)
            return [name]
        # An installed package has made it for the user, as a decorator does.
        cells = [cell.cell_contents for cell in _cells(function).values()]
        return [name, function.__code__, *defaults, *cells]

    def _class(self, cls: type) -> list[Any]:
        if not is_own(cls.__module__):
            self._found.installed.add(str(cls.__module__))
            return [_name(cls.__module__, cls.__qualname__)]
        if cls not in self._found.classes:
            self._meet_class(cls)
        return [_name(cls.__module__, cls.__qualname__), type(cls), cls.__bases__]

    def _meet_class(self, cls: type) -> None:
        self._found.classes[cls] = None
        members = {name: it for name, it in vars(cls).items() if not name.startswith(_CLASS_TRIVIA)}
        _classes.name(cls, f"{cls.__qualname__}-{digest(_sketch(members, 4))}")
        self._found.enqueue(cls, f"class {cls.__qualname__}", members)

    def _object(self, thing: Any) -> list[Any]:
        kind, found = type(thing), self._found
        if isinstance(thing, (str, os.PathLike)):
            self._texts.add(os.fspath(thing))
        if _common.is_generator(getattr(thing, "__self__", None) if callable(thing) else None):
            found.rewinds.add(thing.__name__, thing.__self__)
        if isinstance(thing, LOCKS):
            found.locks.append((self.variable, thing))
        try:
            parts = [kind, essence(thing)]
        except NotUnderstood as error:
            raise JobAborted(
                f"`{self.variable}` holds a {kind.__module__}.{kind.__qualname__}, which {error}: "
                "make it inside the function that uses it"
            ) from None
        is_output = thing is sys.stdout or thing is sys.stderr
        if hasattr(kind, "readline") and self._installed_above is None and not is_output:
            found.cursors.append((self.variable, thing))
        elif isinstance(thing, io.IOBase) or remembers_its_place(thing):
            found.held_files.append((self.variable, thing))
        if is_a(thing, "sqlite3.Connection", "pysam.HTSFile"):
            found.cursors.append((self.variable, thing))
        return parts


def _keeps_its_files(kind: type) -> bool:
    """An installed package's reader may seek in its file, in code that we do not read."""
    package = str(kind.__module__).partition(".")[0]
    holders = "builtins", "collections", "types", "argparse", "functools"
    return package not in holders and not is_own(kind.__module__)


def _name(module: str | None, name: str) -> str:
    return f"{module}:{name}"


def _sketch(thing: Any, depth: int = 6) -> str:
    """Puts the members of a set in an order that is the same in every process."""
    if type(thing) in _ATOMS:
        return repr(thing)
    if isinstance(thing, type):
        return thing.__qualname__
    if isinstance(thing, FunctionType):
        return thing.__qualname__ + thing.__code__.co_code.hex()
    if depth == 0:
        return ""
    if isinstance(thing, (tuple, list)):
        return repr([_sketch(item, depth - 1) for item in thing])
    if isinstance(thing, (set, frozenset, dict)):
        items = thing.items() if isinstance(thing, dict) else thing
        return repr(sorted(_sketch(item, depth - 1) for item in items))
    with suppress(NotUnderstood):
        return _sketch(essence(thing), depth - 1)
    return ""


def _globals(uses: Uses, scope: dict[str, Any]) -> Iterable[str]:
    """Also those that it may look up by a string, as `globals()["k"]` and pandas' `"x > @k"` do."""
    names = set(uses.variables)
    if _reads_globals(uses):
        names.update(_words(uses))
        names.update(name for name in scope if not name.startswith("_") and _is_plain(scope[name]))
    # The expressions of pandas and numexpr, and patsy's formulas.
    if uses.names & {"eval", "evaluate"} or any(re.search(r"\w ?~ ?\w", it) for it in uses.texts):
        names.update(word for word in _words(uses) if word in scope and _is_plain(scope[word]))
    if uses.names & {"query", "eval"}:
        names.update(name for name in scope if any(f"@{name}" in text for text in uses.texts))
    return sorted(names & scope.keys())


def _reads_globals(uses: Uses) -> bool:
    # These are other ways to say `globals()`.
    finds_its_module = {"sys", "modules"} <= uses.names or {"getmodule", "__globals__"} & uses.names
    return bool(finds_its_module or {"globals", "eval", "exec"} & set(uses.variables))


def _words(uses: Uses) -> set[str]:
    return {word for text in uses.texts for word in re.findall(r"\w+", text)}


def _words_in(constant: Any) -> list[str]:
    if type(constant) is str:
        return re.findall(r"\w+", constant)
    parts = constant.co_consts if type(constant) is CodeType else constant
    return [it for part in parts for it in _words_in(part)] if type(parts) is tuple else []


def _is_namespace(value: Any) -> bool:
    if isinstance(value, ModuleType):
        return is_own_module(value)
    return type(value) in (Namespace, SimpleNamespace)


def _is_plain(value: Any) -> bool:
    return type(value) in _ATOMS or type(value) is FunctionType


def _is_data(value: Any) -> bool:
    """As opposed to such things as a `Job` or a file, which a word may name by chance."""
    kinds = list, tuple, dict, set, frozenset, Namespace, SimpleNamespace
    is_table = is_a(value, "numpy.ndarray", "numpy.generic", "pandas.DataFrame", "pandas.Series")
    return isinstance(value, kinds) or is_table or is_own(type(value).__module__)


def _cells(function: FunctionType) -> dict[str, Any]:
    """Those that have a value."""
    filled = {}
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or ()):
        with suppress(ValueError):
            filled[name], _ = cell, cell.cell_contents
    return filled


def _qualified(scope: dict[str, Any], name: str) -> str:
    module = scope.get("__name__", "__main__")
    return name if module == "__main__" else f"{module}.{name}"
