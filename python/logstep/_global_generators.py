"""Python's and NumPy's global generators, in a worker whose functions may seed them.

A function that does so only on first use gives every worker the same stream. They are followed as
those of `_c_generators` are.
"""

from __future__ import annotations

import random
import sys
from typing import Any, Callable

from ._common import state, watched_bits
from ._objects import is_a


class GlobalGenerator:
    def __init__(self, name: str, generator: Any, seed_of: Callable[[Any], Any]) -> None:
        self.name, self._generator, self._seed_of = name, generator, seed_of
        self._twister, self._has_heard_seeding = generator, False
        if isinstance(generator, random.Random):
            # Seeding sets this attribute, which a mark removes. Its default has the same effect.
            random.Random.gauss_next = None  # type: ignore[attr-defined]
        else:
            self._twister = generator._bit_generator
            generator._bit_generator = watched_bits(self._twister, self._hear)
        self.mark()

    @property
    def is_seeded(self) -> bool:
        """Since the latest mark."""
        return self._has_heard_seeding or "gauss_next" in getattr(self._generator, "__dict__", ())

    def seed(self) -> Any:
        return self._seed_of(self._twister)

    def mark(self) -> None:
        self._marked, self._has_heard_seeding = state(self._generator), False
        if getattr(self._generator, "gauss_next", 0) is None:
            vars(self._generator).pop("gauss_next", None)

    def has_gone_on(self) -> bool | None:
        if self.is_seeded:
            return False
        return None if state(self._generator) == self._marked else True

    def _hear(self, method: Callable[..., Any], *arguments: Any) -> Any:
        self._has_heard_seeding = True
        return method(*arguments)


def followed(seed_of: Callable[[Any], Any]) -> list[GlobalGenerator]:
    generators = [GlobalGenerator("random", vars(random)["_inst"], seed_of)]
    numpy = getattr(sys.modules.get("numpy.random.mtrand"), "_rand", None)
    if is_a(getattr(numpy, "_bit_generator", None), "numpy.random.MT19937"):
        generators.append(GlobalGenerator("numpy.random", numpy, seed_of))
    return generators
