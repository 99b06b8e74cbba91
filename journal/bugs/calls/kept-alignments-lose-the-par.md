# `--keep-alignments` lost the pseudo-autosomal variants if Y was not masked

**Showed.** Of a woman's 29 heterozygotes there, all passed from FASTQ and none from bwa's BAM. In a joint call 21 were `1/1`, and `qc.tsv` made her `XXY`.

**Found by.** An independent test.

**Cause.** Y's copy is masked only for our own aligner. Another one deals the reads out between X and Y, with a mapping quality of 0.

**Fix.** A file with a read within an unmasked copy on Y is refused, unless `--targets` leave those regions out (`bam/kept.rs`). Moving such reads to X would not do: nothing tells them from the reads of true repeats any more.

**Test.** `kept_alignments::alignments_to_both_copies_of_a_par_are_refused_where_that_is_called`.

**Cost.** Such a file must be aligned afresh, or called with targets. The refusal comes only as that read is met.
