# A writer that woke late wrote into a published file

**Showed.** A host was paused while it joined the VCF, and woke after the job had ended. It wrote the same bytes again, which moved the file's date past its index's, and htslib warned. A late reader could also set a date.

**Found by.** [The check of errands](../../check-of-errands.md), in five runs.

**Cause.** Another attempt, or a later epoch, finished the same file that the paused writer had open. Dates were set through an open file too.

**Fix.** Nothing takes an open file from a process, so such a file is never published. Writers sign in, in a folder that the leader removes once the file is whole (`output/register.rs`). Storage allows that only while it is empty.
A writer whose port is shut is dead, so a kill still costs only that writer's stretch. If any other stays, the file is begun again as a new one, with a quarter of the writers.
Dates are set by a path that leads nowhere once the file is published.

| Option that lost | Why |
| --- | --- |
| Ask before each write whether it is still wanted | The pause may come between the two. |
| The late writer puts the date back | The output has changed meanwhile, and the writer may be killed first. |
| A timer that closes the file | It misses a write that is already in the kernel, as on a host that is cut off from its server. |
| A lock on the file | Some mounts keep locks to one machine, and say nothing. |
| Always begin again | One large file then never ends under kills, [as before](large-outputs-02-assembly-restarts-from-zero.md). |

**Test.** `a_host_that_is_paused_while_it_joins_the_vcf_does_not_touch_the_output_when_it_wakes`, and three in `output/joining/tests.rs` from `a_writer_that_is_paused_in_a_file` on.

**Cost.** Three calls for each joined file, and two for each stretch. A writer that is paused or vanishes costs its whole file, after a wait of up to 5 s. With fewer writers each time, a file ends if one host can outlive one copy of it.
That was not measured at size. A firewall that resets connections in a way that logstep cannot tell makes a paused writer look dead.
