# Memory and other resources

- [`--keep-going` with many bad tasks takes the leader past its memory](control-12-keep-going-memory.md)
- [Combiners, old large pairs and many threads passed the memory limit](control-12-large-pairs-and-threads-pass-memory.md)
- [A gVCF of many scaffolds passed `--memory`](gvcf-of-many-scaffolds.md)
- [With `--cram`, a deep spot in a sample of many lanes overflowed a node](memory-deep-spot-in-many-lanes.md)
- [BAM input with deep spots passed the memory limit](memory-deep-spots-in-bam.md)
- [Under `memory.high`, a job stalled and did not spill](memory-high-is-ignored.md)
- [Repeated keys of 10 to 40 KB overflow a node](memory-long-repeated-keys.md)
- [Planning `stream` over gzip files took memory without bound](memory-planning-gzip-inputs.md)
- [Each unsaved task takes about 1 KB outside `--memory`](memory-receipts-of-many-tasks.md)
- [A sample's list of files lay outside `--memory`](memory-sample-of-very-many-files.md)
- [`--cnv` spilled into the host's `/tmp`](memory-spill-into-tmp.md)
- [`zstd --long` inputs overflow a node](memory-zstd-long-window.md)
- [The estimate for `ulimit -u` left out the threads that wait for commands](new-output-waiting-threads-not-counted.md)
- [Many threads' merges could open more files than `ulimit -n` allows](open-files-of-many-merges.md)
