# A disk that is full for some seconds failed a job that writes scratch files

**Showed.** With a sliced BAM as input, or a deep spot under `--cram`, every host exited 1 after 3 s: "tried 4 times ... No space left on device". FASTQ outlasted it.

**Found by.** An independent test.

**Cause.** Only the engine's own writes counted as [outside faults](../../outside-faults.md). `call` writes its strays, sorts and spools to `scratch/` by itself.

**Fix.** Those errors carry `api::Unwritable`, by which `state/errors` takes them for the engine's own.

**Test.** `outside_faults::the_scratch_files_of_a_sliced_bam_outlast_a_full_disk`.

**Cost.** A disk that stays full fails such a task after 30 s.
