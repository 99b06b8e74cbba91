"""A cluster on this machine (rig/rig.sh): hosts in network namespaces, and one file server."""

import os
from concurrent.futures import ThreadPoolExecutor

from . import tools

SCRIPT = tools.ROOT / "rig" / "rig.sh"
PACKAGES = ["fuse3", "iproute2", "nftables", "moosefs-chunkserver", "moosefs-client", "moosefs-master"]


class Rig:
    """A context manager, which needs root. Every host sees the file server at `shared`."""

    def __init__(self, folder, hosts):
        self.folder, self.hosts, self.shared = folder, hosts, folder / "shared"
        self.addresses = None

    def __enter__(self):
        tools.need_packages(*PACKAGES)
        os.environ["RIG_OWNER"] = str(os.getpid())
        self.addresses = self.act("up", self.hosts).strip()
        self._break_in()
        return self

    def __exit__(self, *_):
        self.act("down")

    def act(self, verb, *arguments):
        return tools.run(SCRIPT, verb, self.folder, *arguments)

    def commands(self, job):
        """The command line of a logstep job for each host."""
        return [
            [SCRIPT, "exec", self.folder, i, *job, "--hosts", self.addresses, "--host-index", i]
            for i in range(self.hosts)
        ]

    def _break_in(self):
        """A new MooseFS stalls once, for 7 s, when many first write at once. Get that over with."""
        burst = """for file in 1 2 3 4 5; do seq 16 | xargs -P 16 -I @ \\
            dd if=/dev/zero of="$0-$file" bs=4k count=1 seek=@ conv=notrunc,fsync; done; rm "$0"-*"""

        def write(host):
            self.act("exec", host, "sh", "-c", burst, self.shared / f"burst{host}")

        with ThreadPoolExecutor(self.hosts) as pool:
            list(pool.map(write, range(self.hosts)))
