"""Runs one seed: a job, a few faults, then calm. It leaves a record, and judges nothing."""

import os
import random
import time

import faults
import gigabytes
import overwrites
import sites
import workloads
from job import HOST_COUNTS, Job, wait_until
from record import Record
from watch import Watch

KINDS = [workloads.Stream, workloads.Files, workloads.Call, workloads.Formats, workloads.Gzip]
KINDS += [workloads.Long, workloads.Python, *overwrites.Changing.__subclasses__()]
KINDS += [workloads.Attempts, gigabytes.Gigabytes]
KINDS += [workloads.Small, workloads.SmallCall, workloads.SmallPython]
KINDS += [overwrites.ChangingSmall, overwrites.ChangingSmallPython]
WORKLOADS = {kind.__name__: kind for kind in KINDS}


def await_moment(job):
    """Any moment, or a delicate one: just after a save, or once only the reduce is left."""
    seen, slowness = len(job.record.events), job.workload.slowness
    pattern = job.rng.choice([None, None, None, "saved phase", "epoch", r"(\b\d+) of \1 tasks"])
    if pattern:
        wait_until(lambda: job.has_said(pattern, since=seen) or not job.running(), 4 * slowness)
    time.sleep(job.rng.uniform(0, 0.1 if pattern else 1.5 * slowness))


def torment(job, menu):
    if faults.start_on_bad_storage in menu and job.rng.random() < 0.3:
        job.record.add("fault", name="first_start_on_bad_storage")
        faults.start_on_bad_storage(job)
    else:
        job.launch()
    for fault in job.rng.choices(menu, k=job.rng.randint(2, 7)):
        await_moment(job)
        if job.is_done():
            break
        if not job.running():
            job.launch()
            await_moment(job)
        job.record.add("fault", name=fault.__name__)
        fault(job)
    job.await_end(job.patience)
    # Once to finish whatever was stopped, and once on the finished job.
    for _ in range(2):
        job.record.add("calm", finished=job.is_done())
        job.launch()
        job.await_end(job.patience)


def copy_mapper_log(path, record):
    for line in path.read_text().splitlines():
        moment, what, task, command = line.split()
        record.add("mapper " + what, t=float(moment), task=int(task), command=int(command))


def run(seed, binary, folder, port, version, special=None, workload=None, nfs=False):
    rng = random.Random(seed)
    record = Record(folder / "record.jsonl")
    place, menu = rng.choice([(sites.Disk, faults.ON_DISK), (sites.Rig, faults.ON_RIG)])
    if special:
        place, menu = sites.Rig, faults.SPECIAL[special]
    host_counts = [5, 6, 7] if special == "sickness" else HOST_COUNTS
    kind = rng.choice([workloads.Stream, workloads.Stream, workloads.Call])
    if nfs:
        place, menu, kind = sites.Nfs, faults.ON_NFS, workloads.Small
    kind = WORKLOADS.get(workload, kind)
    if changing := issubclass(kind, overwrites.Changing):
        menu = menu + 6 * [faults.strike_at_rename]
        menu += 3 * [faults.power_cut_at_rename] * (place is sites.Disk)
    if kind is workloads.Attempts:
        menu = menu + 10 * [faults.damage_late]
    apart = faults.drop_mount in menu and rng.random() < 0.5
    mapper_log = folder / "mappers.log"
    mapper_log.touch()
    site = place(folder, max(host_counts), kind)
    job = None
    try:
        inputs = site.shared / "inputs"
        inputs.mkdir()
        workload = kind(rng, binary, inputs, mapper_log)
        sites.run("sync", "--file-system", inputs)
        if changing:
            earlier = Record(folder / "earlier.jsonl")
            job = Job(rng, binary, folder, site, workload, earlier, port, host_counts, apart)
            workload.prepare(job)
            mapper_log.write_text("")
        job = Job(rng, binary, folder, site, workload, record, port, host_counts, apart)
        record.add(
            "job",
            seed=seed,
            version=version,
            site=place.__name__,
            workload=kind.__name__,
            shared=str(site.shared),
            output=str(job.output),
            state=str(job.state),
            answer=workload.answer,
            earlier_answers=workload.earlier_answers,
            memory_mib=workload.memory_mib,
            load=os.getloadavg()[0],
        )
        watch = Watch(job)
        torment(job, menu)
        watch.finish()
        copy_mapper_log(mapper_log, record)
    finally:
        site.heal()
        if job:
            job.kill_all()
        site.close()
