"""A coarse comparison of the user's own source, for what no fingerprint can follow.

Code may reach a step by ways that have no name in it: a setting in a package, a class that is
unpickled or registered, a cache, a compiled module. So all that the script has run so far counts,
and every module of the user's that it has loaded, apart from this:

- comments, documentation and layout;
- the options of a `Job`, and the functions that are given to `run`, which have fingerprints;
- definitions of functions, constants and imports that nothing else mentions but those.

So a later step can be mended, or a reducer changed, without the loss of earlier work.

A definition that a step may reach without naming it is *in doubt*. It may come or go, but not change.
That is one which no code uses at all, a table, which SQL finds by its name, and any function if the step
unpickles something.
"""

from __future__ import annotations

import ast
import hashlib
import re
import sys
import warnings
from contextlib import suppress
from functools import lru_cache
from itertools import chain
from typing import Any, Iterable, Iterator, NamedTuple

from ._own_code import read_sources, source_of, would_be_own
from ._storage import digest

_FUNCTIONS = "map", "combine", "reduce"


class _Piece(NamedTuple):
    """A statement, or the head of a compound one."""

    # It counts only if these are mentioned: what it defines, and the functions that it lies in.
    needs: tuple[str, ...]
    # The first line of the function that it lies in, or 0.
    scope: int
    line: int
    text: str
    mentions: frozenset[str]
    # Those of them that are in its strings.
    words: frozenset[str]


class Code(NamedTuple):
    """The pieces that may have run, and the names of the functions that are running."""

    script: list[_Piece]
    modules: dict[str, list[_Piece]]
    running: set[str]

    def script_digest(self) -> str:
        """Hosts must agree on it, whichever modules each has loaded."""
        return _digest(self.script, _mentioned(self.script, self.running))

    def names_in_use(self) -> set[str]:
        pieces = [piece for pieces in self.modules.values() for piece in pieces]
        return _mentioned(self.script + pieces, self.running)

    def words_in_use(self) -> set[str]:
        """Those in the strings of the pieces that count."""
        names, pieces = self.names_in_use(), chain(self.script, *self.modules.values())
        return set().union(*(it.words for it in pieces if names.issuperset(it.needs)))

    def module_digests(self, names: set[str]) -> dict[str, str]:
        return {module: _digest(pieces, names) for module, pieces in self.modules.items()}

    def definitions(self) -> dict[str, dict[str, str]]:
        """A digest of each, by module and name."""
        modules = {}
        for module, pieces in {"__main__": self.script, **self.modules}.items():
            texts: dict[str, list[str]] = {}
            for piece in pieces:
                for name in piece.needs:
                    texts.setdefault(name, []).append(piece.text)
            modules[module] = {name: digest(its) for name, its in texts.items()}
        return modules

    def names_in_doubt(self, *, unpickles: bool) -> set[str]:
        """With all that those definitions use."""
        paths = read_sources().values()
        parts = [it for path in paths for it in _left_out(path)]
        _plain(parts, mentioned := set(self.running), set())
        used = _mentioned([it for path in paths for it in _pieces(path)], mentioned)
        # Each has a fingerprint in its own step.
        given = {it.id for it in parts if isinstance(it, ast.Name)}
        doubted = set()
        for module, pieces in {"__main__": self.script, **self.modules}.items():
            values = vars(sys.modules[module])
            for name in {it.needs[0] for it in pieces if it.needs}:
                value = values.get(name)
                if name not in used or _is_table(value) or unpickles and callable(value):
                    doubted.add(name)
        in_use, pieces = self.names_in_use(), [*chain(self.script, *self.modules.values())]
        return _mentioned(pieces, in_use | (doubted - given)) - in_use - given


class Outline:
    """Of one job's script, from step to step."""

    def __init__(self) -> None:
        # The furthest line at which each function has been seen.
        self._reached: dict[tuple[str, int], int] = {}

    def so_far(self) -> Code:
        """As far as the caller has come."""
        ends, running = self._ends()
        modules = {
            name: [it for it in _pieces(path) if it.line <= ends.get((path, it.scope), it.line)]
            for name, path in read_sources().items()
        }
        return Code(modules.pop("__main__", []), modules, running)

    def _ends(self) -> tuple[dict[tuple[str, int], int], set[str]]:
        """The line at which each scope is that is running for the first time, and all their names."""
        ends, running, frame = {}, set(), sys._getframe()
        while frame := frame.f_back:
            is_module = frame.f_code.co_name == "<module>"
            scope = frame.f_globals.get("__file__"), 0 if is_module else frame.f_code.co_firstlineno
            is_first_time = is_module or frame.f_lineno > self._reached.get(scope, 0)
            self._reached[scope] = frame.f_lineno if is_first_time else sys.maxsize
            ends[scope] = max(ends.get(scope, 0), self._reached[scope])
            running.add(frame.f_code.co_name)
        return ends, running


def all_words() -> set[str]:
    """Those in the strings of the user's loaded code, whether or not it has run yet."""
    return {it for path in read_sources().values() for piece in _pieces(path) for it in piece.words}


def all_strings() -> set[str]:
    """Of the user's loaded code."""
    return _strings_in(_trees())


def strings_in_options() -> set[str]:
    """Those between the brackets of `Job(...)`, which no piece has."""
    return _strings_in(it for tree in _trees() for it in ast.walk(tree) if _callee(it) == "Job")


def _trees() -> Iterable[ast.AST]:
    return filter(None, map(_tree, read_sources().values()))


