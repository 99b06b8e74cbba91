"""Errors from storage on one host, by way of the library `storage_errors.c`."""

import subprocess
from pathlib import Path

ORDER_BYTES = 1024


class StorageErrors:
    def __init__(self, folder):
        self._folder, self._library = folder, folder / "storage-errors.so"
        if not self._library.exists():
            source = Path(__file__).with_suffix(".c")
            subprocess.run(["cc", "-shared", "-fPIC", source, "-o", self._library], check=True)

    def _orders(self, host):
        path = self._folder / f"errors-{host}"
        if not path.exists():
            path.write_bytes(bytes(ORDER_BYTES))
        return path

    def environment(self, host, other_libraries):
        libraries = ":".join(map(str, [self._library, *other_libraries]))
        return {"LD_PRELOAD": libraries, "CHECK_ERRORS": str(self._orders(host))}

    def order(self, host, text):
        """In place, since the host's processes have the file mapped."""
        with open(self._orders(host), "r+b") as file:
            file.write(text.encode().ljust(ORDER_BYTES, b"\0"))
