#!/usr/bin/env python3
"""Jobs that must fail, or must name a culprit, on loopback hosts that are killed and paused.

check.py runs jobs that must end well. Here each case has its own expectations, as assertions.
"""

import argparse
import gzip
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import earlier
import processes
from sbatch import campaign_under_slurm
from slurm import python_under_slurm
from workloads import Call, Python, Workload, run

PATIENCE_SECONDS = 150


class Trial:
    """One case's folder, and the launches of its job."""

    def __init__(self, seed, binary, folder, port):
        self.rng, self.binary, self.folder, self.port = random.Random(seed), binary, folder, port
        self.output, self.state = folder / "out", folder / "out.state"
        self.faults, self.launches = 0, 0
        self.program = Workload.program

    def launch(self, arguments, faults=2, until=lambda: False, builds=None):
        """Returns the hosts' exit statuses and stderr. When `until` holds, all are killed.

        `builds` has the program of each host that runs another than the trial's.
        """
        rng, count = self.rng, self.rng.choice([3, 4])
        line = [*arguments, "--output", self.output, "--port", self.port]
        line += ["--hosts", ",".join(f"127.0.0.{i + 1}" for i in range(count)), "--threads", 1]
        line += ["--nodes", rng.choice([1, 2]), "--memory", "32MiB", "--save-every", "200ms"]
        line += ["--suspect-after", "2s", "--start-wait", "5s"]
        self.launches += 1
        log = self.folder / f"stderr-{self.launches}"

        def start(host):
            with open(log, "a") as stderr:
                binary = (builds or {}).get(host, self.binary)
                words = list(map(str, [*self.program(binary), *line, "--host-index", host]))
                env = {**os.environ, "HOST": str(host), "LOGSTEP_CHECK_COMMAND": str(host)}
                return subprocess.Popen(words, cwd=self.folder, env=env, stderr=stderr)

        def kill(host):
            processes.send(processes.family(host.pid), signal.SIGKILL)
            host.wait()

        hosts = list(map(start, range(count)))
        began = time.monotonic()
        next_fault = began + rng.uniform(0.3, 2)
        try:
            while any(host.poll() is None for host in hosts) and not until():
                assert time.monotonic() < began + PATIENCE_SECONDS, "the job hangs"
                index = rng.choice([0, rng.randrange(count)])
                if faults and time.monotonic() > next_fault and hosts[index].poll() is None:
                    faults, self.faults = faults - 1, self.faults + 1
                    if is_kill := rng.random() < 0.5:
                        kill(hosts[index])
                        time.sleep(0.3)
                        hosts[index] = start(index)
                    else:
                        family = processes.family(hosts[index].pid)
                        processes.send(family, signal.SIGSTOP)
                        time.sleep(rng.choice([1, 3]))
                        processes.send(family, signal.SIGCONT)
                    with open(log, "a") as file:
                        print("(killed" if is_kill else "(paused", f"host {index})", file=file)
                    next_fault = time.monotonic() + rng.uniform(0.3, 2)
                time.sleep(0.02)
        finally:
            for host in hosts:
                if host.poll() is None:
                    kill(host)
        return [host.returncode for host in hosts], log.read_text(errors="replace")

    def succeed(self, arguments, **options):
        statuses, said = self.launch(arguments, **options)
        assert not any(statuses), (statuses, said[-600:])
        return said

    def fail(self, arguments, **options):
        statuses, said = self.launch(arguments, **options)
        assert 0 not in statuses and not self.output.exists(), (statuses, said[-600:])
        return said

    def status(self):
        reply = subprocess.run([self.binary, "status", self.state, "--json"], capture_output=True)
        return json.loads(reply.stdout or '{"saved_tasks": 0, "total_tasks": 1}')

    def stream(self, mapper="true", reducer="cat"):
        """A job of 60 tasks, which `mapper` may spoil before it has copied its input."""
        self.lines = [f"{self.rng.randrange(999):03}\t{i}\n" for i in range(6000)]
        (self.folder / "input").write_text("".join(self.lines))
        mapper = f"echo $LOGSTEP_TASK >>starts; sleep 0.3; {mapper}; cat"
        job = ["stream", "--input", "input", "--task-lines", 100]
        job += ["--host-path", "starts", "--host-path", "hosts"]
        return [*job, "--map", mapper, "--reduce", reducer]

    def check_stream(self):
        found = "".join(part.read_text() for part in sorted(self.output.glob("part-*")))
        assert found == "".join(sorted(self.lines, key=lambda line: line[:3])), "a wrong answer"

    def other_build(self, part):
        """A copy of the program in which one part's digest differs, and that digest."""
        said = subprocess.check_output([self.binary, "--version"])
        old = re.search(part.encode() + rb" digest (\w+)", said)[1]
        path = self.folder / part / "logstep"
        path.parent.mkdir()
        path.write_bytes(self.binary.read_bytes().replace(old, old[::-1]))
        path.chmod(0o755)
        return path, old[::-1].decode()

    def take_starts(self):
        starts = self.folder / "starts"
        tasks = set(map(int, starts.read_text().split()))
        starts.write_text("")
        return tasks


