# What `stream` got wrong with exit status 0

A new user's trial found three ways to commit a wrong output. Each was a sample of a class.

## A stage of a pipeline fails

`sh` takes a pipeline's status from its last stage, so `python m.py | sort` lost a task's lines whenever
Python was killed. Debian's `sh` has no `pipefail`, so commands now run under bash.

| Option | What it misses or breaks |
| --- | --- |
| `set -o pipefail` | Misses `a \| b; c`. Fails `yes \| head`. Worst, it turns `if yes \| grep -q y` false, which is a new wrong answer |
| `pipefail` with an `ERR` trap that excuses status 141 | Misses `a \| b && c; d`, and still turns the `if` false |
| Parse the command, and wrap each stage | Needs all of bash's grammar |
| **Traps that read `PIPESTATUS`, with no `pipefail`** | Misses a pipeline that ends an `eval`, or is sent to the background |

Only the last was built. A `DEBUG` trap looks at the early stages before each command, and gives each subshell
an `EXIT` trap for its last pipeline. An `ERR` trap looks at last stages, so `||` and `if` still excuse those.
A trap reports on a copy of stderr, not by its exit status, because `echo $(a | b)` drops that.

An independent check found `(a; exit 3) | while read ...` missed. With only compound stages, the main shell ran no
simple command, and so never got its `EXIT` trap. It now sets that at once. A nested subshell of that kind is still missed.

The price falls on loops written in the shell itself: `while read` over 50,000 lines took 1.27 s in place of
0.31 s (one run, on a busy machine). Other programs pay nothing.

## Compressed input was taken for text

`--task-size` counts text, so the number of tasks is unknown until a file has been inflated. Planning now
reads each compressed file once, and notes a bookmark at the start of a task now and then. That also
refuses a damaged file before any command has run, which matters for commands with side effects. The cost is a
second read. `call` [avoids that](large-files.md) by cutting at the file's own bytes.

zstd has no place to enter within a frame, and `zstd` writes one frame however large the file is. Starting
each task from the top would be quadratic. So a task leaves its decoder for the node's next task.

## A script was edited

A command does not say which files it reads. We considered three rules.

- **Every word that names a file.** That takes `tee -a log` and `cat progress` for scripts, and refuses a job that
  is sound. Leaving out the targets of `>` is not enough.
- **Trace what the command opens.** It is exact, but `ptrace` is slow and often forbidden, and the list would
  be known only after some work is saved.
- **Files that are run, are given to an interpreter, or look like scripts.** This was chosen. It follows shell
  scripts and Python's local imports. It misses data files, for which there is `--share`.

The first version of the rule counted any program on the `PATH`, and knew large ones by their date. Its own test
caught a program outside `/usr`, whose date would differ between hosts that each have a copy. Interpreters are
now left out, and everything is compared by content.

## Folders of tiny files

Files of up to half a task share one, if there are more than 32. A batch is filled by sizes rounded up to a
power of two, so that mending one file seldom moves the rest into other tasks and voids their saved work.
The order within a batch is an input of its own, or swapping two lines of a list would go unnoticed.

100,000 files of five lines, with `cat` as mapper and reducer on 32 nodes, took 0.83 to 0.94 s, and
`find | sort | xargs cat | sort` 3.06 to 3.27 s. That is 0.29x in the worst round, where the goal was under 5x.
Those are five alternating rounds of `bench/tiny-files` at 10bf6fa on a quiet 32-core machine, with the files in the
kernel's cache and equal outputs. A file server was not tried.

## The traps' blind spots
The traps and tree-sitter have since gone: see [why](bugs/commands/jobs-02-failure-before-and.md).

Three forms still lost lines with status 0: a pipeline that ends an `eval`, one in the background, and `( (a) | (b) )`.
In each, no simple command runs in the shell that waits for the pipeline, so no trap does. We first only documented them.
Wrapping `eval` in a function breaks `eval set --`, and `pipefail` turns `if a | grep -q b` false. So we
parsed the command with tree-sitter, and inserted a command that does nothing.
The independent check then showed `cat <(gzip -dc absent)`, whose status the shell drops. That command was made the
first stage of a pipeline. Watchers have since replaced all of this but the `eval`'s.

## SIGPIPE from a socket
Every status of 141 was excused. So when a client's server hung up in `perl m.pl | cat`, 100 lines of 9,000 were
committed. SIGPIPE is harmless only if the next stage had closed the pipe, and statuses cannot show that: by the
time that they are known, `cat` has seen the end of its input and exited too.

| Option | Outcome |
| --- | --- |
| Ignore SIGPIPE, so that stages get an error | Not built. `sort \| head` would then fail. |
| Excuse it only before `head`, `grep -m` and the like | Not built. No list holds every `awk` or Python program that leaves early. |
| Put a relay between the stages | Not built. It copies every byte once more. |
| **Give each early stage a parent that holds its output open** | Chosen. The next stage cannot see the end of its input while this *watcher* lives. So if the pipe has no reader when the stage dies, the reader left of its own accord. `read -t 0` tells that without writing a byte. |

There is no race for a true `head`: a pipe that has raised SIGPIPE never gets a reader back. The watcher also judges every
other status, wherever its pipeline is. So the same insertion serves background jobs, `<(a)`, `>(a)` and nested subshells, and
three special cases went. The command is rewritten once, in the plan, and `bash -n` checks the result.

It costs two forks for each early stage of each attempt. These are CPU seconds for 1,000 tasks of 600 lines, one run each on a
busy machine. The outputs were equal.

| Mapper | Traps alone (40ce9da) | Watchers |
| --- | --- | --- |
| `cat` | 3.5 | 3.5 |
| `sort \| head -1` | 4.7 | 6.3 |
| `yes \| head -1` | 4.4 | 6.4 |
| `gzip \| zcat \| awk '{print; exit}'` | 6.6 | 9.7 |

What we got wrong on the way:

- We hoped to delete the traps. But only they see the text of an `eval`, a sourced file or an exported function. A watcher
  turns a harmless 141 into 0, so a 141 that a trap sees is one that nobody judged, and gets a warning.
- A watcher in braces never runs its `EXIT` trap in a background job. It must be in parentheses.
- The grammar takes `x && a 2>f | b` for a pipeline that starts with `x`, so we work back from each `|`. It cannot parse
  `cat <<E | a &` at all, so here-documents are blanked before the parse that counts.
- A watcher's process is what `$!` names. It passes a kill on to its stage, but cannot pass on SIGKILL. So in a command that uses
  `kill`, the last stage of a background job has no watcher, and the job warns of that.

## In detail

- Compressed inputs are recognised by content, and checked 16 at a time before any command runs. A thread that decodes zstd holds its window of 2 to 8 MiB.
- Among more than 32 files, up to 512 tiny ones share a task, except with `--task-lines`, which counts from each file's start.
- Under `--whole-files`, logstep reads each file to its end for a checksum. Once the mapper has exited, `--task-timeout` limits only each read.
- A `chmod` or an extended attribute is a change if it alters an answer that a task got, as from `test -x`.
