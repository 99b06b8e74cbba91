"""Telling the user's own modules from installed ones, and what their code refers to."""

from __future__ import annotations

import dis
import importlib.util
import sys
import sysconfig
from contextlib import suppress
from functools import lru_cache
from types import CodeType, FunctionType, ModuleType
from typing import Iterator


def is_own(module: str | None) -> bool:
    """Whether a module is the script or lies beside it, as opposed to being installed."""
    if module == "__main__":
        return True
    path = getattr(sys.modules.get(module or ""), "__file__", None)
    return (module or "").partition(".")[0] != "logstep" and _is_own_file(path)


def is_own_module(module: ModuleType) -> bool:
    """Also true of a folder of the user's that has no `__init__.py`."""
    folders = () if module.__name__ == "logstep" else vars(module).get("__path__", ())
    return is_own(module.__name__) or any(map(_is_own_file, folders))


def names_in(function: FunctionType) -> set[str]:
    """Of the globals and attributes that it uses."""
    return {name for code in _nested(function.__code__) for name in code.co_names}


def imported_by(function: FunctionType) -> Iterator[ModuleType]:
    """Runs the function's `import` statements that name one of the user's own modules."""
    for code in _nested(function.__code__):
        steps = [step for step in dis.get_instructions(code) if step.opname != "EXTENDED_ARG"]
        # The two instructions before an import give its leading dots, and the names after `import`.
        for dots, members, step in zip(steps, steps[1:], steps[2:]):
            if step.opname != "IMPORT_NAME":
                continue
            # If the import fails and the function needs it, the worker will say so.
            with suppress(Exception):
                if dots.argval or _would_be_own(step.argval.partition(".")[0]):
                    scope = function.__globals__
                    yield __import__(step.argval, scope, None, members.argval, dots.argval)


def _nested(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _nested(constant)


def _would_be_own(package: str) -> bool:
    spec = None if package == "logstep" else importlib.util.find_spec(package)
    if spec is None:
        return False
    places = [spec.origin] if spec.has_location else spec.submodule_search_locations or ()
    return any(map(_is_own_file, places))


@lru_cache(maxsize=None)
def _is_own_file(path: str | None) -> bool:
    if path is None or "-packages" in path:
        return False
    return not path.startswith(sysconfig.get_path("stdlib"))
