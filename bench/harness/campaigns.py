"""What the benchmarks of long campaigns on a rig share."""

import os
import queue
from concurrent.futures import ThreadPoolExecutor

from . import tools


def side_by_side(actions, hosts):
    """Calls each action with a core for each host. Only a small machine makes hosts share one."""
    cores, free = sorted(os.sched_getaffinity(0)), queue.SimpleQueue()
    for first in range(0, max(len(cores) - hosts, 0) + 1, hosts):
        free.put([[cores[(first + host) % len(cores)]] for host in range(hosts)])

    def call(action):
        share = free.get()
        try:
            return action(share)
        finally:
            free.put(share)

    with ThreadPoolExecutor(free.qsize()) as pool:
        return list(pool.map(call, actions))


def repeat_patients(cohort, patients):
    """Writes a sheet of so many patients, whose folders are links to the cohort's few."""
    genomes, links = sorted((cohort / "reads").iterdir()), tools.fresh(cohort / "links")
    rows = ["patient,sample,lane,fastq_1,fastq_2"]
    for patient in range(patients):
        (links / f"P{patient}").symlink_to(genomes[patient % len(genomes)])
        rows.append(f"P{patient},P{patient},1,P{patient}/*_R1.fq.gz,P{patient}/*_R2.fq.gz")
    (links / "samples.csv").write_text("\n".join(rows) + "\n")
    return links / "samples.csv"
