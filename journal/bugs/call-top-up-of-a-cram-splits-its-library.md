# A top-up of a CRAM file counted as another library

**Showed.** A sample was given as a CRAM file of `--cram` and a new FASTQ lane, with no `library` anywhere. Duplicates between the two counted as depth, 38 in place of 28, with status 0. 0.2.0 does the same.

**Found by.** An independent test.

**Cause.** The CRAM file names reads without a library after their sample, and that was read back as a library of its own.

**Fix.** Planning refuses FASTQ rows without a library beside a BAM or CRAM file whose `LB` is its `SM`, and says which `library` joins them.
To read that name as no library would split other samples, whose sheet or BAM file has really used it. The header does not say which it was.

**Open** for a top-up that is a BAM file without `LB`. To find those, planning would open every file of every sample that has several.

**Test.** `cram_top_ups::a_top_up_must_say_whether_it_is_of_the_crams_library`. The one after it is expected to fail.

**Cost.** Planning lists such samples, and reads their other files' headers. A sheet that 0.2.0 took may need the column.
