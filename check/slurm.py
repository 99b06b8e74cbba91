"""A case for cases.py: the steps of `python_job.py` under a real Slurm, whose hosts fail."""

import os
import re
import signal
import subprocess
import time
from pathlib import Path

import needs
import processes
import python_job
import sites
from job import PATIENCE_SECONDS, wait_until
from workloads import Python

RIG = sites.RIG.with_name("slurm.sh")
HOSTS = ["h1", "h2", "h3", "h4"]
SRUN = ["srun", "--label", "--no-kill", "--kill-on-bad-exit=0", "--wait=0"]
# srun merges its tasks' statuses, so each notes its own, and whether the output was there then.
TASK = """trap : TERM INT USR1; "$@"; status=$?
echo "$SLURMD_NODENAME $status $(test -d out && echo there)" >>"exits-$LOGSTEP_CHECK_COMMAND" """


class Launch:
    """One `srun`, and what has been done to it."""

    def __init__(self, trial, workload, hosts):
        rng, self.trial = trial.rng, trial
        trial.launches += 1
        self.number = trial.launches
        self.hosts = sorted(rng.sample(hosts, rng.randint(min(2, len(hosts)), len(hosts))))
        self.tasks_a_host = rng.choice([1, 1, 2])
        self.killed, self.crashed, self.is_told_to_stop = set(), set(), False
        self.log = trial.folder / f"stderr-{self.number}"
        line = [*SRUN, "--nodelist", ",".join(self.hosts), "--nodes", len(self.hosts)]
        line += ["--ntasks-per-node", self.tasks_a_host, "bash", "-c", TASK, "task"]
        line += [*workload.program(trial.binary), *workload.arguments, "--output", "out"]
        line += ["--memory", "64MiB", "--threads", 1, "--suspect-after", "2s"]
        line += ["--save-every", rng.choice(["200ms", "2s", "60s"])]
        marks = {"CHECK_JOB": str(trial.folder), "LOGSTEP_CHECK_COMMAND": str(self.number)}
        with open(self.log, "a") as log:
            options = {"cwd": trial.folder, "env": os.environ | marks, "stdin": subprocess.DEVNULL}
            self.srun = subprocess.Popen(list(map(str, line)), stderr=log, **options)

    def said(self):
        return self.log.read_text(errors="replace")

    def is_over(self):
        return self.srun.poll() is not None

    def processes(self, host):
        marks = f"CHECK_JOB={self.trial.folder}", f"SLURMD_NODENAME={host}"
        return sorted(set.intersection(*(set(processes.marked(mark)) for mark in marks)))

    def strike(self):
        rng = self.trial.rng
        standing = [host for host in self.hosts if host not in self.killed] or self.hosts
        host = rng.choice([standing[0], rng.choice(standing)])
        fault = rng.choice(2 * ["kill a node", "kill", "pause"] + ["crash", "stop", "kill all"])
        self.trial.faults += 1
        with open(self.log, "a") as log:
            print(f"({fault}, {host})", file=log)
        pids = self.processes(host)
        if fault == "kill a node":
            nodes = list(filter(processes.is_node, pids))
            processes.send(rng.sample(nodes, min(1, len(nodes))), signal.SIGKILL)
        elif fault == "pause":
            processes.send(pids, signal.SIGSTOP)
            time.sleep(rng.choice([1, 3, 7]))
            processes.send(pids, signal.SIGCONT)
        elif fault == "stop":
            self.is_told_to_stop = True
            name = rng.choice(["TERM", "INT", "USR1"])
            subprocess.run(["scancel", "--signal", name, f"{self.number}.0"], capture_output=True)
        elif fault == "crash" and not self.crashed:
            self.killed.add(host)
            self.crashed.add(host)
            sites.run(RIG, "crash", Path(os.environ["SLURM_CONF"]).parent, host)
        else:
            for victim in self.hosts if fault == "kill all" else [host]:
                self.killed.add(victim)
                while pids := self.processes(victim):
                    processes.send(pids, signal.SIGKILL)

    def exits(self):
        """The status of each task of the hosts that were not killed, and whether it saw output."""
        text = processes.read(self.trial.folder / f"exits-{self.number}").decode()
        rows = [line.split() for line in text.splitlines()]
        return [(int(row[1]), "there" in row) for row in rows if row[0] not in self.killed]

    def finish(self):
        """Waits for the tasks and judges their exits. srun itself may wait for a crashed host."""
        expected = self.tasks_a_host * (len(self.hosts) - len(self.killed))
        wait_until(lambda: len(self.exits()) >= expected or self.is_over(), PATIENCE_SECONDS)
        assert len(self.exits()) == expected, ("a hang", self.number, self.said()[-600:])
        stopped = [75] * self.is_told_to_stop
        # Once it has left its job, the script is at the mercy of the signal like any other.
        late = [128 + it for it in (signal.SIGINT, signal.SIGUSR1, signal.SIGTERM) if stopped]
        for status, there in self.exits():
            allowed = [0, *stopped, *late] if there else stopped
            assert status in allowed, (self.number, status, self.said()[-600:])

        def lingering():
            return [pid for host in self.hosts for pid in self.processes(host)]

        assert wait_until(lambda: not lingering(), 10), ("processes outlived", lingering())
        if not wait_until(self.is_over, 5):
            subprocess.run(["scancel", str(self.number)], capture_output=True)
            self.srun.kill()


def python_under_slurm(trial):
    """Survivors finish or stop as asked, with the right answer. No finished step is repeated."""
    needs.require(needs.FOR_SLURM)
    (trial.folder / "inputs").mkdir()
    mapper_log = trial.folder / "mappers.log"
    workload = Python(trial.rng, trial.binary, trial.folder / "inputs", mapper_log)
    rig = Path(f"/tmp/logstep-slurm-{os.getpid()}")
    os.environ.update(SLURM_CONF=str(rig / "slurm.conf"), RIG_OWNER=str(os.getpid()))
    sites.run(RIG, "up", rig, len(HOSTS), trial.port)
    hosts, finished = HOSTS, set()
    try:
        # The last two launches are calm, so that at least one of them meets a finished job.
        for faults in [trial.rng.randint(1, 3), trial.rng.randint(1, 3), 0, 0]:
            mapper_log.write_text("")
            was_done, launch = trial.output.exists(), Launch(trial, workload, hosts)
            # Every host must reach the first step that runs.
            wait_until(lambda: mapper_log.stat().st_size or launch.is_over(), PATIENCE_SECONDS)
            for _ in range(faults * (not was_done)):
                if not wait_until(launch.is_over, trial.rng.uniform(0, 4)):
                    launch.strike()
            launch.finish()
            hosts = [host for host in hosts if host not in launch.crashed]
            mapped = {int(line.split()[2]) // 1000 for line in mapper_log.read_text().splitlines()}
            assert not mapped & finished, ("a finished step was mapped again", launch.number)
            finished |= set(map(int, re.findall(r"step (\d) has returned", launch.said())))
            answers = set(re.findall(r"the last step gave (\w+)", launch.said()))
            assert answers <= {workload.answer}, ("a host got a wrong answer", launch.number)
            if trial.output.exists() or not faults:
                assert workload.read(trial.output) == workload.answer, "a wrong answer"
        assert len(finished) == len(python_job.STEPS) and answers
        verify = subprocess.run([trial.binary, "verify", trial.output], capture_output=True)
        assert verify.returncode == 0, verify
    finally:
        processes.send(processes.marked(f"CHECK_JOB={trial.folder}"), signal.SIGKILL)
        sites.run(RIG, "down", rig)
