"""The program that shows the first host's life. A thread would fall silent in a long call into C.

Its arguments are the script's process, the descriptor of a file in which that keeps its state as a line
of JSON, and the path at which to publish the state with a count. An empty line ends it.

Once the script has left the job, it may remove the state folder. So no file is made there any more, and
only the sign's date shows life.
"""

import os
import signal
import sys
import time
from contextlib import suppress

_BEAT_SECONDS = 0.5
_LOOK_SECONDS = 0.01
_NAME = os.urandom(8).hex()
_LEFT = b'"left"]', b'"failed"]'
_ENDED, _STOPPED = b"Z", (b"T", b"t")


def _state_of(process: int) -> bytes:
    """By its open `stat` file, which leads to no later process of the same id."""
    try:
        return os.pread(process, 4096, 0).rpartition(b")")[2].split()[0]
    except ProcessLookupError:
        return _ENDED


def publish(sign: str, beat: int, state: bytes) -> None:
    draft = f"{sign}-draft-{_NAME}"
    with open(draft, "wb") as file:
        file.write(b"[%d, %b]" % (beat, state))
    os.replace(draft, sign)


def _beat(script: int, descriptor: int, sign: str) -> None:
    published, due, beat = b"", 0.0, 0
    while (script_is := _state_of(script)) != _ENDED:
        if not (state := os.pread(descriptor, 1 << 20, 0).partition(b"\n")[0]):
            return
        if (state != published or time.monotonic() > due) and script_is not in _STOPPED:
            due, beat = time.monotonic() + _BEAT_SECONDS, beat + 1
            # The others go on without a host that cannot write.
            with suppress(OSError):
                if published.endswith(_LEFT):
                    os.utime(sign)
                else:
                    publish(sign, beat, state)
            if state.endswith(_LEFT) and not published.endswith(_LEFT):
                # The script waits for that.
                os.close(1)
            published = state
        time.sleep(_LOOK_SECONDS)


if __name__ == "__main__":
    # A scheduler signals every process, and the script may have a handler.
    for number in signal.SIGHUP, signal.SIGINT, signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2:
        signal.signal(number, signal.SIG_IGN)
    status = os.open(f"/proc/{sys.argv[1]}/stat", os.O_RDONLY)
    # The script may wait for all its children.
    if os.fork() == 0:
        _beat(status, int(sys.argv[2]), sys.argv[3])
