"""MapReduce in Python, on one machine or on a cluster, with the single-machine answer.

    import logstep

    def words(line):
        for word in line.split():
            yield word, 1

    with logstep.Job("out", nodes=4) as job:
        for word, count in job.run(lines, map=words, reduce=lambda word, ones: sum(ones)):
            print(word, count)

Run the script again to resume it. Under ``srun python job.py`` it runs on every host at once.
"""

from . import _restart

_restart.at_import()

from ._errors import JobAborted, JobFailed
from ._job import Job
from ._keys import Key
from ._lead import guard_script, is_first_host
from ._result import Result, read
from ._task_files import out

guard_script()
del guard_script

__all__ = ["Job", "JobAborted", "JobFailed", "Key", "Result", "is_first_host", "out", "read"]
