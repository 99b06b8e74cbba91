"""One patient in a pair of gzip files of gigabytes, which all the schedules of a folder share."""

import fcntl
import shutil
import subprocess

from workloads import Call, digest, run

SHAPE = ["--patients", 1, "--genome-size", "100M", "--depth", 50, "--task-pairs", 10**9]


class Gigabytes(Call):
    """Each file is a single member, with over 4 GiB of text. The answer is the serial run's."""

    disk_size, server_mbit = "24G", 8000
    slowness = 5

    def __init__(self, rng, binary, folder, mapper_log):
        self.memory_mib = rng.choice([64, 256, 1024])
        options = rng.choice([[], ["--cram", "--gvcf"]])
        cache = mapper_log.parent.with_name("gigabytes")
        cache.mkdir(exist_ok=True)
        with open(cache / "lock", "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not (cache / "cohort").exists():
                self.make_cohort(binary, cache)
            # Builds that print the same digests promise the same answer.
            digests = subprocess.check_output([binary, "--version"])
            answer = cache / "".join([digest(digests), *options])
            if not answer.exists():
                line = [*self.command(cache / "cohort"), *options, "--serial", "--overwrite"]
                run(binary, *line, "--output", cache / "serial")
                answer.write_text(self.read(cache / "serial"))
                shutil.rmtree(cache / "serial")
        self.answer = answer.read_text()
        run("cp", "-a", cache / "cohort", folder)
        self.arguments = [*self.command(folder / "cohort"), *options]

    @staticmethod
    def make_cohort(binary, cache):
        cohort = cache / "unfinished"
        shutil.rmtree(cohort, ignore_errors=True)
        run(binary, "simulate", "--output", cohort, *SHAPE)
        run(binary, "index", cohort / "ref.fa")
        for path, level in zip(sorted(cohort.glob("*/**/*q.gz")), ["-1", "-3"], strict=True):
            script = f"pigz -dc {path} | pigz {level} >{path}.new; mv {path}.new {path}"
            run("bash", "-eo", "pipefail", "-c", script)
        cohort.rename(cache / "cohort")

    @staticmethod
    def command(cohort):
        return ["call", "--reference", cohort / "ref.fa", "--samples", cohort / "samples.csv"]

    @staticmethod
    def program(binary):
        return [binary]
