"""Telling the user's own modules from installed ones, and what their code refers to."""

from __future__ import annotations

import dis
import importlib.util
import os
import re
import sys
import sysconfig
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any, Iterator, NamedTuple

from ._storage import is_file

_LOADS = {"LOAD_GLOBAL", "LOAD_NAME", "LOAD_DEREF", "LOAD_CLASSDEREF", "LOAD_FROM_DICT_OR_DEREF"}


class Uses(NamedTuple):
    """What a piece of code, with the functions nested in it, refers to."""

    # Of globals and attributes alike.
    names: set[str]
    texts: set[str]
    # For each global or enclosing variable, the attributes that it reads. None stands for the whole,
    # and "in" for a search of it.
    variables: dict[str, set[str | None]]
    # Whether it makes a set for more than a test with `in`.
    makes_sets: bool
    # The indexes that it takes of `sys.argv`. None stands for all.
    arguments: set[int | None]
    # For each `import` statement: the module, the names after `import`, and the leading dots.
    imports: list[tuple[str, Any, int]]
    # For `seed`, `seek` and `reset`, the variables whose method it calls. None stands for any other object.
    rewinds: set[tuple[str, str | None]]


# By path. A file counts as it was when it was first seen, since it may be edited while the script runs.
_SOURCES: dict[str, bytes] = {}
_VARIABLES = vars(ModuleType)["__dict__"].__get__


def read_sources() -> dict[str, str]:
    """The path of each of the user's own modules that is loaded."""
    paths = {}
    for name, module in list(sys.modules.items()):
        # Not by `getattr`, on which a lazy module would be loaded.
        path = issubclass(type(module), ModuleType) and _VARIABLES(module).get("__file__")
        if isinstance(path, str) and name.partition(".")[0] != "logstep" and is_own_file(path):
            if path not in _SOURCES and is_file(path):
                _SOURCES[path] = Path(path).read_bytes()
            if path in _SOURCES:
                paths[name] = path
    return paths


def source_of(path: str) -> bytes:
    """Empty unless the script has loaded it as a module of the user's."""
    return _SOURCES.get(path, b"")


def is_own(module: str | None) -> bool:
    """Whether a module is the script or lies beside it, as opposed to being installed."""
    if module == "__main__":
        return True
    path = getattr(sys.modules.get(module or ""), "__file__", None)
    return (module or "").partition(".")[0] != "logstep" and is_own_file(path)


def is_own_module(module: ModuleType) -> bool:
    """Also true of a folder of the user's that has no `__init__.py`."""
    folders = () if module.__name__ == "logstep" else vars(module).get("__path__", ())
    return is_own(module.__name__) or any(map(is_own_file, folders))


def is_own_function(function: FunctionType) -> bool:
    """Goes by its globals, since a decorator's wrapper claims the module of what it wraps."""
    scope = function.__globals__
    if scope.get("__name__") in sys.modules:
        return is_own(scope["__name__"])
    # It comes from `exec`, or from a file that was loaded by its path.
    return "__file__" not in scope or is_own_file(scope["__file__"])


def is_importable(function: FunctionType) -> bool:
    """Whether its name leads to it."""
    found: Any = sys.modules.get(function.__module__)
    for name in function.__qualname__.split("."):
        found = getattr(found, name, None)
    return found is function


