"""Whether some of the user's code only computes, so that it reads nothing and can run twice.

Code can act on the world only through what it imports, and through a few builtins. So each name
that it uses must be known to do neither. Whatever else it holds is then made of such things.
"""

from __future__ import annotations

import ast
import builtins
import re
from typing import Iterator

_MODULES = (
    *("argparse", "array", "bisect", "cmath", "collections", "copy", "dataclasses", "decimal"),
    *("enum", "fractions", "functools", "heapq", "itertools", "math", "numpy", "random", "re"),
    *("statistics", "string", "struct", "typing", "os.environ", "os.path", "sys.argv", "sys.path"),
    *("scipy.constants", "scipy.fft", "scipy.integrate", "scipy.interpolate", "scipy.linalg"),
    *("scipy.ndimage", "scipy.optimize", "scipy.signal", "scipy.sparse", "scipy.spatial"),
    *("scipy.special", "scipy.stats"),
)
_BUILTINS = (
    *("abs", "all", "any", "bin", "bool", "bytearray", "bytes", "chr", "classmethod", "complex"),
    *("dict", "divmod", "enumerate", "filter", "float", "frozenset", "hex", "int", "isinstance"),
    *("iter", "len", "list", "map", "max", "min", "next", "object", "ord", "pow", "property"),
    *("range", "repr", "reversed", "round", "set", "slice", "sorted", "staticmethod", "str", "sum"),
    *("tuple", "zip", "__name__", "ValueError"),
)
# What those modules have that leads to files, or to other modules.
_LEADS_OUT = re.compile(
    r"^_|file|load|save|dump|open|read|write|memmap|txt|csv|regex|source|system|ctypes|frame|glob"
    r"|^(os|sys|io|lib|core|compat|testing|test|f2py|distutils|builtins|inspect|info)$|^print|^show",
    re.IGNORECASE,
)


def only_computes(statements: list[ast.stmt]) -> bool:
    """A function counts only if its name is used, or if it has a decorator."""
    nodes = [it for statement in statements for it in ast.walk(statement)]
    imports = [pair for it in nodes for pair in _imported_by(it)]
    uncalled = [it for it in statements if type(it) is ast.FunctionDef and not it.decorator_list]
    waiting: list[ast.AST] = [it for it in statements if it not in uncalled]
    waiting += (part for it in uncalled for part in (it.args, it.returns) if part)
    while waiting:
        node = waiting.pop()
        attributes: list[str] = []
        while isinstance(node, ast.Attribute):
            attributes, node = [node.attr, *attributes], node.value
        words = [node.arg or "_"] if isinstance(node, ast.keyword) else attributes
        if any(map(_LEADS_OUT.search, words)):
            return False
        if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Load):
            origins = [origin for name, origin in imports if name in (node.id, "*")]
            is_a_builtin = hasattr(builtins, node.id) or node.id == "__builtins__"
            if is_a_builtin and node.id not in _BUILTINS:
                return False
            if not all(_is_pure(".".join([it, *attributes])) for it in origins):
                return False
            waiting += (it for it in uncalled if it.name == node.id)
            uncalled = [it for it in uncalled if it.name != node.id]
        waiting += ast.iter_child_nodes(node)
    return True


def _imported_by(node: ast.AST) -> Iterator[tuple[str, str]]:
    """Each variable that it sets, with the full name of what that is."""
    if isinstance(node, ast.Import):
        for it in node.names:
            package = it.name.partition(".")[0]
            yield (it.asname, it.name) if it.asname else (package, package)
    elif isinstance(node, ast.ImportFrom):
        for it in node.names:
            yield it.asname or it.name, f"{'.' * node.level}{node.module}.{it.name}"


def _is_pure(name: str) -> bool:
    rests = [name[len(it) :] for it in _MODULES if f"{name}.".startswith(f"{it}.")]
    return any("*" not in it and not any(map(_LEADS_OUT.search, it.split("."))) for it in rests)
