"""Jobs drawn from a seed. Each has its arguments, and its answer worked out another way."""

import gzip
import hashlib
import os
import shlex
import subprocess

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


class Stream:
    """A `stream` job whose mapper logs its starts and ends. The answer is the Unix pipeline's."""

    def __init__(self, rng, binary, folder, mapper_log):
        self.memory_mib = rng.choice([32, 32, 64])
        size = rng.choice([2, 10, 40, 90]) << 20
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
        note = 'echo "$(date +%s.%N) {} $LOGSTEP_TASK $CHECK_COMMAND" >>' + str(mapper_log)
        delay = rng.choice([0.3, 0.8])
        logged = f"{note.format('start')}; sleep {delay}; {mapper} && {note.format('end')}"
        self.arguments = ["stream", "--input", *inputs, "--share", folder / "letters"]
        self.arguments += ["--task-size", size // rng.choice([40, 80, 120]), "--map", logged]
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


class Call:
    """A simulated campaign. The answer is the serial run's."""

    def __init__(self, rng, binary, folder, mapper_log):
        def run(*arguments):
            subprocess.run([binary, *map(str, arguments)], check=True, capture_output=True)

        self.memory_mib = rng.choice([32, 64])
        cohort = folder / "cohort"
        shape = ["--patients", rng.choice([8, 16, 24]), "--genome-size", "300k", "--depth", 20]
        shape += ["--skew", rng.choice([1, 50]), "--task-pairs", rng.choice([1500, 5000])]
        run("simulate", "--output", cohort, "--seed", rng.randrange(1000), *shape)
        run("index", cohort / "ref.fa")
        self.arguments = ["call", "--reference", cohort / "ref.fa"]
        self.arguments += ["--samples", cohort / "samples.csv"]
        run(*self.arguments, "--serial", "--output", folder / "serial")
        self.answer = self.read(folder / "serial")

    @staticmethod
    def read(output):
        if not (output / "cohort.vcf.gz.tbi").stat().st_size:
            return "an empty index"
        return digest(gzip.decompress((output / "cohort.vcf.gz").read_bytes()))
