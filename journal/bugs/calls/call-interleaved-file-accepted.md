# Interleaved mates were taken for single reads

**Showed.** With mates named `read7_R1` and `read7_R2` in one file, overlaps counted twice: a depth of 28.6 for 16.9.

**Found by.** An independent test of 0.2.0.

**Cause.** To spare single reads named `read_1` and `read_2`, a name had to hold a `.` or `:`. Only six pairs of marks were known.

**Fix.** The first rule is kept only for files of up to three reads. Marks need not be known: a file is interleaved if neighbours' names differ in one and the same way in four fifths of its pairs (`fastq/dialect.rs`).

**Test.** `an_interleaved_file_is_refused_however_its_mates_are_named`, which also tries numbered single reads.

**Cost.** Single reads that a simulator names in pairs must be renamed.
