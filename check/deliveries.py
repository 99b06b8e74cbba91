"""Records what comes and goes in the destination of `call --deliver`. It judges nothing."""

from __future__ import annotations

import json
import subprocess
import threading
from pathlib import Path
from typing import Callable

from project import delivered_folders, digests


def flaw_of_manifest(folder: Path) -> str:
    """`--reuse` and `--overwrite` know only of the CRAM file that the manifest lists."""
    [entry] = json.loads((folder / "evidence/manifest.json").read_text())["samples"]
    is_right = bool(entry.get("cram")) == (folder / f"{folder.name}.cram").exists()
    return "" if is_right else "its manifest is wrong about the CRAM file"


class Watcher:
    """Looks at each folder as soon as it appears, as a site's own pipeline would.

    A `folder` event has all its files, or none once it is gone. Its `when` is "before", "during"
    or "after" the launch.
    """

    def __init__(self, program: Path, destination: Path, note: Callable[..., None]) -> None:
        self._program, self._destination, self._note = program, destination, note
        self._inodes: dict[Path, int] = {}
        self._look("before")
        self._is_over = threading.Event()
        self._thread = threading.Thread(target=self._watch, daemon=True)
        self._thread.start()

    def stop(self) -> None:
        self._is_over.set()
        self._thread.join()
        self._look("after")

    def _watch(self) -> None:
        while not self._is_over.wait(0.01):
            self._look("during")

    def _look(self, when: str) -> None:
        for folder in sorted({*delivered_folders(self._destination), *self._inodes}):
            try:
                inode = folder.stat().st_ino
                if when != "during" or self._inodes.get(folder) != inode:
                    self._read(folder, inode, when)
            except FileNotFoundError:
                if self._inodes.pop(folder, None):
                    self._note("folder", when=when, sample=folder.name, inode=0, files={}, flaw="")

    def _read(self, folder: Path, inode: int, when: str) -> None:
        files, flaw = digests(folder, without=()), ""
        if when != "before":
            done = subprocess.run([self._program, "verify", folder], capture_output=True, text=True)
            flaw = f"status {done.returncode}: {done.stdout}{done.stderr}" * bool(done.returncode)
            flaw = flaw or flaw_of_manifest(folder)
        # If it was replaced meanwhile, that was a mixture of two folders.
        if folder.stat().st_ino == inode:
            self._inodes[folder] = inode
            self._note("folder", when=when, sample=folder.name, inode=inode, files=files, flaw=flaw)
