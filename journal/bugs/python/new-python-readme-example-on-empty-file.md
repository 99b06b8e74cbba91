# The README's k-mer example failed on an empty file

**Showed.** NumPy raised an error. A file with fewer than 21 bases had k-mers made up for it.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** `convolve` refuses an empty array, and swaps its arguments if the first is shorter.

**Fix.** The mapper yields nothing for such a file.

**Test.** `test_the_readmes_example` in `python/tests/test_examples.py` has one of each.

**Cost.** None.
