# A stall of all hosts' writes got the most senior hosts excluded

**Showed.** For 40 s no sync returned on any of 8 hosts, and one host died. Afterwards three sound hosts were excluded,
and lost their unsaved work, since their storage "does not answer, while that of other hosts does".

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Each junior in turn proposed a view without its seniors, and had shown only that its look-ups returned. All
those proposals waited for the server, and any of them could win once it recovered.

**Fix.** A host first makes a write of its own before it proposes to exclude another for slow storage. If that does not
return it proposes nothing, and if it is slow the seniors get as long again. With a `--suspect-after` under 5 s a stalled
host is merely dropped, which is not checked so.

**Test.** `sick_hosts::nor_do_some_in_which_no_host_can_write_while_an_epoch_is_due`.

**Cost.** One small write, and a wait as long, before such an epoch.
