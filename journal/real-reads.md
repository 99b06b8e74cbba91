# Leading on real reads

**The problem.** The caller was tuned on simulated reads, and on 200 kb of deep real ones. At lower depths, or with flat qualities, nobody had looked.
The goal was no more errors than the better rival from 7x on, and half as many from 13x. `bench/accuracy` now has a real trio, and [the guide](../docs/caller.md#a-real-trio) its figures.

**The goal is met against the truth at 7x, 25x and 45x.** At 13x and for halves it is met on the seed that was used in tuning, and missed on a new one, with 22 errors against 32, and 36 against 55.
It is missed for Mendelian errors, where we are behind below 45x. Yet the child has fewer errors against the truth than with either rival, at every depth. Two of the four at 45x recur in nearly every part of the reads, so they are probably true.

## What each change gained

Errors with seed 561204. The parents' quarters are scored against their own calls at full depth. The simulated set has 600 repeats that are all `1/2`, with stutter.

| | 7x | 13x | Flat, 7x | Flat, 13x | Parents, flat, 13x | `1/2` repeats |
| --- | --- | --- | --- | --- | --- | --- |
| d638dbd3 | 321 | 21 | 444 | 226 | 388 | 38 |
| [The mask mended](reads-that-mislead.md) | 320 | 21 | 405 | 44 | 126 | 38 |
| And errors by substitution alone | 314 | 21 | 383 | 38 | 121 | |
| Or by the read's other errors alone | 317 | 22 | 394 | 50 | 128 | |
| Both | 313 | 21 | 361 | 33 | 109 | 38 |
| And a second length is listed beside the first | 313 | 21 | 361 | 33 | 109 | 35 |
| **And far lengths of a tandem repeat cost half** | 303 | 21 | 350 | 33 | 109 | 19 |

- **By substitution** (`errors/context.rs`): 48 rates, for the base before, the true one and the one that was read, apart for poor bases. It also learns damage. In 400 kb of ancient DNA at 10x with 400 true SNPs, passing calls fell from 950 to 335.
- **By read:** a gamma distribution of the reads' error rates. It is used only where few errors are marked as poor. Otherwise it gained nothing, and cost 29 errors among missing paralogues, whose reads look noisy.
- **A second length.** An allele was listed only if the reads needed it. If they were split between two lengths, neither was needed, and a `1/2` came out as `1/1` or `0/1`.
  A length that the cohort then drops still lowers `GQ`: two wrong calls of `GQ` 42 and 31 now have 2 and 6.
- **`AD`.** In a run of 23, every read of the child had 24, and `AD` was `13,36`. A read that misread the base beside the run had spelt a haplotype of its own, with a SNP and no indel, and so counted for the reference.
  Such a read now chooses among the likely haplotypes. It mends `AD`, and changes no likelihood.

Held out of all tuning were the two HiSeq sets, in parts of 8x to 26x. Their errors fell from 163 to 146, nearly all with flat qualities.

Calling takes about 15% more CPU time, which is 3% of a serial run, and about 70% more with flat qualities.

## A SNP that was a shorter repeat

One locus made 4 of the 5 errors at 25x. A run of 26 TTC had lost six units, and no read crossed it with a gap. Those that ended just beyond it had the flank's first base for a mismatch, and so made a SNP.
Now a SNP in a long repeat gets the deletion that would explain it as a rival (`haplotype/early_flank.rs`).

| Errors, with seed 561204 | 7x | 13x | 25x | Halves | Mendelian, 13x |
| --- | --- | --- | --- | --- | --- |
| Without | 303 | 21 | 5 | 30 | 38 |
| In repeats from 20 bases | 313 | 20 | 1 | 27 | 32 |
| **From 40** | 301 | 18 | 1 | 28 | 33 |

From 20, a true homozygous SNP in a repeat's last unit became `0/1` in six of eight parts, since one lost unit is likelier than a SNP and few reads told them apart.

That gain is one locus's. On seed 407153, this and the day's other changes took 318, 24, 3, 41 and 33 to 315, 22, 1, 36 and 34. Held out were halves and quarters of the two HiSeq sets, which went from 152 to 148, and 3 Mb with simulated stutter, which stayed at 16.

## Winning back the time

`weighing_speed`, in the dev profile, on a busy machine, five alternating runs each. The child at 45x took 1,135 to 1,199 ns a pair, and now takes 982 to 1,084. With flat qualities at 13x nothing was gained: 1,837 to 2,102, and now 1,812 to 2,119.
The changes were not timed one by one. They left the evidence of both sets as it was.

- Echoes are sought only near a run, and only the reads that have some are laid on the haplotypes again. That test had been 13% of the profile.
- A column is dismissed by its counts where 20 reads match for each mismatch.
- The belief in a read without errors comes from a table.

## What the Mendelian errors are

Those of seed 561204 were listed at 13x, 25x and 45x, and nothing was changed for them.

- **Two are in every part of the reads, and look true.** At 27,397 and 63,146 the child has 18 and 26 reads of a one-base deletion, and the parents have 3 and 1 of about 80. These are cell lines, which gather such changes.
  They make 2 of the 4 errors at 45x, 4 of 10 at 25x, and 8 of 33 at 13x. So at 25x, half of the better rival's 7 cannot be reached without hiding them.
- **Most others are lengths of long repeats,** where a parent's second allele has too few spanning reads, or is written as two records.
- **The rest are a parent's allele that no read shows,** at a depth of 3 to 10. Only a prior from the pedigree would mend those. `--ped` only checks kinship, and calling with it would make that check, and this count, circular.

## What failed

| Tried | Result |
| --- | --- |
| Lower qualities after a run of 12 or more | Nothing on real reads, and 3 more errors with stutter |
| A cap of 24 or 28 on a read of the reference, for stray reads at homozygotes | Within 3 errors either way |
| Giving a sample a length that the cohort had dropped | 3 fewer errors in the simulated repeats, but 3 more at each of 13x and 25x |
| A likelier second length | The same |
| Counting only a read's lone mismatches as its noise | 3 more errors with flat qualities |

**A wrong guess:** that long runs slip much on this instrument. Of reads with both flanks right, under 5% have another length. What errs is all that follows the run, on the strand that has crossed it.
Runs of over 25 are still often wrong, since a misread first base looks like another length. That is where to go on.

The new rates also showed that a window could fill up before one read's error had been taken out of its best haplotype. There is now always room for that.
