# Whose data a file holds

Code: `output/access/heritage`, `output/access/links`, `inputs/used/footprint`.

## The problem

What a user has closed must stay closed after an `--overwrite`. That began as a rule about names: a file is narrowed to the old one of its name. Each leak then added a case: names that had gone, the five endings of a renamed sample, and an exception for files with several links.
An independent test found three more leaks within an hour, each between two of those cases. The wrong guess was that a name says what is in a file. Shards are cut anew, samples swap names, and `--each` makes files whose names no list can know.

## The rule

Each file has a *holder*, which is one sample or else everybody, and a *kind*. The job says only which places of an output are a sample's, and what its reads were called before.
A new file is narrowed by its holder's old files of the same kind, and by the folders that they lay in. If the holder had none of that kind, all of its files count. A sample that the old output does not know may be any that has left.

| Option | Outcome |
| --- | --- |
| Narrow a new name by its old siblings, and add endings | Not built. It leaves a closed folder with open files in it, and a renamed command |
| Narrow every file by every old one | Not built. One closed patient would close all 100,000 |
| Narrow each of a sample's files by all its old ones | Not built. A closed CRAM would close the gVCF beside it, which was left open on purpose |
| **By holder and kind** | Chosen |

The publisher keeps each different access once for each holder and kind, so a new file takes as many comparisons as there are different ACLs.

### Links

A file that is linked with another output must not be changed for this one's sake, and a count of links cannot tell that output from the job's own shelf. To leave such a file open was the leak.
It is now closed in place if all its other names are found in the job's scratch folder and its deliveries, and otherwise a closed copy takes its place. Those folders are searched only once some linked file has to be closed.

## What a result says of others

A result of `--each` is published with what its command used, so that a later job can tell whether it stands. A pattern shows the command every patient's file name.

| Option | Outcome |
| --- | --- |
| Keep the list in the state folder | Not built. That may be deleted, and each result would then count as changed |
| Publish a digest of each listing | Not enough: `find` and `*/NAME` go on to look at each entry, and a command may read a list of others' files |
| **Also a digest in the place of each name that a listing showed, or that has another sample's name in it** | Chosen. The name is found again by listing its folder |

The digests have no secret salt, since a later job has nothing but the folder to go by. So a name that is guessed in full can be confirmed.
