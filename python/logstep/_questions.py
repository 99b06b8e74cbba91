"""Whose code has asked whether a file is there, and what that does with the answer.

A resumed script finds its own earlier files, as one plain run would not (`python_script/made.rs`).
To *test* for such a file chooses what to run, as with a cache. To *keep* the answer as a value may
put it into any other file. The calls are the same, so only the source tells the two apart.
"""

from __future__ import annotations

import ast
import re
from functools import lru_cache
from types import FrameType
from typing import Any, Iterator

from ._own_code import is_own, source_of

# The standard library's functions that only tell what is there. The first few are in C.
_LOOKS = {"stat", "lstat", "access"}
_QUESTIONS = re.compile(r"l?stat|l?exists|is_?(file|dir)|get(size|.time)|[ir]?glob|iterdir|_?walk")
# The others fail if nothing is there, or list a folder.
_YES_OR_NO = {"exists", "lexists", "isfile", "is_file", "isdir", "is_dir", "access"}
_PASSES_ON = {"all", "any", "bool"}
_LOGS = {"debug", "info", "warning", "error"}
_FUNCTIONS = ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda


def asker(frame: FrameType | None) -> str | dict[str, Any]:
    """As an `Intent`, whether it is the user's own code that has just looked for a file."""
    called = None
    while frame and not is_own(frame.f_globals.get("__name__")):
        called, frame = frame.f_code.co_name, frame.f_back
    if called == "resolve":
        return "resolved"
    if not frame or called and not _QUESTIONS.fullmatch(called):
        return "not_asked"
    return {
        "asked": {
            # A compiled function has no frame, and may be a package's.
            "may_look": bool(called or _LOOKS.intersection(frame.f_code.co_names)),
            "for_a_folder": called in ("isdir", "is_dir"),
            "keeps_answer": (called or "access") in _YES_OR_NO
            and _keeps(frame, called or "access"),
        }
    }


def _keeps(frame: FrameType | None, function: str) -> bool:
    """Whether a frame keeps what the function of this name is about to return to it."""
    if frame is None:
        return False
    source = _source(source_of(frame.f_globals.get("__file__", "")))
    calls = source.calls.get(function, [])
    here = [it for it in calls if it.lineno <= frame.f_lineno <= (it.end_lineno or it.lineno)]
    return any(_Answer(source, frame).is_kept_from(it) for it in here)


class _Source:
    def __init__(self, text: bytes) -> None:
        try:
            nodes = list(ast.walk(ast.parse(text)))
        except (SyntaxError, ValueError):
            nodes = []
        self.parents = {child: it for it in nodes for child in ast.iter_child_nodes(it)}
        self.calls: dict[str, list[ast.Call]] = {}
        for it in nodes:
            if isinstance(it, ast.Call):
                self.calls.setdefault(_callee(it), []).append(it)

    def scope_of(self, node: ast.AST) -> ast.AST:
        while not isinstance(node, _FUNCTIONS) and node in self.parents:
            node = self.parents[node]
        return node


_source = lru_cache(maxsize=16)(_Source)


class _Answer:
    """Follows one through the code of a frame."""

    def __init__(self, source: _Source, frame: FrameType) -> None:
        self._source, self._frame = source, frame
        self._followed: set[str] = set()

    def is_kept_from(self, node: ast.AST) -> bool:
        """From an expression whose value it is."""
        user = self._source.parents[node]
        if _passes_on(user):
            return self.is_kept_from(user)
        if isinstance(user, (ast.Return, ast.Lambda)):
            return _keeps(self._frame.f_back, self._frame.f_code.co_name)
        if isinstance(user, ast.Assign):
            return any(map(self._is_kept_in, user.targets))
        if isinstance(user, ast.If):
            return _only_sets_constants(user.body) or _only_sets_constants(user.orelse)
        if isinstance(user, ast.IfExp):
            is_a_value = node is not user.test or _is_constant(user.body, user.orelse)
            return is_a_value and self.is_kept_from(user)
        return not (isinstance(user, (ast.Expr, ast.Assert, ast.comprehension)) or _says_it(user))

    def _is_kept_in(self, target: ast.AST) -> bool:
        return not isinstance(target, ast.Name) or any(map(self.is_kept_from, self._loads(target)))

    def _loads(self, variable: ast.Name) -> Iterator[ast.AST]:
        if variable.id not in self._followed:
            self._followed.add(variable.id)
            for it in ast.walk(self._source.scope_of(variable)):
                if isinstance(it, ast.Name) and it.id == variable.id and type(it.ctx) is ast.Load:
                    yield it


def _passes_on(node: ast.AST) -> bool:
    operations = ast.UnaryOp, ast.BoolOp, ast.BinOp, ast.Compare, ast.FormattedValue, ast.JoinedStr
    is_made_of_it = isinstance(node, (*operations, ast.Tuple, ast.GeneratorExp, ast.ListComp))
    return is_made_of_it or isinstance(node, ast.Call) and _callee(node) in _PASSES_ON


def _says_it(node: ast.AST) -> bool:
    """To the user, or to a log."""
    if not isinstance(node, ast.Call):
        return False
    files = {getattr(it.value, "attr", "") for it in node.keywords if it.arg == "file"}
    return _callee(node) in _LOGS or _callee(node) == "print" and files <= {"stdout", "stderr"}


def _only_sets_constants(branch: list[ast.stmt]) -> bool:
    """Such a branch neither loads a cache nor fills one."""
    rest = [it for it in branch if not (isinstance(it, ast.Expr) and _says_it(it.value))]
    settings = [it for it in rest if isinstance(it, (ast.Assign, ast.AugAssign))]
    return 0 < len(rest) == sum(_is_constant(it.value) for it in settings)


def _is_constant(*values: ast.AST) -> bool:
    """Whether any is. None stands for a cache that is yet to be filled."""
    return any(isinstance(it, ast.Constant) and it.value is not None for it in values)


def _callee(call: ast.Call) -> str:
    return str(getattr(call.func, "attr", getattr(call.func, "id", "")))
