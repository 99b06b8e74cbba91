# A lane that was cut short was taken for whole

**Showed.** Both `.fq.gz` files of a lane had 0 bytes, as after a failed copy. Or a BGZF file of single reads was cut where a block and a record end. The job exited 0, with calls from half the reads.

**Found by.** An independent test of 0.2.0.

**Cause.** The format was told by the first bytes, so no bytes were plain text without reads. The refusal of BGZF without its end-of-file block had become a warning, because bcl2fastq writes none.

**Fix.** A file of 0 bytes is refused unless its name says that it is plain, since a list of compressed endings would miss some. Any lane without reads gets a warning. BGZF without its last block is
whole if its mate has as many reads, or under `--allow-missing-eof`. That option changes no result, so it can be added on a resume.

**Test.** In `fastq/tests.rs`, `a_file_may_have_no_reads_but_one_of_no_bytes_is_refused` and `mates_without_end_blocks_vouch_for_each_other`. On processes, `reference::single_reads_with_no_end_block_need_the_users_word_and_warnings_come_once`.

**Cost.** Users of bcl2fastq's single reads must give an option.
