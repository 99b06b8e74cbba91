"""The files that a script names under `if job.is_first_host:`, and so may write there.

That is all that the other hosts know of them, if the first is lost before it was seen at that line.
"""

from __future__ import annotations

import ast
import glob
import os
import re
from contextlib import suppress
from functools import lru_cache
from pathlib import PurePath
from types import FrameType, FunctionType
from typing import Any, Iterator

from ._outline import read_sources, source_of

# What these are given is not written.
_HARMLESS = re.compile(r"print|debug|info|warning|(load|read).*")
_FUNCTIONS = ast.FunctionDef, ast.AsyncFunctionDef


class Guard:
    """A place at which the script has asked."""

    def __init__(self, frame: FrameType) -> None:
        self._file, self._number = frame.f_code.co_filename, frame.f_lineno
        self._globals = frame.f_globals
        # Not the others, which must not outlive their function.
        self._locals = {
            name: value
            for name, value in list(frame.f_locals.items())
            if issubclass(type(value), (str, PurePath, FunctionType))
        }

    def patterns(self) -> set[str]:
        """For the files' names, without their folders. Empty unless an `if` asks."""
        read_sources()
        scope, seen, texts = {**self._globals, **self._locals}, set(), []
        for node in _nodes_of(self._file):
            if isinstance(node, ast.If) and node.lineno <= self._number <= node.test.end_lineno:
                texts += _texts([*node.body, *node.orelse], scope, seen)
        words = (word for text in texts for word in re.split(r"""[\s'"<>|;&()=,]+""", text))
        names = {it for it in map(os.path.basename, words) if it and not it.startswith("*")}
        # NumPy adds that.
        return names | {f"{name}.np[yz]" for name in names}


def _texts(nodes: Any, scope: dict[str, Any], seen: set[FunctionType]) -> Iterator[str]:
    """As patterns: the strings in that code, in its variables, and in the user's functions that it calls."""
    for node in nodes:
        if isinstance(node, ast.JoinedStr):
            parts = ([*_texts([it], scope, seen), "*"][0] for it in node.values)
            yield "".join(parts)
        elif not _is_harmless(node, scope):
            value = _value_of(node, scope)
            if isinstance(value, (str, PurePath)):
                yield glob.escape(str(value))
            elif isinstance(value, FunctionType) and value not in seen:
                seen.add(value)
                yield from _texts(_definition_of(value), value.__globals__, seen)
            yield from _texts(ast.iter_child_nodes(node), scope, seen)


def _value_of(node: ast.AST, scope: dict[str, Any]) -> Any:
    """Of a constant, a variable, or the likes of `options.model`. It runs none of the user's code."""
    if isinstance(node, ast.Name):
        return scope.get(node.id)
    if isinstance(node, ast.Attribute):
        with suppress(AttributeError):
            holder = _value_of(node.value, scope)
            return object.__getattribute__(holder, "__dict__").get(node.attr)
    return node.value if isinstance(node, ast.Constant) else None


def _is_harmless(node: ast.AST, scope: dict[str, Any]) -> bool:
    """Whether it is a message or a reading, in which no other file is opened."""
    if not isinstance(node, ast.Call) or _definition_of(_value_of(node.func, scope)):
        return False
    name = getattr(node.func, "id", None) or getattr(node.func, "attr", "")
    if name == "open":
        return isinstance(node.func, ast.Name) and len(node.args) == 1 and not node.keywords
    calls = (it for it in ast.walk(node) if isinstance(it, ast.Call))
    return (
        bool(_HARMLESS.fullmatch(name))
        and all(it.arg != "file" for it in node.keywords)
        and not any(_definition_of(_value_of(it.func, scope)) for it in calls)
    )


def _definition_of(function: Any) -> list[ast.AST]:
    """Empty unless it is one of the user's."""
    if not isinstance(function, FunctionType):
        return []
    code = function.__code__
    nodes = _nodes_of(code.co_filename)
    return [it for it in nodes if isinstance(it, _FUNCTIONS) and it.name == code.co_name]


@lru_cache(maxsize=None)
def _nodes_of(file: str) -> list[ast.AST]:
    """Its `if` statements and functions."""
    with suppress(SyntaxError, ValueError):
        nodes = ast.walk(ast.parse(source_of(file)))
        return [it for it in nodes if isinstance(it, (ast.If, *_FUNCTIONS))]
    return []
