# In short repeats, a few strays made a deep homozygote heterozygous

**Showed.** At 300x with 9% of another person's reads, 49 of 100 homozygous indels in repeats of 16 to 48 bases passed as `0/1`, with an `AD` like 22,152.

**Found by** a tester of `call`, in trying to break [another fix](new-call-shares-of-clear-reads.md).

**Cause.** That fix counted every read that shows no allele for the rarer one. Up to a third of the reads end inside such a repeat, and they are nearly all the commoner allele's.

**Fix.** That part is undone: shares are of the clear reads, and do not count where those are under half. Now none of the 100 is `0/1`. The cases of the other fix stay mended.

**Test.** `reads_that_end_in_a_short_repeat_do_not_make_strays_a_heterozygote`.

**Cost.** With the two fixes made beside it, one HLA set has 684 errors at 300x where it had 682, and the same 459 at 30x.
