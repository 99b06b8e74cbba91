# A script that worked before `import logstep` cannot resume unchanged

**Showed.** A script that built a `cKDTree` above that import was refused when it was run again. 0.1.0 reused its step. A script with the word `unwatched` in a comment was refused too.

**Found by.** An independent test of sites' habits.

**Cause.** The watch had not begun, so nothing shows whether such code has read a file. That word puts the watch off.

**Fix.** The word no longer counts on a line that is a comment.

**Open.** For other early work, the remedy is to import logstep first, or `assume_unchanged`. To start the script again would repeat whatever it has done, and to trust it mixed two versions in 0.1.0.

A watched child was made to go through the script up to the import, with its changes refused (6ad94696). An independent test then got wrong answers from it: the child took rows from a named pipe, and emptied a file in `/tmp`. It was taken out again.

**Test.** `test_a_comment_does_not_put_off_the_watch` in `python/tests/test_script_inputs.py`. `test_nor_need_work_that_reads_nothing` is expected to fail.

**Cost.** None.
