"""Whether a step's saved result holds, is to be repaired, or is to be made again.

The lead judges that, since only it knows that the shared files are those of this step's round. The
others take its word, unless that would discard work.
"""

from __future__ import annotations

import os
import shutil
from contextlib import suppress
from copy import copy
from pathlib import Path
from typing import Any, NamedTuple

from . import _engine
from ._errors import JobFailed, warn
from ._files import FILES, Files, Findings
from ._identity import RUN, Identity
from ._result import LIST, Result
from ._script_inputs import IF_ITS_OWN, Role, ScriptInputs
from ._storage import OwnFolder, digest, exists, is_recorded, recall, refresh_name, revise, wait_for
from ._superseded import Superseded
from ._watcher import WATCHER, Seen, ask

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
    # Whether a repaired step's tasks change files.
    has_written: bool
    # The versions of the files that the script has written for the step.
    written: list[Any]
    # The name of the record of what the script has read for it.
    inputs_record: str
    # Whether the lead has found nothing to do. A late host may find it saved in any case.
    was_saved: bool


def has_work(folder: str) -> bool:
    """Whether any of a step is saved."""
    return exists(folder) or exists(state := f"{folder}.state") and _engine.has_saved_tasks(state)


def refuse_if_unheard(state: str) -> None:
    """Before work is discarded. See `Lead::knock` in lead.rs."""
    if exists(sign := os.path.join(state, UNHEARD)):
        raise JobFailed(
            f"an earlier launch of the job in {state} is out of reach, and may only be paused, so "
            f"its work is not discarded. If you know that it is dead, remove {sign}, and run the "
            "script again"
        )


