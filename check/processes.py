"""What /proc shows of processes, any of which may end while it is being read."""

import contextlib
import os
from pathlib import Path


def read(path):
    try:
        return Path(path).read_bytes()
    except OSError:
        return b""


def children(pid):
    threads = []
    with contextlib.suppress(OSError):
        threads = os.listdir(f"/proc/{pid}/task")
    lists = (read(f"/proc/{pid}/task/{thread}/children") for thread in threads)
    return sorted(int(child) for listed in lists for child in listed.split())


def is_logstep(pid):
    return read(f"/proc/{pid}/comm") == b"logstep\n"


def is_node(pid):
    """A Python script's engine is a child of logstep too, since the watcher starts it."""
    return is_logstep(pid) and b"LOGSTEP_NODE=" in read(f"/proc/{pid}/environ")


def nodes(host):
    """A host's nodes. Until it has started, its children are those of the rig's script."""
    if read(f"/proc/{host}/comm") == b"python3\n":
        return [node for engine in filter(is_logstep, children(host)) for node in nodes(engine)]
    return list(filter(is_logstep, children(host)))


def family(pid):
    return [pid] + [member for child in children(pid) for member in family(child)]


def marked(variable):
    """Every process that has inherited `NAME=value`, whoever its parent is by now."""
    pids = (int(name) for name in os.listdir("/proc") if name.isdigit())
    return [pid for pid in pids if variable.encode() in read(f"/proc/{pid}/environ").split(b"\0")]


def send(pids, signal):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal)


def private_mib(pid):
    for line in read(f"/proc/{pid}/status").splitlines():
        if line.startswith(b"RssAnon:"):
            return int(line.split()[1]) / 1024
    return 0


def files_being_written(pid):
    paths = set()
    with contextlib.suppress(OSError):
        for link in Path(f"/proc/{pid}/fd").iterdir():
            if link.lstat().st_mode & 0o200:
                paths.add(os.readlink(link))
    return {p for p in paths if p.startswith("/") and not p.startswith(("/memfd:", "/dev/null"))}
