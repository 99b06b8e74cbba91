"""Random generators that outlive a call, and that no variable showed before the step.

A function may make one on first use, or a package may keep one. That is sound if each worker's has
a seed of its own, or serves only to make what all tasks share. One worker cannot tell, so they compare:

    SEED         The first task that has drawn from a generator of that seed, and left it behind.
    SEED.again   Another has too.
    SEED.drawn   A later call has drawn from such a generator.
    SEED.rested  A later call has not.
"""

from __future__ import annotations

import gc
import random
import secrets
import sys
from dataclasses import dataclass
from itertools import compress
from pathlib import Path
from typing import Any, Callable, Iterable

from . import _c_generators
from ._c_generators import CGenerator
from ._common import SHARED, few_items, global_name, in_cache, in_packages, is_generator, state
from ._errors import JobFailed
from ._global_generators import GlobalGenerator, followed
from ._objects import is_a
from ._storage import digest, names_in, recall, refresh_name, remember

_SEEDS_A_WORKER = 4
_WATCHED_A_WORKER = 256
# A twister's place among its words, until it is first drawn from.
_UNDRAWN = 624
# So many sets of words of a twister are searched for a landmark.
_SETS_AHEAD = 4096


@dataclass
class _Watched:
    generator: Any
    state: Any
    # Once a call has drawn from it.
    seed: str | None = None
    # The same, if there was no room to compare it then.
    has_moved: bool = False


class Draws:
    """Of one version of a step. The script makes it for its workers."""

    def __init__(self, folder: Path, variables: list[tuple[str, Callable[[], Any]]]) -> None:
        self._folder, self._variables = folder, variables
        # By id. They are kept, so that no other object gets that.
        self._known: dict[int, Any] = {}
        self._watched: list[_Watched] = []
        self._noted: set[str] = set()
        self._looks = 0
        self._claims = 0
        # Each with the name of the seed that this worker has first given it, once it has.
        self._seedable: dict[CGenerator | GlobalGenerator, str | None] = {}

    def prepare(self, watched_elsewhere: list[Any]) -> None:
        """In the script. A worker's search finds only what was made after its fork."""
        self._known = {id(it): it for it in (*watched_elsewhere, *self._in_variables())}
        self._seedable = dict.fromkeys(_c_generators.inherited())
        generators = *self._new_generators(everywhere=True), *self._seedable
        self._watched = [_Watched(it, state(it)) for it in generators]

    def follow_globals(self) -> None:
        """In a new worker, if a function seeds one of those. Otherwise `Watch` warns of any draw."""
        self._seedable.update(dict.fromkeys(followed(_seed_of)))

    def look(self, task: int | None) -> None:
        """After a call. A reducer has no task."""
        for it in self._watched:
            before, it.state = it.state, state(it.generator)
            if it.seed:
                self._note(it.seed, it.generator, "rested" if it.state == before else "drawn")
            elif it.state != before:
                self._claim(it, task)
        for generator in [it for it, seed in self._seedable.items() if seed or it.is_seeded]:
            self._follow_seeded(generator, task)
        self._looks += 1
        # A search of all objects may cost more than a call, and so is made ever less often.
        for generator in self._new_generators(everywhere=not self._looks & self._looks - 1):
            self._watched.append(it := _Watched(generator, state(generator)))
            if _has_been_drawn_from(generator):
                self._claim(it, task)

    def check(self) -> None:
        """In the script, after the step. If no worker has made a later call, it cannot tell."""
        refresh_name(self._folder)
        names = set(names_in(self._folder))
        for seed, _, finding in sorted(name.partition(".") for name in names):
            if finding == "again" and (f"{seed}.drawn" in names or f"{seed}.rested" not in names):
                raise JobFailed(SHARED.format(recall(self._folder / f"{seed}.again")))

    def _new_generators(self, *, everywhere: bool) -> list[Any]:
        def search() -> list[Any]:
            objects, kinds = gc.get_objects() if everywhere else [], _kinds()
            found = compress(objects, map(kinds.__contains__, map(id, map(type, objects))))
            found = {id(it): it for it in (*found, *self._in_variables())}.values()
            return [it for it in found if id(it) not in self._known and not global_name(it)]

        if self._claims == 2 * _SEEDS_A_WORKER or len(self._watched) >= 2 * _WATCHED_A_WORKER or not search():
            return []
        # One that is only garbage has not been kept.
        if everywhere:
            gc.collect()
        new = search()[:_WATCHED_A_WORKER]
        self._known.update((id(it), it) for it in new)
        return new

    def _in_variables(self) -> list[Any]:
        """These may be of other kinds, such as PyTorch's."""
        values = [read() for _, read in self._variables]
        held = (it for value in values for it in (value, *few_items(value), *in_cache(value)))
        return list(filter(is_generator, held))

    def _claim(self, watched: _Watched, task: int | None) -> None:
        """Half of the room is for those that a second call has drawn from."""
        generator, is_second, watched.has_moved = watched.generator, watched.has_moved, True
        if self._claims < _SEEDS_A_WORKER * (1 + is_second):
            self._claims += 1
            watched.seed = self._compare_seed(generator, _seed_of(generator), task)
            if is_second:
                self._note(watched.seed, generator, "drawn")

    def _follow_seeded(self, generator: CGenerator | GlobalGenerator, task: int | None) -> None:
        """Only a later call shows whether each seeds it, or only a worker's first."""
        if not (seed := self._seedable[generator]):
            seed = self._compare_seed(generator, (generator.name, generator.seed()), task)
            self._seedable[generator] = seed
            self._note(seed, generator, "rested")
            generator.mark()
        elif (has_gone_on := generator.has_gone_on()) is not None:
            del self._seedable[generator]
            if has_gone_on:
                self._note(seed, generator, "drawn")

    def _compare_seed(self, generator: Any, seed: Any, task: int | None) -> str:
        """With those of other tasks. Returns its name."""
        name = digest(repr(seed))
        # A cache may have one for each key, and a second attempt makes that again.
        is_cached = any(generator in in_cache(read()) for _, read in self._variables)
        maker = task if is_cached or task is not None else secrets.token_hex(8)
        if remember(self._folder / name, maker) != maker:
            self._note(name, generator, "again")
        return name

    def _note(self, seed: str, generator: Any, finding: str) -> None:
        if (name := f"{seed}.{finding}") not in self._noted:
            self._noted.add(name)
            remember(self._folder / name, self._name_of(generator))

    def _name_of(self, generator: Any) -> str:
        if isinstance(generator, (CGenerator, GlobalGenerator)):
            return generator.name
        for variable, read in self._variables:
            value = read()
            if any(it is generator for it in (value, *few_items(value), *in_cache(value))):
                return variable
        for module, variable, it in in_packages({type(generator)}):
            if it is generator:
                return f"{module}.{variable}"
        return f"an object or a package that keeps a {type(generator).__name__}"


