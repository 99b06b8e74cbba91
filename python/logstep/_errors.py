"""What a job raises, and what it warns of."""

import errno
import os
import sys
from contextlib import contextmanager, suppress
from typing import Iterator

# The status of a job that has saved its work and stopped.
STOPPED = 75


class JobFailed(RuntimeError):
    """One of a step's functions has failed for good. The script may catch this, and go on.

    If the function raised an exception, the message has the traceback and the task, and `__cause__`
    is that exception, provided that it pickles.
    """


class JobAborted(RuntimeError):
    """logstep refuses to go on, or cannot. The message says what to do, and saved work is kept.

    It says nothing of a step's functions. So a job whose `run` has raised it takes no further step,
    and makes no output.
    """


@contextmanager
def reporting_storage() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        is_full = error.errno in (errno.ENOSPC, errno.EDQUOT)
        remedy = "make room" if is_full else "check this host's mounts"
        raise JobAborted(f"{error}: {remedy}, and run the script again") from error


def say(text: str) -> None:
    """Writes to stderr. If that lies on a full disk, the text is lost and the job goes on."""
    with suppress(OSError):
        if sys.stderr is not sys.__stderr__:
            sys.stderr.write(text)
        elif sys.stderr is not None:
            # What a failed write leaves in the buffer would change the script's exit status.
            sys.stderr.flush()
            unwritten = text.encode(sys.stderr.encoding, "backslashreplace")
            while unwritten:
                unwritten = unwritten[os.write(sys.stderr.fileno(), unwritten) :]


def warn(message: str) -> None:
    say(f"logstep: warning: {message}\n")
