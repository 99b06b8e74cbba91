# A host that had missed the end failed a finished campaign

**Showed.** Reads were archived as their samples were delivered. A host that was cut off until the others had finished exited with 1, since "files of sample P0001 are gone".

**Found by.** An independent test.

**Cause.** Only a host that the last view named had taken part. Any other was judged as a rerun.

**Fix.** A host remembers the launch of which it has been a member.

**Test.** `faults::it_ends_as_the_others_did_though_the_input_is_gone_by_then`.

**Cost.** None. A host that was never a member is still judged as a rerun, since it may have been started for an edited input.
