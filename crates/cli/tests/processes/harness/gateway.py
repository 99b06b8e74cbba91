"""Runs a command with the file `real` shown as `mount/file`, by FUSE, with one made-up field.

The first argument is `times`, for a change time that is the file's date, or `blocks`, for none.
With `cache` all fields are true, but the kernel keeps the bytes that it has read. With `snapshot`
the change time is the same for every `real`.
"""

import os
import struct
import subprocess
import sys
import threading

LOOKUP, FORGET, GETATTR, OPEN, READ, INIT, INTERRUPT, BATCH_FORGET = 1, 2, 3, 14, 15, 26, 36, 42
ROOT, FILE = 1, 2
ENOENT, ENOSYS = 2, 38
KEEP_CACHE = 2


def attributes(node: int) -> bytes:
    found = os.stat("real" if node == FILE else "/")
    changed = found.st_mtime_ns if sys.argv[1] == "times" else found.st_ctime_ns
    if sys.argv[1] == "snapshot":
        changed = found.st_mtime_ns + 1
    blocks = 0 if sys.argv[1] == "blocks" else found.st_blocks
    seconds, rests = zip(*(divmod(it, 10**9) for it in (0, found.st_mtime_ns, changed)))
    return struct.pack("6Q5I20x", node, found.st_size, blocks, *seconds, *rests, found.st_mode, 1)


def answer(call: int, node: int, body: bytes) -> "bytes | int":
    if call == INIT:
        return struct.pack("4I2HI", 7, 22, 0, 0, 0, 0, 4096)
    if call == LOOKUP:
        return struct.pack("Q32x", FILE) + attributes(FILE) if body == b"file\0" else ENOENT
    if call == GETATTR:
        return bytes(16) + attributes(node)
    if call == READ:
        offset, size = struct.unpack_from("8xQI", body)
        with open("real", "rb") as file:
            return os.pread(file.fileno(), size, offset)
    if call == OPEN:
        return struct.pack("8xI4x", KEEP_CACHE if sys.argv[1] == "cache" else 0)
    return ENOSYS


def serve(device: int) -> None:
    while request := os.read(device, 1 << 17):
        call, unique, node = struct.unpack_from("4xI2Q", request)
        if call not in (FORGET, INTERRUPT, BATCH_FORGET):
            given = answer(call, node, request[40:])
            error, body = (-given, b"") if isinstance(given, int) else (0, given)
            os.write(device, struct.pack("IiQ", 16 + len(body), error, unique) + body)


fuse = os.open("/dev/fuse", os.O_RDWR)
options = f"fd={fuse},rootmode=40000,user_id=0,group_id=0"
subprocess.check_call(["mount", "-it", "fuse", "-o", options, "gateway", "mount"], pass_fds=[fuse])
threading.Thread(target=serve, args=[fuse], daemon=True).start()
os._exit(subprocess.call(sys.argv[2:]))
