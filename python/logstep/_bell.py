"""How a node asks its worker to end a reduce early, so that the finished keys can be saved."""

from __future__ import annotations

import os
import socket
import struct
import time

_DESCRIPTOR = struct.Struct("i")
_LOOK_SECONDS = 0.02


class Bell:
    """An `eventfd`, which comes with the node's next byte."""

    def __init__(self, node: socket.socket) -> None:
        room = socket.CMSG_LEN(_DESCRIPTOR.size)
        _, messages, _, _ = node.recvmsg(1, room, socket.MSG_CMSG_CLOEXEC)
        if not messages:
            raise ConnectionError("the node has hung up")
        (self._descriptor,), self._due = _DESCRIPTOR.unpack(messages[0][2]), 0.0

    def silence(self) -> None:
        """Forgets a ring that was meant for an earlier call."""
        self._due = 0.0
        self.has_rung()

    def has_rung(self) -> bool:
        if time.monotonic() < self._due:
            return False
        self._due = time.monotonic() + _LOOK_SECONDS
        try:
            return bool(os.read(self._descriptor, 8))
        except BlockingIOError:
            return False
