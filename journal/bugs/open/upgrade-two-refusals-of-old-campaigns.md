# Two needless refusals of a campaign that 0.1.0 began

**Showed.** Its state refuses `--deliver` even after a later build has finished it. And it cannot resume once all lanes of a saved sample are archived.

**Found by.** An independent test of the operator's tools.

**Cause.** That release gave its groups no names, and both features go by those.

**Open.** No fix has been tried. Deliver from a new `--output` with `--reuse`, and restore the lanes.

**Test.** `upgrades::an_old_campaign_delivers_once_it_is_finished` and the one after it are expected to fail.
