# A finished job is called running, on several hosts

**Showed.** A finished release, with its lanes archived, was run again without `--reuse`. One host passed it. Two failed with "is running with other inputs".

**Found by.** An independent test of the choice of evidence. 96c0ee4b has it too.

**Cause.** A host that heard of the job's end compared the options that name the inputs, as if it were to join.

**Fix.** With other such options it compares the inputs themselves, as any rerun does.

**Test.** `choice_of_evidence::several_hosts_pass_a_finished_job_whose_reuse_has_been_dropped`.

**Cost.** None.
