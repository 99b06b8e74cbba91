"""One job as its user runs it: commands started on hosts, and all that they print and return."""

import os
import re
import signal
import subprocess
import threading
import time

import processes
from storage_errors import StorageErrors

HOST_COUNTS = [1, 2, 3, 3, 4, 4]
PORTS_A_LAUNCH = 5
PATIENCE_SECONDS = 120
# In the emulated guest of `nfs.sh`, quicker polls would take a core.
POLL_SECONDS = 0.1 if "NFS_VERSION" in os.environ else 0.005


def wait_until(condition, seconds):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(POLL_SECONDS)
    return True


def identity(folder):
    """What tells one output from another under any name, or None if the folder is not there."""
    try:
        handle = os.open(folder, os.O_DIRECTORY)
    except OSError:
        return None
    try:
        return os.fstat(handle).st_ino, processes.read(f"/proc/self/fd/{handle}/checksums.tsv")
    except OSError:
        return None
    finally:
        os.close(handle)


class Command:
    """`logstep` on one host."""

    def __init__(self, job, host, arguments):
        self.number, self.host, self.arguments = len(job.commands), host, arguments
        self._record = job.record
        line = list(
            map(str, [*job.site.prefix(host), *job.workload.program(job.binary), *arguments])
        )
        environment = {**os.environ, "LC_ALL": "C", "LOGSTEP_CHECK_COMMAND": str(self.number)}
        environment.update(CHECK_JOB=str(job.folder), HOME=str(job.home), TMPDIR=str(job.home))
        faults = job.storage_errors.environment(host, job.workload.libraries)
        environment.update(faults)
        if arguments[0] == "stream":
            line += [f"--host-var={name}" for name in faults]
        self._record.add("command", command=self.number, host=host, line=line)
        tether, inherited = os.pipe()
        self._process = subprocess.Popen(
            line,
            cwd=job.home,
            env=environment,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            start_new_session=True,
            pass_fds=[inherited],
        )
        os.close(inherited)
        self.pid, self.running = self._process.pid, True
        threading.Thread(target=self._listen, daemon=True).start()
        threading.Thread(target=self._wait, args=[job], daemon=True).start()
        threading.Thread(target=self._outlive, args=[tether], daemon=True).start()

    def _listen(self):
        for line in self._process.stderr:
            text = line.decode(errors="replace").rstrip()
            self._record.add("stderr", command=self.number, text=text)

    def _outlive(self, tether):
        """The pipe ends with the last process that inherited it, which no search can time."""
        with open(tether, "rb") as pipe:
            pipe.read()
        self._record.add("last process", command=self.number)

    def _wait(self, job):
        status = self._process.wait()
        ended = time.time()
        there = job.is_seen_by(self.host) if status == 0 else status in (-2, -15) and job.is_done()
        self._record.add("exit", t=ended, command=self.number, status=status, output=there)
        self.running = False


class Job:
    def __init__(self, rng, binary, folder, site, workload, record, port, host_counts, apart):
        self.rng, self.binary, self.folder, self.port = rng, binary, folder, port
        self.site, self.workload, self.record = site, workload, record
        self.is_apart = apart  # Then a host can lack the output's folder, or the state's, alone.
        self.output, self.state = site.shared / "out", site.shared / "out.state"
        if self.is_apart:
            self.output, self.state = site.shared / "results/out", site.shared / "states/out.state"
        for path in self.output, self.state:
            path.parent.mkdir(exist_ok=True)
        self.storage_errors = StorageErrors(folder)
        self.home = folder / "home"
        self.home.mkdir(exist_ok=True)
        self.commands = []
        self.hosts, self.host_counts = {}, host_counts
        self.unmounted = set()  # The hosts whose own view of storage is spoilt just now.
        # A sealed output that a kill left in the state folder is published before it is replaced.
        lists = site.shared.rglob("checksums.tsv")
        self.old_outputs = {identity(path.parent) for path in lists}
        self.suspect_seconds, self.patience = None, PATIENCE_SECONDS * workload.slowness
        self.storage_lock = threading.Lock()

    def launch(self, beside=False, least=1):
        """Starts the job on a new shape of cluster; `beside` a running one, on other ports."""
        rng = self.rng
        count = max(least, rng.choice(self.host_counts))
        common = [*self.same_job(self.workload.arguments), "--output", self.output]
        common += ["--state", self.state] * self.is_apart
        common += ["--hosts", ",".join(self.site.addresses[:count])]
        common += ["--port", self.port + beside * PORTS_A_LAUNCH]
        common += ["--memory", f"{self.workload.memory_mib}MiB", "--threads", rng.choice([1, 2])]
        common += ["--radix", rng.choice(["auto", "2", "3", "direct"])]
        common += ["--save-every", rng.choice(["100ms", "500ms", "2s", "60s"])]
        self.suspect_seconds = rng.choice([1, 2])
        common += ["--suspect-after", f"{self.suspect_seconds}s", "--start-wait", "5s"]
        started = {
            host: self.start(host, [*common, "--host-index", host, "--nodes", rng.randint(1, 3)])
            for host in rng.sample(range(count), count)
        }
        if not beside:
            self.hosts = started

    def same_job(self, arguments):
        """Drops --overwrite if it would run a finished job of the user's code again."""
        words = list(arguments)
        if words[0] != "call" and "--overwrite" in words and self.is_done():
            at = words.index("--overwrite")
            del words[at : at + (1 if words[0] == "stream" else 2)]  # A script's has a value.
        return words

    def start(self, host, arguments):
        self.commands.append(Command(self, host, arguments))
        return self.commands[-1]

    def output_identity(self):
        return identity(self.output)

    def is_done(self):
        """Whether there is an output, other than one that the job is to replace."""
        return self.output_identity() not in (None, *self.old_outputs)

    def is_seen_by(self, host):
        """Whether the new output is there, also on that host's own mount unless that is spoilt."""
        was_spoilt, there = host in self.unmounted, self.output_identity()
        if there in (None, *self.old_outputs):
            return False
        line = [*self.site.prefix(host), "cat", self.output / "checksums.tsv"]
        seen = subprocess.run(list(map(str, line)), capture_output=True).stdout
        return seen == there[1] or was_spoilt or host in self.unmounted

    def has_said(self, pattern, since):
        return any(re.search(pattern, e.get("text", "")) for e in self.record.events[since:])

    def running(self):
        return [command for command in self.commands if command.running]

    def processes(self):
        return processes.marked(f"CHECK_JOB={self.folder}")

    def is_gone(self):
        """Whether every process has ended. On a crowded machine one look takes seconds."""
        if pids := self.processes():
            self.record.add("lingering", pids=pids)
        return not pids

    def kill_all(self):
        running = self.running()
        self.record.add("signal", name="KILL", commands=[command.number for command in running])
        processes.send([-command.pid for command in running], signal.SIGKILL)
        while pids := self.processes():
            processes.send(pids, signal.SIGKILL)
        wait_until(lambda: not self.running(), 60)

    def await_end(self, seconds):
        """Waits for every command, and records those that hang and whatever outlives them."""
        if not wait_until(lambda: not self.running(), seconds):
            numbers = [command.number for command in self.running()]
            self.record.add("hang", commands=numbers, seconds=seconds)
        elif not wait_until(self.is_gone, 10):
            lines = [str(processes.read(f"/proc/{pid}/cmdline")) for pid in self.processes()]
            self.record.add("leftover", processes=lines)
        self.kill_all()
        self.record.add("idle")
