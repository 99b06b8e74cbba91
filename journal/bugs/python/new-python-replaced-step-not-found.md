# Hosts could not read a step that had just been done again

**Showed.** With `overwrite=True` and a step of under a second, hosts on MooseFS failed with "cannot read the result of step 1", in 7 reruns of 9.

**Found by.** A tester of the Python module's fixes.

**Cause.** Probably the client's cache: the script had just looked up the old folder, and the name still led there. That was not traced.

**Fix.** After a launch, the script waits up to four seconds for the step's list to show.

**Test.** None in the suite. The tester's script, on the rig, failed before and passes now.

**Cost.** A host that really cannot see the step says so four seconds later.
