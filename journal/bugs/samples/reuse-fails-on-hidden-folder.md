# A colleague could not reuse a destination while its job was unfinished

**Showed.** `--reuse DIR` failed on the job's hidden folder there, or on `lost+found`.

**Found by.** An independent test of the operator's tools.

**Cause.** Any entry that could not be read was taken for a sample's folder that might be needed.

**Fix.** Those two kinds are passed over, unless the sheet has such a sample. Any other closed folder may be of a renamed sample, so it is still refused, now with a way forward.

**Test.** `access::a_destination_is_reused_while_a_colleague_delivers_to_it`.

**Cost.** None.
