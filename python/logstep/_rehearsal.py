"""Goes through a script up to its `import logstep`, in a child that the watcher sees.

That shows whether the script has read anything before it was watched. The child is ended before the
user's code does anything that would then be done twice. It runs this file as a program, and so
imports nothing of logstep.
"""

from __future__ import annotations

import os
import runpy
import sys
from types import FrameType
from typing import Any

# The child's status once it has come to the import.
ARRIVED = 77
_EFFECTS = (
    *("os.ch", "os.exec", "os.fork", "os.kill", "os.link", "os.mkdir", "os.posix_spawn"),
    *("os.remove", "os.rename", "os.rmdir", "os.setxattr", "os.symlink", "os.system"),
    *("os.truncate", "os.utime", "socket.bind", "socket.connect", "socket.send"),
    *("sqlite3.connect", "subprocess.", "syslog.", "builtins.input"),
)


def main(own_files: list[str], module: str, arguments: list[str]) -> None:
    """The script is a `module` if it was started with `-m`."""

    def hear(event: str, values: tuple[Any, ...]) -> None:
        if event == "exec" and getattr(values[0], "co_filename", "") == package:
            os._exit(ARRIVED)
        writes = event == "open" and values[2] & (os.O_ACCMODE | os.O_CREAT)
        has_effect = writes or event.startswith(_EFFECTS) and event != "os.chdir"
        # Installed packages may do as they like while they are imported.
        if has_effect and _running_module(sys._getframe()) in own_files:
            os._exit(1)

    package = os.path.join(os.path.dirname(__file__), "__init__.py")
    sys.path[0] = os.getcwd() if module else os.path.dirname(os.path.realpath(own_files[0]))
    sys.argv = arguments
    sys.addaudithook(hear)
    if module:
        runpy.run_module(module, run_name="__main__", alter_sys=True)
    else:
        runpy.run_path(own_files[0], run_name="__main__")


def _running_module(frame: FrameType) -> str:
    while frame.f_code.co_name != "<module>" and frame.f_back:
        frame = frame.f_back
    return str(frame.f_globals.get("__file__"))


if __name__ == "__main__":
    main(sys.argv[1].split("\n"), sys.argv[2], sys.argv[3:])
