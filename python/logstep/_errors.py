"""What a job raises."""


class JobFailed(RuntimeError):
    """A step failed or was refused. Its saved work is kept.

    If a function raised an exception, the message has the traceback and the task.
    """
