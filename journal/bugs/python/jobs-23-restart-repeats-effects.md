# The restart at `import logstep` found stdin empty

**Showed.** After `from sys import stdin as x; list(x)`, the script ran with no tasks. A decorator ran twice, and under
`ld.so python` the restart crashed.

**Found by.** The review of users' own jobs, at bc4a6a6.

**Cause.** Aliases, decorators and default arguments were not looked at, and the command line was taken for the
interpreter's.

**Fix.** Any mention of stdin rules a restart out. Decorators, defaults and special methods count as calls, and so does
a metaclass. An interpreter that another program runs is not restarted.

**Test.** `test_a_script_that_has_done_something_is_not_started_again` and
`test_a_script_can_be_started_by_the_dynamic_loader` in `python/tests/test_meaning.py`.

**Cost.** Such scripts need `PYTHONHASHSEED=0` if their steps go through sets, and are told so.
