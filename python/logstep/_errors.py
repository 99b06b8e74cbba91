"""What a job raises, and what it warns of."""

import sys


class JobFailed(RuntimeError):
    """A step failed or was refused. Its saved work is kept.

    If a function raised an exception, the message has the traceback and the task.
    """


def warn(message: str) -> None:
    sys.stderr.write(f"logstep: warning: {message}\n")
