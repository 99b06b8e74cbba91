# A resume mixed two versions of a table that SQL names, or of a function that a pickle names

**Showed.** `panel = genes[genes.score > 2]`, which DuckDB finds by its name, was edited between a stop and the resume. Saved tasks had the old panel, and the rest the new one. So it went with a function that only a saved model named.

**Found by.** An independent test.

**Cause.** The outline excused every definition that nothing was seen to use.

**Fix.** A definition is excused only if other code uses it, it is no table, and it is no function of a step that unpickles. The first launch records a digest of each of the rest, and of all that they use. To count them in the script's one digest would have refused a script whose later step is commented out, and every step that is already saved.

**Test.** `test_unnamed_uses.py`.

**Cost.** An edit of a function that nothing uses is refused, also in a module of the user's.

**Left.** A function or a plain constant that a later step uses, and that this step reaches only through a name in a file, by a package other than the known unpicklers.
