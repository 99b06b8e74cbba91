# A host that is cut off from storage blocks every epoch while the server is busy

**Showed.** One host of four was cut off from a file server that paused for 2 s in every 8. Nothing was saved for as
long as that lasted.

**Found by.** The review of the control plane, at bc4a6a6.

**Cause.** A stalled host was dropped only once the proposer's own storage had been sound for all of `--suspect-after`,
and one slow probe began that anew. So did the wait after which a junior proposes in a senior's place.

**Fix.** Both now add up the time in which storage answers. A pause only stops the count.

**Test.** `membership::a_host_that_is_cut_off_from_a_busy_file_server_is_left_out`, in `membership-sim`.

**Cost.** A host that is by far the last to recover from a general stall may be dropped, and then rejoins.
