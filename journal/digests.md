# Naming the code that made saved work

## The problem
At 40ce9da only a constant, raised by hand, kept two callers out of one campaign, and a4aeb88 changed the caller without
raising it. A campaign of 40 copies of one person, begun before that commit and resumed after, had 49 records at which
the copies differed. `--reuse` mixed builds too, and `stream` and Python had no guard at all. An index was checked by its
size alone, so 64 KiB of damage crashed the program.

## What names a build

| Option | Why not |
| --- | --- |
| A constant | It was forgotten. |
| The commit, or a hash of the program | Each fix to the engine would cost a campaign its work, and all evidence. A tarball has no commit. |
| The answer on a built-in cohort | It misses whatever that cohort does not reach. |
| A list of the files that count | A new file is forgotten, as the constant was. |
| A hash of the source, less a list of what does not count | Chosen. To forget something costs work, and never an answer. |

These were weighed, and only the last was built. `crates/digest` runs in each job's build script. It hashes the job's
crate, the crates below it, and the locked versions of what they depend on. It leaves out tests, the engine, and crates
such as `anyhow` that compute nothing. Comments do count: a digest that changes needlessly is the safe mistake.

`jobs/genomics/build.rs` makes three digests by leaving out modules, and a test checks that the evidence's code does not
name the last stage's. With one line changed in a copy of the source, a campaign of 86 tasks went so:

| Changed | Digests that differ | Resume | `--reuse` |
| --- | --- | --- | --- |
| Nothing, but built as the wheel, in another folder and without `.git` | none | | |
| `engine/src/host/start.rs` | none | goes on, with the serial run's bytes | |
| `genotype.rs` | joint | keeps the saved tasks, with the bytes of the new build's serial run | the same |
| `pileup.rs` | evidence, joint, cram | refused | refused |
| `cram/header.rs` | cram | | |

A digest is an ordinary `Setting`, so the checks that guard `--map` and `--reduce` guard it too. Cursors into large files
are named by the evidence's digest, in place of two more constants. The Python module hashes its own source when it is imported.

## Hosts of several builds
A host that could not resume the saved work is refused before it joins. That was not enough. With nothing saved, or with only
the joint digest differing, a stale host 0 planned the launch, and all the sound hosts were refused. So each host now says what it
runs, and a launch is for the build that most run. A tie goes to the last launch's. The others are excluded by name.

A node also compares its bcftools with the planner's, which was the only one that anybody had asked.

## Stored formats
The engine has no digest, so its formats have a number. One is enough for the state folder, since plans, manifests and runs are
reached only through the log, whose records carry it. It is still raised by hand. `evidence/` and the index each have their own,
and a test fails if the index's bytes change and its number does not.

## A damaged index
`logstep index` notes each file's CRC-32. A hash of each host's copy would be one more pass over 8.6 GB before any task could start.
But the allgather already checks a CRC of each chunk, and CRCs combine, so a host gets each file's without touching its bytes. `--serial` has
no allgather, and reads the files on 16 threads. The planner needs only the contigs' names and lengths, which have a checksum of their own.

Saved work names the index by these checksums, and no longer by its dates. So an index that is made again after damage costs nothing,
and the indexer's code need not be in any digest.

A wrong guess: a host that found damage stopped supplying the others, and in a test they waited for ever. It now goes on
supplying, and each finds the damage for itself.

## A part that was checked before
A node did not read a part again for a new epoch's staging folder if its date had not moved, and then gave it a new date. That new date
hid any write that had not yet shown, so the last check trusted the part. Parts are now read for every folder, as joined files always were.
The price is that an output is never finished if all nodes together take longer to read it than the time between two failures.
