"""A case for cases.py: a campaign that delivers, submitted as the README says to a real Slurm."""

from __future__ import annotations

import os
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

import needs
import processes
import sites
from deliveries import Watcher
from history_promises import comparable
from launch import wait_until
from project import JOINT_OPTIONS, Project, delivered, digests, run
from slurm import HOSTS, RIG

SCRIPT = Path(__file__).resolve().parent.parent / "examples/slurm/campaign.sbatch"
PATIENCE_SECONDS = 300


class Cluster:
    def __init__(self, trial: Any, rig: Path) -> None:
        self.trial, self.rig, self.hosts = trial, rig, list(HOSTS)
        self.log = trial.folder / "slurm.log"
        self.shim = trial.folder / "lane_reads.so"
        run("cc", "-shared", "-fPIC", "-o", self.shim, Path(__file__).with_name("lane_reads.c"))
        (trial.folder / "logstep").symlink_to(trial.binary)

    def submit(self, project: Project, hosts: str, *options: str) -> None:
        settings = [f"PATH={self.trial.folder}:/usr/bin", f"CHECK_JOB={self.trial.folder}"]
        settings += [f"LD_PRELOAD={self.shim}", "CHECK_READS=/dev/null"]
        settings += ["CHECK_READ_MS=400", "CHECK_SYNC_MS=50"]
        line = [*project.arguments(), *options, "--memory=64MiB", "--threads=1"]
        line += ["--suspect-after=2s", "--start-wait=10s"]
        submission = ["sbatch", f"--nodes={hosts}", f"--output={self.log}", SCRIPT]
        run("env", *settings, *submission, *line, cwd=project.root)

    def is_idle(self) -> bool:
        time.sleep(0.2)  # Spares the controller.
        return not sites.run("squeue", "--noheader")

    def tasks(self, host: str) -> list[int]:
        marks = f"CHECK_JOB={self.trial.folder}", f"SLURMD_NODENAME={host}"
        pids = set.intersection(*(set(processes.marked(mark)) for mark in marks))
        return sorted(filter(processes.is_logstep, pids))

    def strike(self) -> None:
        rng, host = self.trial.rng, self.trial.rng.choice(self.hosts)
        fault = rng.choice(
            ["SIGKILL", "SIGKILL", "SIGTERM", "SIGUSR1", "pause", "crash", "requeue"]
        )
        self.trial.faults += 1
        with open(self.log, "a") as log:
            print(f"({fault}, {host})", file=log)
        pids = self.tasks(host)
        if fault == "pause":
            processes.send(pids, signal.SIGSTOP)
            time.sleep(rng.choice([1, 3, 7]))
            processes.send(pids, signal.SIGCONT)
        elif fault == "requeue":
            for job in sites.run("squeue", "--noheader", "--format=%i").split():
                subprocess.run(["scontrol", "requeue", job], capture_output=True)
        elif fault != "crash":
            processes.send(pids, signal.Signals[fault])
        elif len(self.hosts) > 2:
            self.hosts.remove(host)
            sites.run(RIG, "crash", self.rig, host)

    def finish(self, project: Project, *options: str) -> None:
        """One submission, or two that share the cluster, must get to the end by itself."""
        rng, destination = self.trial.rng, project.root / project.destination
        seen: list[dict[str, Any]] = []
        watcher = Watcher(self.trial.binary, destination, lambda _, **folder: seen.append(folder))
        for hosts in rng.choice([["2-4"], ["2-4"], ["2", "1-2"]]):
            self.submit(project, hosts, *options)
        for _ in range(rng.randint(1, 4)):
            wait_until(lambda: any(map(self.tasks, self.hosts)) or self.is_idle(), 60)
            if not wait_until(self.is_idle, rng.uniform(0, 5)):
                self.strike()
        has_ended = wait_until(self.is_idle, PATIENCE_SECONDS)
        watcher.stop()
        said, answer = self.log.read_text()[-600:], project.serial_answer(self.trial.binary)
        assert has_ended, ("a hang", said)
        assert digests(project.root / project.output) == answer.files, ("no right output", said)
        assert delivered(destination) == answer.folders, ("wrong folders", said)
        old = [comparable(it) for it in seen if it["when"] == "before"]
        for folder in filter(lambda it: it["files"], seen):
            is_right = comparable(folder) in [*old, answer.folders[folder["sample"]]]
            assert is_right and not folder["flaw"], ("a wrong folder appeared", folder)
        run(self.trial.binary, "verify", project.root / project.output)


def campaign_under_slurm(trial: Any) -> None:
    """A batch, and then a larger one that reuses or replaces it, whatever befalls the hosts."""
    needs.require(needs.FOR_SLURM)
    project = Project(trial.rng, trial.binary, trial.folder)
    project.destination, project.joint_options = "delivered", set(JOINT_OPTIONS)
    rig = Path(f"/tmp/logstep-slurm-{trial.folder.name}")
    os.environ.update(SLURM_CONF=str(rig / "slurm.conf"), RIG_OWNER=str(os.getpid()))
    sites.run(RIG, "up", rig, len(HOSTS), trial.port)
    try:
        cluster = Cluster(trial, rig)
        cluster.finish(project)
        project.add_sample()
        project.swap_mates()
        project.write_sheet()
        if trial.rng.random() < 0.5:
            project.reused, project.output = ["delivered"], "out2"
        cluster.finish(project, "--overwrite")
    finally:
        sites.run(RIG, "down", rig)
