# Inputs were left out if most of the hosts that were asked lacked their mount

**Showed.** Two hosts of three saw part of the input folder empty, or the first did and finished before another had
checked its plan. The output lacked those files. The hosts that made it exited 0.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A host cannot tell an empty mount point from an empty folder, and at most five hosts vote.

**First fix,** since deleted. Each host tells the others a digest of its table of mounts, which costs the file server nothing. Those with the
commonest table vote. Then one host is asked for each other table, on the plan and on every listing. If it finds less, it
is excluded. If it [finds more](new-launch-outvoted-by-count.md), nobody can tell a missing mount from one too many, so the job stops and names both views.
A host that joins with a table that nobody had checks the plan beside the work, as those do that join a lone planner.
A listing records the tables that were heard on it. One host for any other table lists the source again beside the work, and the output
waits for that. So a table is heard though it comes late, or its first host has failed. The job stops if that host finds more than the listing
has, and more than a host with a recorded table finds now, so lanes that are added meanwhile do not stop it.
A host that refuses saved work says how many inputs it finds, and is not outvoted if they are more.
An envoy that hangs or crawls gets a last call for each source that it has missed, which runs beside the work for as long as it takes.
A host that can neither plan nor list, or is slow to, is heard by a [census](new-launch-sound-host-is-not-heard.md).
The output waits for all those, for a check of the plan, and for a host with new mounts that has applied to join, which is then let in. All those
waits together last 30 s at most, or `--suspect-after` if that is longer (`host/latecomers`). The job then goes on with a warning.
A host with new mounts that has yet to check the plan by then looks for new inputs as it ends, and exits 1 if it finds one.

**What that left.** A host that is alone from start to end cannot know. In one run its folder is empty and the other hosts are dead,
and it must finish. In another it lacks a mount and the others have yet to start. It sees the same in both.
The same goes for several hosts, if the only sound one has yet to speak, or hangs for longer than the output waits: no wait tells it from one that hangs for good, and the job promises to go on without that.
Only the eight commonest tables plan and list, since thousands of hosts that all differ would each list ten million lanes. The census now counts for the others too, eight at a time and once each,
until they have taken four minutes between them. That hears every table of a small job. To hear 8,000 of a large one would take 80 billion looks at files. A rerun still hears only the first eight, and the same budget has not been tried there.
Equal tables can hide different folders, as when a mount comes or goes after its host has started, or an automounter fails. In one run most hosts lack the mount, and one has it. In another, one host has
a stale copy with more in it, and that must not end the job. Every host sees the same in both, so the odd one is excluded and named.

**Fix.** [Names are frozen once](../../frozen-names.md), and compared by name with a look from every table of mounts, without a cap. A folder that yields no input
always gets a warning, and then the output needs two hosts and every table that has been seen. So the lone host of two now stops, with its work saved, and so does a job whose
only sound host hangs or meets errors.

**Since 0.2.0.** A review showed two hosts that finished on half the input before a third had started. With such a folder, the output now needs every named host to have been seen, and waits 30 s for that.
A Rust job without `find_inputs` is now compared by planning it and listing its sources, which costs each host that looks a whole listing.
A folder that holds only markers now counts as one without input. A marker is an empty file, or one of up to 4 KiB that is hidden or named like `README` or `NOT_MOUNTED`.
A mount point may hold anything else too. So each host leaves its table of mounts in the state folder as it starts (`inputs/names/tables`). There is no output while a table that has not been heard has another mount among the inputs, though its host be paused or dead.
Tables that differ elsewhere stop nothing. That costs one or two small files for each host and start, and the leader reads 8,000 of them once. A host with an odd mount there that dies before it has looked now stops the job, with its work saved.

**Since d638dbd3.** A folder without input is refused if `/etc/fstab` has a file system at, above or below it that is not mounted, as after a server was down at boot (`inputs/names/barren`). The file is read only if there is such a folder.

**A limit.** If all hosts that ever start lack the mount, and none declares it, they get the same answer to every call as they would if the folder held just that, and the others were dead. Its files are skipped, with status 0. `cat` and `--serial` lose the same
lines there. The guide says so, and the sheet's `lanes` lets the user say what is expected. To wait for every named host would let one dead machine in 8,000 stop any job.

Where the mount point shows as a folder without input, logstep could refuse in place of its warning. That was weighed, and not built. It would refuse every pattern over folders of which one is empty, as after a failed run of a sequencer, before an upload, or
once reads are archived, and 0.2.0's guides allow all those. Nothing that a host can see tells them from a missing mount. Nor would it help where the mount point is absent, or holds other files.

**Test.** `late_looks::a_lone_host_of_several_does_not_seal_with_a_barren_folder_and_keeps_its_work` and those after it, the first two of `odd_hosts`, and the simulator's seeds from 2,000,000,000,000.
`unheard_hosts` has the markers and the tables on record. `views::a_job_whose_only_host_lacks_a_mount_is_refused_if_its_fstab_shows_that`, and the one after it, have the lone host.

**Cost of the first fix.** None if all hosts have the same mounts. Otherwise planning takes twice as long, and each of the eight commonest
tables lists every source once before its tasks are dealt, even if only one host has it. A table that comes later costs two more listings of each. One host with a mount of its own that
adds inputs now stops the job. A view has four more bytes for each host, and a listing for each table.
A changed lane is refused only once its whole source has been listed. A hung host with mounts of its own delays the output by 30 s, and a sound one that comes last costs an epoch.