def _strings_in(trees: Iterable[ast.AST]) -> set[str]:
    constants = (it.value for tree in trees for it in ast.walk(tree) if type(it) is ast.Constant)
    return {it for it in constants if isinstance(it, str)}


@lru_cache(maxsize=None)
def _left_out(path: str) -> list[ast.expr]:
    """What no piece has: the options of a `Job`, and the functions that are given to `run`."""
    parts: list[ast.expr] = []
    for node in ast.walk(_tree(path) or ast.Module([], [])):
        if isinstance(node, ast.Call) and _callee(node) == "Job":
            parts += [*node.args, *(it.value for it in node.keywords)]
        elif isinstance(node, ast.Call) and _callee(node) == "run":
            parts += [it.value for it in node.keywords if it.arg in _FUNCTIONS]
    return parts


def _is_table(value: Any) -> bool:
    return any(hasattr(type(value), it) for it in ("columns", "shape"))


def _callee(node: ast.AST) -> str | None:
    function = getattr(node, "func", None)
    return getattr(function, "attr", getattr(function, "id", None))


def _digest(pieces: list[_Piece], names: set[str]) -> str:
    return digest([it.text for it in pieces if names.issuperset(it.needs)])


def _mentioned(waiting: list[_Piece], names: set[str]) -> set[str]:
    """These names, and all in the pieces that count."""
    while counted := [it for it in waiting if names.issuperset(it.needs)]:
        waiting = [it for it in waiting if not names.issuperset(it.needs)]
        names = names.union(*(it.mentions for it in counted))
    return names


@lru_cache(maxsize=None)
def _pieces(path: str) -> list[_Piece]:
    if tree := _tree(path):
        return list(_split(tree.body, (), 0))
    return [_Piece((), 0, 0, hashlib.sha256(source_of(path)).hexdigest(), *2 * [frozenset()])]


def _tree(path: str) -> ast.Module | None:
    """None if the module is compiled."""
    with suppress(SyntaxError, ValueError), warnings.catch_warnings():
        warnings.simplefilter("ignore")
        return ast.parse(source_of(path))
    return None


def _split(statements: list[Any], needs: tuple[str, ...], scope: int) -> Iterator[_Piece]:
    for node in statements:

        def piece(parts: Any, *defined: str, mentions: tuple[str, ...] = ()) -> _Piece:
            names, words = set(mentions), set()
            text = digest([type(node).__name__, _plain(parts, names, words)])
            found = frozenset(names | words), frozenset(words)
            return _Piece((*needs, *defined), scope, node.lineno, text, *found)

        if isinstance(node, ast.FunctionDef) and not node.decorator_list and _is_inert(node.args):
            yield piece([node.name, node.args], node.name)
            yield from _split(node.body, (*needs, node.name), node.lineno)
        elif isinstance(node, (ast.Import, ast.ImportFrom)):
            for alias in node.names:
                module = getattr(node, "module", None) or alias.name
                if alias.name == "*" or getattr(node, "level", 0) or would_be_own(module):
                    yield piece(module)
                name = alias.asname or alias.name.partition(".")[0]
                yield piece([module, alias.name, name], name, mentions=(alias.name,))
        elif isinstance(node, ast.Assign) and (names := _defined_by(node)):
            yield from (piece(node, name) for name in names)
        elif isinstance(node, (ast.If, ast.With)):
            yield piece(node.test if isinstance(node, ast.If) else node.items)
            for branch in node.body, getattr(node, "orelse", []):
                for it in _split(branch, needs, scope):
                    yield it._replace(text=digest([it.text, branch is node.body]))
        elif not _is_documentation(node):
            yield piece(node)


def _defined_by(node: ast.Assign) -> list[str]:
    """The variables to which it gives a value without calling anything."""
    targets = [it for target in node.targets for it in getattr(target, "elts", [target])]
    is_plain = all(isinstance(it, ast.Name) for it in targets) and _is_inert(node.value)
    return [it.id for it in targets] if is_plain else []


def _is_inert(node: ast.AST) -> bool:
    if isinstance(node, ast.Lambda):
        return _is_inert(node.args)
    calls = isinstance(node, (ast.Call, ast.NamedExpr))
    return not calls and all(map(_is_inert, ast.iter_child_nodes(node)))


def _is_documentation(node: Any) -> bool:
    return isinstance(node, ast.Expr) and isinstance(node.value, ast.Constant)


def _plain(node: Any, mentions: set[str], in_strings: set[str]) -> list[str]:
    """What counts of some code, in strings. Adds the names that it mentions, and its strings' words."""
    words, stack = [], [node]
    while stack:
        node = stack.pop()
        if isinstance(node, list):
            kept = [it for it in node if not _is_documentation(it)]
            words.append(str(len(kept)))
            stack += kept
        elif isinstance(node, ast.AST):
            words.append(type(node).__name__)
            fields = dict(ast.iter_fields(node))
            callee = _callee(node)
            if callee == "Job":
                fields.update(args=[], keywords=[])
            elif callee == "run":
                fields["keywords"] = [it for it in node.keywords if it.arg not in _FUNCTIONS]
            elif isinstance(node, (ast.Name, ast.Attribute)):
                mentions.add(fields.get("id") or node.attr)
            elif isinstance(node, ast.Constant) and isinstance(node.value, str):
                in_strings.update(re.findall(r"\w+", node.value))
            stack += fields.values()
        else:
            words.append(repr(node))
    return words
