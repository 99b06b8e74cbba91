"""Covers a file with one that takes every write, and fails the first `close` after it.

So does a client of GlusterFS whose server is full. It speaks FUSE itself, until it is unmounted.
"""

import ctypes
import errno
import os
import stat
import struct
import sys

GETATTR, SETATTR, OPEN, WRITE, RELEASE, FLUSH, INIT = 3, 4, 14, 16, 18, 25, 26
ATTRIBUTES = struct.pack("<16xQ52xII20x", 1, stat.S_IFREG | 0o666, 1)
REPLIES = {
    INIT: struct.pack("<IIIIHHI40x", 7, 23, 0, 0, 0, 0, 4096),
    GETATTR: ATTRIBUTES,
    SETATTR: ATTRIBUTES,
    OPEN: bytes(16),
    RELEASE: b"",
    FLUSH: b"",
}


def serve(device: int) -> None:
    has_lost_bytes = False
    while True:
        request = os.read(device, 1 << 20)
        kind, number = struct.unpack_from("<4xIQ", request)
        reply, error = REPLIES.get(kind, b""), 0 if kind in REPLIES else errno.ENOSYS
        if kind == WRITE:
            reply, error, has_lost_bytes = request[56:60] + bytes(4), 0, True
        elif kind == FLUSH and has_lost_bytes:
            error, has_lost_bytes = errno.ENOSPC, False
        os.write(device, struct.pack("<IiQ", 16 + len(reply), -error, number) + reply)


device = os.open("/dev/fuse", os.O_RDWR)
options = f"fd={device},rootmode={stat.S_IFREG:o},user_id=0,group_id=0".encode()
if ctypes.CDLL(None).mount(b"late", os.fsencode(sys.argv[1]), b"fuse", 0, options):
    sys.exit("cannot mount")
if os.fork() == 0:
    os.closerange(0, 3)
    serve(device)
