"""One launch of a campaign on hosts of this machine, and the faults that strike it."""

from __future__ import annotations

import errno
import os
import re
import signal
import subprocess
import threading
import time
from pathlib import Path
from typing import Callable

import processes
from project import RUNNING_CHORES, Project, delivered, digests
from record import Record
from storage_errors import StorageErrors
from venues import Loopback

PATIENCE_SECONDS = 150
SAVE_INTERVALS = ["100ms", "500ms", "2s", "60s", "auto", "auto", "auto"]
STOP_SIGNALS = ["INT", "USR1", "USR2", "XCPU"]


def wait_until(condition: Callable[[], object], seconds: float) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.02)
    return True


class Command:
    """`logstep` on one host."""

    def __init__(self, launch: Launch, host: int, line: list[str]) -> None:
        self.host, self.line, self.is_running = host, line, True
        self.number = len(launch.commands)
        launch.note("command", command=self.number, host=host, line=line)
        self._process = subprocess.Popen(
            line,
            cwd=launch.project.root,
            env=launch.environment | launch.errors.environment(host, [launch.shim]),
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            start_new_session=True,
        )
        self.pid = self._process.pid
        threading.Thread(target=self._attend, args=[launch], daemon=True).start()

    def _listen(self, launch: Launch) -> None:
        for line in self._process.stderr or []:
            text = line.decode(errors="replace").rstrip()
            launch.note("stderr", command=self.number, text=text)
            launch.said.append(text)

    def _attend(self, launch: Launch) -> None:
        listener = threading.Thread(target=self._listen, args=[launch], daemon=True)
        listener.start()
        status = self._process.wait()
        output = digests(launch.output) if status == 0 else None
        folders = delivered(launch.destination) if status == 0 else None
        listener.join(2)
        launch.note("exit", command=self.number, status=status, output=output, folders=folders)
        launch.statuses.append(status)
        self.is_running = False


