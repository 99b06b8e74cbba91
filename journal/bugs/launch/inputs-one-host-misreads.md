# A host whose reads give wrong bytes changes the answer

**Showed.** One of two hosts had a bit flipped in each read of a plain input, with no error. The job exited 0 with those bytes in its output. The same input as gzip was refused.

**Found by.** An independent test, once. It was then repeated.

**Cause.** Each stretch of a plain input is read once. Where there were two readings, nothing compared them. And a task of `stream` that starts within a gzip file meets no checksum, so that refusal was luck.

**Fix.** No two readings that count may differ.

- If planning has read a file, as it does a compressed one or for `--task-lines`, the plan has the checksum of its text up to each task's first line. A task that finds other bytes fails, and is tried on another host.
- Two receipts for one stretch under one stamp must have one checksum. Otherwise there is no output, and the same command does both tasks again.

**A limit.** A host that misreads a stretch which nobody else reads makes the same calls, with the same results, as a sound host whose file holds those bytes. Only a second host's reading of every byte could tell,
and that would still miss a bit that flips a moment later, in the task's memory. So the only whole remedy is to run every task twice, on two machines. The promises cover hosts that stop, pause or are cut off, and damage to
what logstep has stored. Like `cat` and `sort`, it relies on a machine's own reads and sums.

**Test.** `a_task_fails_if_it_reads_other_bytes_than_planning_has` in `jobs/stream`, and `edits::two_tasks_that_have_read_one_stretch_differently_are_both_done_again`.
Expected to fail: `known_issues::inputs::a_plain_input_that_is_misread_once_changes_no_answer`.

**Cost.** For such files, 24 bytes of plan a task, and one more CRC of their text. The audit sorts a second pair of 16 bytes for each receipt.
