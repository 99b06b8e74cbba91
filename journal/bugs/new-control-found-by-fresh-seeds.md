# Rare hangs and failures in fresh seeds of the simulator

**Showed.** Of 20,000 seeds from 9100000, at bd89e54, eight failed. None gave a wrong answer or lost saved work. Besides
[a wrong mount that fails both hosts](new-control-wrong-mount-recorded-for-all.md) and [a sound host's exclusion](new-control-successor-waits-for-a-slow-sync.md):

- 9105135 hangs: on two hosts of one thread, both attempts at the last task are in reads that never return.
- 9113071 hangs: so is the only attempt at a job's only task, after other faults.
- 9109567 hangs: two reads of the log's first record never return on one host, which has been told to stop.
- 9105127 exits 1 with "finished, but could not be checked", after a wrong mount of the inputs that had passed.
- 9117079 exits 1 with "the hosts see different files".

**Cause.** Not traced.

**Open.** No fix has been tried. `--task-timeout` should end the first two.

**Test.** None yet. `logstep-sim replay SEED` shows each at that commit.

**Cost.** None.
