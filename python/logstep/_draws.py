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
from typing import Any, Callable

from . import _c_generators
from ._c_generators import CGenerator
from ._common import SHARED, few_items, global_name, in_cache, is_generator, state
from ._errors import JobFailed
from ._objects import is_a
from ._storage import digest, names_in, recall, refresh_name, remember

_SEEDS_A_WORKER = 4
_WATCHED_A_WORKER = 256
# A twister's place among its words, until it is first drawn from.
_UNDRAWN = 624


@dataclass
class _Watched:
    generator: Any
    state: Any
    # Once a call has drawn from it.
    seed: str | None = None


class Draws:
    """Of one version of a step. The script makes it for its workers."""

    def __init__(self, folder: Path, variables: list[tuple[str, Callable[[], Any]]]) -> None:
        self._folder, self._variables = folder, variables
        # By id. They are kept, so that no other object gets that.
        self._known: dict[int, Any] = {}
        self._watched: list[_Watched] = []
        self._noted: set[str] = set()
        self._looks = 0
        self._room = _SEEDS_A_WORKER

    def prepare(self, watched_elsewhere: list[Any]) -> None:
        """In the script. A worker's search finds only what was made after its fork."""
        self._known = {id(it): it for it in (*watched_elsewhere, *self._in_variables())}
        generators = *self._new_generators(everywhere=True), *_c_generators.inherited()
        self._watched = [_Watched(it, state(it)) for it in generators]

    def look(self, task: int | None) -> None:
        """After a call. A reducer has no task."""
        for it in self._watched:
            before, it.state = it.state, state(it.generator)
            if it.seed:
                self._note(it, "rested" if it.state == before else "drawn")
            elif it.state != before:
                self._claim(it, task)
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

        if not self._room or len(self._watched) >= 2 * _WATCHED_A_WORKER or not search():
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
        if self._room:
            self._room -= 1
            watched.seed = digest(repr(_seed_of(watched.generator)))
            # A cache may have one for each key, and a second attempt makes that again.
            is_cached = any(watched.generator in in_cache(read()) for _, read in self._variables)
            maker = task if is_cached or task is not None else secrets.token_hex(8)
            if remember(self._folder / watched.seed, maker) != maker:
                self._note(watched, "again")

    def _note(self, watched: _Watched, finding: str) -> None:
        if (name := f"{watched.seed}.{finding}") not in self._noted:
            self._noted.add(name)
            remember(self._folder / name, self._name_of(watched.generator))

    def _name_of(self, generator: Any) -> str:
        if isinstance(generator, CGenerator):
            return generator.name
        for variable, read in self._variables:
            value = read()
            if any(it is generator for it in (value, *few_items(value), *in_cache(value))):
                return variable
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
    """Or what stands for it. A twister's words last for some hundred draws."""
    if isinstance(generator, CGenerator):
        return generator.name
    if isinstance(generator, random.Random):
        return generator.getstate()[1][:-1]
    if is_a(generator, "torch.Generator"):
        return generator.initial_seed()
    bits = getattr(generator, "_bit_generator", generator)
    seeds = getattr(bits, "_seed_seq", None)
    if is_a(bits, "numpy.random.MT19937") and seeds is None:
        return bits.state["state"]["key"].tolist()
    if not is_a(seeds, "numpy.random.SeedSequence"):
        return state(generator)
    return seeds.entropy, seeds.spawn_key
