"""Where the user's source reads a variable of the environment only to put it in a message.

The name of a launch may be logged, and differs in the next. A *message* is what goes to `logging`, to
stdout or stderr, or to the end of a file that is opened there for appending, and is called a log.
"""

from __future__ import annotations

import ast
import re
import warnings
from functools import lru_cache
from typing import Any

_LEVELS = "debug", "info", "warn", "warning", "error", "exception", "critical"
# By these a local variable can be read without its name.
_PEEKS = "locals", "vars", "eval", "exec", "query", "evaluate", "f_locals"
# As in `run.log`, `LOG_FILE` or `taskLog`, but not in `orthologs`.
_LOG = re.compile("(?<![a-z])log|Log|(?<![A-Z])LOG")


@lru_cache(maxsize=None)
def literal_reads(source: bytes) -> dict[tuple[int, str], bool]:
    """For each line and each variable that it reads by name, whether that is only for a message."""
    try:
        with warnings.catch_warnings():
            warnings.simplefilter("ignore")
            nodes: list[Any] = list(ast.walk(ast.parse(source)))
    except (SyntaxError, ValueError):
        return {}
    for node in nodes:
        for child in ast.iter_child_nodes(node):
            child.parent = node  # type: ignore[attr-defined]
    reads: dict[tuple[int, str], bool] = {}
    # What is printed may then be a result.
    is_captured = any(_name(it) in ("redirect_stdout", "redirect_stderr") for it in nodes)
    for node in nodes:
        if name := _variable_read_by(node):
            is_shown = _is_only_shown(node) or _is_kept_only_to_be_shown(node)
            for line in range(node.lineno, node.end_lineno + 1):
                reads[line, name] = is_shown and not is_captured and reads.get((line, name), True)
    return reads


def _variable_read_by(node: Any) -> str | None:
    key = None
    if isinstance(node, ast.Subscript) and _name(node.value) == "environ":
        # Python 3.8 wraps it.
        key = node.slice.value if type(node.slice).__name__ == "Index" else node.slice
    elif isinstance(node, ast.Call) and node.args:
        if _name(node.func) == "getenv" or _name(getattr(node.func, "value", None)) == "environ":
            key = node.args[0]
    return key.value if isinstance(key, ast.Constant) and type(key.value) is str else None


def _is_only_shown(node: Any) -> bool:
    """Or thrown away."""
    parent = node.parent
    if isinstance(parent, (ast.JoinedStr, ast.FormattedValue, ast.Tuple, ast.BinOp)):
        return _is_only_shown(parent)
    if isinstance(parent, ast.Call) and node in parent.args:
        if _name(parent.func) == "format":
            return _is_only_shown(parent)
        return isinstance(parent.parent, ast.Expr) and _is_message(parent)
    return isinstance(parent, ast.Expr)


def _is_kept_only_to_be_shown(node: Any) -> bool:
    """In a function's local variable."""
    targets = node.parent.targets if isinstance(node.parent, ast.Assign) else []
    scope = node.parent
    while not isinstance(scope, (ast.FunctionDef, ast.ClassDef, ast.Module)):
        scope = scope.parent
    if [type(it) for it in (*targets, scope)] != [ast.Name, ast.FunctionDef]:
        return False
    for it in ast.walk(scope):
        if isinstance(it, (ast.Global, ast.Nonlocal)) or _name(it) in _PEEKS:
            return False
        if isinstance(it, ast.Name) and it.id == targets[0].id and it is not targets[0]:
            if not _is_only_shown(it):
                return False
    return True


def _is_message(call: ast.Call) -> bool:
    if isinstance(call.func, ast.Name):
        files = [it.value for it in call.keywords if it.arg in ("file", None)]
        return call.func.id == "print" and all(map(_is_log, files))
    if not isinstance(call.func, ast.Attribute):
        return False
    if call.func.attr == "write":
        return _is_log(call.func.value)
    receiver = _name(getattr(call.func.value, "func", call.func.value))
    return call.func.attr in _LEVELS and "log" in receiver.lower()


def _is_log(file: Any) -> bool:
    if isinstance(file, ast.Call):
        modes = [it.value for it in file.keywords if it.arg == "mode"] or file.args[-1:]
        appends = [getattr(it, "value", None) for it in modes] == ["a"]
        texts = (getattr(it, "value", None) for it in ast.walk(file))
        words = [*map(_name, ast.walk(file)), *(it for it in texts if type(it) is str)]
        return _name(file.func) == "open" and appends and any(map(_LOG.search, words))
    if isinstance(file, ast.Name):
        block = file
        while block := getattr(block, "parent", None):
            for item in block.items if isinstance(block, ast.With) else ():
                if _name(item.optional_vars) == file.id:
                    return isinstance(item.context_expr, ast.Call) and _is_log(item.context_expr)
        return False
    return _name(file) in ("stdout", "stderr") and _name(file.value) == "sys"


def _name(node: Any) -> str:
    """Of a variable or an attribute, and otherwise empty."""
    return getattr(node, "id", getattr(node, "attr", ""))
