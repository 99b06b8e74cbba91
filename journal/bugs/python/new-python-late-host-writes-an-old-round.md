# A late host put an old round's file under the running step

**Showed.** Every host's script wrote `model.txt` before each step. One was paused, and then went through the rounds that it had missed. Tasks read its old models, and all exited 0 with 5 for 6.

**Found by.** A tester of the clients.

**Cause.** A worker compared a file only as it first met it, and never one that was newer than the step.

**Fix.** On several hosts, each script keeps the start of what it has written, and the versions of its earlier rounds (`_rewritten`). A function that is about to use an earlier one, or only the first part of the right one,
waits up to 20 s, and else fails, unless the step's own tasks write the file. A tester broke the first fix, which waited for any shorter file, and ran a call again whenever its file had been replaced.

An old version was not known if each host's differs, as when it holds a time. Now a script leaves a sign before it writes a file for a step that is saved already. While that is there, another host's version counts as old.

**What stayed open in 0.1.0.** A program that the script starts is not seen to write the file. No fix is possible: a late host's tool may have written an old round's, or a tool of the step's own tasks a newer one, and Python sees the same.
A file that is written in place may also be taken for right as a worker starts, or change while a function has it open, and a host may be paused between its look at the step and its write. Write such files under `is_first_host`.

**Closed.** [Only the lead changes shared files](../../python-scripts.md#one-writer). A late host's write of the same file does nothing, whatever program makes it.

**Test.** `test_a_slow_host_puts_no_old_or_partial_file_under_a_running_step` and the two after it, in `python/tests/test_lead.py`.

**Cost.** Such a write waits for the lead. A step fails if a late host overwrites its file from above the `with` block.
