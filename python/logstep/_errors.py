"""What a job raises, and what it warns of."""

import sys
from contextlib import contextmanager
from typing import Iterator


class JobFailed(RuntimeError):
    """A step failed or was refused. Its saved work is kept.

    If a function raised an exception, the message has the traceback and the task.
    """


@contextmanager
def reporting_storage() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise JobFailed(f"{error}: check this host's mounts, and run the script again") from error


def warn(message: str) -> None:
    sys.stderr.write(f"logstep: warning: {message}\n")
