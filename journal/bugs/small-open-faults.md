# Faults that were seen while others were mended

**Found by.** Independent tests of the fixes, and reviews by their authors.

**Open.** None of these has a fix or a test yet.

| What happens | Cause, as far as it is known |
| --- | --- |
| With no reads left, a patient's new sample in the folder of their withdrawn one takes that one's evidence | The patient is known, so it passes for a corrected name of the sample |
| A renamed sample's new delivered folder is open, though the old one was closed | Access is carried over only from a folder of the same name |
| Lasting I/O errors in the log, or a read that hangs in the leader's own commit, are awaited without limit | They are retried as an outage |
| Hosts whose Python script stands by exit 0 after a bare `raise SystemExit(3)` below the block | They learn only of `sys.exit` and of other exceptions |
| A resume still needs its `--reuse` folder if the lanes are there, or for CRAMs that are not delivered | Only samples whose lanes are gone keep their saved listing |
| With a saved sample partly purged, the advised `--reuse DIR/NAME` is itself refused | Not traced |
| Seeds 700000000288 and 700000000391 of the simulator fail for a missing hidden folder of deliveries | Not traced |
| A host whose reads were silently corrupt changed a `stream` answer, once | Not repeated. Only one host reads each stretch of an input |