class SavedStep:
    """The step of a `number`, which the script now asks for with an `identity`."""

    def __init__(
        self,
        folder: str,
        number: int,
        identity: Identity,
        files: Files,
        state: OwnFolder,
        overwrites: bool,
    ) -> None:
        self.folder, self.number = folder, number
        self.identity, self._files = identity, files
        self._state, self._overwrites = state, overwrites
        self._digest = digest(sorted(identity.settings.items()))
        self._inputs_record = identity.script_files.name
        self._superseded = Superseded(os.path.dirname(folder))
        self.is_judged_here = False

    def has_work(self) -> bool:
        return has_work(self.folder)

    def is_the_leads(self, verdict: Verdict) -> bool:
        return verdict.step == self._digest

    def discard_if_serial(self) -> None:
        """The reference run keeps no table of paths, so nothing shows that its step holds."""
        if exists(self.folder) and not exists(f"{self.folder}.state"):
            shutil.rmtree(self.folder)

    def changed_script_inputs(self, script: ScriptInputs, seen: list[Seen]) -> dict[str, str]:
        """In the lead, as settings. It leaves a record of its own inputs for the other hosts."""
        rewrites = self.identity.script_files.parent.with_name("rewrites")
        if changes := self._compare_script(script, seen, Role.LEAD, rewrites):
            self._inputs_record += f"-{digest(sorted(changes.items()))}"
            self._compare_script(script, seen, Role.LEAD)
        return changes

    def check_script_inputs(
        self, script: ScriptInputs, seen: list[Seen], verdict: Verdict, role: Role
    ) -> None:
        """In another script, which may have started before or after an edit."""
        self._inputs_record = verdict.inputs_record
        if changes := self._compare_script(script, seen, role):
            names = ", ".join(it.partition(": ")[2] for it in changes)
            raise JobFailed(
                f"this script and the first host's have seen different versions of {names}: run "
                "it again, or name in host_path= what may differ"
            )

    def _compare_script(
        self, script: ScriptInputs, seen: list[Seen], role: Role, rewrites: Path | None = None
    ) -> dict[str, str]:
        # Another job's output counts by its pairs.
        outputs = set(self.identity.outputs)
        seen = [it for it in seen if outputs.isdisjoint([it.path, os.path.dirname(it.path)])]
        record = self.identity.script_files.with_name(self._inputs_record)
        return script.changed_inputs(record, seen, self._files, self.number, role, rewrites)

    def undone_work(self) -> dict[str, str]:
        """As a setting, how often the script has removed or emptied what tasks had written."""
        record = self.identity.script_files.with_suffix(".undone")
        refresh_name(record)
        times, path = recall(record) if is_recorded(record) else (0, "")
        if (undone := self._files.undone(self.number)) and self.has_work():
            times, path = times + 1, undone
            # The next launch may find nothing left to remove.
            revise(record, [times, path])
        name = f"map: {path} (tasks wrote it, and the script then removed or emptied it)"
        return {name: str(times)} if times else {}

    def earlier_release_changes(self) -> list[tuple[str, str]]:
        changed = dict(self.identity.earlier_release_changes())
        paths = self._files.without_own_changes(self.number, list(changed)) if changed else []
        return [(path, changed[path]) for path in paths]

    def vouched_for(self, settings: dict[str, str], names: set[str]) -> dict[str, str]:
        """The settings that saved work has for the files and variables that the user names.

        There are such only if they differed from the first launch's when that work was done.
        """
        record = self.identity.script_files.with_suffix(".accepted")
        accepted = recall(record) if is_recorded(record) else {}
        names = names | {it + IF_ITS_OWN for it in names}
        vouched = {it: accepted[it] for it in accepted if it.partition(": ")[2] in names}
        now = {**vouched, **self.identity.differences, **settings}
        if now != accepted and (self._overwrites or not self.has_work()):
            revise(record, now)
        return vouched

    def judge(self, settings: dict[str, str], *, has_others: bool) -> Verdict:
        """In the lead, which has found these further `settings`."""
        self.is_judged_here = True
        findings, repair, is_damaged = Findings([], [], False), None, False
        if saved := self._result():
            settings.update({it: saved._settings[it] for it in {FILES} & saved._settings.keys()})
            self.identity.settings.update(settings)
            if not self.identity.changes_from(saved, but_for_sets=True):
                findings = self._compare(CACHE_SECONDS * has_others)
            if findings.changed:
                settings[FILES] = digest(saved._list)
            elif not self.identity.changes_from(saved):
                repair, is_damaged = self._repair_of(saved, findings)
            is_same_run = saved._settings.get(RUN) == self.identity.settings[RUN]
            is_changed = findings.changed or self.identity.changes_from(saved)
            if self._overwrites and is_changed:
                refuse_if_unheard(os.path.dirname(self.folder))
                if is_same_run and self.number > 1:
                    self._refuse_if_moved_on()
                # Only `undo` needs it.
                with suppress(OSError):
                    if WATCHER.is_watching and not self._superseded.has(self.number):
                        self._superseded.keep(self.number, self._files.changed_from(self.number))
        elif exists(self._following_state()):
            # So this one has been saved before.
            findings = self._compare(0)._replace(changed=[])
            self._refuse_if_rewritten(findings)
        name = os.path.basename(os.path.dirname(self.folder)), os.path.basename(self.folder)
        return Verdict(
            *(os.path.join(*name), self._digest, settings, findings.changed),
            *(repair, is_damaged, findings.has_written),
            written=ask("newly_written") if has_others else [],
            inputs_record=self._inputs_record,
            was_saved=bool(saved and not (is_damaged or is_changed)),
        )

    def adopt(self, verdict: Verdict, is_guest: bool) -> Verdict:
        """In every script. A guest follows the lead of another launch."""
        if not self.folder.endswith(verdict.folder) or is_guest and not self.is_the_leads(verdict):
            raise JobFailed(
                f"the job in {os.path.dirname(self.folder)} is still running, and its step "
                f"{self.number} is another than this script's: wait for it, or stop it first"
            )
        settings, saved = dict(verdict.settings), self._result()
        is_discarded = self._overwrites and saved and settings.get(FILES) == digest(saved._list)
        if saved and is_discarded and not self._compare(0).changed:
            # The lead may have a wrong mount.
            del settings[FILES]
            settings.update({it: saved._settings[it] for it in {FILES} & saved._settings.keys()})
        self.identity.settings.update(settings)
        self.identity.changed_files = verdict.changed_files
        return verdict

    def is_reusable(self) -> bool:
        """Without `overwrite`, one that has changed is refused later."""
        return self.holds(explains=True) if self._overwrites else bool(exists(self.folder))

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

    def bring_back_if_undone(self, settings: dict[str, str]) -> bool:
        """In the lead, with the later steps, if this is the command that they were made for."""
        if not (kept := self._superseded.after_undo(self.number)):
            return False
        earlier, wanted = Result(kept), copy(self.identity)
        files = {it: earlier._settings[it] for it in {FILES} & earlier._settings.keys()}
        wanted.settings = {**wanted.settings, **settings, **files}
        if wanted.changes_from(earlier):
            return False
        if lost := self._superseded.written_over():
            cause = f"step {self.number} cannot be brought back, since {lost} has been written over"
            if not self._overwrites:
                raise JobFailed(f"{cause}: pass overwrite=True to do the step again")
            warn(cause)
            return False
        ask("expect", intent={"restore": True})
        try:
            self._superseded.bring_back(self._files.changed_from(self.number))
        finally:
            ask("expect", intent={"restore": False})
        return True

    def _result(self) -> Result | None:
        try:
            return Result(self.folder, state=self._state)
        except (FileNotFoundError, ValueError):
            return None

    def _compare(self, seconds: float) -> Findings:
        """For some seconds, another host's script may be writing a file above its `with` block."""
        found: list[Findings] = []

        def stands() -> bool:
            found.append(self._files.compare(self.number))
            return not found[-1].changed

        wait_for(stands, seconds) if seconds else stands()
        return found[-1]

    def _repair_of(self, saved: Result, findings: Findings) -> tuple[str | None, bool]:
        """The engine does a damaged step again, once two hosts ask for that."""
        is_last = not exists(self._following_state()[: -len(".state")])
        is_due = is_last and not exists(Path(self.folder).with_name("published") / LIST)
        is_small = sum(saved._sizes.values()) <= _CHECKED_BYTES
        if not findings.rewritten and (saved._has_been_read() or is_due and is_small):
            saved._look_for_damage()
        if not (saved._confirm_damage() or self._overwrites and saved._incomplete_file()):
            return saved._repair, False
        self._refuse_if_rewritten(findings)
        warn(f"{self.folder} is damaged, so that step is done again")
        return f"{saved._content} {digest([saved._list, saved._repair])}", True

    def _refuse_if_rewritten(self, findings: Findings) -> None:
        if findings.rewritten:
            raise JobFailed(
                f"{self.folder} is damaged, and is not done again, since a later step has "
                f"rewritten {findings.rewritten[0]}. Put such files back as they were, remove the "
                f"folders of this and all later steps from {os.path.dirname(self.folder)}, and run "
                "the script again"
            )

    def _refuse_if_moved_on(self) -> None:
        if path := self._files.moved_on(self.number) or self._compare(0).rewritten_input:
            raise JobFailed(
                f"step {self.number} has changed, but is not done again, since the job has gone on "
                f"to change {path}. Undo the edit, or remove {os.path.dirname(self.folder)} to "
                "begin again"
            )

    def _following_state(self) -> str:
        return os.path.join(os.path.dirname(self.folder), f"step-{self.number + 1}.state")
