# The only member holds the job though none of its reads returns

**Showed.** In the simulator, an outsider waited for ever to be let in by a host whose proposal hung in a read.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A host in doubt probed only with a write. And one that had stalled went on writing the heartbeat, which keeps
outsiders from taking over.

**Fix.** The probe reads its file back, and a stalled host writes no heartbeat.

**Test.** The simulator's `ChokedReads`.

**Cost.** None.
