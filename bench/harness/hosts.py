"""The hosts of one job, each on cores of its own, to be killed, paused and started again."""

import os
import signal
import subprocess
import threading
import time
from contextlib import suppress

from . import tools


class Hosts:
    """A context manager. `commands` has each host's command line, and `cores` its list of cores."""

    def __init__(self, commands, cores, folder):
        self.commands, self.cores, self.folder = commands, cores, folder
        self.running = {}
        # When each line came, from which host, and its text.
        self.lines = []

    def __enter__(self):
        for index in range(len(self.commands)):
            self.start(index)
        return self

    def __exit__(self, *_):
        for index in list(self.running):
            self.kill(index)
        text = (
            f"{at - self.lines[0][0]:7.2f} host {host}: {line}" for at, host, line in self.lines
        )
        (self.folder / "hosts.log").write_text("".join(text))

    def start(self, index):
        pinned = ["taskset", "--cpu-list", ",".join(map(str, self.cores[index]))]
        self.running[index] = host = subprocess.Popen(
            ["setpriv", "--pdeathsig=KILL", *pinned, *map(str, self.commands[index])],
            cwd=self.folder,
            stdin=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
            process_group=0,
        )
        threading.Thread(target=self._listen, args=(index, host.stderr), daemon=True).start()

    def signal(self, index, number):
        """Signals the command and all that it has started."""
        with suppress(ProcessLookupError):
            os.killpg(self.running[index].pid, number)

    def kill(self, index):
        self.signal(index, signal.SIGKILL)
        self.running.pop(index).wait()

    def said(self, pattern):
        """The time, the host and the match of every line so far that has this compiled pattern."""
        found = ((at, host, pattern.search(line)) for at, host, line in self.lines.copy())
        return [line for line in found if line[2]]

    def wait_until(self, what, happened, seconds=120):
        deadline = time.monotonic() + seconds
        while not (result := happened()):
            self._check(time.monotonic() < deadline, f"waited {seconds} s in vain until {what}")
            time.sleep(0.05)
        return result

    def has_ended(self):
        """Whether any host has exited."""
        return any(host.poll() is not None for host in self.running.values())

    def finish(self):
        """Every host that runs must exit with 0."""
        for index, host in list(self.running.items()):
            self.wait_until(f"host {index} exits", lambda host=host: host.poll() is not None)
            self._check(host.returncode == 0, f"host {index} exited {host.returncode}")
            del self.running[index]

    def _listen(self, index, stderr):
        with stderr:
            for line in stderr:
                self.lines.append((time.monotonic(), index, line))

    def _check(self, condition, failure):
        tools.check(condition, f"{failure}; see {self.folder / 'hosts.log'}")
