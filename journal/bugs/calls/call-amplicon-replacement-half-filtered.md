# Parts of a replaced stretch failed `StrandBias` in an amplicon

**Showed.** Ten to 40 bases were replaced by others, where an amplicon's mates overlap. That is spelt as several records. In 66 of 180 amplicons, some of those passed and the others failed `StrandBias`. In 0.2.0 it was 58, and 46 more had no record.

**Found by.** An independent test of [another fix](new-call-amplicon-insertion-lost.md).

**Cause.** The reference's mates are merged, and their overlap counts for the first one's strand. Those of the variant are clipped, and stayed apart, each with its own strand.

**Fix.** Under `--keep-duplicates`, such mates' strands turn where merged ones' do (`read/fragment.rs`). That left 33 of the 180, since a packed read could not hold a turn in its left clip.
That offset now has a sign.

**Test.** `amplicons::no_record_of_a_replaced_stretch_seems_biased_to_a_strand`.

**Cost.** A byte more in the shuffle for merged mates of 64 to 127 bases.
