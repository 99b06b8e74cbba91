# One host with the last release took a new job from all the others

**Showed.** It started 3 s before two hosts of this build. Each side waited for the other, its wait ended first, and it did the job alone. The others exited 1.

**Found by** a tester of upgrades.

**Cause.** The hosts' messages had changed, and the links' version had not. The builds took each other's calls, understood nothing, and so never voted.

**Fix.** The version is raised. A host that is called with the job's secret and another version says so, and hosts that are a majority then launch without waiting for the rest.
A host that is alone for all of `--start-wait` still takes the job, as one of any build does.

**Test.** `endpoint::tests::a_caller_of_another_version_gets_no_link_and_is_noticed_if_it_has_the_secret`, and `membership::tests::most_hosts_do_not_wait_for_one_that_speaks_another_version`.

**Cost.** A new version of the links, and a byte in each application.