def sick_host(trial):
    """A host on which every task fails is excluded by name, and the others finish."""
    sick = trial.rng.randrange(3)
    harm = trial.rng.choice(["exit 127", "false | cat >/dev/null", "kill -9 $PPID; exit 1"])
    harm = f"if [ $(printenv HOST) = {sick} ]; then {harm}; fi"
    statuses, said = trial.launch(trial.stream(harm, f"{harm}; cat"))
    assert not any(statuses[:sick] + statuses[sick + 1 :]), (statuses, said[-600:])
    trial.check_stream()
    named = [host["host"] for host in trial.status()["excluded_hosts"]]
    assert f"127.0.0.{sick + 1}" in named or f"127.0.0.{sick + 1} is excluded" in said, named


def bad_tasks(trial):
    """Under --keep-going, just the bad tasks are named, and only they are run again."""
    bad = set(trial.rng.sample(range(60), trial.rng.choice([1, 3])))
    harm = trial.rng.choice(["exit 1", "kill -9 $PPID; exit 1", "sleep 1000"])
    is_bad = " || ".join(f"LOGSTEP_TASK == {task}" for task in bad)
    job = trial.stream(f"if (({is_bad})) && [ ! -e mended ]; then {harm}; fi") + ["--keep-going"]
    job += ["--task-timeout", "5s"] * (harm == "sleep 1000")
    said = trial.fail(job)
    named = set(map(int, re.findall(r"task (\d+) (?:\(.*?\) )?failed", said)))
    assert named == bad, (harm, named, bad)
    assert trial.status()["saved_tasks"] == 60 - len(bad), (harm, trial.status())
    trial.take_starts()
    (trial.folder / "mended").touch()
    trial.succeed(job)
    trial.check_stream()
    assert trial.take_starts() == bad


def bad_reducer(trial):
    """A reducer that always fails ends the job. A new one keeps only the work of the map."""
    harm = trial.rng.choice(["exit 1", "kill -9 $PPID; exit 1", "sleep 1000"])
    reducer = f"cd $TMPDIR; sed s/^/old/ >part; if grep -q ^old50 part; then {harm}; fi; cat part"
    job = trial.stream(reducer=reducer)
    trial.fail([*job, "--task-timeout", "5s", *trial.rng.choice([[], ["--keep-going"]])])
    saved = trial.status()["saved_tasks"]
    trial.take_starts()
    trial.succeed([*job[:-1], "cat"])
    trial.check_stream()
    assert len(trial.take_starts()) == 60 - saved, saved


def edited_script(trial):
    """A script that is edited, during a launch or after it, never gives a mix of versions."""
    script = trial.folder / "map.sh"
    script.write_text("cat\n")
    job = trial.stream("exec sh map.sh")
    edit_at, meanwhile = trial.rng.randint(1, 30), trial.rng.random() < 0.5

    def edit():
        if due := trial.status()["saved_tasks"] >= edit_at:
            (trial.folder / "new").write_text("sed s/$/x/\n")
            (trial.folder / "new").rename(script)
        return due and not meanwhile

    trial.launch(job, until=edit)
    if not trial.output.exists():
        assert "map.sh" in trial.fail(job, faults=0)
        script.write_text("cat\n")
        trial.succeed(job)
    trial.check_stream()


