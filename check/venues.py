"""Where a campaign's history takes place: on which hosts, and on which file system."""

from __future__ import annotations

import os
import random
import time
from pathlib import Path

import sites
from project import run


class Loopback:
    """A few hosts with addresses of their own, on this machine's file system."""

    host_counts = [1, 2, 3, 3, 4, 5]
    networks = 2  # One for each allocation.
    slowness = 1  # Multiplies the waits and the timeouts.

    def __init__(self, folder: Path) -> None:
        self.shared = folder

    def address(self, network: int, index: int) -> str:
        return f"127.0.{network}.{index + 1}"

    def prefix(self, index: int, folder: Path) -> list[str]:
        """Runs a command on a host, in that folder."""
        return []

    def cut(self, network: int, index: int, seconds: float) -> None:
        """Packets to and from its address are lost, which spares the links that it has opened."""
        rules = "".join(
            f"ip {it} {self.address(network, index)} drop;" for it in ("saddr", "daddr")
        )
        chain = f"chain lost {{ type filter hook input priority 0; {rules} }};"
        run("nft", f"table ip cut {{ {chain} }}")
        time.sleep(seconds)
        run("nft", "delete table ip cut")

    def other_file_system(self, name: str) -> Path:
        mount = self.shared / f"mount-{name}"
        mount.mkdir()
        run("mount", "-t", "tmpfs", "none", mount)
        return mount

    def await_caches(self) -> None:
        """Waits as long as the guide asks a user to, between an edit and a launch."""


class Crowd(Loopback):
    """So many hosts that the shuffle has several rounds, and the control tree several levels."""

    host_counts = [11, 13, 17, 24, 33, 40]


class MooseFs(Loopback):
    """Each host has a network namespace, and its own mount of a real file server, with caches."""

    networks = 1

    def __init__(self, folder: Path) -> None:
        self._rig = folder / "rig"
        self._rng = random.Random(folder.name)
        self.shared = self._rig / "shared"
        # The rig ends with the history's namespaces, and must leave no names behind.
        Path("/run/netns").mkdir(exist_ok=True)
        run("mount", "-t", "tmpfs", "none", "/run/netns")
        sites.run(sites.RIG, "up", self._rig, max(self.host_counts))

    def address(self, network: int, index: int) -> str:
        return f"10.213.0.{index + 1}"

    def prefix(self, index: int, folder: Path) -> list[str]:
        host = (self._rig / f"host-{index}.pid").read_text().strip()
        return ["nsenter", "--target", host, "--net", "--mount", "--uts", f"--wdns={folder}"]

    def cut(self, network: int, index: int, seconds: float) -> None:
        """From the other hosts, from the file server, or from both."""
        peers = ",".join(str(it) for it in range(max(self.host_counts)) if it != index)
        run(sites.RIG, "cut", self._rig, index, self._rng.choice([peers, "fs", f"{peers},fs"]))
        time.sleep(seconds)
        run(sites.RIG, "heal", self._rig)

    def other_file_system(self, name: str) -> Path:
        folder = self._rig.with_name(f"mount-{name}")
        folder.mkdir()
        return folder

    def await_caches(self) -> None:
        time.sleep(1.5)


class Nfs(MooseFs):
    """The same with Linux's NFS. `nfs.sh` supplies a kernel that has it, on an emulated machine."""

    host_counts = [2, 3]
    slowness = 4

    def __init__(self, folder: Path) -> None:
        os.environ["RIG_FILESERVER"] = str(sites.RIG.with_name("file-systems") / "nfs-server.sh")
        super().__init__(folder)

    def await_caches(self) -> None:
        pass


VENUES = {"loopback": Loopback, "crowd": Crowd, "moosefs": MooseFs, "nfs": Nfs}
