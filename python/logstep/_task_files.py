"""The folders in which a worker's call may write."""

from __future__ import annotations

import gc
import os
import sys
import tempfile
from pathlib import Path
from typing import Any

from ._errors import JobFailed
from ._open_files import by_descriptor

# The audit events by which Python starts a process, which may then use `$LOGSTEP_OUT`.
_STARTS = frozenset({"os.fork", "os.forkpty", "os.posix_spawn", "os.system", "subprocess.Popen"})
# As `OF_POOLS` in worker.rs.
_OF_POOLS = "pymp-", "joblib_"


class _Call:
    """Of a worker. It runs the user's function for some items, which are tasks or keys.

    Which keys share a call depends on the cluster, so no item may see or replace another's files.
    The last of `folders` is the present item's, and passes on to the next unless it may have been
    used. The first is the call's own, and holds the others.
    """

    folders: list[Path] = []  # noqa: RUF012
    may_be_used = False
    has_asked = False


class _Scratch:
    """A worker's `$TMPDIR`. Once an item has left files there, the next gets a folder within it.

    To look would cost a small item many times its work, so that waits until the path may be known.
    """

    root = ""
    present = ""
    may_be_known = False
    has_had_item = False
    renewals = 0


def out() -> Path:
    """Within `map`, `combine` or `reduce`: the folder in which this call leaves its files.

    It starts empty. If the call succeeds, its files appear in the step's `Result.files` under the
    same names, and those of the last step in the output's folder `files`. No two calls may use one
    name. The folder itself is gone by then, so yield names, and not its paths.
    """
    if not _Call.folders:
        # A process that the function has started anew has only the variable.
        if folder := os.environ.get("LOGSTEP_OUT"):
            return Path(folder)
        raise RuntimeError("logstep.out() is for the functions of a step, and not for the script")
    _Call.may_be_used = _Call.has_asked = True
    return _Call.folders[-1]


def _hear(event: str, _: object) -> None:
    if event in _STARTS:
        _Call.may_be_used = _Scratch.may_be_known = True


def _hear_of_variables() -> None:
    """Python has no event for the reading of one, but it decodes each value that is read."""
    decode = os.environ.decodevalue

    def decode_and_note(value: Any) -> str:
        text = decode(value)
        _Call.may_be_used |= text == str(_Call.folders[-1])
        _Scratch.may_be_known |= text == _Scratch.present
        return text

    os.environ.decodevalue = decode_and_note


def begin_call(folder: str, temporary: str) -> None:
    if not _Call.folders:
        sys.addaudithook(_hear)
        _hear_of_variables()
    _Call.folders, _Call.may_be_used, _Call.has_asked = [Path(folder)], False, False
    os.environ["LOGSTEP_OUT"] = folder
    if _Scratch.root != temporary:
        _Scratch.root = temporary
        # The script's own would be removed under the worker's feet.
        if process := sys.modules.get("multiprocessing.process"):
            process.current_process()._config.pop("tempdir", None)
    if _Scratch.present != temporary or os.environb.get(b"TMPDIR") != os.fsencode(temporary):
        _use_scratch(temporary)
    _Scratch.has_had_item = False


def _use_scratch(folder: str) -> None:
    os.environ["TMPDIR"], tempfile.tempdir, _Scratch.present = folder, None, folder


def begin_item() -> None:
    if _Scratch.may_be_known and _Scratch.has_had_item and _has_left_scratch_files():
        _Scratch.renewals += 1
        os.mkdir(fresh := f"{_Scratch.root}/.{_Scratch.renewals}")
        _use_scratch(fresh)
    _Scratch.has_had_item = True
    if _Call.may_be_used:
        (own := _Call.folders[0] / f".logstep-item-{len(_Call.folders)}").mkdir(parents=True)
        _Call.folders.append(own)
        _Call.may_be_used, os.environ["LOGSTEP_OUT"] = False, str(own)


def folder_in_use() -> Path | None:
    """The call's own, unless nothing can have used it."""
    return _Call.folders[0] if _Call.may_be_used or len(_Call.folders) > 1 else None


def _has_left_scratch_files() -> bool:
    return any(not it.startswith(_OF_POOLS) for it in os.listdir(_Scratch.present))


def end_call() -> None:
    """Once all its work has ended. Moves its items' files together."""
    first, *others = _Call.folders
    if not (others or _Call.has_asked):
        return
    if _open_below(first) and (gc.collect(), name := _open_below(first))[1]:
        raise JobFailed(
            f"a function leaves {name} open in logstep.out(), so it may be incomplete: close it "
            "before the function returns"
        )
    for folder in others:
        _repoint_links(folder, folder, first)
        _merge(folder, first, "")


def _open_below(folder: Path) -> str | None:
    """The name of a file that this process has open or mapped."""
    start = os.path.join(os.path.realpath(folder), "")
    mapped = Path("/proc/self/maps").read_text(errors="replace").splitlines()
    paths = [*(it.split(None, 5)[-1] for it in mapped), *by_descriptor().values()]
    found = (it for it in paths if it.startswith(start) and not it.endswith(" (deleted)"))
    return next((os.path.basename(it) for it in found), None)


def _repoint_links(within: Path, old: Path, new: Path) -> None:
    """Has the links that name a file of the `old` folder in full follow it to the `new` one."""
    for entry in list(os.scandir(within)) if within.is_dir() else ():
        if entry.is_symlink():
            target = Path(os.readlink(entry))
            if target.is_absolute() and old.name in target.parts:
                os.remove(entry)
                os.symlink(new.joinpath(*target.parts[target.parts.index(old.name) + 1 :]), entry)
        elif entry.is_dir():
            _repoint_links(Path(entry), old, new)


def _merge(source: Path, target: Path, prefix: str) -> None:
    for name in os.listdir(source) if source.is_dir() else ():
        if not os.path.lexists(target / name):
            os.rename(source / name, target / name)
        elif (source / name).is_dir() and (target / name).is_dir():
            _merge(source / name, target / name, f"{prefix}{name}/")
        else:
            raise JobFailed(
                f"two calls have both made {prefix}{name} in logstep.out(): put the task or the "
                "key in the name"
            )
