"""How many files a running job keeps, and where."""

import os
import threading
from pathlib import Path


class FolderWatch(threading.Thread):
    """Counts the entries of each folder below `root`, every other second."""

    def __init__(self, root: Path) -> None:
        super().__init__(daemon=True)
        self.root, self.done = root, threading.Event()
        self.fullest, self.most_files = (0, ""), 0
        self.start()

    def run(self) -> None:
        is_last = False
        while not is_last:
            is_last, all_files = self.done.wait(2), 0
            for path, folders, files in os.walk(self.root):
                entry = len(folders) + len(files), os.path.relpath(path, self.root)
                self.fullest, all_files = max(self.fullest, entry), all_files + len(files)
            self.most_files = max(self.most_files, all_files)

    def finish(self) -> dict[str, int | str]:
        self.done.set()
        self.join()
        entries, folder = self.fullest
        return {"most_files": self.most_files, "most_entries": entries, "fullest_folder": folder}
