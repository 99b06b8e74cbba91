# `--overwrite` replaces another kind of job's output

**Showed.** `stream --overwrite` deleted the output of `call`. `--deliver` deleted a trio's whole output that had a sample's name. `--serial` replaced anything with a list of checksums.

**Found by.** A review of the design, at 96c0ee4b.

**Cause.** Any folder with `checksums.tsv` passed for the job's kind.

**Fix.** The job must recognise the list's names (`Job::recognises`, `Delivery::could_have_delivered`). A kind in the log was rejected, since `--serial` and delivered folders have no log, and released ones have no kind.

**Test.** `last_copy::no_command_replaces_what_another_kind_of_job_has_made`.

**Cost.** By default a Rust job refuses only outputs with evidence. It can say more.
