"""What all tasks have in common, and might change: variables, random generators and open files.

In one process, each task would go on where the last one stopped. Workers all start from the same
place instead, so they would repeat each other's draws or lines, and lose each other's changes.
A *cursor* is a generator or a file: something that moves on as it is used.
"""

from __future__ import annotations

import gc
import mmap
import pickle
import random
import re
import sys
import traceback
import zlib
from contextlib import suppress
from functools import partial
from pathlib import Path
from types import ModuleType
from typing import Any, Callable, Iterable, Iterator

from ._c_generators import CGenerator
from ._errors import JobFailed, warn
from ._objects import is_a
from ._own_code import is_installed_file
from ._readers import Sought, place_in

_NUMPY = [
    f"numpy.random.{it}" for it in ("Generator", "RandomState", "BitGenerator", "SeedSequence")
]
_QUASI = "scipy.stats.qmc.QMCEngine"
_TWISTER = "numpy.random.MT19937"
_FEW_ITEMS = 100
_SHORT_TUPLE = 4
_LOOK_EVERY = 64
# So much of the arrays is compared after each call.
_WRITABLE_BYTES = 1 << 20
_VARIABLES = vars(ModuleType)["__dict__"].__get__
SHARED = (
    "all tasks share the random generator in `{}`, so each worker would repeat the same draws: "
    "make one in each task, as in `default_rng([seed, task])`, or seed it there by the task"
)
_SHARED_FILE = (
    "all tasks share the open file `{}`, so each worker would read the same lines: open it inside "
    "the function, or `seek` first"
)
_UNSEEDED = (
    "a function draws from `{}` without seeding it. The script's seed does not apply in workers, "
    "so the draws will differ from run to run: seed it in each task"
)
_CHANGED = (
    "a function changes `{}`, which neither other workers nor the script will see. "
    "Unless it is a cache, yield the change as a pair instead"
)
_READ_ONLY = "\nA global array is read-only in a worker: use its `.copy()` there"
# For code that may only ask for an array as if to write it.
WANTS_WRITABLE = f"{_READ_ONLY}, even if only to read it"


def is_generator(thing: Any) -> bool:
    if isinstance(thing, random.Random):
        return not isinstance(thing, random.SystemRandom)
    return is_a(thing, *_NUMPY, "torch.Generator", _QUASI)


def in_cache(function: Any) -> list[Any]:
    """The generators among the results that a small `lru_cache` holds."""
    if not is_a(function, "functools._lru_cache_wrapper"):
        return []
    if function.cache_info().currsize > _FEW_ITEMS:
        return []
    held = gc.get_referents(function)
    found = [it for part in held for it in (part, *few_items(part))]
    # One without a limit keeps its results in a dict. One of those may be `(model, rng)`.
    for result in (it for part in held if type(part) is dict for it in few_items(part)):
        found += result if type(result) is tuple and len(result) <= _SHORT_TUPLE else ()
    return list(filter(is_generator, found))


def of_packages() -> dict[str, Any]:
    """The unseeded generators among the globals of installed modules, by one of their names."""
    numpy = sys.modules.get("numpy.random")
    kinds = {numpy.Generator, numpy.RandomState} if numpy else set()
    kinds |= {random.Random} if "sympy" in sys.modules else set()
    found, seen = {}, set(map(id, _globals().values()))
    for module, name, it in in_packages(kinds) if kinds else ():
        if id(it) not in seen and _is_unseeded(it, module):
            if _is_made_from_nothing(name, _VARIABLES(sys.modules[module])["__file__"]):
                seen.add(id(it))
                found[f"{module}.{name}"] = it
    return found


def in_packages(kinds: set[type]) -> Iterator[tuple[str, str, Any]]:
    """The module, name and value of each global of those kinds in an installed module."""
    for module_name, module in list(sys.modules.items()):
        # Not by `getattr`, on which a lazy module would be loaded.
        variables = _VARIABLES(module) if issubclass(type(module), ModuleType) else {}
        if is_installed_file(variables.get("__file__")):
            if not kinds.isdisjoint(map(type, list(variables.values()))):
                for name, it in list(variables.items()):
                    if type(it) in kinds:
                        yield module_name, name, it


