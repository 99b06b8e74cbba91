# A resume missed a constant from `__main__`, a docstring or an annotation

**Showed.** A module had `from __main__ import SCALE`, or code read a class's `__doc__`. After an edit, a resume mixed both versions.

**Found by.** An independent test.

**Cause.** The fingerprint knew an import of the script only by a string, and took documentation for unused.

**Fix.** Any import of `__main__` counts its variables that the code names. Docstrings and annotations count if the code has a name that reads them.

**Test.** `test_what_code_reads_of_the_script_itself`.

**Cost.** A saved step with such code has another fingerprint, and is refused once.
