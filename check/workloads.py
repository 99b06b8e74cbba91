"""Jobs drawn from a seed. Each has its arguments, and its answer worked out another way."""

import hashlib
import os
import shlex
import subprocess
from itertools import pairwise
from pathlib import Path

import python_job

PYTHON_MODULE = Path(__file__).resolve().parent.parent / "python"
SORT = """sort -s -t "$(printf '\\t')" -k1,1"""


def digest(data):
    return hashlib.sha256(data).hexdigest()


def write_lines(rng, path, size, keys, hot_share):
    """Lines of any bytes: some empty, some with no tab, a few huge, the last often unended."""

    def noise(length):
        return rng.randbytes(length).replace(b"\n", b"\0")

    value_length = rng.choice([60, 400, 3000])
    data = bytearray()
    while len(data) < size:
        key = keys[0] if rng.random() < hot_share else rng.choice(keys)
        odds = rng.random()
        if odds < 0.01:
            data += key + b"\n"
        elif odds < 0.01 + value_length / 2e7:
            data += key + b"\t" + noise(rng.choice([65530, 70000, 1500000])) + b"\n"
        else:
            data += key + b"\t" + noise(rng.randrange(value_length)) + b"\n"
    path.write_bytes(data[: rng.choice([None, -1])])


def logged(mapper, delay, log):
    # Each host keeps its own variables of this family.
    note = 'echo "$(date +%s.%N) {} $LOGSTEP_TASK $LOGSTEP_CHECK_COMMAND" >>' + str(log)
    return f"{note.format('start')}; sleep {delay}; {mapper} && {note.format('end')}"


class Workload:
    earlier_answers = ()
    libraries = ()  # To preload.
    disk_size, server_mbit = "3G", 800
    # Stretches the gaps between faults, and the time after which the job counts as hung.
    slowness = 1

    @staticmethod
    def program(binary):
        return [binary]


