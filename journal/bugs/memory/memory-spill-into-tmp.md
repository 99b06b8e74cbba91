# `--cnv` spilled into the host's `/tmp`

**Showed.** With a `/tmp` of 1 MiB the job failed. On a diskless host that folder is memory. The spill had no checksum, and the genotyper shared its code.

**Found by.** An independent test.

**Cause.** It was given the folder of the shared files.

**Fix.** It goes to the state folder, with a checksum for each value.

**Test.** `memory::copy_numbers_spill_into_the_state_folder_and_not_into_a_hosts_own`, and `spool::tests::a_damaged_spill_is_an_error`.

**Cost.** Eight bytes a value, and the spill now crosses the network.
