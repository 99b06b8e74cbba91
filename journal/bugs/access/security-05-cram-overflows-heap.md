# A CRAM overflowed the heap, and a small BAM took a gigabyte

**Showed.** A CRAM whose soft clip is longer than its read, with its checksums in order, wrote past a buffer (`security`
5). A BAM of 1 MB with one huge record made a node of 32 MiB hold 1,350 MiB (`security` 12).

**Found by.** The review of security, at bc4a6a6.

**Cause.** htslib 1.19.1 decoded the inputs, and it believes the lengths that a file states. No newer one comes as a
crate. noodles-cram is safe Rust, but it too allocates whatever a file names, needs whole chromosomes in memory, and
cannot read CRAM 2.1. A check ahead of htslib would itself have to be a decoder.

**Fix.** htslib now only writes. `logstep_cram::Reader` decodes BAM, and CRAM 2 and 3 with every codec of 3.1, in Rust
that forbids `unsafe`. Only inflating is left to libdeflate and to bzip2's Rust port, into buffers of a fixed size.
Whatever a file asks for is drawn from an `Allowance` first: beyond a thread's share it takes the node's turn, and
beyond a quarter of `--memory` plus 32 MiB it is refused. A read's length is checked before it is expanded.

**Test.** `bam_input::a_soft_clip_that_is_longer_than_its_read_is_refused` and
`a_record_far_larger_than_the_memory_is_refused_without_being_held`. `jobs/cram/tests/reading.rs` compares twelve
formats with samtools, and feeds the reader forged files under a counting allocator.

**Cost.** CRAM 1.0 and the draft of 4.0, which htslib read, are refused with the remedy, and so is a BAM whose tags are
malformed. With little memory, large slices are decoded one at a time on each node. On 42,000 real reads, decoding took
about as long as samtools' in each format. The digests of `call` change.
