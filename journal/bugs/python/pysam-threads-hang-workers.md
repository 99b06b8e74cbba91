# A pysam file with `threads=2` hung every task

**Showed.** No task had ended after 170 s, and no cause was named.

**Found by.** An independent test.

**Cause.** A fork has none of the threads that decompress for the reader.

**Fix.** The step is refused, and told to open the file in its function.

**Test.** `test_a_reader_with_threads_of_its_own_is_refused`, with a stand-in for pysam.

**Cost.** None.