def _is_unseeded(generator: Any, module: str) -> bool:
    """NumPy then takes 128 bits from the system. Python's do not show it, but SymPy's are known."""
    if isinstance(generator, random.Random):
        return module.startswith("sympy.")
    seeds = getattr(generator._bit_generator, "_seed_seq", None)
    entropy = getattr(seeds, "entropy", None)
    return isinstance(entropy, int) and entropy.bit_length() > 100


def _is_made_from_nothing(variable: str, source: str) -> bool:
    """Whether a module sets it by a call without arguments. A given seed may have 128 bits too."""
    setting = rf"\b{re.escape(variable)}(?::[^=\n]*)? *= *[\w.(]+\((?:(?:seed=)?None)?\)"
    with suppress(FileNotFoundError, NotADirectoryError):
        return bool(re.search(setting, Path(source).read_text(errors="replace")))
    return False


def global_name(generator: Any) -> str | None:
    """The module whose functions draw from it, if there is one."""
    return next((name for name, it in _globals().items() if it is generator), None)


def state(cursor: Any) -> Any:
    if isinstance(cursor, CGenerator):
        return cursor.state()
    if is_a(cursor, "torch.Generator"):
        return bytes(cursor.get_state().tolist())
    if is_generator(cursor):
        seeds = getattr(getattr(cursor, "bit_generator", cursor), "_seed_seq", None)
        return pickle.dumps(cursor, 4), getattr(seeds, "n_children_spawned", 0)
    if is_a(cursor, "sqlite3.Connection"):
        return cursor.total_changes
    return place_in(cursor)


class Rewinds:
    """The objects whose `seed`, `seek` or `reset` some code calls."""

    def __init__(self) -> None:
        # A method's name, and the id of its object, or None if that may be any.
        self.calls: set[tuple[str, int | None]] = set()
        self.seeds_globals = False
        # Whether it calls a method by which pysam seeks.
        self.uses_an_index = False

    def add(self, method: str, receiver: Any) -> None:
        """`receiver` is None if the code does not show it."""
        self.calls.add((method, None if receiver is None else id(receiver)))
        self.seeds_globals |= method == "seed" and (
            not is_generator(receiver) or bool(global_name(receiver))
        )

    def cover(self, cursor: Any) -> bool:
        if is_a(cursor, _QUASI):
            # Many other objects have that method.
            return ("reset", id(cursor)) in self.calls
        if self.uses_an_index and is_a(cursor, "pysam.HTSFile"):
            return True
        method = "seed" if is_generator(cursor) else "seek"
        called = {(method, None), (method, id(cursor))} & self.calls
        return bool(called) and hasattr(cursor, method)

    def name(self, cursor: Any) -> bool:
        """Whether the code shows that it seeds this very one."""
        return ("seed", id(cursor)) in self.calls and hasattr(cursor, "seed")


class _Seeded:
    """In a worker, a shared generator that the code may seed. Each call must do so before it draws."""

    def __init__(self, variable: str, generator: Any) -> None:
        self.variable = variable
        if isinstance(generator, random.Random):
            self._state = generator.getstate
            for method in "seed", "setstate":
                setattr(generator, method, partial(self._seed, getattr(generator, method)))
        else:
            bits = generator._bit_generator
            self._state = lambda: pickle.dumps(bits.state, 4)
            generator._bit_generator = watched_bits(bits, self._seed)
        # As the call found it, until the call seeds it.
        self._before: Any = self._state()
        self._has_drawn = False

    @staticmethod
    def is_possible(generator: Any) -> bool:
        is_legacy = is_a(generator, "numpy.random.RandomState")
        bits = getattr(generator, "_bit_generator", None)
        return isinstance(generator, random.Random) or is_legacy and is_a(bits, _TWISTER)

    def has_drawn_unseeded(self) -> bool:
        """After each call."""
        self._look()
        self._before = self._state() if self._before is None else self._before
        return self._has_drawn

    def _look(self) -> None:
        self._has_drawn |= self._before is not None and self._state() != self._before

    def _seed(self, method: Callable[..., Any], *arguments: Any, **options: Any) -> Any:
        self._look()
        self._before = None
        return method(*arguments, **options)


