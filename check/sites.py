"""Where a job runs: its hosts' addresses, their shared folder, and what can be done to them."""

import ctypes
import fcntl
import os
import struct
import subprocess
from pathlib import Path

RIG = Path(__file__).resolve().parent.parent / "rig" / "rig.sh"
FILESERVER, SERVER = RIG.with_name("fileserver.sh"), "10.213.0.254"
CLONE_NEWNS = 0x20000
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def run(*command, **options):
    return subprocess.check_output(list(map(str, command)), text=True, **options).strip()


def hide_mounts():
    """Any namespace that copied one of our mounts would keep it alive through a power cut."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS):
        raise OSError(ctypes.get_errno(), "cannot make a mount namespace")
    run("mount", "--make-rprivate", "/")


class Disk:
    """Hosts on loopback, sharing a small ext4 image that can fill up or lose its power."""

    def __init__(self, folder, hosts, kind):
        self.addresses = [f"127.0.0.{i + 1}" for i in range(hosts)]
        self.shared = folder / "shared"
        self._image = folder / "image"
        self._ballast = self.shared / "ballast"
        self.shared.mkdir()
        run("mkfs.ext4", "-qF", "-m0", self._image, kind.disk_size, stderr=subprocess.DEVNULL)
        self._mount()

    def _mount(self):
        # With a long commit interval, only an fsync makes anything durable.
        run("mount", "-o", "loop,commit=600,noauto_da_alloc", self._image, self.shared)

    def prefix(self, host):
        return []

    def fill(self, leave):
        space = os.statvfs(self.shared)
        size = max(1, space.f_bavail * space.f_frsize - leave)
        subprocess.run(["fallocate", "-l", str(size), self._ballast], capture_output=True)

    def heal(self):
        if self._ballast.exists():
            self._ballast.unlink()
            run("sync", self.shared)  # Or a power cut would bring it back.

    def drop_unsynced(self):
        """Stops the file system dead, as a power cut would."""
        folder = os.open(self.shared, os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(folder)

    def remount(self):
        run("umount", self.shared)
        self._mount()
        os.utime(self.shared)  # Fails if the dead file system has come back in place of a new one.

    def close(self):
        run("umount", "--lazy", self.shared)
        self._image.unlink()


class Rig:
    """Hosts in network namespaces, each with its own mount of a throttled file server."""

    def __init__(self, folder, hosts, kind):
        self._folder = folder / "rig"
        self.shared = self._folder / "shared"
        owned = {**os.environ, "RIG_OWNER": str(os.getpid())}
        self.addresses = run(RIG, "up", self._folder, hosts, kind.server_mbit, env=owned).split(",")

    def prefix(self, host):
        return [RIG, "exec", self._folder, host]

    def order(self, verb, *arguments):
        run(RIG, verb, self._folder, *arguments)

    def heal(self):
        self.order("heal")

    def close(self):
        self.order("down")


class Nfs(Rig):
    """The rig with Linux's NFS for its file server. `nfs.sh` supplies a kernel that has it."""

    def __init__(self, folder, hosts, kind):
        os.environ["RIG_FILESERVER"] = str(RIG.with_name("file-systems") / "nfs-server.sh")
        super().__init__(folder, hosts, kind)

    def order(self, verb, *arguments):
        """The server is in the kernel, and cannot be frozen. It can be cut off from everybody."""
        if verb == "stall":
            verb, arguments = "cut", [",".join(map(str, range(len(self.addresses)))), "fs"]
        super().order(verb, *arguments)

    def close(self):
        """It all goes with the guest."""
