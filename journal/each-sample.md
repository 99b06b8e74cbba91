# A command for each sample

## The problem

A consortium needs delly, a typer or its own validated caller on every CRAM. A trial ran delly by `logstep stream --whole-files`: adding a third sample ran all three again, and nothing was delivered with its sample. So users kept a workflow manager beside logstep.

## Where it runs

Only the chosen option was built. The others were judged from the code.

| Option | Verdict |
| --- | --- |
| A second job over the first's output, as first designed | Its map tasks would be scheduled best. But nobody is delivered before all are aligned, and one bad lane leaves no CRAM to start from. `status`, `undo`, `--overwrite` and archived reads would each need to know of two state folders |
| An errand of the delivery | It would need its own record in the log, its own retries, and a way back into the cohort for a gVCF |
| The second stage, with the CRAM's bytes as pairs | No change to the engine. But those pairs are kept until the job ends, and would grow from 2% of the input to about half |
| **The second stage, which reads the file that the first has saved** | Chosen. Deliveries, `--keep-going`, `verify` and the serial run needed nothing. The engine gained one call, by the manifests that a wave has anyway |

The price is that commands are reducers. At first they ran in waves of all nodes, so any lost host ended all of them. A team could not simply go on into them: no manifest lists its CRAM file yet, and its alignments would stay unsaved for hours.
So a team now ends after the first stage, and each sample becomes a *stray*. A free node takes as many of those as it has threads. To share them among all nodes, and not the free ones, would leave each busy for an hour with one command.

24 small samples with a command of 5 s ran on six hosts as processes, of which one was killed or paused every 4 s or so. These are single runs of the test profile on three cores of a shared machine. Each had the serial run's results and cohort.

| | Seconds | Commands begun |
| --- | --- | --- |
| Waves of all nodes | 37, 26 | 52, 34 |
| Teams | 18, 20, 20 | 26, 26, 26 |

The engine ends a whole wave if a reducer is silent for 20 s, and the job if one times out. In a trial, a `sleep 45` was killed and run again, and one hung sample under `--task-timeout` held back all others. So the shell times these commands itself.

A sample's index is made under another key than its evidence, and so perhaps on another node. The command's copy is read from the containers' heads instead, and a test holds the two equal.

## Cores and memory

At first both were only reserved, so a tool that took more had the kernel kill a node, and not itself. Of these, only the chosen ones were built.

| Limit | Chosen | And not |
| --- | --- | --- |
| Memory | The node weighs the command's processes four times a second, and fails the sample if two looks in a row find too much. At first one did, and a child of `vfork` counted with all its parent's memory | A cgroup, which few sites let users make. `RLIMIT_AS`, which is for each process, and counts the addresses that Java and CUDA only reserve |
| Cores | The variables by which libraries count their threads | Pinning. The nodes of a host share its cores and do not talk, so all would pick the same ones |

So a quick spike of memory passes, and a tool that is told to use more threads does.

## The shelf

The second stage starts again after each loss and each edit of the sheet, which would have run every command again. So results go into the state folder as soon as a command ends, by one rename, laid out as an output of their own.
Then one piece of code takes them from the shelf, from a delivered folder or from an earlier output, and checks every byte first. Damaged ones count as none.

That also settles tools that write the date: the first run to end counts, so an output has the bytes that were delivered.

## What is the same command

| Question | Ruling | Why |
| --- | --- | --- |
| Under `--reuse` | The text, the variables that it names, the CRAM's checksum, and the sex if it is named | An upgrade of a tool must not cost a cohort's results unasked |
| Within one job | Also each file that it has used, by [the rule of a resume](bugs/commands/each-keeps-outdated-results.md) | Otherwise a resume would mix two versions of a script |
| What an edit costs | The later stages, and no alignment | The table of uses knew only mappers, whose change discards all work, and last reducers. These uses count as a reducer's |
| Variables | Not frozen, unlike `stream`'s | A forgotten `module load` would hold for the whole campaign, and `--overwrite` from another login would align everybody again |

A placeholder becomes a variable, and not quoted text. To know which quotes surround it takes a parser of the shell. The first had twenty lines, on the guess that an error would only split a word. A trial showed worse: in a here-document `{sex}` kept its quotes or stayed `${LOGSTEP_SEX}`, with status 0.
Now `stream`'s parser, which is tested against bash, lists the braces whose quoting it knows, and any other placeholder is refused. To paste values into a quoted here-document would have made a sample's name Python's code.

A finished job that `--overwrite` holds against its output was at first taken for unchanged after an edit of the script, since that check knew of no uses. A test found it.

## `--gvcf-from`

The gVCF's windows go to the cohort's blocks as the file is read. They are pairs, so their order does not matter. To store them as the sample's evidence would spare a later release that reading.
But the same reads would then have two kinds of evidence, and `--reuse` without the option would give another caller's genotypes unasked. So evidence stays ours. The cohort's VCF has the bytes of a run from a sheet of the same gVCFs.

## Not tried

GATK, DeepVariant, any tool in a container, a whole genome, and more than one machine.