@lru_cache(maxsize=1024)
def uses_of(outermost: CodeType) -> Uses:
    names, texts, arguments = set(), set(), set()
    variables, imports, rewinds, makes_sets = {}, [], set(), False
    for code in _nested(outermost):
        names.update(code.co_names)
        texts.update(constant for constant in code.co_consts if type(constant) is str)
        steps = [step for step in dis.get_instructions(code) if step.opname != "EXTENDED_ARG"]
        padded = [steps[-1]] * 2 + steps + [steps[-1]] * 2
        for at, step in enumerate(steps):
            earlier, before, _, after, later = padded[at : at + 5]
            is_searched = after.opname == "CONTAINS_OP"
            if step.opname in _LOADS:
                is_read = after.opname in ("LOAD_ATTR", "LOAD_METHOD")
                use = after.argval if is_read else "in" if is_searched else None
                variables.setdefault(step.argval, set()).add(use)
                makes_sets |= step.argval in ("set", "frozenset")
            elif step.opname == "BUILD_SET" or type(step.argval) is frozenset:
                makes_sets |= not is_searched
            if step.opname == "IMPORT_NAME":
                imports.append((step.argval, before.argval, earlier.argval))
            elif step.opcode in dis.hasname and step.argval == "argv":
                is_index = later.opname == "BINARY_SUBSCR" or later.argrepr == "[]"
                arguments.add(after.argval if is_index and type(after.argval) is int else None)
            elif step.opcode in dis.hasname and step.argval in ("seed", "seek", "reset"):
                is_imported = step.opname == "IMPORT_FROM" and step.argval != "reset"
                if is_imported or before.argval == "random":
                    rewinds.add((step.argval, "random"))
                elif step.argval == "seed" and _is_new_generator(before, code):
                    continue
                # As opposed to reading a number, such as `options.seed`.
                elif (
                    step.opname == "LOAD_METHOD" or "self" in step.argrepr or step.argval == "seek"
                ):
                    rewinds.add((step.argval, before.argval if before.opname in _LOADS else None))
    if names & {"parse_args", "parse_known_args"}:
        arguments.add(None)
    return Uses(names, texts, variables, makes_sets, arguments, imports, rewinds)


def _is_new_generator(load: dis.Instruction, code: CodeType) -> bool:
    """Whether it loads a local variable of a function that makes its own generator."""
    is_local = load.argval in code.co_varnames[code.co_argcount + code.co_kwonlyargcount :]
    makes_one = not {"Random", "RandomState"}.isdisjoint(code.co_names)
    return load.opname.startswith("LOAD_FAST") and is_local and makes_one


def imported_by(function: FunctionType) -> Iterator[ModuleType]:
    """Runs the function's `import` statements that name one of the user's own modules."""
    for module, members, dots in uses_of(function.__code__).imports:
        # If the import fails and the function needs it, the worker will say so.
        with suppress(Exception):
            if dots or would_be_own(module):
                yield __import__(module, function.__globals__, None, members, dots)


def _nested(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _nested(constant)


def would_be_own(module: str) -> bool:
    """Whether importing it would give one of the user's own modules."""
    package, spec = module.partition(".")[0], None
    with suppress(ImportError, ValueError):
        spec = None if package == "logstep" else importlib.util.find_spec(package)
    if spec is None:
        return False
    places = [spec.origin] if spec.has_location else spec.submodule_search_locations or ()
    return any(map(is_own_file, places))


def is_installed_file(path: Any) -> bool:
    """One in a folder for packages, or in any other into which `pip install --target` has put it."""
    if not isinstance(path, str):
        return False
    if "/site-packages/" in path or "/dist-packages/" in path:
        return True
    path = os.path.abspath(path)
    folders = (os.path.join(os.path.abspath(it), "") for it in sys.path if isinstance(it, str))
    return any(
        path.startswith(folder) and path[len(folder) :].partition("/")[0] in _installed_in(folder)
        for folder in folders
    )


@lru_cache(maxsize=None)
def _installed_in(folder: str) -> frozenset[str]:
    """The names there that an installer has recorded."""
    records = [it.read_text(errors="replace") for it in Path(folder).glob("*.dist-info/RECORD")]
    return frozenset(re.findall(r"^[^/,]+", "\n".join(records), re.MULTILINE))


@lru_cache(maxsize=None)
def is_own_file(path: str | None) -> bool:
    if path is None or is_installed_file(os.path.join(os.path.abspath(path), "")):
        return False
    return not path.startswith(f"{sysconfig.get_path('stdlib')}/")
