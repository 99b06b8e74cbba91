# A count of the inputs ended at the first thing that planning would refuse

**Showed.** The only host with a mount had another job's output in it, or a link to a folder above. It counted too few files, and all exited 0 without that mount's. In a rerun, a large shared file made up for new inputs.

**Found by.** A tester of the [census](new-launch-sound-host-is-not-heard.md).

**Cause.** The count used planning's walk, which returns at its first error. And the rerun compared it with all that the job had read.

**Fix.** That walk goes on when it counts, and reports an error of storage before a refusal. A rerun compares each file that it counts with those that the job has read, by name and size.
At first it compared the sums, less the shared files, and inputs that are named one by one made up for new ones. Sums are now left only for a listing that cannot be read.

**Test.** `census::it_is_heard_though_its_mount_holds_what_planning_refuses`, and `views::nor_does_it_pass_the_job_if_it_must_refuse_that_input` with the one after it.

**Cost.** In a rerun, one host for each table of mounts that cannot plan or list reads the listings, and holds up to 40 bytes for each input. It exits 1 if it has a stray file, however small.