def _kinds() -> set[int]:
    """The ids of the generators' classes. A class itself may have no hash."""
    kinds: list[type] = [random.Random]
    if numpy := sys.modules.get("numpy.random"):
        kinds += [numpy.Generator, numpy.RandomState]
    for kind in kinds:
        kinds += kind.__subclasses__()
    return {id(it) for it in kinds if not issubclass(it, random.SystemRandom)}


def _has_been_drawn_from(generator: Any) -> bool:
    """In doubt, it has."""
    if isinstance(generator, random.Random):
        return bool(generator.getstate()[1][-1] != _UNDRAWN)
    bits = getattr(generator, "_bit_generator", generator)
    if not is_a(bits, "numpy.random.BitGenerator"):
        return bool(getattr(generator, "n_children_spawned", True))
    if not is_a(bits._seed_seq, "numpy.random.SeedSequence"):
        return bool(bits.state["state"].get("pos") != _UNDRAWN)
    return repr(bits.state) != repr(type(bits)(bits._seed_seq).state)


def _seed_of(generator: Any) -> Any:
    """Or what stands for it."""
    if isinstance(generator, CGenerator):
        return generator.name
    if isinstance(generator, random.Random):
        return _landmark(generator.getstate()[1][:-1])
    if is_a(generator, "torch.Generator"):
        return generator.initial_seed()
    bits = getattr(generator, "_bit_generator", generator)
    seeds = getattr(bits, "_seed_seq", None)
    if is_a(bits, "numpy.random.MT19937") and seeds is None:
        return _landmark(bits.state["state"]["key"].tolist())
    if not is_a(seeds, "numpy.random.SeedSequence"):
        return state(generator)
    return seeds.entropy, seeds.spawn_key


def _landmark(words: Iterable[int]) -> int:
    """The least start of a twister's coming sets of words. Two of one seed most likely share it."""
    copy, bits = random.Random(0), 32 * _UNDRAWN * _SETS_AHEAD
    copy.setstate((copy.VERSION, (*words, _UNDRAWN), None))
    coming = copy.getrandbits(bits).to_bytes(bits // 8, "little")
    return min(memoryview(coming).cast("Q")[:: _UNDRAWN // 2])