def watched_bits(bits: Any, seed: Callable[..., Any]) -> Any:
    """A `RandomState` has no room for our methods, but it is seeded by way of its bit generator."""

    class Watched(sys.modules["numpy.random"].MT19937):  # type: ignore[misc]
        _legacy_seeding = staticmethod(partial(seed, bits._legacy_seeding))
        state = property(lambda _: bits.state, lambda _, it: seed(setattr, bits, "state", it))
        capsule, lock, ctypes = bits.capsule, bits.lock, property(lambda _: bits.ctypes)
        random_raw, jumped = staticmethod(bits.random_raw), staticmethod(bits.jumped)

        def __reduce_ex__(self, protocol: Any) -> Any:
            return bits.__reduce_ex__(protocol)

    return Watched(0)


class Watch:
    """Notices when a call changes what tasks have in common. The script makes it for its workers.

    `cursors` are those that the code does not put where each task needs them, with `seed` or `seek`.
    `doubtful` are those that it may put there, as an installed package's reader does with its file.
    `of_packages` are generators that only installed code names. They are treated as `random` is.
    """

    def __init__(
        self,
        variables: list[tuple[str, Callable[[], Any]]],
        cursors: list[tuple[str, Any]],
        doubtful: list[tuple[str, Any]],
        of_packages: dict[str, Any],
        calls_seed: bool,
    ) -> None:
        self._variables = variables
        self._cursors = [(variable, it, state(it)) for variable, it in cursors]
        self._doubtful = {id(it): (name, it) for name, it in doubtful if _Seeded.is_possible(it)}
        self._seeded: list[_Seeded] = []
        self._files = {id(it): (name, it) for name, it in doubtful if Sought.is_possible(it)}
        self._sought: list[Sought] = []
        self._writable: list[tuple[str, Any, object]] = []
        self._renewed = {**_globals(), **of_packages}
        self.calls_seed = calls_seed
        self._calls = 0
        # Each is a warning, what to look at after a call, and how that looked before the first.
        self._doubts: list[tuple[str, Callable[[], Any], Any]] = []
        # A byte for each doubt. All workers share them, so that one warning does for the host.
        self._has_protected = False
        self._has_warned = mmap.mmap(-1, len(self._renewed) + len(variables))

    def protect_arrays(self, *, lends_all: bool) -> None:
        """Before workers are forked. Makes those in variables and in small containers read-only.

        The smallest are compared instead, since compiled code often asks for one as if to write it.
        So are the rest if it `lends_all`.
        """
        stack, seen, arrays = [(name, read()) for name, read in self._variables], set(), []
        while stack and "numpy" in sys.modules:
            name, thing = stack.pop()
            if id(thing) not in seen:
                seen.add(id(thing))
                stack += [(name, it) for it in few_items(thing)]
                if type(thing) is sys.modules["numpy"].ndarray or is_a(thing, "numpy.memmap"):
                    arrays.append((name, thing))
        room = _WRITABLE_BYTES
        for name, array in sorted(arrays, key=lambda pair: pair[1].nbytes):
            room -= array.nbytes
            if (lends_all or room >= 0 and array.flags.forc) and not _is_mapped(array):
                self._writable.append((name, array, _content_of(array)))
            else:
                array.flags.writeable, self._has_protected = False, True

    def advice_on(self, error: BaseException) -> str:
        """If it may come of an array that is protected. Compiled code tells that only in words."""
        words = "".join(traceback.format_exception_only(type(error), error))
        if not self._has_protected or isinstance(error, OSError):
            return ""
        if re.search("(destination|output array) is read-only", words):
            return _READ_ONLY
        return WANTS_WRITABLE if re.search("read-?only|not write?able", words) else ""

    def start(self) -> None:
        """In a new worker. Any library may draw from the global generators, so they are renewed."""
        self._seeded = [_Seeded(*pair) for pair in self._doubtful.values()]
        self._sought = [Sought(*pair) for pair in self._files.values()]
        looks = []
        for name, generator in self._renewed.items():
            _renew(generator)
            if not self.calls_seed:
                looks.append((_UNSEEDED.format(name), partial(state, generator)))
        for name, read in self._variables:
            if isinstance(read(), (int, float, list, dict, set)):
                looks.append((_CHANGED.format(name), lambda read=read: _glance(read())))
        self._doubts = [(warning, look, look()) for warning, look in looks]

    def check(self, look_further: Callable[[], None]) -> None:
        """After each call."""
        for variable, cursor, first in self._cursors:
            if state(cursor) == first:
                continue
            if is_generator(cursor):
                raise JobFailed(SHARED.format(variable))
            if is_a(cursor, "sqlite3.Connection"):
                raise JobFailed(
                    f"a function changes the database in `{variable}`, of whose connection each "
                    "worker has only a copy: yield the rows, and insert them in the script"
                )
            raise JobFailed(_SHARED_FILE.format(variable))
        for file in self._sought:
            if file.has_gone_on():
                raise JobFailed(_SHARED_FILE.format(file.variable))
        for variable, array, content in self._writable:
            if _content_of(array) != content:
                raise JobFailed(
                    f"a function changes `{variable}`. A global array is read-only in a worker: use "
                    "its `.copy()` there"
                )
        for generator in self._seeded:
            if generator.has_drawn_unseeded():
                raise JobFailed(SHARED.format(generator.variable))
        self._calls += 1
        # A look costs more than a small task. A change lasts, so a later look finds it too.
        if self._calls > _LOOK_EVERY and self._calls % _LOOK_EVERY:
            return
        look_further()
        for number, (warning, look, first) in enumerate(self._doubts):
            if not self._has_warned[number] and look() != first:
                self._has_warned[number] = 1
                warn(warning)


