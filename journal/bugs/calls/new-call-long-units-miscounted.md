# Repeats of long units that had grown were lost, or got a wrong length

**Showed.** In tandem repeats whose units have 20 to 100 bases and differ by a few, two earlier fixes had made some kinds worse. Of 30 repeats that had grown from three units of 60 or more to four,
9 were right at 300x, where 27 had been. Of 30 that had grown from two units of 40 to 59 bases to four, 16 were, where 26 had been.

**Found by.** The author, in following a tester's lead.

**Cause.** Three things.

1. Since [one fix](new-call-mates-merged-wrongly.md), the mates' true shift was sought only if a quarter of the bases differed where they were aligned. Units differ by less, so no pair showed the further one.
2. Since [another](new-call-triplication-called-as-duplication.md), reads were laid on each copy in an insertion. But two units that copy two count as one copy, and lost to three that copy one.
3. Mates that do not overlap may be merged a copy too soon, so they are also laid on a haplotype apart. But the reverse one's start was reckoned without the merged read's insertion.
   So a homozygous triplication got a false second allele, more often at 300x than at 30x.

**Fix.** The shift is also sought if good bases contradict the alignment, and taken if it explains two of them (`read/mates.rs`). Reads are laid on the shortest copies, and the start allows for the insertion (`haplotype/candidates.rs`).
These are windows of chromosome 20, half of them homozygous, with fragments of 400 bases. Fragments of 270 gain as much. The figures include [the new prior](new-call-homozygous-duplication-doubled.md) of unlike copies.

| Loci with the right lengths (and with a false one) | Of | 30x, before | after | 300x, before | after |
| --- | --- | --- | --- | --- | --- |
| One to three long units that gain one to four | 1,080 | 703 (254) | 807 (206) | 731 (246) | 858 (198) |
| Others that lose one, keep all, or gain up to three | 1,080 | 888 (102) | 956 (64) | 907 (106) | 989 (71) |
| Exact repeats of units of 2 to 60 bases, from 40 shorter to 100 longer | 900 | 795 (44) | 796 (43) | 824 (31) | 826 (27) |
| Plain insertions and deletions of 20 to 220 bases | 1,000 | 982 (0) | 982 (0) | 999 (0) | 999 (0) |
| Homozygous triplications of 40 to 99 bases | 80 | 65 (13) | 76 (2) | 32 (48) | 67 (13) |
| The same on one chromosome, with a duplication on the other | 80 | 44 (0) | 38 (0) | 77 (0) | 70 (0) |

**Open.** A repeat that has grown by over 100 bases, or to more than a read's length, often gets a wrong length. That is [filtered as `Imprecise`](../../gvcf-records.md#lengths-that-no-read-spans). Merging mates across 150 bases in place of 100 mended 10 more of the first row at each depth.
But it gave a false allele to half of the homozygous triplications of 100 to 119 bases at 300x, and was not kept.

**Test.** `mates_are_merged_across_a_further_unit_that_differs_by_a_few_bases`, `a_repeat_that_has_grown_by_two_long_units_gets_no_longer_allele` and `mates_that_are_merged_a_copy_too_soon_do_not_give_a_triplication_a_shorter_allele`.
Expected to fail: `a_repeat_that_has_grown_far_beyond_a_reads_length_gets_its_true_length`.

**Cost.** The last row. And within the first, repeats of two or three units of under 40 bases that gain four pay the new prior: 44 of 60 are right at 300x, where 53 were. More pairs have all their shifts searched.
