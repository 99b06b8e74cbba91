# The independent check

`check/` was written from the brief, the interface and the guides, without sight of the code.

    sudo check/check.py --seed 1 --count 10

## The promises

`check/promises.py` has a function for each of these.

- The output equals the pipeline's or the serial run's. It is whole or absent, and never changes.
- Exit status 0 means output, 75 follows a request, and a failure has a stated cause.
- What is announced as saved stays saved, through a power cut too. No saved task runs again.
- The job goes on without a silent host, ends once the faults do, and leaves no process behind.
- On a finished job the command exits at once.
- A node stays under `--memory` plus 48 MiB.
- Only the output and the state folder are written, and no data stays in the latter.

Tried by hand: refusals of changed jobs, inputs and sheets; bad FASTQ; huge lines; odd paths;
`--dry-run`; damaged logs and sealed outputs; injected I/O errors; the VCF's form.

## The method

A seed picks a job, a site (an ext4 image that can fill up or lose power, or the rig) and up to
seven faults. What a user sees goes into a record, which is judged afterwards. Each clean record is
then doctored in a dozen ways, and every one must be noticed. With `fsync` stubbed out, logstep
failed all three power-cut schedules that it was given.

790 schedules ran on four builds, from 2605fa2 to 1146046, at load averages of about 90 to 300, and
9 failed. Some used other fault lists (mostly damage, or outages of 70 s), and the lists grew as the
work went on, so a seed from before the last build may now draw other faults.

One of those failures was the checker's: it killed the rig's script in place of a node. So were
three in a first batch, not counted, where another namespace kept a dead file system mounted.

Limits: at most four hosts. Reruns of saved tasks are counted for `stream` only, and only until the
first damage. A start is excused for a second after a save, and during a cut or its host's pause.

## Findings

Open at 1146046:

- **A wrong answer, with exit status 0.** A part that is damaged while its reducer still runs is
  published. Run with `--reduce 'cat; sleep 2'`, and change a byte of `out/*.part` in the sleep.
- Seed 6100: phase 2 was announced or shown, but `status` later gave 1. Not yet explained.
- Seed 6319, and 3017 at 462cb6c: saved tasks started again. In 3017 it was a host back from a cut.
- After a 70 s cut from storage, the command took about 30 s on a finished job, in three runs of
  four. The file system's client may be the cause.
- Seed 3115 at 462cb6c: a shared file's link stayed in `hosts/` after completion.

Fixed, and tried again:

- `--state .` deleted the user's own `runs/` and `out/`, inputs included.
- `--dry-run` ran the job.
- An input whose size reads 0, such as `/proc/cpuinfo`, gave an empty answer.
- A path that is not UTF-8 gave an error with no cause.
- On the rig, hosts took 30 s or more to exit.

Fixed by 2db2523, not tried again: a stray file in a sealed staging folder was published.
