# BAM input with deep spots passed the memory limit

**Showed.** Under `--cram`, at 16 MiB a thread, a node passed its limit by 4 to 12 MiB. That input was not kept.

**Found by.** An independent test of 0.2.0.

**Cause.** Probably the mates that wait in a deep pile, which did not spill then (`cram/shelf.rs`).

**Fix.** None of its own: it no longer shows. Four spots of 150,000 pairs each, in a sorted BAM file, took a node to 63, 71, 73 and 95 MiB with 1, 2, 4 and 8 threads, counting its code.
The limits are 64, 80, 112 and 176 MiB. Each ran once, in a development build.

**Test.** The end of `memory::a_deep_spot_whose_reads_come_in_very_many_lanes`.

**Cost.** None.
