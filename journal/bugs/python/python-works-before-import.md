# A script that worked before `import logstep` cannot resume unchanged

**Showed.** A script that built a `cKDTree` above that import was refused when it was run again. 0.1.0 reused its step. A script with the word `unwatched` in a comment was refused too.

**Found by.** An independent test of sites' habits.

**Cause.** The watch had not begun, so nothing shows whether such code has read a file. That word puts the watch off.

**Fix.** The word no longer counts on a line that is a comment.

A script that has only computed is now started again under the watcher, like one that has only imported. The source shows that (`_computing`): each name that it has used is a harmless builtin, or of a module such as `math`, NumPy or `scipy.spatial`, and none of their ways to files.

**No fix is possible** for other early work. A module cannot learn what its process has read before it was loaded. To start the script again would repeat whatever it has done, and to trust it mixed two versions in 0.1.0. Import logstep first, or give `assume_unchanged`.

A watched child was made to go through the script up to the import, with its changes refused (6ad94696). An independent test then got wrong answers from it: the child took rows from a named pipe, and emptied a file in `/tmp`. It was taken out again.

**Test.** `test_a_comment_does_not_put_off_the_watch` and the last two of `python/tests/test_script_inputs.py`.

**Cost.** Such work is done twice in each launch.
