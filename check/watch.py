"""Polls what a user can see of a job: its status, its output, and its processes."""

import json
import subprocess
import threading
import time
import zlib

import processes


class Watch:
    def __init__(self, job):
        self._job = job
        self._stop = threading.Event()
        self._peak_mib = 0
        self._written = set()
        polls = (self.status, 0.3), (self.output, 0.02), (self._processes, 0.1)
        self._threads = [threading.Thread(target=self._poll, args=p, daemon=True) for p in polls]
        for thread in self._threads:
            thread.start()

    def _poll(self, look, seconds):
        while not self._stop.wait(seconds * self._job.workload.slowness):
            if look() == "seen":
                self._stop.wait(1)

    def status(self):
        job = self._job
        with job.storage_lock:
            asked = time.time()
            line = [job.binary, "status", job.state, "--json"]
            result = subprocess.run(line, capture_output=True, text=True)
            if result.returncode == 0:
                job.record.add("status", asked=asked, reply=json.loads(result.stdout))
            else:
                job.record.add("no status", asked=asked, text=result.stderr)

    def output(self):
        job = self._job
        with job.storage_lock:
            identity = job.output_identity()
            if identity is None:
                if any(event["kind"] == "output" for event in job.record.events):
                    job.record.add("output", digest="gone", files={})
                return None
            try:
                files = {path.name: path.stat().st_size for path in job.output.iterdir()}
                digest = job.workload.read(job.output)
            except (OSError, EOFError, zlib.error) as error:
                files, digest = {}, f"unreadable: {error}"
            if identity not in job.old_outputs:
                job.record.add("output", files=files, digest=digest)
            elif identity == job.output_identity():  # Or else it was renamed aside during the look.
                job.record.add("old output", digest=digest)
            return "seen"

    def _processes(self):
        for command in self._job.running():
            nodes = processes.nodes(command.pid)
            mib = max(map(processes.private_mib, nodes), default=0)
            if mib > self._peak_mib:
                self._peak_mib = mib
                self._job.record.add("memory", command=command.number, mib=mib)
            for pid in filter(processes.is_logstep, [command.pid, *nodes]):
                self._written |= processes.files_being_written(pid)

    def finish(self):
        """Takes a last look at everything."""
        self._stop.set()
        for thread in self._threads:
            thread.join()
        self.status()
        self.output()
        job = self._job
        verify = subprocess.run([job.binary, "verify", job.output], capture_output=True, text=True)
        job.record.add("verify", status=verify.returncode, said=verify.stdout + verify.stderr)
        folders = {job.home, job.site.shared, job.output.parent, job.state.parent}
        found = {path for folder in folders for path in folder.iterdir()} - folders
        written = self._written | set(map(str, found))
        state = [str(p.relative_to(job.state)) for p in job.state.rglob("*") if p.is_file()]
        report = json.loads(processes.read(job.state / "report.json") or "{}")
        job.record.add("files", written=sorted(written), state=state, report=list(report))
