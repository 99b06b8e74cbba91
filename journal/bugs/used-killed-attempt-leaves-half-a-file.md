# An attempt that is killed as stalled leaves half a file, which the next one uses

**Showed.** A reducer staged a table by `[ -e /tmp/T ] || copy >/tmp/T`. The copy used no processor for 20 s, so the attempt was killed. The next took the half for the whole, and the job exited 0 with a wrong answer. 0.2.0 does the same.

**Found by.** An independent test.

**Cause.** Nothing records which files a killed attempt was still writing.

**Open.** No fix has been built. Removing such files would also remove locks that others hold, and the logs that explain the failure. The likelier fix is to refuse a later attempt that reads one as it was left, but that must spare programs that go on from their own partial files.
Until then, write under a unique name, and rename.

**Test.** Expected to fail: `known_issues::inputs::a_copy_that_a_stalled_attempt_has_left_in_tmp_is_not_used`.