def _content_of(array: Any) -> object:
    """Of a large one, only checksums."""
    if array.nbytes <= _WRITABLE_BYTES:
        return array.tobytes("A")
    flat, items = array.ravel("K"), max(1, _WRITABLE_BYTES // array.itemsize)
    return [zlib.crc32(flat[at : at + items].tobytes()) for at in range(0, flat.size, items)]


def _is_mapped(array: Any) -> bool:
    """A write to it might reach a file, or another process."""
    while is_a(array, "numpy.ndarray"):
        array = array.base
    return isinstance(array, (mmap.mmap, memoryview))


def _renew(generator: Any) -> None:
    bits = getattr(generator, "_bit_generator", None)
    if bits is None or is_a(bits, _TWISTER) and hasattr(generator, "seed"):
        generator.seed()
    else:
        bits.state = type(bits)().state


def _glance(value: Any) -> Any:
    """Shows most changes to a number or a container, and costs little."""
    if isinstance(value, (list, dict, set)):
        return len(value), [id(item) for item in few_items(value)]
    return repr(value) if isinstance(value, float) else value if isinstance(value, int) else None


def few_items(thing: Any) -> Iterable[Any]:
    if isinstance(thing, (tuple, list, dict)) and len(thing) <= _FEW_ITEMS:
        return thing.values() if isinstance(thing, dict) else thing
    return ()


def _globals() -> dict[str, Any]:
    found = {"random": random._inst}
    if "numpy.random" in sys.modules:
        found["numpy.random"] = sys.modules["numpy.random"].mtrand._rand
    if generator := getattr(sys.modules.get("torch"), "default_generator", None):
        found["torch"] = generator
    return found
