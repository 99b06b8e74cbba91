# With two `--reuse`, stale evidence beat newer evidence

**Showed.** A sample was called in A, topped up and called in B, and its reads were deleted. `--reuse A --reuse B` took A's
evidence, with half the reads.

**Found by.** The review of `call`, at bc4a6a6.

**Cause.** The catalogue kept only the first entry for each sample.

**Fix.** It keeps all. Of those that fit the files that are left, the one whose inventory includes the others' is taken, with a
warning. If none does, the job refuses and names two.

**Test.** `of_two_outputs_the_one_with_all_of_the_sample_is_taken_or_else_neither`.

**Cost.** None beyond [the inventory](calls-01-reuse-ignores-new-reads.md).
