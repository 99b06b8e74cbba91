# Split reads

**The problem.** The CRAM had one record for each read. Callers of structural variants find exact breakpoints from reads that
align in two parts, so a review of 40ce9da saw delly find 17 of 120 small structural variants, against 72 from bwa's BAM.

**The choice.** The aligner could have kept chimeric alignments, as bwa does. But every job would then pay for what only `--cram`
needs, and the calls might depend on that option. Instead, under `--cram` alone, each long clip is aligned again as a read of its
own (`align/splits.rs`). That reuses the whole aligner, and a test holds the VCF the same with and without. Only this way was built.

- A clip takes 12 bases from before it, since the two sides of a breakpoint often share a few.
- A clip that starts where the mate's alignment does is adapter, and is skipped.
- A part is never surer than its primary alignment.

`bench/accuracy --workloads breakpoints` plants deletions, inversions and tandem duplications of 60 to 4,000 bases, at 30x, and
runs [the guide's recipe](../docs/copy-number.md#structural-variants). Seeds 561204, 830917 and 294466 were not used in tuning.

| Of 747 | Found by delly | With exact breakpoints | False calls that pass |
| --- | --- | --- | --- |
| Our CRAM | 596 | 595 | 2 |
| bwa's BAM | 594 | 592 | 3 |

Insertions, translocations and other callers than delly have not been tried.
