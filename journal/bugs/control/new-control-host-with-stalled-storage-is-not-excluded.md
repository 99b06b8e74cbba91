# A host whose storage stalls is dropped, and never excluded

**Showed.** `slow_hosts::so_is_the_leader_and_one_host_of_two` failed 4 runs of 16. The slow leader was left out, but
named only as lost, and was free to come back.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Its probe of storage took over `--suspect-after` before the judge had a verdict. Membership then dropped it
with no reason and no trial.

**Fix.** A member that is dropped because its storage alone has stalled, or because it failed to propose the epoch, is
excluded with a trial of writing.

**Test.** That test, and `membership::a_host_that_is_cut_off_from_a_busy_file_server_is_left_out`.

**Cost.** Such a host returns 10 s after its storage does, and not at once.
