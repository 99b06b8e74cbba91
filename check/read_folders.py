"""One site's folders of reads, and what befalls them."""

from __future__ import annotations

import random
from pathlib import Path

from holdings import FOLDERS, MATES, Lanes, Pool, file_name, lanes_of_donor


def names_of(lanes: Lanes) -> set[str]:
    return {file_name(lane, "") for lane in lanes}


class Site:
    """All sites have the same layout, and give their files the same names."""

    def __init__(self, rng: random.Random, pool: Pool, root: Path, first_donor: int) -> None:
        self.rng, self.pool, self.root = rng, pool, root
        self.versions: dict[str, Lanes] = {}  # All that has come to each folder.
        self.present: dict[str, Lanes] = {}  # What is there now.
        for donor, folder in enumerate(FOLDERS, first_donor):
            (root / "reads" / folder).mkdir(parents=True)
            self.versions[folder] = frozenset(lanes_of_donor(donor % len(FOLDERS))[:2])

    def put(self, folder: str, lanes: Lanes) -> None:
        """Leaves just these lanes in a folder."""
        before, path = self.present.get(folder, frozenset()), self.root / "reads" / folder
        for mate in MATES:
            for lane in before - lanes:
                (path / file_name(lane, mate)).unlink()
            for lane in lanes - before:
                (path / file_name(lane, mate)).write_bytes(self.pool.files[lane, mate])
        self.present[folder] = lanes

    def lanes_in(self, folder: str) -> Lanes:
        return self.present.get(folder, frozenset())

    def top_up(self, folder: str) -> None:
        late = frozenset(lanes_of_donor(min(self.versions[folder]) % len(FOLDERS))[-1:])
        if not names_of(late) & names_of(self.versions[folder]):
            self.versions[folder] |= late
            self.put(folder, self.lanes_in(folder) | late)

    def mix_up(self, _: str) -> None:
        """Or puts one right."""
        one, other = self.rng.sample(FOLDERS[:3], 2)
        for old, new in [(one, "aside"), (other, one), ("aside", other)]:
            (self.root / "reads" / old).rename(self.root / "reads" / new)
        self.versions[one], self.versions[other] = self.versions[other], self.versions[one]
        self.present[one], self.present[other] = self.lanes_in(other), self.lanes_in(one)

    def swap_lanes(self, folder: str) -> None:
        """Two folders trade their lanes of one name, by copies."""
        other = self.rng.choice([it for it in FOLDERS if it != folder])
        own = self.rng.choice(sorted(self.versions[folder]))
        both = {own} | {
            it
            for it in self.versions[other]
            if names_of(frozenset({it})) == names_of(frozenset({own}))
        }
        if len(both) == 2:
            for it in folder, other:
                self.versions[it] ^= both
                self.put(
                    it, self.lanes_in(it) ^ both if self.lanes_in(it) & both else self.lanes_in(it)
                )

    def reuse_path(self, folder: str) -> None:
        """The folder is emptied for another donor, whose reads may be late."""
        self.put(folder, frozenset())
        donor = self.rng.randrange(len(FOLDERS))
        self.versions[folder] = frozenset(lanes_of_donor(donor)[: self.rng.choice([2, 3])])
        if self.rng.random() < 0.5:
            self.put(folder, self.versions[folder])

    def archive(self, folder: str) -> None:
        for it in self.rng.choice([folder, FOLDERS]):
            self.put(it, frozenset())

    def purge(self, folder: str) -> None:
        self.put(folder, self.lanes_in(folder) - {self.rng.choice(sorted(self.versions[folder]))})

    def recall(self, _: str = "") -> None:
        for folder, lanes in self.versions.items():
            self.put(folder, lanes)
