# From 250x, homozygous long duplications were called heterozygous

**Showed.** At 300x, half of 30 homozygous tandem duplications of 200 to 250 bases were `0/1`, and passed.

**Found by.** The review of large inputs, at bc4a6a6.

**Cause.** Only the number of reads tells one duplicated chromosome from two, and thinning took away just that surplus.

**Fix.** Each read that is kept knows how many it stands for. The density beside the window is that before thinning, and is then
scaled by the share that thinning left of the duplication's own reads. That alone called one heterozygote in seven `1/1` at any
depth, since the lean towards `1/1` grew with the reads. It now stops growing at about 40x. At 300x, 2 of 240 heterozygotes and
none of 240 homozygotes are wrong.

**Test.** `a_tandem_duplication_is_homozygous_or_heterozygous_as_surely_as_the_reads_can_tell`, which now also runs at 300x, and
allows no error there.

**Cost.** None beyond that of [the record of thinning](large-inputs-01-no-mask-in-deep-samples.md). Calls at 30x are as they were.
