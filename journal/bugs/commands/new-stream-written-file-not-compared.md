# An edit was missed if a task had written the file, or only its mode or type had changed

**Showed.** A mapper such as `: >>table; cat table`, or one that makes a cache and reads it, was stopped. The file was edited, and the resume mixed two versions with status 0.
So did `test -x` after a `chmod`, `find -type f` after a file had become a link, `getxattr`, and `ls` of a folder that a task had made.

**Cause.** One change by a task made a path the job's own for good, with all below it. A version had a file's content and a folder's names, and nothing else.

**Fix, for writes.** A change now has an end. Once an attempt's processes have closed a file, its node writes down what they have left, even if the attempt has failed or was stopped.
Two versions of a file that a task has *read* are the job's doing only if the later is no newer than what the job last left, or has that content, or a change is still going on.
Appending explains only growth from the same start. Making a folder explains nothing in it. A file that no task reads is not compared, so a log never blocks a resume.

| Option | Why not |
| --- | --- |
| Compare a written file with what each saved task left | A later task may rewrite it, and then fail or be killed. Such jobs could never resume. |
| End changes only in successful attempts | Ctrl-C nearly always cuts an attempt short, so nearly every edit would stay hidden. |
| Write each end down at once | Ten million tasks with one log would write about a gigabyte of marks. An unread log's end waits for the next save. |
| Sum every file that is written | Reads all of it again, though only files that tasks read can change the answer. |

A wrong guess: that a killed node's open change would lapse with its launch. A launch that saves nothing does not replace the table, so the change went on excusing edits. The next launch now ends it with what it finds.

**Fix, for metadata.** Comparing the mode would make a nightly `chmod` cost saved work. So the table keeps the question that a call asks, with its answer: one right for `access` and `exec`,
one attribute for `getxattr`, whether it is a link for `lstat`, and each name's type for a listing. A task's own `chmod` is seen. Access lists and security labels are left out, since `ls -l` and `cp -p` ask for them.
A folder outside the working one may become a link: `realpath` asks that of every folder, and sites move theirs.

**What cannot be told apart.**

- *Dates, owners and mode bits from `stat`.* Under `strace`, bash makes the same two calls for `[ a -nt b ]` as for `[ -e a -a -e b ]`, and each returns every field. After `touch a`, the first job must be refused and the
  second must keep its work. Which fields reach a program's output is undecidable, short of running the tasks again, and that is the cost to be avoided. Nearly every program calls `stat`, so the work is kept.
- *An edit of a file while a task is changing it, or after its node was killed in doing so.* Take one history in which the task writes some bytes and its host loses power, and one in which the power fails
  first and the user writes the same bytes. Storage is the same in both. A write through `mmap` makes no call that could be logged first. Refusing both would cost any job with a cache its work at each crash.

**Since 0.2.0.** The fix for writes let two versions through, and [has been replaced](used-two-contents-excused.md). [Most dates](used-date-mixes-resume.md) are now compared.

**Tests.** In `used_files`: the rows of `CHANGES` and `HARMLESS`, `what_a_stopped_attempt_was_changing_is_compared_at_a_resume` and `an_edit_of_what_a_killed_attempt_was_changing_is_refused`.
