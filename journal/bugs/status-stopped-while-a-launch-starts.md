# `status` may say "stopped" while a launch starts on very slow storage

**Showed.** Two hosts were killed as they read the output back, and were started again on a throttled file server. Twelve seconds later they were reading from it, and `status` said "stopped". That was so in one run of two.

**Found by.** The script of the review of large outputs that asks `status` during the last check.

**Cause.** Not traced. The script takes `checksums.tsv` for the sign of the seal. That file is now [written before the links](output-is-linked-again-in-each-epoch.md), so the kill comes before the seal,
and the hosts start a new launch. Presumably the note by which a starting host shows life waits behind its reads, and `status` gives it only 2 s (`host/status/liveness.rs`), where the last check's gets 15 s.

**Open.** No fix has been tried, and it has no test yet.