class Stream(Workload):
    """A `stream` job whose mapper logs its starts and ends. The answer is the Unix pipeline's."""

    task_seconds, mebibytes, task_counts = (0.3, 0.8), (2, 10, 40, 90), (40, 80, 120)

    def __init__(self, rng, binary, folder, mapper_log):
        self.memory_mib = rng.choice([32, 32, 64])
        size = rng.choice(self.mebibytes) << 20
        keys = [
            rng.randbytes(rng.choice([0, 1, 3, 8, 40])).translate(None, b"\t\n")
            for _ in range(rng.choice([5, 500, 50000]))
        ]
        hot_share = rng.choice([0, 0.3, 0.9])
        inputs = [folder / name for name in ("a", "b c", "empty", "d")]
        for path in inputs:
            write_lines(rng, path, 0 if path.name == "empty" else size // 3, keys, hot_share)
        (folder / "letters").write_text("nopqrstuvwxyzabcdefghijklm")

        mapper = 'tr a-z "$(cat "$LOGSTEP_SHARED/letters")"'
        mapper, combiner, reducer = rng.choice(
            [
                (mapper, None, None),
                (mapper, None, "sleep 0.4; cat"),
                (mapper, None, "sleep 0.2; cut -f1 | uniq -c"),
                (mapper + " | cut -f1", "uniq", "uniq"),
            ]
        )
        command = logged(mapper, rng.choice(self.task_seconds), mapper_log)
        self.arguments = ["stream", "--input", *inputs, "--share", folder / "letters"]
        self.arguments += ["--task-size", size // rng.choice(self.task_counts), "--map", command]
        self.arguments += ["--host-path", mapper_log]
        for option, command in ("--combine", combiner), ("--reduce", reducer):
            if command:
                self.arguments += [option, command]

        files = shlex.join(map(str, inputs))
        pipeline = f"cat {files} | {mapper} | {SORT} | ({reducer or 'cat'})"
        environment = {**os.environ, "LC_ALL": "C", "LOGSTEP_SHARED": str(folder)}
        self.answer = digest(subprocess.check_output(pipeline, shell=True, env=environment))

    @staticmethod
    def read(output):
        return digest(b"".join(part.read_bytes() for part in sorted(output.glob("part-*"))))


class Long(Stream):
    """For `--faults sickness`: hosts have time to be judged. Fewer hosts would take too long."""

    task_seconds = 3, 5


class Small(Stream):
    """For NFS, whose guest is emulated, and so about twelve times as slow as this machine."""

    mebibytes, task_counts, slowness = (2, 10), (40,), 3


class Attempts(Stream):
    """No two attempts at a task give the same keys, so a mix of attempts loses or doubles lines.

    The answer has every line of the input once, in key order, and one attempt for each task. Each
    task has a file from that same attempt, whose second half was written in the background.
    """

    def __init__(self, rng, binary, folder, mapper_log):
        self.memory_mib = rng.choice([32, 32, 64])
        count, padding = rng.choice([10**4, 10**5]), "." * rng.choice([10, 400])
        lines = [f"{number:06}{padding}\n" for number in range(count)]
        (folder / "input").write_text("".join(lines))
        program = 'BEGIN { srand(id) } { print int(rand() * 1e6) "\\t" task "\\t" id "\\t" $0 }'
        mapper = "id=$((RANDOM << 15 | RANDOM)) file=$LOGSTEP_OUT/$LOGSTEP_TASK; "
        mapper += "half() { yes $id | head -n 9999; }; half >>$file; { sleep 0.1; half; } >>$file & "
        mapper += f"awk -v task=$LOGSTEP_TASK -v id=$id '{program}'"
        self.arguments = ["stream", "--input", folder / "input", "--task-lines", count // 80]
        self.arguments += ["--map", logged(mapper, rng.choice(self.task_seconds), mapper_log)]
        self.arguments += ["--reduce", rng.choice(["cat", *2 * ["sleep $((RANDOM % 4)); cat"]])]
        self.arguments += ["--host-path", mapper_log]
        self.answer = digest("".join(lines).encode())

    @staticmethod
    def read(output):
        text = b"".join(part.read_bytes() for part in sorted(output.glob("part-*")))
        rows = [line.split(b"\t") for line in text.splitlines(keepends=True)]
        if any(len(row) != 4 for row in rows) or any(a[0] > b[0] for a, b in pairwise(rows)):
            return "garbled or out of order"
        if len({(row[1], row[2]) for row in rows}) > len({row[1] for row in rows}):
            return "a mix of attempts"
        files = {path.name.encode(): path.read_bytes() for path in output.glob("files/*")}
        attempts = {row[1]: row[2] for row in rows}
        if files != {task: (attempt + b"\n") * 2 * 9999 for task, attempt in attempts.items()}:
            return "a file is missing, cut short or of another attempt"
        return digest(b"".join(sorted(row[3] for row in rows)))


class Files(Stream):
    """A `stream` job on a folder and a list of compressed files, whose commands fail now and then.

    The first attempt at some tasks loses lines in the middle of a pipeline, or kills its node. So
    does one reducer, unless it hangs.
    """

    def __init__(self, rng, binary, folder, mapper_log):
        self.memory_mib = rng.choice([32, 64])
        whole = rng.random() < 0.3
        size, count = rng.choice([2, 10, 30]) << 20, rng.choice([40, 90] if whole else [3, 20, 200])
        keys = [b"%d" % rng.randrange(10**6) for _ in range(rng.choice([5, 50000]))]
        packers = ["cat", "gzip -1", "bgzip -l1", "zstd -1", "split -b99k --filter 'zstd -1'"]
        packers += ["split -b77k --filter 'gzip -1'"]
        texts = {}
        for number in range(count):
            path = folder / rng.choice(["tree", "tree/a", "tree/a.b", "tree/a b/.c", "listed"])
            path.mkdir(parents=True, exist_ok=True)
            path /= str(number)
            write_lines(
                rng, path, rng.choice([0, 100, 2 * size // count, 2 * size // count]), keys, 0.2
            )
            # A short first line, so that no file starts with the mark of a binary format.
            texts[path] = text = b"file\t" + path.read_bytes() if path.stat().st_size else b""
            packer = "gzip -1" if whole else rng.choice(packers)
            path.write_bytes(subprocess.check_output(packer, shell=True, input=text))
        listed = [path for path in texts if path.parent.name == "listed"]
        (folder / "list").write_text("".join(f"{path}\n" for path in listed))
        (folder / "tree").mkdir(exist_ok=True)
        order = sorted(texts.keys() - set(listed), key=bytes) + listed

        marks = mapper_log.with_name("marks")
        marks.mkdir()
        harms = ["head -c 999; exit 3", "head -c 999; kill -9 $BASHPID", "cat; exit 1"]

        def once(when, mark, harm):
            return f"if (({when})) && mkdir {marks}/{mark} 2>&-; then {harm}; else cat; fi"

        stage = once("LOGSTEP_TASK % 7 == 2", "$LOGSTEP_TASK", rng.choice(harms))
        crash = once("LOGSTEP_TASK % 29 == 5", "crash$LOGSTEP_TASK", "kill -9 $PPID; exit 1")
        unpack = 'cmp - "$LOGSTEP_INPUT" && gzip -dc "$LOGSTEP_INPUT"' if whole else "cat"
        mapper = f"({unpack}) | {stage} | {crash} | tr a-m n-z"
        reducer = once("1", "reduce", rng.choice([*harms, "sleep 1000", "sleep 1000"])) + " | cat"
        self.arguments = ["stream", "--input", folder / "tree", f"@{folder / 'list'}"]
        self.arguments += ["--whole-files"] if whole else ["--task-size", size // 60]
        self.arguments += ["--map", logged(mapper, 0.4, mapper_log), "--reduce", reducer]
        self.arguments += ["--host-path", mapper_log, "--host-path", marks]
        self.arguments += rng.choice([[], ["--keep-going"]])

        # Under --whole-files, a file's last line ends with the file.
        ended = {p: t + b"\n" * (whole and t[-1:] not in b"\n") for p, t in texts.items()}
        text, pipeline = b"".join(map(ended.get, order)), f"tr a-m n-z | LC_ALL=C {SORT}"
        self.answer = digest(subprocess.check_output(pipeline, shell=True, input=text))


def run(*command):
    subprocess.run(list(map(str, command)), check=True, capture_output=True)


class Call(Workload):
    """A simulated campaign. The answer is the serial run's."""

    def __init__(self, rng, binary, folder, mapper_log):
        self.memory_mib = rng.choice([32, 64])
        cohort = folder / "cohort"
        shape = ["--patients", rng.choice([8, 16, 24]), "--genome-size", "300k", "--depth", 20]
        shape += ["--skew", rng.choice([1, 50]), "--task-pairs", rng.choice([1500, 5000])]
        run(binary, "simulate", "--output", cohort, "--seed", rng.randrange(1000), *shape)
        run(binary, "index", cohort / "ref.fa")
        self.arguments = ["call", "--reference", cohort / "ref.fa"]
        self.arguments += ["--samples", cohort / "samples.csv"]
        run(binary, *self.arguments, "--serial", "--output", folder / "serial")
        self.answer = self.read(folder / "serial")

    @staticmethod
    def program(binary):
        """All hosts share one core, so that the job lasts long enough to meet its faults."""
        cores = sorted(os.sched_getaffinity(0))
        return ["taskset", "-c", cores[os.getpid() % len(cores)], binary]

    @staticmethod
    def read(output):
        """Every file but the evidence, whose bytes may depend on the cluster."""
        files = sorted(p for p in output.rglob("*") if p.is_file())
        files = [p for p in files if p.relative_to(output).parts[0] != "evidence"]

        def content(path):
            if path != output / "checksums.tsv":
                return path.read_bytes()
            # It lists the evidence too, and ends with a checksum of that list. What is skipped here
            # is left to `verify`, which the watch runs.
            lines = path.read_bytes().splitlines(keepends=True)
            return b"".join(it for it in lines if b"\tevidence/" not in it and it[:4] != b"#end")

        sums = [(str(path.relative_to(output)), digest(content(path))) for path in files]
        return digest(repr(sums).encode())


class SmallCall(Call):
    """For NFS: two patients in gzip files of several slices, with CRAMs and gVCFs."""

    slowness, program = Small.slowness, staticmethod(Workload.program)

    def __init__(self, rng, binary, folder, mapper_log):
        self.memory_mib, cohort = 64, folder / "cohort"
        shape = ["--patients", 2, "--genome-size", "150k", "--depth", 20, "--task-pairs", 10**7]
        run(binary, "simulate", "--output", cohort, "--seed", rng.randrange(1000), *shape)
        run(binary, "index", cohort / "ref.fa")
        self.arguments = ["call", "--reference", cohort / "ref.fa", "--cram", "--gvcf"]
        self.arguments += ["--samples", cohort / "samples.csv", "--task-size", "128KiB"]
        run(binary, *self.arguments, "--serial", "--output", folder / "serial")
        self.answer = self.read(folder / "serial")


class Formats(Call):
    """A campaign on large files of every format, with CRAMs, gVCFs and reused samples.

    The answer is that of a serial run from scratch.
    """

    def __init__(self, rng, binary, folder, mapper_log):
        self.memory_mib = rng.choice([32, 64])
        cohort, patients = folder / "cohort", rng.choice([1, 3, 5])
        shape = ["--patients", patients, "--genome-size", 2500000 // patients, "--depth", 20]
        shape += ["--skew", rng.choice([1, 20]), "--task-pairs", 10**7]
        run(binary, "simulate", "--output", cohort, "--seed", rng.randrange(1000), *shape)
        run(binary, "index", cohort / "ref.fa")
        lanes = [row.split(",") for row in (cohort / "samples.csv").read_text().splitlines()[1:]]
        rows = [",".join([*lane[:3], *self.convert(rng, cohort, *lane[3:5])]) for lane in lanes]
        header = "patient,sample,lane,fastq_1,fastq_2,bam,cram"
        (cohort / "all.csv").write_text("\n".join([header, *rows, ""]))

        call = ["call", "--reference", cohort / "ref.fa", "--task-size", "256KiB"]
        call += rng.choice([["--cram"], ["--gvcf"], ["--cram", "--gvcf"], ["--cram", "--gvcf"], []])
        self.arguments = [*call, "--samples", cohort / "all.csv"]
        run(binary, *self.arguments, "--serial", "--output", folder / "serial")
        self.answer = self.read(folder / "serial")
        if patients > 1 and rng.random() < 0.5:
            (cohort / "old.csv").write_text("\n".join([header, *rows[:0:-2], ""]))
            old = ["--samples", cohort / "old.csv", "--output", folder / "old"]
            run(binary, *call, *old, "--nodes", 2, "--threads", 1)
            self.arguments += ["--reuse", folder / "old"]

    @staticmethod
    def convert(rng, cohort, *patterns):
        """Rewrites one sample's reads in some format, and returns its four columns of files."""
        form, name = (
            rng.choice(["gzip", "gzip", "bgzip", "cat", "bam", "cram"]),
            rng.getrandbits(32),
        )
        if form in ("bam", "cram"):
            order = rng.choice(["", "| samtools sort -M -u"])
            script = f"samtools import -u -1 <(zcat -f {patterns[0]}) -2 <(zcat -f {patterns[1]})"
            script += f" {order} | samtools view -O {form} -o {name}.{form}"
            columns = ["", "", f"{name}.bam" * (form == "bam"), f"{name}.cram" * (form == "cram")]
        else:
            packer = {"gzip": "gzip -1", "bgzip": "bgzip -l1", "cat": "cat"}[form]
            script = "; ".join(f"zcat -f {patterns[i]} | {packer} >{name}_{i}" for i in (0, 1))
            columns = [f"{name}_0", f"{name}_1", "", ""]
        subprocess.run(["bash", "-eo", "pipefail", "-c", script], cwd=cohort, check=True)
        return columns


class Gzip(Call):
    """One to three patients, each a pair of gzip files in many slices, with CRAMs and gVCFs."""

    def __init__(self, rng, binary, folder, mapper_log):
        self.memory_mib = rng.choice([32, 64, 256])
        cohort, patients = folder / "cohort", rng.choice([1, 1, 2, 3])
        shape = ["--patients", patients, "--genome-size", 3000000 // patients, "--depth", 20]
        shape += ["--skew", rng.choice([1, 50]), "--task-pairs", 10**7]
        run(binary, "simulate", "--output", cohort, "--seed", rng.randrange(1000), *shape)
        run(binary, "index", cohort / "ref.fa")
        packers = ["gzip -1", "pigz -4", "pigz -1 -i", "split -b3M --filter 'gzip -1'"]
        for path in sorted(cohort.glob("*/**/*q.gz")):
            script = f"zcat {path} | {rng.choice(packers)} >{path}.new; mv {path}.new {path}"
            run("bash", "-eo", "pipefail", "-c", script)
        self.arguments = ["call", "--reference", cohort / "ref.fa", "--cram", "--gvcf"]
        self.arguments += ["--samples", cohort / "samples.csv"]
        self.arguments += ["--task-size", rng.choice(["256KiB", "1MiB", "4MiB"])]
        run(binary, *self.arguments, "--serial", "--output", mapper_log.with_name("serial"))
        self.answer = self.read(mapper_log.with_name("serial"))


class Python(Workload):
    """The chained steps of `python_job.py`. The answer is that of plain loops."""

    line_counts = 300, 3000

    def __init__(self, rng, binary, folder, mapper_log):
        self.memory_mib = rng.choice([32, 64])
        lines, hot_share = rng.choice(self.line_counts), rng.choice([0, 0.5])
        for number in range(40):
            with open(folder / str(number), "w") as file:
                for _ in range(lines):
                    source = 1 if rng.random() < hot_share else rng.randrange(5000)
                    print(source, rng.randrange(5000), rng.randbytes(20).hex(), file=file)
        self.arguments = [folder, mapper_log]
        tasks = sorted(map(str, folder.iterdir()))
        self.answer = digest(repr(python_job.plain_answer(tasks)).encode())

    @staticmethod
    def program(binary):
        """Debian's interpreter, since that is the one that finds Debian's cloudpickle."""
        settings = [f"PYTHONPATH={PYTHON_MODULE}", f"PATH={binary.parent}:/usr/bin"]
        return ["env", *settings, "/usr/bin/python3", "-B", python_job.__file__]

    @staticmethod
    def read(output):
        script = "import logstep, sys; print(list(logstep.read(sys.argv[1])), end='')"
        line = ["env", f"PYTHONPATH={PYTHON_MODULE}", "/usr/bin/python3", "-Bc", script, output]
        return digest(subprocess.run(line, capture_output=True).stdout)


class SmallPython(Python):
    """For NFS."""

    line_counts, slowness = [30], Small.slowness
