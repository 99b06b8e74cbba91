# A drain fails the job, and a lost address ends a host

**Showed.** Twelve hosts were shrunk by SIGTERM, from the last down, while one long key was reduced. After six had left, the others exited with 1, and blamed that key for taking its hosts down.
And a host whose address was removed for a few seconds, as network managers do when a link is down, exited with "no address of this machine". The others finished.

**Found by.** An independent test.

**Cause.** A lost range goes to the highest free rank, which leaves next, and `coordinator/lost_reducers` counts a host that has left on request as taken down.
A node's replacement gets two tries to start, with no wait between them (`host/nodes`).

**Open.** No fix has been tried. A host that has said that it leaves should never count, and one that has been a member should go on trying. Until then, drain hosts in ascending order.

**Test.** `known_issues::losses::a_host_waits_for_its_address_to_come_back` is expected to fail.
The drain has none. One that told the key's host to leave, again and again, showed the bug in four runs of five. On a loaded machine the fifth finished, and why was not traced.