def edited_inputs(trial):
    """Whichever tasks are saved, an edit of tiny inputs is refused or gives the new answer."""
    rng, folder = trial.rng, trial.folder

    def write(name):
        lines = (f"{rng.randrange(10**6)}\n" for _ in range(rng.choice([0, 1, 2, 3, 9])))
        (folder / name).write_text("".join(lines)[: rng.choice([None, -1])])
        return name

    for _ in range(15):
        shutil.rmtree(trial.state, ignore_errors=True)
        shutil.rmtree(trial.output, ignore_errors=True)
        names = [write(str(number)) for number in range(rng.choice([2, 3, 5, 40]))]
        if rng.random() < 0.2:
            names.insert(rng.randint(0, len(names)), rng.choice(names))
        size = rng.choice([["--task-size", 8], ["--task-size", 64], ["--task-lines", 2]])
        if len(names) > 32:
            size = ["--task-size", 256]
        first = rng.choice([0, 0, rng.randrange(9)])
        mapper = f"((LOGSTEP_TASK < {first} || LOGSTEP_TASK > {first + rng.randrange(7)}))"
        mapper = f"{mapper} || [ ! -e fail ] && cat"
        job = ["stream", *size, "--map", mapper, "--output", "out", "--threads", 2, "--keep-going"]

        def succeeds(*options):
            line = map(str, [trial.binary, *job, "--input", *names, *options])
            return subprocess.run(list(line), cwd=folder, capture_output=True).returncode == 0

        (folder / "fail").touch()
        succeeds()
        (folder / "fail").unlink()
        at = rng.choice([0, 1, rng.randrange(len(names))])
        edit = rng.choice(["rewrite", "rewrite", "insert", "remove", "move"])
        if edit == "rewrite":
            write(names[at])
        elif edit == "insert":
            names.insert(at, write("new"))
        elif edit == "remove":
            names.pop(at)
        else:
            names.insert(rng.randrange(len(names)), names.pop(at))
        assert succeeds() or succeeds("--overwrite"), (edit, names, job)
        text = "".join((folder / name).read_text() for name in names)
        found = "".join(part.read_text() for part in sorted(trial.output.glob("part-*")))
        assert found.split() == sorted(text.split()), ("a wrong answer", edit, at, names, job)


def campaign(trial):
    """One pair of gzip files in about 60 slices. Returns the job, its answer and one file."""
    cohort = trial.folder / "cohort"
    shape = ["--patients", 1, "--genome-size", "2M", "--task-pairs", 10**7]
    run(trial.binary, "simulate", "--output", cohort, "--seed", trial.rng.randrange(1000), *shape)
    run(trial.binary, "index", cohort / "ref.fa")
    pair = sorted(cohort.glob("*/**/*q.gz"))
    for path in pair:
        path.write_bytes(gzip.compress(gzip.decompress(path.read_bytes()), 1))
    job = ["call", "--reference", cohort / "ref.fa", "--samples", cohort / "samples.csv"]
    job += [
        "--task-size",
        pair[0].stat().st_size // 60,
        *trial.rng.choice([[], ["--cram", "--gvcf"]]),
    ]
    run(trial.binary, *job, "--serial", "--output", trial.folder / "serial")
    return job, Call.read(trial.folder / "serial"), trial.rng.choice(pair)


def is_damaged(data):
    return subprocess.run(["gzip", "--test"], input=data, capture_output=True).returncode != 0


def damaged_gzip(trial):
    """Damage anywhere gives an error and no output. Once it is repaired, the answer is right."""
    job, answer, path = campaign(trial)
    whole = path.read_bytes()
    at = trial.rng.choice([-1, -6, -6, -12, -trial.rng.randrange(9, len(whole) - 99)]) + len(whole)
    # A flip may turn a match into another of the same text, which is no damage.
    flips = (whole[:it] + bytes([whole[it] ^ 4]) + whole[it + 1 :] for it in range(at, 0, -1))
    flipped = next(filter(is_damaged, flips))
    path.write_bytes(trial.rng.choice([flipped, flipped, whole[:at]]))
    trial.launch(job, until=lambda: trial.status()["saved_tasks"] > 20)
    assert path.name in trial.fail(job + trial.rng.choice([[], ["--keep-going"]]))
    path.write_bytes(whole)
    trial.succeed(job)
    assert Call.read(trial.output) == answer, "a wrong answer"