class Launch:
    def __init__(
        self,
        number: int,
        project: Project,
        record: Record,
        line: list[str],
        shim: Path,
        venue: Loopback,
        save_every: str = "",
    ) -> None:
        self.number, self.project, self._record, self._line = number, project, record, line
        self.rng = rng = project.rng
        self.output = project.root / project.output
        self.destination = project.root / project.destination if project.destination else None
        self.commands: list[Command] = []
        self.said: list[str] = []
        self.statuses: list[int] = []
        self.hidden: dict[int, Path] = {}  # A folder that a host sees as a bare mount point.
        self.reads = shim.with_name(f"reads-{number}")
        self.reads.touch()
        self.venue, self.host_count = venue, rng.choice(venue.host_counts)
        self.shim, self.errors = shim, StorageErrors(shim.parent)
        self.environment = {**os.environ, "CHECK_READS": str(self.reads)}
        self.environment["CHECK_READ_MS"] = str(rng.choice([30, 100, 250]))
        self.environment["CHECK_SYNC_MS"] = str(rng.choice([0, 20, 100]))
        self._common = ["--memory", rng.choice(["32MiB", "64MiB"])]
        self._common += ["--start-wait", f"{4 * venue.slowness}s"]
        self._common += ["--suspect-after", f"{2 * venue.slowness}s"]
        self._common += ["--radix", rng.choice(["auto", "2", "direct"])]
        self._common += ["--save-every", save_every or rng.choice(SAVE_INTERVALS)]

    def note(self, kind: str, **facts: object) -> None:
        self._record.add(kind, launch=self.number, **facts)

    def start(self, host: int, network: int = 0) -> None:
        hosts = ",".join(self.venue.address(network, index) for index in range(self.host_count))
        line = [*self._line, *self._common, "--hosts", hosts, "--host-index", str(host)]
        line += ["--nodes", str(self.rng.randint(1, 2)), "--threads", self.rng.choice("1123")]
        if host in self.hidden:
            script = 'mount -t tmpfs none "$0" && exec "$@"'
            line = ["unshare", "--mount", "sh", "-c", script, str(self.hidden[host]), *line]
        line = self.venue.prefix(host, self.project.root) + line
        self.commands.append(Command(self, host + 100 * network, line))

    def running(self) -> list[Command]:
        return [command for command in self.commands if command.is_running]

    def has_said(self, pattern: str) -> bool:
        return any(re.search(pattern, text) for text in self.said)

    def share_saved(self) -> float:
        claims = (re.search(r"saved phase \d+: (\d+) of (\d+)", text) for text in self.said)
        return max((int(it[1]) / max(1, int(it[2])) for it in claims if it), default=0)

    def send(self, command: Command, name: str, pids: list[int] | None = None) -> None:
        pids = [command.pid] if pids is None else pids
        self.note("signal", command=command.number, name=name, whole=command.pid in pids)
        processes.send(pids, signal.Signals["SIG" + name])

    def victim(self) -> Command:
        running = self.running() or self.commands
        return self.rng.choice([min(running, key=lambda it: it.host), self.rng.choice(running)])

    def await_end(self) -> None:
        if not wait_until(lambda: not self.running(), PATIENCE_SECONDS * self.venue.slowness):
            self.note("hang", commands=[command.number for command in self.running()])
        self.kill_all()

    # Faults after which the job must go on.

    def _restart(self, command: Command) -> None:
        if self.rng.random() < 0.8 or len(self.running()) < 2:
            if wait_until(lambda: not command.is_running, 20):
                time.sleep(self.rng.choice([0, 0.3, 2]))
                self.start(command.host % 100, command.host // 100)

    def kill_host(self) -> None:
        command = self.victim()
        self.send(command, "KILL", processes.family(command.pid))
        self._restart(command)

    def terminate_host(self) -> None:
        command = self.victim()
        self.send(command, "TERM", self.rng.choice([None, processes.family(command.pid)]))
        self._restart(command)

    def kill_node(self) -> None:
        command = self.victim()
        self.send(command, "KILL", processes.nodes(command.pid)[:1])

    def pause_host(self) -> None:
        command = self.victim()
        family = processes.family(command.pid)
        self.send(command, "STOP", family)
        time.sleep(self.rng.choice([0.5, 2.5, 4]) * self.venue.slowness)
        self.send(command, "CONT", family)

    def cut_host(self) -> None:
        network, index = divmod(self.victim().host, 100)
        self.venue.cut(network, index, self.rng.choice([0.5, 2.5, 4]) * self.venue.slowness)

    def _fail_calls(self, hosts: set[int], number: int, calls: str) -> None:
        place = self.rng.choice(["/project", "/project", ".state"])
        self.note("bad storage", hosts=sorted(hosts), number=number, calls=calls, place=place)
        for host in hosts:
            self.errors.order(host, f"{number} {calls} {place}")
        time.sleep(self.rng.choice([0.2, 1, 4]))
        for host in hosts:
            self.errors.order(host, "")

    def fail_storage(self) -> None:
        """Some of one host's calls fail, or hang."""
        calls = self.rng.choice(["OLSRWFN", "LS", "OR", "R", "WFN", "W", "F", "N"])
        self._fail_calls({self.victim().host}, self.rng.choice([errno.EIO, errno.ESTALE, 0]), calls)

    def fill_disk(self) -> None:
        hosts = {command.host for command in self.commands}
        self._fail_calls(hosts, errno.ENOSPC, self.rng.choice(["W", "F"]))

    def join_late(self) -> None:
        """A listed host that is not running, or else the first of another allocation."""
        present = {command.host for command in self.running()}
        absent = [host for host in range(self.host_count) if host not in present]
        if absent:
            self.start(absent[0])
        elif self.venue.networks > 1 and all(command.host < 100 for command in self.commands):
            for host in range(self.host_count):
                self.start(host, network=1)

    def do_chore(self) -> None:
        chore = self.rng.choice(RUNNING_CHORES)
        self.note("chore", name=chore.__name__)
        chore(self.project)

    # Ways to end a launch early.

    def kill_all(self) -> None:
        families = [(command, processes.family(command.pid)) for command in self.running()]
        for command, family in families:
            self.send(command, "KILL", family)
        processes.send([-command.pid for command in self.commands], signal.SIGKILL)
        wait_until(lambda: not self.running(), 30)

    def stop(self) -> None:
        """One signal to one host. Those that had not joined by then get their own."""
        name = self.rng.choice(STOP_SIGNALS)
        self.send(self.victim(), name)
        if not wait_until(lambda: not self.running(), 10):
            for command in self.running():
                self.send(command, name)

    def leave_one_by_one(self) -> None:
        for command in self.running():
            self.send(command, "TERM")
            time.sleep(self.rng.choice([0, 0, 0.5, 2]))


FAULTS = [Launch.kill_host, Launch.terminate_host, Launch.pause_host, Launch.do_chore] * 2
FAULTS += [Launch.kill_node, Launch.join_late, Launch.cut_host]
FAULTS += [Launch.fail_storage, Launch.fail_storage, Launch.fill_disk]
ENDINGS = [Launch.kill_all, Launch.kill_all, Launch.stop, Launch.leave_one_by_one]
