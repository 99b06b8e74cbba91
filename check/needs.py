"""The programs that the check runs, so that a missing one is named before any schedule starts."""

import os
import shutil
import sys

# Each program, and Debian's package for it.
PROGRAMS = {
    "bgzip": "tabix",
    "cc": "gcc",
    "mfschunkserver": "moosefs-chunkserver",
    "mfsmaster": "moosefs-master",
    "mfsmount": "moosefs-client",
    "mkfs.ext4": "e2fsprogs",
    "nft": "nftables",
    "pigz": "pigz",
    "samtools": "samtools",
    "tc": "iproute2",
    "zstd": "zstd",
}
FOR_SLURM = {"munged": "munge", "slurmd": "slurm-wlm"}
FOR_NFS = {"busybox": "busybox-static", "cpio": "cpio", "depmod": "kmod"}
FOR_NFS |= {"qemu-system-x86_64": "qemu-system-x86", "rpc.nfsd": "nfs-kernel-server"}


def require(programs=PROGRAMS | FOR_SLURM | FOR_NFS):
    path = os.environ["PATH"] + ":/usr/sbin:/sbin"
    if missing := [name for name in programs if not shutil.which(name, path=path)]:
        remedy = f"scripts/need-packages.sh {' '.join(programs[name] for name in missing)}"
        sys.exit(f"the check needs {', '.join(missing)}. On Debian, run: {remedy}")
