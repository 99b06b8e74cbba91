"""Whether a step's saved result holds, is to be repaired, or is to be made again.

The lead judges that, since only it knows that the shared files are those of this step's round. A
saved step holds only if all that it has used is the same at that moment. The others take the lead's
word, unless that would discard work.
"""

from __future__ import annotations

import os
import shutil
from contextlib import suppress
from copy import copy
from pathlib import Path
from typing import Any, NamedTuple

from . import _engine
from ._errors import JobAborted, warn
from ._files import FILES
from ._identity import Identity
from ._result import LIST, Result
from ._script_inputs import IF_ITS_OWN, ScriptInputs
from ._storage import OwnFolder, digest, exists, is_recorded, recall, refresh_name, revise, wait_for
from ._superseded import Superseded, remove_whole
from ._watcher import WATCHER, Seen, ask, ask_of

# For a client to forget what it has cached.
CACHE_SECONDS = 4
UNHEARD = "lead/unheard"
# The lead reads a step of up to this size before it hands that to the next.
_CHECKED_BYTES = 4 << 30


class Verdict(NamedTuple):
    """The lead's, for all hosts."""

    folder: str
    # A digest of the settings that every host makes for itself.
    step: str
    # The others.
    settings: dict[str, str]
    # What has changed of the files that the saved result has used.
    changed_files: list[str]
    # The step's `REPAIR` setting, and whether that is new because the saved result is damaged. It
    # starts with the content that the step must have.
    repair: str | None
    is_damaged: bool
    # The versions of the files that the script has written for the step.
    written: list[Any]
    # The name of the record of what the script has read for it.
    inputs_record: str


def has_work(folder: str) -> bool:
    """Whether any of a step is saved."""
    return exists(folder) or exists(state := f"{folder}.state") and _engine.has_saved_tasks(state)


def refuse_if_unheard(state: str) -> None:
    """Before work is discarded. See `Lead::knock` in lead.rs."""
    if exists(sign := os.path.join(state, UNHEARD)):
        raise JobAborted(
            f"an earlier launch of the job in {state} is out of reach, and may only be paused, so "
            f"its work is not discarded. If you know that it is dead, remove {sign}, and run the "
            "script again"
        )


