"""Jobs that are run with `--overwrite` on what one or two other versions of them have left."""

import shlex
import shutil
import subprocess
import time

import python_job
from job import wait_until
from workloads import (
    SORT,
    Call,
    Python,
    Small,
    SmallPython,
    Stream,
    digest,
    logged,
    run,
    write_lines,
)

# Makes each rename last long enough for a fault to fall just before it or just after it.
SLOW_RENAME = """
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int rename(const char *from, const char *to) {
    const char *ends[] = {strrchr(from, '/'), strrchr(to, '/')};
    int slow = (ends[0] && !strcmp(ends[0], "/out")) || (ends[1] && !strcmp(ends[1], "/out"));
    if (slow) usleep(300000);
    int result = renameat(AT_FDCWD, from, AT_FDCWD, to);
    if (slow && !result) usleep(300000);
    return result;
}
"""


class Changing:
    """A workload with `edit`, which changes the job, and `settle`, which works out its answer."""

    def slow_renames(self, folder):
        self.libraries = [folder / "slow-rename.so"]
        line = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", *self.libraries]
        subprocess.run(line, input=SLOW_RENAME, text=True, check=True)

    def prepare(self, job):
        """Runs the earlier versions: each to its end, or until it is killed at some moment."""
        rng, self.earlier_answers = job.rng, []
        for _ in range(rng.choice([1, 1, 2])):
            before, seen = job.output_identity(), len(job.record.events)
            self.earlier_answers.append(self.answer)
            moments = {
                "finished": lambda: False,
                "saved": lambda: job.has_said("saved phase", since=seen),
                "renamed": lambda: job.output_identity() != before,
            }
            moment = rng.choice(["finished", "finished", "saved", "renamed"])
            job.launch()
            wait_until(lambda: moments[moment]() or not job.running(), job.patience)
            time.sleep(rng.uniform(0, 2) * (moment == "saved"))
            job.kill_all()
            if moment == "finished" and rng.random() < 0.25:
                shutil.rmtree(job.output, ignore_errors=True)
                change = "the output is removed"
            else:
                change = self.edit(rng)
                self.settle()
            job.record.add("change", after=moment, what=change, output=job.output.exists())
            run("sync", "--file-system", job.site.shared)
            # Longer than a MooseFS client caches names and dates. NFS's keep them for longer.
            time.sleep(2)


class ChangingStream(Changing, Stream):
    """Each edit leaves its mark in every line that it concerns, so that a mix would show."""

    mebibytes = 1, 4, 15

    def __init__(self, rng, binary, folder, mapper_log):
        self.slow_renames(mapper_log.parent)
        self.memory_mib, self.mapper_log = 32, mapper_log
        self.size = rng.choice(self.mebibytes) << 20
        self.keys = [b"%d" % rng.randrange(10**6) for _ in range(rng.choice([5, 5000]))]
        self.inputs = [folder / name for name in "abcd"]
        for path in self.inputs:
            write_lines(rng, path, self.size // 4, self.keys, 0.2)
        self.mapper, self.reducer = "cat", "cat"
        self.settle()

    def edit(self, rng):
        what = rng.choice(["mapper", "reducer", "same size", "same size", "new size", "new file"])
        path, mark = rng.choice(self.inputs), f"sed s/$/{rng.randrange(10**6)}/"
        if what == "mapper":
            self.mapper = mark
        elif what == "reducer":
            self.reducer = mark
        elif what == "same size":
            path.write_bytes(path.read_bytes().translate(bytes.maketrans(b"abc", b"bca")))
        else:
            if what == "new file":
                path = path.with_name(str(rng.randrange(10**6)))
                self.inputs.insert(rng.randrange(5), path)
            write_lines(rng, path, rng.randrange(self.size // 9, self.size // 2), self.keys, 0.2)
        return what

    def settle(self):
        self.arguments = ["stream", "--overwrite", "--input", *self.inputs]
        self.arguments += ["--task-size", self.size // 40, "--reduce", self.reducer]
        self.arguments += ["--map", logged(self.mapper, 0.4, self.mapper_log)]
        self.arguments += ["--host-path", self.mapper_log]
        files = shlex.join(map(str, self.inputs))
        pipeline = f"export LC_ALL=C; cat {files} | {self.mapper} | {SORT} | {self.reducer}"
        self.answer = digest(subprocess.check_output(pipeline, shell=True))


class ChangingSmall(ChangingStream):
    """For NFS, whose clients cache names and dates for longest."""

    mebibytes, slowness = [1], Small.slowness


class ChangingCall(Changing, Call):
    """A campaign whose reads, sheet or options are edited."""

    def __init__(self, rng, binary, folder, mapper_log):
        self.slow_renames(mapper_log.parent)
        self.memory_mib, self.binary, self.serial = 64, binary, mapper_log.with_name("serial")
        self.cohort = folder / "cohort"
        shape = ["--patients", 10, "--genome-size", "200k", "--depth", 20, "--task-pairs", 1500]
        run(binary, "simulate", "--output", self.cohort, "--seed", rng.randrange(1000), *shape)
        run(binary, "index", self.cohort / "ref.fa")
        self.options = set(rng.sample(["--cram", "--gvcf"], rng.randrange(3)))
        self.settle()

    def edit(self, rng):
        what = rng.choice(["reads", "reads", "sheet", "--cram", "--gvcf", "--keep-duplicates"])
        sheet = self.cohort / "samples.csv"
        header, *rows = sheet.read_text().splitlines(keepends=True)
        if what == "reads":
            # The first sample that is saved is likely to be among these.
            for row in rng.sample(rows[:4], 2):
                name = rng.choice(sorted(self.cohort.glob(row.split(",")[3])))
                for path in name, name.with_name(name.name.replace("_R1", "_R2")):
                    text = subprocess.check_output(["zcat", "-f", path]).splitlines(keepends=True)
                    half = b"".join(text[: len(text) // 8 * 4])
                    path.write_bytes(subprocess.check_output(["gzip", "-1"], input=half))
        elif what == "sheet":
            rows.pop(rng.randrange(len(rows)))
            sheet.write_text("".join([header, *rows]))
        else:
            self.options ^= {what}
        return what

    def settle(self):
        self.arguments = ["call", "--overwrite", "--reference", self.cohort / "ref.fa"]
        self.arguments += ["--samples", self.cohort / "samples.csv", *sorted(self.options)]
        shutil.rmtree(self.serial, ignore_errors=True)
        run(self.binary, *self.arguments, "--serial", "--output", self.serial)
        self.answer = self.read(self.serial)


class ChangingPython(Changing, Python):
    """Chained steps, one of whose input files is edited."""

    def __init__(self, rng, binary, folder, mapper_log):
        self.slow_renames(mapper_log.parent)
        super().__init__(rng, binary, folder, mapper_log)
        self.tasks = sorted(map(str, folder.iterdir()))
        self.arguments += ["--overwrite", "yes"]

    def edit(self, rng):
        with open(rng.choice(self.tasks), "a") as file:
            print(rng.randrange(5000), rng.randrange(5000), rng.randbytes(20).hex(), file=file)
        return "an input"

    def settle(self):
        self.answer = digest(repr(python_job.plain_answer(self.tasks)).encode())


class ChangingSmallPython(ChangingPython, SmallPython):
    """For NFS."""
