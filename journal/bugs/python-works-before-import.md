# A script that worked before `import logstep` cannot resume unchanged

**Showed.** A script that built a `cKDTree` above that import was refused when it was run again. 0.1.0 reused its step. A script with the word `unwatched` in a comment was refused too.

**Found by.** An independent test of sites' habits.

**Cause.** The watch had not begun, so nothing shows whether such code has read a file. That word puts the watch off.

**Fix.** The word no longer counts on a line that is a comment.

For other early work, a watched child goes through the script up to that import (`_rehearsal`). If it gets there having read only modules, the script is as good as watched from its start.
The child is ended before the user's code writes, connects or starts a program, and the watcher refuses it any change of a shared file. To start the script itself again would have repeated such deeds.

A script that has read a file by then, or has taken 1 GiB, still needs `assume_unchanged`, or the import at its top.

**Test.** `test_a_comment_does_not_put_off_the_watch` in `python/tests/test_script_inputs.py`, and its last three.

**Cost.** Work above the import takes twice as long.
