# A `touch` between two hosts' listings stops the launch

**Showed.** A host starts alone, and lists a large pattern. Its lanes are touched, or restored from `tar`, and then a second host joins. Both exit 1 with "the hosts see different files for set number 2 of the inputs".
A `chmod` or a copy that keeps the dates does no harm.

**Found by** fresh seeds of the simulator, with `Fault::Chore`: 4 of 6,000.

**Cause.** A listing's digest has the files' dates, which is how a host with an old copy of the inputs is noticed. The second host's review is held against the first one's committed listing, and that cannot be made again within a launch.

**Fix.** The first host now lists again too. The committed listing stands if the two then agree, and its sizes are unchanged. Receipts settle the rest.

**Open.** A task of `call` still fails if its lane has another date than was listed, so a `touch` of lanes that are yet to be read stops the job, on any number of hosts. The same command lists afresh.

**Test.** `known_issues::inputs::a_touch_of_unread_lanes_does_not_stop_the_job`.