def resumed_gzip(trial):
    """A resume goes on from the middle of a file, with or without its restart points."""
    job, answer, _ = campaign(trial)
    for goal in 10, 30:
        trial.launch(job, faults=1, until=lambda: trial.status()["saved_tasks"] > goal)
    before = trial.status()
    if trial.rng.random() < 0.5:
        shutil.rmtree(trial.state / "scratch", ignore_errors=True)
    trial.succeed(job)
    assert Call.read(trial.output) == answer, "a wrong answer"
    said = (trial.folder / f"stderr-{trial.launches}").read_text()
    counts = map(int, re.findall(r"phase \d+: (\d+) of", said))
    assert min(counts, default=before["saved_tasks"]) >= before["saved_tasks"], before


def many_files(trial):
    """The nodes list a sheet of 40,000 files. A resume never overlooks one that has changed."""
    cohort = trial.folder / "cohort"
    shape = ["--patients", 20, "--genome-size", "100k", "--task-pairs", 1000]
    run(trial.binary, "simulate", "--output", cohort, "--seed", trial.rng.randrange(1000), *shape)
    run(trial.binary, "index", cohort / "ref.fa")
    rows = ["patient,sample,lane,fastq_1,fastq_2"]
    for folder in sorted(cohort.glob("reads/*")):
        for number in range(2000):
            (folder / f"e{number // 2}_R{1 + number % 2}.fq.gz").touch()
        rows.append(f"{folder.name},{folder.name},all,{folder}/*_R1.fq.gz,{folder}/*_R2.fq.gz")
    (cohort / "samples.csv").write_text("\n".join(rows))
    job = ["call", "--reference", cohort / "ref.fa", "--samples", cohort / "samples.csv"]
    run(trial.binary, *job, "--serial", "--output", trial.folder / "serial")
    goal = trial.rng.choice([0, 2000, 10000])
    trial.launch(job, until=lambda: trial.status()["saved_tasks"] > goal)
    # A change to a sample of which nothing is saved may be accepted, and must then count.
    paths = list(cohort.glob(f"reads/P000{trial.rng.randint(1, 4)}/00000_R?.fq.gz"))
    for path in paths:
        path.rename(path.with_suffix(".old"))
        path.touch()
    statuses, said = trial.launch(job, faults=0)
    if 0 in statuses:
        run(trial.binary, *job, "--serial", "--output", trial.folder / "changed")
        assert Call.read(trial.output) == Call.read(trial.folder / "changed"), "a stale answer"
        return
    assert paths[0].parent.name in said, said[-600:]
    for path in paths:
        path.with_suffix(".old").rename(path)
    trial.succeed(job)
    assert Call.read(trial.output) == Call.read(trial.folder / "serial"), "a wrong answer"


def go_on_with(build, trial, job, saved):
    """Has every host run that build, until it has added to the `saved` tasks."""
    counts = []

    def has_added():
        counts.append(trial.status()["saved_tasks"])
        return counts[-1] > saved

    _, said = trial.launch(job, faults=0, until=has_added, builds=dict.fromkeys(range(4), build))
    assert has_added() and min(counts) == saved, (saved, set(counts), said[-600:])


def upgraded_stream(trial):
    """Another build keeps saved work, even with --overwrite. A stale host maps nothing."""
    job = trial.stream("printenv HOST >>hosts") + trial.rng.choice([[], ["--overwrite"]])
    other, _ = trial.other_build("stream")
    trial.launch(job, until=lambda: trial.status()["saved_tasks"] > 5)
    saved = trial.status()["saved_tasks"]
    if saved < 40:
        go_on_with(other, trial, job, saved)
    (trial.folder / "hosts").write_text("")
    stale = trial.rng.randrange(3)
    statuses, said = trial.launch(job, builds={stale: other})
    assert not any(statuses[:stale] + statuses[stale + 1 :]), (statuses, said[-600:])
    assert str(stale) not in (trial.folder / "hosts").read_text().split(), "builds were mixed"
    trial.check_stream()


