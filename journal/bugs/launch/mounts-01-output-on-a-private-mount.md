# The output was published in one host's private folder

**Showed.** The planning host lacked the mount of the output's folder. The sound hosts were excluded for not seeing its
folder, it finished alone, the work was deleted, and all exited 0.

**Found by.** The review of mounts, at bc4a6a6.

**Cause.** Where the output is assembled was one host's decision, and became the standard for the others.

**Fix.** That folder is part of the plan on which hosts vote (`launch/panel`). If it lies outside the state folder, they
also vote on a file that the planner makes in it. The odd host is excluded, and a tie refuses the launch with both
views.

**Test.** `the_output_goes_to_the_folder_that_most_hosts_see` in `crates/cli/tests/processes/views.rs`.

**Cost.** One more round trip and one small file for each launch, if `--state` is on another file system.
