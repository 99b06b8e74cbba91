# `overwrite=True` is refused for a launch that has exited

**Showed.** An edited script was rightly refused on several hosts, and exited. With `overwrite=True` on other hosts, it was told that "an earlier launch is out of reach, and may only be paused". So was each later launch. No answer is wrong.

**Found by.** An independent check of clients' histories.

**Cause.** Scripts that end with `JobFailed` only resign, so their launch is not marked as over. The next one knocks at the hosts of the latest step, though those have exited, and cannot hear them on another machine (`Lead::knock`).
To remove `lead/unheard` need not have helped, since the launch that was refused for it had ended in the same way.

**Fix.** The knock is as before, so a launch that runs or is paused is still found. But silence no longer counts if the lead has resigned, and every script has taken its door away.
Only the first 64 have one. In a larger launch, the step must also be older than that launch, since its hosts stand in for the other scripts.

**Test.** `python/tests/test_ended_launch.py`. Four of the five histories no longer meet the refusal. In the fifth it follows a power cut, after which the scripts' doors are left and cannot be reached, as for a pause.

**Cost.** Two listings, where a launch is not heard. After a larger one that has run a step and then failed, and whose machines are out of reach, `lead/unheard` must be removed once.