def upgraded_campaign(trial):
    """New code for the evidence is refused finished samples. That for the last stage keeps all."""
    job, old_answer, _ = campaign(trial)
    part = trial.rng.choice(["joint", "joint", "evidence", "cram"])
    other, digest = trial.other_build(part)
    run(other, *job, "--serial", "--output", trial.folder / "upgraded")
    everywhere, goal = dict.fromkeys(range(4), other), trial.rng.choice([1, 30, 55])
    trial.launch(job, until=lambda: trial.status()["saved_tasks"] > goal)
    before = trial.status()
    is_unlike = part == "evidence" or (part == "cram" and "--cram" in job)
    if trial.output.exists():
        assert Call.read(trial.output) == old_answer, "a wrong answer"
    elif is_unlike:
        overwrite = trial.rng.choice([[], ["--overwrite"]])
        statuses, said = trial.launch(job + overwrite, builds=everywhere)
        if not any(statuses) and all(it["state"] != "done" for it in before["samples"]):
            assert Call.read(trial.output) == Call.read(trial.folder / "upgraded"), "builds were mixed"
            return
        assert 0 not in statuses and not trial.output.exists() and digest in said, said[-600:]
        assert trial.status()["saved_tasks"] == before["saved_tasks"]
        trial.succeed(job)
        assert Call.read(trial.output) == old_answer, "a wrong answer"
    else:
        said = trial.succeed(job, builds=everywhere)
        assert Call.read(trial.output) == Call.read(trial.folder / "upgraded"), "a wrong answer"
        counts = map(int, re.findall(r"phase \d+: (\d+) of", said))
        assert all(count >= before["saved_tasks"] for count in counts), before


def upgraded_python(trial):
    """So it is with a step in Python: another build resumes, and a stale host maps nothing."""
    (trial.folder / "inputs").mkdir()
    log, trial.program = trial.folder / "mappers.log", Python.program
    workload = Python(trial.rng, trial.binary, trial.folder / "inputs", log)
    job = workload.arguments + trial.rng.choice([[], ["--overwrite", "yes"]])
    other, _ = trial.other_build("python")
    trial.launch(job, faults=0, until=lambda: trial.status()["saved_tasks"] > 0)
    before = trial.status()
    if before["saved_tasks"] < before["total_tasks"] == 40:
        go_on_with(other, trial, job, before["saved_tasks"])
    log.write_text("")
    stale = trial.rng.randrange(3)
    statuses, said = trial.launch(job, faults=0, builds={stale: other})
    assert not any(statuses[:stale] + statuses[stale + 1 :]), (statuses, said[-600:])
    assert str(stale) not in log.read_text().split()[3::4], "builds were mixed"
    assert Python.read(trial.output) == workload.answer, "a wrong answer"


def upgraded_reuse(trial):
    """--reuse refuses the evidence of other code. New code for the last stage may have it."""
    job, _, _ = campaign(trial)
    part = trial.rng.choice(["joint", "evidence", "cram"])
    other, digest = trial.other_build(part)
    reuse, everywhere = [*job, "--reuse", trial.folder / "serial"], dict.fromkeys(range(4), other)
    if part == "evidence" or (part == "cram" and "--cram" in job):
        assert digest in trial.fail(reuse, builds=everywhere)
    else:
        run(other, *job, "--serial", "--output", trial.folder / "upgraded")
        trial.succeed(reuse, builds=everywhere)
        assert Call.read(trial.output) == Call.read(trial.folder / "upgraded"), "a wrong answer"


