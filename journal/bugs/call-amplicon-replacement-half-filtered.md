# Parts of a replaced stretch fail `StrandBias` in an amplicon

**Showed.** Ten to 40 bases were replaced by others, where an amplicon's mates overlap. That is spelt as several records. In 66 of 180 amplicons, some of those passed and the others failed `StrandBias`. In 0.2.0 it was 58, and 46 more had no record.

**Found by.** An independent test of [another fix](new-call-amplicon-insertion-lost.md).

**Cause.** The reference's mates are merged, and their overlap counts for the first one's strand. Those of the variant are clipped, and stay apart, each with its own strand.

**Fix,** in part. Under `--keep-duplicates`, such mates' strands now turn where merged ones' do (`read/fragment.rs`). That leaves 33 of the 180.

**Open.** A packed read keeps its turn only if that lies among its aligned bases, so a clip probably still counts for the wrong strand. That has not been traced.

**Test.** `amplicons::few_records_of_a_replaced_stretch_seem_biased_to_a_strand`. `amplicons::no_record_of_a_replaced_stretch_does` is expected to fail.

**Cost.** None.
