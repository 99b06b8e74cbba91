# A stranger who took a dead node's port ended its whole host

**Showed.** One of four nodes was killed, and another account bound its port first. The host exited, with its three
sound nodes.

**Found by.** The review of security, at bc4a6a6.

**Cause.** Any node that could not listen ended the host, even a replacement, whose port was fixed.

**Fix.** A replacement that cannot start is tried once more, on a port that the kernel chooses. The view carries each
node's port. Another user's dying process no longer makes a node wait for its port.

**Test.** `strangers::a_stranger_who_takes_a_dead_node_s_port_costs_only_time`.

**Cost.** Two seconds, in which the node waits for its usual port. A firewall may block the other.