def upgraded_for_real(trial):
    """Between this build and an earlier commit's, either way: a job resumes or is left as it is.

    It must resume if the digests and formats are equal, and its hosts may then run either build.
    """
    rng = trial.rng
    commit, is_call = rng.choice(earlier.COMMITS), rng.random() < 0.5
    first, second = earlier.build(commit), trial.binary
    if rng.random() < 0.3:
        first, second = second, first
    trial.binary = first
    job, answer, _ = campaign(trial) if is_call else (trial.stream(), None, None)

    def check(answer):
        if is_call:
            assert Call.read(trial.output) == answer, ("a wrong answer", commit)
        else:
            trial.check_stream()

    goal = rng.choice([1, 30, 1000])
    trial.launch(job, until=lambda: trial.status()["saved_tasks"] > goal)
    before, was_done = trial.status()["saved_tasks"], trial.output.exists()
    parts = ["evidence", "joint", "cram"] if is_call else ["stream"]
    if earlier.identity(first, parts) == earlier.identity(second, parts):
        mixed = {host: rng.choice([first, second]) for host in range(4)}
        mixed[rng.randrange(3)] = second
        said = trial.succeed(job, builds=mixed)
        counts = map(int, re.findall(r"phase \d+: (\d+) of", said))
        assert all(count >= before for count in counts), (commit, before)
        return check(answer)

    # A finished job may be overwritten on request, but an unfinished one is never given up.
    can_overwrite = not was_done and earlier.has_overwrite(second)
    overwrite = ["--overwrite"] * (can_overwrite and rng.random() < 0.5)
    statuses, said = trial.launch(job + overwrite, builds=dict.fromkeys(range(4), second))
    if 0 in statuses:
        if is_call:
            run(second, *job, "--serial", "--output", trial.folder / "upgraded")
            answer = Call.read(trial.folder / "upgraded")
        counts = map(int, re.findall(r"phase \d+: (\d+) of", said))
        assert all(count >= before for count in counts), (commit, before)
        return check(answer)
    # The second version takes a state folder in any other format for damaged.
    cause = "is damaged" if second.parent.name == "40ce9da" else "format|digest"
    assert re.search(cause, said), (commit, said[-600:])
    assert "panicked" not in said and trial.output.exists() == was_done, (commit, said[-600:])
    assert trial.status()["saved_tasks"] == before, (commit, before)
    stale = rng.randrange(3)
    statuses, said = trial.launch(job, builds={stale: second})
    assert not any(statuses[:stale] + statuses[stale + 1 :]), (commit, statuses, said[-600:])
    check(answer)


def state_elsewhere(trial):
    """With the state folder on another file system, the output still appears whole, and alone."""
    places = [Path("/dev/shm"), Path("/var/tmp")]
    place = next(it for it in places if it.stat().st_dev != trial.folder.stat().st_dev)
    with tempfile.TemporaryDirectory(dir=place) as folder:
        trial.state = Path(folder) / "state"
        job = [*trial.stream(), "--state", trial.state]
        trial.launch(job, until=lambda: any(trial.folder.glob(".out*")) or trial.output.exists())
        if trial.output.exists():
            trial.check_stream()
        trial.succeed(job)
        trial.check_stream()
        assert not list(trial.folder.glob(".out*")), "a hidden folder was left"


CASES = [sick_host, bad_tasks, bad_reducer, edited_script, damaged_gzip, resumed_gzip, many_files]
UPGRADES = [upgraded_stream, upgraded_campaign, upgraded_python, upgraded_reuse]
UPGRADES += [upgraded_for_real]
CASES += [edited_inputs, state_elsewhere, *UPGRADES, python_under_slurm, campaign_under_slurm]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0, help="the first seed, which picks a case")
    parser.add_argument("--count", type=int, default=len(CASES), help="how many seeds to run")
    parser.add_argument("--binary", type=Path, default=Path("target/release/logstep"))
    parser.add_argument("--work", type=Path, help="where failed trials are kept")
    parser.add_argument("--port", type=int, default=27000, help="the first of five ports")
    parser.add_argument("--case", choices=[case.__name__ for case in CASES], help="only this one")
    options = parser.parse_args()
    cases = [case for case in CASES if options.case in (None, case.__name__)]
    work = (options.work or Path(tempfile.mkdtemp(prefix="logstep-cases-"))).resolve()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    clean = True
    for seed in range(options.seed, options.seed + options.count):
        case, folder, began = cases[seed % len(cases)], work / str(seed), time.monotonic()
        folder.mkdir(parents=True)
        trial, problem = Trial(seed, options.binary.resolve(), folder, options.port), ""
        try:
            case(trial)
            shutil.rmtree(folder)
        except AssertionError:
            clean, problem = False, f"\n{traceback.format_exc(-2)}see {folder}"
        summary = f"{case.__name__}, {trial.faults} faults, {time.monotonic() - began:.0f} s"
        print("FAIL" if problem else "ok  ", f"seed {seed}: {summary}{problem}", flush=True)
    return clean


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