class SavedStep:
    """The step of a `number`, which the script now asks for with an `identity`.

    The watcher knows its `job` by that number. Its tasks' inputs lie in `places`.
    """

    def __init__(
        self,
        folder: str,
        number: int,
        identity: Identity,
        job: int,
        places: list[str],
        state: OwnFolder,
        overwrites: bool,
    ) -> None:
        self.folder, self.number = folder, number
        self.identity, self._job, self.places = identity, job, places
        self._state, self.overwrites = state, overwrites
        self._digest = digest(sorted(identity.settings.items()))
        self._inputs_record = identity.script_files.name
        self._clearings = identity.script_files.with_suffix(".undone")
        self._superseded = Superseded(os.path.dirname(folder))
        self.is_judged_here = False

    def has_work(self) -> bool:
        return has_work(self.folder)

    def is_the_leads(self, verdict: Verdict) -> bool:
        return verdict.step == self._digest

    def discard_if_serial(self) -> None:
        """The reference run keeps no table of paths, so nothing shows that its step holds."""
        if self.lacks_its_log():
            shutil.rmtree(self.folder)

    def lacks_its_log(self) -> bool:
        """Whether it has a result, but no state folder of the engine's."""
        return exists(self.folder) and not exists(f"{self.folder}.state")

    def changed_script_inputs(self, script: ScriptInputs, seen: list[Seen]) -> dict[str, str]:
        """In the lead, as settings. It leaves a record of its own inputs for the other hosts."""
        if changes := self._compare_script(script, seen, leads=True):
            self._inputs_record += f"-{digest(sorted(changes.items()))}"
            self._compare_script(script, seen, leads=True)
        return changes

    def inputs_unlike_the_leads(
        self, script: ScriptInputs, seen: list[Seen], verdict: Verdict
    ) -> list[str]:
        """In another script, which may have started before or after an edit."""
        self._inputs_record = verdict.inputs_record
        return [it.partition(": ")[2] for it in self._compare_script(script, seen, leads=False)]

    def _compare_script(
        self, script: ScriptInputs, seen: list[Seen], leads: bool
    ) -> dict[str, str]:
        # Another job's output counts by its pairs and its files.
        outputs = tuple(os.path.join(it, "") for it in self.identity.outputs)
        seen = [it for it in seen if not f"{it.path}/".startswith(outputs)]
        record = self.identity.script_files.with_name(self._inputs_record)
        return script.changed_inputs(record, seen, leads, self._not_written)

    def _not_written(self, paths: list[str]) -> list[str]:
        names = {os.path.abspath(it): it for it in paths}
        others = ask_of(self._job, "not_written", paths=list(names)) if names else []
        return [names[it] for it in others]

    def discard_if_cleared(self) -> str | None:
        """In the lead, if what the step's tasks have written in a host path has been cleared.

        Without `overwrite`, it returns a refusal instead.
        """
        if not (path := ask_of(self._job, "cleared_since", step=self.number)):
            return None
        if self.has_work():
            if not self.overwrites:
                return (
                    f"step {self.number} has saved work, but its tasks wrote {path} in a host "
                    "path, and that has since been removed or rewritten. "
                    "Pass overwrite=True to do the step again, or name the file or its folder in "
                    "assume_unchanged= if nothing needs it. Files in logstep.out() are kept with "
                    "their step"
                )
            refuse_if_unheard(os.path.dirname(self.folder))
            times = recall(self._clearings)[0] if is_recorded(self._clearings) else 0
            revise(self._clearings, [times + 1, path])
            self._superseded.forget_undo()
        ask_of(self._job, "forget_host_files", first=self.number)
        return None

    def clearings_and_old_changes(self) -> dict[str, str]:
        """As settings: how often it was discarded so, and what has changed since 0.1.0 saved it."""
        changed = dict(self.identity.earlier_release_changes())
        settings = {f"map: {path}": changed[path] for path in self._not_written(list(changed))}
        if is_recorded(self._clearings):
            times, path = recall(self._clearings)
            name = f"map: {path} (tasks wrote it, and the script then removed or emptied it)"
            settings[name] = str(times)
        return settings

    def vouched_for(self, settings: dict[str, str], names: set[str]) -> dict[str, str]:
        """The settings that saved work has for the files and variables that the user names.

        There are such only if they differed from the first launch's when that work was done.
        """
        record = self.identity.script_files.with_suffix(".accepted")
        accepted = recall(record) if is_recorded(record) else {}
        names = names | {it + IF_ITS_OWN for it in names}
        vouched = {it: accepted[it] for it in accepted if it.partition(": ")[2] in names}
        now = {**vouched, **self.identity.differences, **settings}
        if now != accepted and (self.overwrites or not self.has_work()):
            revise(record, now)
        return vouched

    def judge(self, settings: dict[str, str], *, has_others: bool) -> Verdict:
        """In the lead, which has found these further `settings`."""
        self.is_judged_here = True
        changed: list[str] = []
        repair, is_damaged = None, False
        if saved := self._result():
            settings.update({it: saved._settings[it] for it in {FILES} & saved._settings.keys()})
            self.identity.settings.update(settings)
            if not self.identity.changes_from(saved, but_for_sets=True):
                changed = self._changed_files(CACHE_SECONDS * has_others)
            if changed:
                settings[FILES] = digest(saved._list)
            elif not self.identity.changes_from(saved):
                repair, is_damaged = self._repair_of(saved)
            if self.overwrites and (changed or self.identity.changes_from(saved)):
                refuse_if_unheard(os.path.dirname(self.folder))
                # Only `undo` needs it.
                with suppress(OSError):
                    if WATCHER.is_watching and not self._superseded.has(self.number):
                        self._superseded.keep(self.number)
        elif exists(f"{self.folder}.state"):
            self._judge_sealed()
        name = os.path.basename(os.path.dirname(self.folder)), os.path.basename(self.folder)
        return Verdict(
            *(os.path.join(*name), self._digest, settings, changed, repair, is_damaged),
            written=ask("newly_written") if has_others else [],
            inputs_record=self._inputs_record,
        )

    def _judge_sealed(self) -> None:
        """A launch may have ended just before its result appeared. The engine would publish it."""
        if not WATCHER.is_watching or not (changed := self._compare_files()):
            return
        if not self.overwrites:
            raise JobAborted(
                f"step {self.number} is saved in {self.folder}.state, but since then its `map` "
                f"changed ({', '.join(changed)}): undo that, choose another output, or pass "
                "overwrite=True to do the work again"
            )
        refuse_if_unheard(os.path.dirname(self.folder))
        remove_whole(Path(f"{self.folder}.state"))

    def adopt(self, verdict: Verdict, is_guest: bool) -> Verdict:
        """In every script. A guest follows the lead of another launch."""
        if not self.folder.endswith(verdict.folder) or is_guest and not self.is_the_leads(verdict):
            raise JobAborted(
                f"the job in {os.path.dirname(self.folder)} is still running, and its step "
                f"{self.number} is another than this script's: wait for it, or stop it first"
            )
        settings, saved = dict(verdict.settings), self._result()
        is_discarded = self.overwrites and saved and settings.get(FILES) == digest(saved._list)
        if saved and is_discarded and not self._changed_files(0):
            # The lead may have a wrong mount.
            del settings[FILES]
            settings.update({it: saved._settings[it] for it in {FILES} & saved._settings.keys()})
        self.identity.settings.update(settings)
        self.identity.changed_files = verdict.changed_files
        return verdict

    def is_reusable(self) -> bool:
        """Without `overwrite`, one that has changed is refused later."""
        return self.holds(explains=True) if self.overwrites else bool(exists(self.folder))

    def holds(self, *, explains: bool = False) -> bool:
        """If not, the engine decides what to discard, together with the other hosts."""
        refresh_name(self.folder)
        saved = self._result()
        if not saved or saved._incomplete_file():
            return False
        changes = self.identity.changes_from(saved)
        if changes and explains:
            warn(f"step {self.number} no longer holds, since {changes}")
        return not changes

    def bring_back_if_undone(self, settings: dict[str, str]) -> None:
        """In the lead, with the later steps, if this is the command that they were made for."""
        if kept := self._superseded.after_undo(self.number):
            earlier, wanted = Result(kept), copy(self.identity)
            files = {it: earlier._settings[it] for it in {FILES} & earlier._settings.keys()}
            wanted.settings = {**wanted.settings, **settings, **files}
            if not wanted.changes_from(earlier):
                self._superseded.bring_back()

    def _result(self) -> Result | None:
        try:
            return Result(self.folder, state=self._state)
        except (FileNotFoundError, ValueError):
            return None

    def _changed_files(self, seconds: float) -> list[str]:
        """The first few. For some seconds, another script may be writing one above its block."""
        found: list[str] = []

        def stands() -> bool:
            changed = self._compare_files()
            found[:] = [os.path.relpath(f"{self.folder}.state")] if changed is None else changed
            return not found

        wait_for(stands, seconds) if seconds else stands()
        return found

    def _compare_files(self) -> list[str] | None:
        """None unless the step has sealed a result."""
        fields = {"step": self.number, "working": os.getcwd(), "places": self.places}
        changed: list[str] | None = ask_of(self._job, "compare", **fields)
        return changed

    def _repair_of(self, saved: Result) -> tuple[str | None, bool]:
        """The engine does a damaged step again, once two hosts ask for that."""
        is_last = not exists(Path(self.folder).with_name(f"step-{self.number + 1}"))
        is_due = is_last and not exists(Path(self.folder).with_name("published") / LIST)
        is_small = sum(saved._sizes.values()) <= _CHECKED_BYTES
        if saved._has_been_read() or is_due and is_small:
            saved._look_for_damage()
        saved._look_for_damaged_files(reads_them=is_small)
        if not (saved._confirm_damage() or self.overwrites and saved._incomplete_file()):
            return saved._repair, False
        warn(f"{self.folder} is damaged, so that step is done again")
        return f"{saved._content} {digest([saved._list, saved._repair])}", True
