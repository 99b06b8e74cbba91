"""A running job's node processes, seen and handled from outside."""

import os
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from . import tools

GONE = FileNotFoundError, ProcessLookupError


def run_watched(watches, *command):
    """Runs a logstep command. Until it ends, a thread for each watch calls it with the nodes' ids."""

    def keep(watch):
        while host.returncode is None:
            watch(children(host.pid))

    with tempfile.TemporaryFile("w+") as errors:
        host = subprocess.Popen(list(map(str, command)), stderr=errors)
        with ThreadPoolExecutor(len(watches)) as pool, host:
            watching = pool.map(keep, watches)
        list(watching)
        errors.seek(0)
        tools.check(host.returncode == 0, f"logstep exited {host.returncode}\n{errors.read()}")


def children(pid):
    found = []
    with suppress(*GONE):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            found += map(int, (thread / "children").read_text().split())
    return sorted(found)


def cpu_seconds(pid):
    after_name = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    user, system = map(int, after_name[11:13])
    return (user + system) / os.sysconf("SC_CLK_TCK")


class MemoryWatch:
    """The most memory that any node held, as /proc has it."""

    def __init__(self):
        self.private_bytes = 0
        # The kernel's own high-water mark misses no peak, but counts shared pages too.
        self.resident_bytes = 0

    def __call__(self, nodes):
        for node in nodes:
            with suppress(*GONE, KeyError):
                lines = Path(f"/proc/{node}/status").read_text().splitlines()
                status = {words[0]: words[1:] for words in map(str.split, lines)}
                self.private_bytes = max(self.private_bytes, 1024 * int(status["RssAnon:"][0]))
                self.resident_bytes = max(self.resident_bytes, 1024 * int(status["VmHWM:"][0]))
        time.sleep(0.02)


class Brake:
    """Holds one node to a tenth of its speed, by stopping it for 90 ms in every 100."""

    def __init__(self, number):
        self.number, self.victim, self.stops = number, None, 0

    def __call__(self, nodes):
        if self.victim is None and len(nodes) > self.number:
            self.victim = nodes[self.number]
        if self.victim in nodes:
            with suppress(*GONE):
                os.kill(self.victim, signal.SIGSTOP)
                try:
                    time.sleep(0.09)
                finally:
                    os.kill(self.victim, signal.SIGCONT)
                self.stops += 1
        time.sleep(0.01)


class Cgroups:
    """A memory cgroup for each node, inside our own. The kernel kills a node that outgrows it."""

    def __init__(self, parent, limit_file, limit_bytes):
        self.parent, self.limit_file, self.limit_bytes = parent, limit_file, limit_bytes
        self.groups = {}

    @classmethod
    @contextmanager
    def limited_to(cls, limit_bytes):
        """Yields a watch that confines the nodes, or None where we may not make such cgroups."""
        cgroups = cls(*_own_memory_cgroup(), limit_bytes)
        try:
            try:
                cgroups._make("trial")
            except OSError:
                yield None
            else:
                yield cgroups
        finally:
            for group in cgroups.groups.values():
                group.rmdir()

    def __call__(self, nodes):
        for node in set(nodes) - self.groups.keys():
            with suppress(*GONE):
                (self._make(node) / "cgroup.procs").write_text(str(node))
        time.sleep(0.005)

    def _make(self, name):
        group = self.parent / f"logstep-bench-{os.getpid()}-{name}"
        group.mkdir()
        self.groups[name] = group
        (group / self.limit_file).write_text(str(self.limit_bytes))
        return group


def _own_memory_cgroup():
    lines = Path("/proc/self/cgroup").read_text().splitlines()
    paths = dict(line.split(":", 2)[1:] for line in lines)
    if "memory" in paths:
        return Path(f"/sys/fs/cgroup/memory{paths['memory']}"), "memory.limit_in_bytes"
    return Path(f"/sys/fs/cgroup{paths['']}"), "memory.max"
