# Two needless refusals of a campaign that 0.1.0 began

**Showed.** Its state refuses `--deliver` even after a later build has finished it. And it cannot resume once all lanes of a saved sample are archived.

**Found by.** An independent test of the operator's tools.

**Cause.** That release gave its groups no names, and both features go by those.

**Fix.** An `--overwrite` of the finished job keeps none of its pairs, so with `--deliver` it takes today's groups (`planning/planned`).

**Open.** Nothing has been built for the archived sample. Saved work may outlive its reads only if its rows and its patient are known to be the same, and this build cannot decode either from that release's plan. Restore the lanes.

**Test.** `upgrades::an_old_campaign_delivers_once_it_is_finished`. The one after it is expected to fail.
