"""Builds of earlier commits, to upgrade from. Each is made once, and kept under `target/`."""

import fcntl
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
# The second version, and the last commit before format 8.
COMMITS = ["40ce9da", "bc4a6a6"]


def build(commit):
    folder = ROOT / "target/tmp/earlier" / commit
    folder.mkdir(parents=True, exist_ok=True)
    with open(folder / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (folder / "logstep").exists():
            with tempfile.TemporaryDirectory(dir=folder) as source:
                script = f"git -C {ROOT} archive {commit} | tar x; cargo build -qr -p logstep"
                subprocess.run(["bash", "-eo", "pipefail", "-c", script], cwd=source, check=True)
                shutil.move(Path(source) / "target/release/logstep", folder)
    return folder / "logstep"


def identity(binary, parts):
    """A build's digests of those parts, and the format of the state folders that it writes."""
    with tempfile.TemporaryDirectory() as folder:
        (Path(folder) / "input").write_text("a\n")
        line = [binary, "stream", "--input", "input", "--output", "out", "--threads", "1"]
        subprocess.run(line, cwd=folder, check=True, capture_output=True)
        records = filter(Path.is_file, Path(folder).glob("out.state/log/**/*"))
        formats = re.findall(rb"logstep record (\d+)", b"".join(map(Path.read_bytes, records)))
    version = subprocess.check_output([binary, "--version"], text=True)
    return [line for line in version.splitlines() if line.split()[0] in parts], set(formats)


def has_overwrite(binary):
    return b"--overwrite" in subprocess.check_output([binary, "stream", "--help"])
