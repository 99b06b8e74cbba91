# A Python script failed if a node's port was taken between two steps

**Showed.** With `port=` given, another program took the port after it between two steps. That host's script failed with
"port 7301 is in use", though a node that is started again should use any other.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Each step is a job of its own, and a job's first node that cannot start is taken to show a mistake.

**Fix.** The nodes of a later step count as replacements, and get a second try on any port. The host's own port must
still be free, since the others look for it there.

**Test.** `test_a_nodes_port_may_be_taken_between_steps` in `python/tests/test_faults.py`.

**Cost.** None.
