# A `touch` between two hosts' listings stops the launch

**Showed.** A host starts alone, and lists a large pattern. Its lanes are touched, or restored from `tar`, and then a second host joins. Both exit 1 with "the hosts see different files for set number 2 of the inputs".
A `chmod` or a copy that keeps the dates does no harm.

**Found by** fresh seeds of the simulator, with `Fault::Chore`: 4 of 6,000.

**Cause.** A listing's digest has the files' dates, which is how a host with an old copy of the inputs is noticed. The second host's review is held against the first one's committed listing, and that cannot be made again within a launch.

**Fix.** The first host now lists again too. The committed listing stands if the two then agree, and its sizes are unchanged. Receipts settle the rest.

A task of `call` also failed if its lane had another date than was listed. It now goes on if the size and the inode are the listed ones, and the change time is later, which no host's old copy has.
That admits nothing new: the same edit with its date put back always got so far, and receipts decide in both cases. The task also hands in the listed stamp, so that all inputs are looked at again before the output is made.

A lane that is replaced by another file of another date still fails its task, since an old copy looks the same. So does an input of `stream`, whose plan depends on its bytes. The same command lists afresh.

**Test.** `dates.rs` among the process tests.

**Cost.** Lanes that were read before such a `touch` are read once more, as a resume would.
