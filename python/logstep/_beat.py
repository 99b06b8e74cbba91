"""The program that shows the first host's life. A thread would fall silent in a long call into C.

Its arguments are the script's process, the descriptor of a file in which that keeps its state as a line
of JSON, and the path at which to publish the state with a count.
"""

import os
import sys
import time

_BEAT_SECONDS = 0.5
_LOOK_SECONDS = 0.01


def _is_stopped(process: int) -> bool:
    with open(f"/proc/{process}/stat", "rb") as file:
        return file.read().rpartition(b")")[2].split()[0] in (b"T", b"t")


def _beat(script: int, descriptor: int, sign: str) -> None:
    draft, published, due, beat = f"{sign}-draft-{os.urandom(8).hex()}", b"", 0.0, 0
    while os.getppid() == script:
        state = os.pread(descriptor, 1 << 20, 0).partition(b"\n")[0]
        if (state != published or time.monotonic() > due) and not _is_stopped(script):
            published, due, beat = state, time.monotonic() + _BEAT_SECONDS, beat + 1
            try:
                with open(draft, "wb") as file:
                    file.write(b"[%d, %b]" % (beat, state))
                os.replace(draft, sign)
            except OSError:
                # The others go on without a host that cannot write.
                pass
        if published.endswith((b'"left"]', b'"failed"]')):
            return
        time.sleep(_LOOK_SECONDS)


if __name__ == "__main__":
    _beat(int(sys.argv[1]), int(sys.argv[2]), sys.argv[3])
