# Each epoch begins the last check of the inputs again

**Showed.** At ten million lanes the leader takes about a minute to go through all receipts. If hosts are lost more often, the job never ends.

**Found by** [the rehearsal](../../scale-on-one-machine.md).

**Cause.** `inputs/receipts/audit` had a bookmark for the files that it reads again, but none for the pass in which it finds those. That pass held a whole phase's receipts, and 16 bytes for each file, so the leader
took 630 MiB. A round of reading was always 1 GiB a node, however short the epochs were.

**Fix.** The leader's whole state is a bookmark: its place in the log and in the receipts (`receipts/trail`), and the stamps that it has met. Those go to `scratch/` in sorted sheets, and are compared one share
of the names at a time (`receipts/mixed`). Receipts are stored 2,048 to a file. A round that is lost is followed by one a quarter its size, and one that ends by one of twice the size.
A single stretch of over 128 MiB has a bookmark of its own (`receipts/long_reading`).

We first meant to divide the files among the nodes. But each node would have had to read all receipts, or shuffle them, and the coordinator would have needed a new step.

**What stays.** A new launch checks from the start, since any file may have been edited while no host ran.

**Test.** `inputs/receipts/audit/tests.rs`, `long_reading.rs`, and `edits::a_new_leader_goes_on_with_the_last_check_of_the_inputs`.

**Cost.** One small file is read and written for each check, and one more write for each round. A check that takes over a second writes and reads 16 bytes for each input file, which is 320 MB for ten million pairs.
