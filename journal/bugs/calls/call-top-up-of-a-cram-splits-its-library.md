# A top-up of a CRAM file counted as another library

**Showed.** A sample was given as a CRAM file of `--cram` and a new FASTQ lane, with no `library` anywhere. Duplicates between the two counted as depth, 38 in place of 28, with status 0. 0.2.0 does the same.

**Found by.** An independent test.

**Cause.** The CRAM file names reads without a library after their sample, and that was read back as a library of its own.

**Fix.** A library that has the sample's name is the same as none, wherever it is named. So is the `LB` that logstep has made up under a former name.
At first planning refused FASTQ rows without a library beside such a file, which left a top-up in a BAM file wrong. [The options](../../libraries.md#the-library-that-logstep-makes-up).

**Test.** `cram_top_ups::a_top_up_is_of_the_crams_library_unless_it_names_another`.

**Cost.** A real library that is named after its sample is merged with the sample's reads that have none.
