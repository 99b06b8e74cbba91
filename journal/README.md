# The journal

Why logstep is as it is: each problem, the options with their figures, and the wrong guesses. A hash
names a commit on main, which is often where the option that lost can still be built. Those between bc4a6a6 and
27d24a8 were squashed into the latter, so their hashes only tell one build from another. Commit 1202b75 is *the first
version*. A page keeps its figures as they were measured, and says at its top if its subject has since
changed. [ARCHITECTURE.md](../ARCHITECTURE.md) has the glossary. Two more words are common here: a *floor*
is the least time that the hardware allows, and *the rig* is `rig/rig.sh`, which makes several hosts and
a MooseFS file server on one machine.

[The bugs](bugs/README.md) have a page each. A section called *In detail* has the thresholds that the guides leave out.

## Design

- [Opening what earlier releases stored](formats.md): schemas in place of frozen types, and makers in place of refusals.
- [Projects that move](moves.md): paths that follow the state folder, and a trial rename.
- [The shuffle](shuffle.md): one streaming router, how many rounds, and where direct wins.
- [Crossing the network once](gateways.md): gateways, for hosts with many nodes.
- [Ten times the messages](small-frames.md): why small nodes sent so many frames, and how that was halved.
- [Loading shared files](allgather.md): three ways to bring a file to every host in one read.
- [Ticks and waves](ticks-and-waves.md): dealing tasks and ordering shuffles through a tree.
- [Going on while a host is silent](silent-hosts.md): ticks that wait for nobody, and a reserve of tasks.
- [Streams of failures](streams-of-failures.md): leaving, verdicts with a deadline, and work that ratchets.
- [Outside faults](outside-faults.md): outages and kills cost time, and not attempts.
- [An open roster](open-roster.md): hosts that join from another allocation.
- [Cells, and what a lost host destroys](cells.md): waves side by side, reduces that outlived an epoch, and why both went.
- [Teams](teams.md): group commit, a home for each sample, teams of one and of several, and losses that open no epoch and end no save.
- [Errands](errands.md): dealing the output, deliveries and the last stage in pieces, and attempts that wake late.
- [Barriers, saves and compression](phases.md): overlap, how often to save, and LZ4.
- [The commit log](commit-protocol.md): one order of events, from plain POSIX calls.
- [Manifests and snapshots](manifests.md): a ledger that does not grow with nodes times phases.
- [The last check of the output](last-check.md): damage between the seal and the rename.
- [The output at the campaign's size](output-at-size.md): one checksum a file, and notes that are merged.
- [The real campaign's counts](real-counts.md): how every message, record, folder and serial step grows, and a rehearsal of ten million lanes.
- [Membership](membership.md): who takes part, with no master and no full mesh.
- [Bad tasks, failing hosts and stalls](blame.md): telling the work's fault from the host's.
- [One judge of hosts](sick-hosts.md): evidence from real work, what a slow host costs, and how it returns. [Its exact rules](failure-rules.md).
- [One deadline, one table](one-deadline.md): which mechanisms of the control plane could be merged, and which could not.
- [Probes](probes.md): how hosts used to judge themselves.
- [The shape of the control plane](control-plane.md): states as types, one table of timings, and what was deleted.
- [Where the lines are](size-of-the-source.md): the source by mechanism, why little could be deleted, and the split of the engine.
- [Wrong mounts](mounts.md): no file counts, and none is missed, unless its handle lies on the shared mount.
- [Second opinions on damage](second-opinions.md): one host's word destroys no saved work.
- [One checksum for a file](checksums.md): a CRC-32 that was blind to a CRAM file, and what each other checksum can miss.
- [Naming the code that made saved work](digests.md): digests made by the build, hosts of several builds, and a damaged index.
- [Skew, and the memory limit](skew.md): giant keys, hot ranges and a slow node.
- [Keeping the file server busy](busy-server.md): reading back beside the last waves, and the time over the floor on the rig.
- [Idle cores](idle-cores.md): a timeline of each gap, what closed it, and what is left.
- [Merging by codes](merge-codes.md): a tournament whose matches compare one word.
- [Stints](stints.md): saving a reduce as it goes.
- [One pool of memory, and saves only when they pay](memory-and-saves.md): reducing in place, fewer packs, and a shuffle on many threads.
- [Pairs coded against their neighbours](coded-pairs.md): half the bytes, and all of a node's threads.
- [Not swamping the file system](throttle.md): congestion control for the map's reads.
- [What `--dry-run` foretells](dry-run.md): storage's traffic, from the first reads of a few lanes.
- [Frozen names](frozen-names.md): which files are inputs, when some hosts lack a mount.
- [Planning, and a silent host](planning.md): two waits in which storage sends nothing.
- [Planning on the nodes](listing.md): millions of files, and no process that holds them all.
- [Who writes a node's share of a phase](write-coalescing.md): fewer requests to the file server.
- [Starting under srun and mpirun](launchers.md): finding each other when given only a rank.
- [Networks, launchers and Lustre](sites.md): choosing the fast network, knowing more launchers, and striping.
- [Panics, limits and orphans](crashes.md): a job's panic, `ulimit`, and commands that outlived `kill -9`.
- [Feeding a user's command](stream-pipes.md): three pipes, and no deadlock.
- [`--overwrite`](overwrite.md): one more launch in the same log, and what a late host could destroy.
- [Jobs in Python](python.md): workers that are forks of the script, and digests of functions.
- [Watching users' jobs](watching-jobs.md): a tracer and one table of paths, in place of guesses from a command's text.
- [Tasks' files](tasks-files.md): a folder for each attempt, whose files travel as pairs.
- [One command for each key](reduce-each.md): who starts it, what it reads, and why each has folders of its own.
- [Failed writes](failed-writes.md): seeing how each write to a task's files ends, without slowing pipelines down.
- [The fence](fence.md): refusing tasks' changes, in place of tracking them.
- [Marking pipelines](marking-pipelines.md): redirections that do nothing tell the tracer which failures a command deals with.
- [What a Python job uses](python-scripts.md): the script under watch, and one host that writes.
- [Pure steps and one driver](python-one-driver.md): what replaced the history of a script's files, and the successor of a lost first host.
- [Steps that change host paths](python-host-paths.md): why a list of paths, and not a ban on resuming.
- [How a Python step's outcome reaches the script](python-outcomes.md): why a failed step keeps its number, and a refusal ends the job.
- [One schema for a step's tables](python-table-schemas.md): how every bucket learns the types without a piece from every task.
- [Tables as a unit](python-tables.md): buckets, samples, large values in memory, and the targets that were missed.
- [What `stream` got wrong](stream-correctness.md): failing pipelines, compressed input and edited scripts.
- [Encrypting the links](encryption.md): a key for each link, from the handshake that we had.

## Genomics

- [The fast path](fast-path.md): placing pairs by table look-ups, and how little that leaves to minibwa.
- [The fast path, twice as fast](aligner-speed.md): plain pairs, places in columns, gaps in bytes, and what did not pay.
- [Aligning with less work](aligner-work.md): two seeds a pair, one list and one gap at a time, and why pages are the limit.
- [Winning back the aligner's accuracy](aligner-accuracy.md): four figures that had got worse, and a cause for each.
- [Aligning real reads with less work](aligner-qualities.md): low qualities, unknown bases, simple satellites, and why foreign pairs stay dear.
- [Building the index](index-building.md): sorting six billion suffixes on all cores, in a fifth of the memory.
- [ALT contigs, and FASTQ dialects](alt-contigs.md): inputs that gave wrong calls without a word.
- [References as people download them](references-as-downloaded.md): an unmasked Y, accessions, and ALT contigs with no list.
- [Libraries, and the flags of duplicates](libraries.md): three bytes a read, and the CCDG standard with no second shuffle.
- [How a read crosses the first shuffle](read-format.md): the packed format, and what it loses.
- [What is saved between the two stages](evidence.md): evidence small enough to keep.
- [Huge pages for the index](huge-pages.md): a quarter of the aligner's time went on finding pages.
- [The built-in caller](caller.md): haplotypes without dynamic programming, and error rates that are learnt.
- [When the caller should doubt](doubt.md): lost reads, tandem duplications, and libraries without proper pairs.
- [Phase](phasing.md): fragments' votes, and sets that cross a border which neither side can see over.
- [A real genome's cost](real-genome.md): a benchmark that does not flatter, arrays of satellite, the gVCF's bands, and passes over a CRAM input.
- [Why real reads got slower](why-real-reads-got-slower.md): a contig's end, a search for exons, and what the build's settings gain.
- [Where the bytes go](where-the-bytes-go.md): each file's share of the traffic, and BAM and CRAM inputs in little memory.
- [The whole job, beside 0.1.0](speed.md): what the stages' gains add up to.
- [Copy number](copy-number.md): from the depths and breakpoints in the evidence.
- [The caller's cost](callers-cost.md): one decoding of the evidence, and a joint stage for 100,000 samples.
- [Shards](shards.md): the VCF as many files, joined from the same parts.
- [Genotypes for plink2](pgen.md): one PGEN file from reducers that cannot count its records.
- [Given sites](given-sites.md): 100 million of them, sorted by the shuffle.
- [Reading old evidence once](old-evidence.md): outlines, linked runs, and long reads against a read for each reducer.
- [Wide VCFs](wide-vcfs.md): deflating columns whose repeats are known.
- [A release](release.md): 10,000 samples added to 90,000, and what that costs at the real size.
- [Kinship](kinship.md): a sketch of each sample, and all pairs shared among the reducers.
- [Records that said more than the reads](gvcf-records.md): deletions, targets, the mitochondrion, the gVCF's readers, and imprecise lengths.
- [Divergent haplotypes](divergent-haplotypes.md): guessed seeds, assembly and breakpoints, and what minibwa's index earns.
- [Leading on real reads](real-reads.md): errors by their context, the lengths of repeats, and what a real trio showed.
- [Reads that mislead](reads-that-mislead.md): noise that looked like a paralogue, fading strands, microbes and spliced copies.
- [Copies of reads](copies-of-reads.md): finding lanes beside their BAM file, without refusing amplicons.
- [Filters that cost calls](filters-that-cost-calls.md): what fading, satellite and the mask lose in ordinary people, and what they remove.
- [Further copies](further-copies.md): one model of depth and ends in place of three rounds of rules, and a filter for what it cannot tell.
- [Ordinary people](ordinary-people.md): what the filters about copies cost those who have none, and the rule that they must meet.
- [Unreliable regions](unreliable-regions.md): masking a missing paralogue's calls, and not a true haplotype's.
- [Thinning](thinning.md): what must not notice it, and the accuracy at 300x.
- [Split reads](split-reads.md): supplementary records, so that delly can use our CRAM.
- [Genotyping a cohort](joint-genotyping.md): any number of alleles, one set of bytes, and joint bcftools.
- [Sample QC](sample-qc.md): contamination, sex and duplicates, from sums that any node can add to.
- [Receipts](receipts.md): checksums of what tasks have read, in place of excerpts and excuses.
- [A command for each sample](each-sample.md): where `--each` runs, how its results outlive a wave, and what `--gvcf-from` replaces.
- [Other callers' gVCFs](gvcf-input.md): stated genotypes, alleles that are taken apart, and a parser of our own.
- [What a gVCF means](gvcf-meaning.md): one spelling for reads and files, the copies under a deletion, and a check in six callers' dialects.
- [Pinned sheets](pinned-sheets.md): why "gone means archived" could not be mended, and what took its place.
- [One key for a sample's old work](one-key.md): what a resume, `--reuse` and a delivered folder compare.
- [Keeping the evidence](reuse.md): `--reuse`, gVCFs, and why small samples once shared a file.
- [Reading the inputs in doubt once](inputs-in-doubt.md): hosts that review the same saved work take shares of it.
- [Whose data a file holds](whose-data.md): one rule for what stays closed, and what a result may say of other patients.
- [Access in containers, and under NFS 4 ACLs](containers-and-acls.md): inheriting what cannot be read, and refusing what cannot be kept.
- [Delivering each sample](delivery.md): the output's own steps for a few groups, a fence without a seal, when to read back, and why a folder is written once.
- [The sample as the unit of saved work](sample-as-the-unit.md): slots, and why a third stage keeps an edit of the sheet from costing the others.
- [A CRAM for each sample](cram.md): one file from many reducers, without a chromosome in memory.
- [The CRAM's columns](cram-columns.md): one form of a read from the aligner on, and the codecs.
- [What `--cram` costs](cram-lanes.md): rANS on sixteen lanes, and names deflated without a search.
- [One container for a region](whole-containers.md): smaller CRAM files, with blocks of several containers side by side.
- [One shuffled value for a pair](one-value-a-pair.md): the reducer restores the caller's values from the file's records.
- [One large pair of gzip files](large-files.md): spread over the cluster, and read once.
- [Parsing, packing and BAM input](parsing-and-packing.md): reads used where they lie, and masks that were not one instruction.
- [An inflater of our own](inflater.md): lanes that synchronise themselves.
- [Many cores inflate one gzip file](parallel-inflating.md): placeholders, and a checksum of text that is not yet known.
- [Inputs as people have them](inputs-as-people-have-them.md): soft-clipped primers, unused read groups, UMIs in names, and empty cells.
- [BAM and CRAM as input](bam-input.md): mates brought together in bounded memory.
- [A file's own alignments](kept-alignments.md): `--keep-alignments`, and what other aligners' records become.

## Measurements

- [The baseline](baseline.md): the first commit that ran a campaign.
- [The campaign](campaign.md): against its floor, and against bwa + samtools + bcftools.
- [A whole genome on one host](whole-genome.md): the bottlenecks in turn, and what still lies above the floor.
- [Grouping, and tiny tasks](grouping.md): the engine alone, against MR-MPI and Spark.
- [Leases](leases.md): a promise stricter than anyone needed, what it cost, and its removal.
- [What a failure costs](recovery.md): how long work stops after each kind of fault.
- [Many nodes on one machine](many-on-one-machine.md): 2,048 processes and then 8,000, and what broke.
- [Scale on one machine, at 0.2.0](scale-on-one-machine.md): 1,000 hosts, ten million lanes and 100,000 samples, and the two bugs that they showed.
- [Memory along each axis](memory-axes.md): lanes, tasks, samples, depth and contigs at ten times their usual size.
- [Results of builds before 0.1.0](earlier-results.md): the figures that were published then, and the benchmarks that are gone.
- [8,000 nodes on 499 machines](499-machines.md): calm, cut, and with a loss a second; four faults; and both real campaigns in hours.
- [Where the time goes](where-the-time-goes.md): 8,000 nodes on 250 machines against the limit, phase by phase, and what stands in the way.
- [Many machines](many-machines.md): the same questions across a network, and a model of the real campaign. [The build before 0.1.0](scale.md) and [earlier ones](scale-earlier.md) have pages of their own.
- [What grows with the cluster](log-n.md): a node's peers and control state up to 64,000 nodes.

## Testing

- [One implementation, real or simulated](io.md): the five traits between the engine and its machine.
- [Simulating the production code](simulator.md): seeded faults that can be replayed, the bugs they found, and fuzzing.
- [The first simulator](first-simulator.md): a model of the node, what it found, and its run of 64,000 nodes.
- [Checking the commit protocol exhaustively](model-checking.md): the production leader, in every interleaving of three hosts.
- [Testing on real processes](fault-tests.md): kills, pauses and cuts, with the serial run as judge.
- [Steady tests](steady-tests.md): tests that failed only on a fast machine or on a crowded one.
- [The independent check](independent-check.md): the promises, checked without sight of the code.
- [Histories of a campaign](campaign-histories.md): faults, edits and chores, judged from outside.
- [The twelfth check](twelfth-check.md): many edits and few faults, other file systems, and the last tally of 0.2.0.
- [A check of teams and group commit](check-of-teams.md): campaigns of many samples under faults, and the fault tests that were changed.
- [A check of errands and revisions](check-of-errands.md): 642 runs under aimed faults, and the fault tests that were changed.
- [A check of teams of several](check-of-teams-of-several.md): 390 runs under faults, with releases, `--each` and kept alignments.
- [A review of the changed tests](review-of-changed-tests.md): those that came with teams of several, and one that hid a wrong answer. Then [an independent review of those since 9f6d6465](review-of-changed-tests.md#from-9f6d6465-to-c3423fcc).
- [The check of 0.3.0](check-of-0.3.0.md): recorded histories against each promise, before and after the last fix.
- [A review of the tests that changed for 0.3.0](review-of-tests-for-0.3.0.md).
- [0.3.0 against d638dbd3](timing-of-0.3.0.md): five whole jobs, of which three got slower.
- [What the fixes since 0.2.0 cost in time](cost-of-the-fixes.md).
- [An independent reading](independent-reading.md): where a newcomer got lost in the code, and what was changed.
- [Tests that were replaced](replaced-tests.md): the scenarios of 0.1.0 that have no successor, or a weaker one.
- [The old bugs' scripts](old-scripts.md): which still pass, which the two new contracts refuse, and which have no verdict.
- [Tests of users' jobs that were replaced](replaced-tests-of-jobs.md): which scenarios the fence and the one driver have dropped or weakened, and what a check of both found.

## Old names

Commits up to 1202b75, and their messages, use these names.

| Then | Now |
| --- | --- |
| director, dealer, desk | coordinator, scheduler (or the swarm's read planner), task queue |
| junction, cuts | aggregator, splitters |
| clerk, registrar, scribe | committer, epoch log, write coalescer |
| herald, pulse, vigil | progress reporter, heartbeat, watchdog |
| parcel, holdings, chore | run set, map output, assembly operation |

These were used until late in 0.2.0.

| Then | Now |
| --- | --- |
| `engine::launch` | the crate `planning` |
| grave, seconder, a witness that is a file | trash, confirmer, sentinel |
| the leader's vigil, errand | startup, listing request |
