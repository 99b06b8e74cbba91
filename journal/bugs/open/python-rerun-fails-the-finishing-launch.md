# A rerun fails the hosts that wait for their driver's last lines

**Showed.** The same script was started in a second allocation just after the output had appeared, while the first launch's driver was past its `with` block.
That launch's other hosts exited with 1, for "another script has taken over the job". The output was right, and the driver exited with 0.

**Found by.** An independent test under faults.

**Cause.** The second launch begins a new term, and a follower that still waits for its driver's exit takes any other launch's term for a takeover. That is read from the code.

**Open.** No fix has been tried. A follower past the block could go on with its own term's notes.

**Test.** The last of `python/tests/test_second_launch.py`, which is expected to fail.
