"""Gives the script the same hashes in every process, by starting it again with PYTHONHASHSEED=0.

Python salts the hashes of strings afresh in each process, and so goes through a set in another
order. Two hosts, or a run and its resume, would then number the same set in two ways. The salt cannot
be changed in a running process. But a script that has done nothing yet can start again unnoticed.
"""

from __future__ import annotations

import ast
import os
import sys
from functools import lru_cache

from ._computing import only_computes
from ._own_code import is_own

REMEDY = "put `import logstep` among the script's first imports, or start it with PYTHONHASHSEED=0"

# Calls that scripts make among their imports, and that leave no trace outside the process.
_HARMLESS = (
    *("sys.path.", "site.addsitedir", "os.environ.", "os.getenv", "os.getcwd", "os.path."),
    *("Path", "pathlib.Path", "str", "warnings.", "matplotlib.use", "logging.getLogger"),
    *("set", "frozenset", "dict", "list", "tuple", "range", "len", "re.compile", "np.array"),
    *("namedtuple", "collections.namedtuple", "dataclass", "field", "TypeVar"),
    *("dataclasses.dataclass", "functools.lru_cache", "functools.cache", "lru_cache", "cache"),
    *("property", "staticmethod", "classmethod"),
)
_IMPORTERS = "logstep", "importlib", "_frozen_importlib", "runpy"
_RUN_BY_EVERY_PYTHON = {"sitecustomize", "usercustomize"}


def missing_seed() -> dict[str, str | None]:
    """The variable to start again with, unless it is set or would be ignored."""
    is_settled = first_environment().get("PYTHONHASHSEED") or sys.flags.ignore_environment
    return {} if is_settled else {"PYTHONHASHSEED": "0"}


@lru_cache(maxsize=1)
def is_fixed() -> bool:
    """Setting the variable in the script itself comes too late."""
    seed = first_environment().get("PYTHONHASHSEED", "")
    return seed.isdigit() and not sys.flags.ignore_environment


def first_environment() -> dict[str, str]:
    """The one that this process was started with."""
    with open("/proc/self/environ", "rb") as file:
        entries = [os.fsdecode(entry).partition("=") for entry in file.read().split(b"\0")]
    return {name: value for name, _, value in entries if name}


def can_start_again_unnoticed() -> bool:
    # An installed program, such as pytest, would hide its work in a function that it imports.
    is_imported = all(is_own(it) or str(it).startswith(_IMPORTERS) for it in _lines_reached())
    return is_imported and not has_started_mpi() and has_only_imported()


def has_started_mpi() -> bool:
    """MPI lets each rank start only once."""
    return "mpi4py.MPI" in sys.modules


def _lines_reached() -> dict[str | None, int]:
    """In each module that is running."""
    reached, frame = {}, sys._getframe()
    while frame := frame.f_back:
        reached[frame.f_globals.get("__name__")] = frame.f_lineno
    return reached


def has_only_imported() -> bool:
    """Of the script, and those of its own modules that it has imported."""
    reached = _lines_reached()
    names = sys.modules.keys() - _RUN_BY_EVERY_PYTHON
    if sys.modules.get("__mp_main__") is sys.modules["__main__"]:
        # Importing `multiprocessing` gives the script this second name.
        names.remove("__mp_main__")
    for name in filter(is_own, names):
        # A shell or a notebook has no file, and another program may be running the script.
        path = getattr(sys.modules[name], "__file__", None) or ""
        if not os.path.isfile(path) or name == "__main__" and name not in reached:
            return False
        try:
            with open(path, "rb") as file:
                statements = ast.parse(file.read()).body
        except (OSError, SyntaxError, ValueError):
            return False
        ran = [it for it in statements if name == "__main__" or not _is_main_guard(it)]
        last_line = reached.get(name, sys.maxsize)
        ran = [it for it in ran if it.lineno <= last_line]
        if any(_has_effects(it, last_line) for it in ran) and not only_computes(ran):
            return False
    return True


def _is_main_guard(node: ast.AST) -> bool:
    test = ast.dump(node.test) if isinstance(node, ast.If) and not node.orelse else ""
    return "'__main__'" in test and "ops=[Eq()]" in test


def _has_effects(node: ast.AST, last_line: int) -> bool:
    if getattr(node, "lineno", 0) > last_line:
        return False
    if {"stdin", "__stdin__"} & {getattr(node, it, None) for it in ("id", "attr", "name")}:
        # Even `list(sys.stdin)` leaves nothing for a second start to read.
        return True
    called = [node.func] if isinstance(node, ast.Call) else []
    called += [it for it in getattr(node, "decorator_list", ()) if not isinstance(it, ast.Call)]
    for name in map(_dotted, called):
        if not any(name == it or it[-1] == "." and name.startswith(it) for it in _HARMLESS):
            return True
    if isinstance(node, ast.ClassDef) and node.keywords:
        return True
    inner = list(ast.iter_child_nodes(node))
    # Python itself may call a method such as `__init_subclass__` or `__iter__`.
    if isinstance(node, (ast.FunctionDef, ast.Lambda)):
        if not getattr(node, "name", "").startswith("__"):
            inner = [node.args, *getattr(node, "decorator_list", ())]
    # A loop may have gone on beyond the import, and come back to it.
    return isinstance(node, (ast.For, ast.While)) or any(
        _has_effects(child, last_line) for child in inner
    )


def _dotted(node: ast.AST) -> str:
    if isinstance(node, ast.Attribute):
        # Such as `Path(__file__).resolve()`, whose inner call is judged apart.
        return "Path" if node.attr == "resolve" else f"{_dotted(node.value)}.{node.attr}"
    return getattr(node, "id", "")
