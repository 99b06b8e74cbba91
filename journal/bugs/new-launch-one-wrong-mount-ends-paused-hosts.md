# One host's wrong mount can end the launch for hosts that are paused or held up

**Showed.** In a test of membership, a host could not plan for want of an input while the other was paused. It sent its refusal to that one too.

**Cause.** A host that gets no other's vote cannot tell its own missing mount from a mistake in the command, and a mistake has to end all hosts.

**Open.** A wrong mount of the state folder is surely the host's own, and [ends it alone](new-state-wrong-mount-ends-a-paused-host.md), unless seven
others have failed before it. For the inputs no fix was tried. Nothing is lost, and the same command starts the job once the hosts answer.

**Test.** `membership::tests::nor_does_one_that_lacks_the_mount_of_the_inputs`.

**Cost.** None.
