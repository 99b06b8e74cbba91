# A file in a folder that is named after the allocation was never compared

**Showed.** A batch script copied a table to `$TMPDIR`, where the mappers read it. The table was corrected between two allocations, and the resume exited 0 with both versions in its output.

**Found by.** An independent test.

**Cause.** Files were known by their paths, and the old path, in a host's own folder, may be gone.

**Fix.** Such a file, listing or absence gets a second entry under a portable name, such as `/${TMPDIR}/table`, which each process reads with its own values (`api/used/portable`).
That goes for `$TMPDIR`, `$SLURM_TMPDIR`, and a folder with a job's number under Slurm, PBS, SGE, LSF and Flux. Other variables are frozen, or vouched for by `--host-var`.
An independent test of the fix had a virtual environment refused, whose files hold their own folder's path. The checksum of a file of up to 1 MiB now leaves that path out.

**Test.** `used_files::a_copy_in_a_folder_that_is_named_after_the_allocation_is_compared`.

**Cost.** One more entry for each such file. Hosts whose copies may differ need `--host-path`.
