# Opening what earlier releases stored

Code: `crates/protocol/src/stored`, `crates/jobs/genomics/src/digests.rs` and `scripts/record-release.sh`.

## The problem
Nothing that bc4a6a6 had saved opened in 74314151: not its state folders, its index or its evidence. And within one format, a digest of the source barred every other build, so that
rewriting one line of the caller, with the same VCF, made a consortium align everybody again. Of 503 commits, 56 had touched source under that digest.

## State folders
Records are postcard, which has no field names. Five redesigns were about to change the stored types at the same time.

| Option | Outcome |
| --- | --- |
| Freeze format 9's types in a module, with conversions | Not built. That is a copy of 77 types, and a change to a leaf needs a conversion for each type above it. |
| Rewrite the folder once, at the first launch | Not built. Records are never replaced, `status` may not write, and a kill would need a recovery of its own. |
| A format with field names, from now on | Not built. Format 9 would still need one of the above, and every host reads records. |
| **Keep the schema, and decode by it into named fields** | Chosen. The schema is 11 KB that `serde-reflection` traced at 74314151, and the decoder about 100 lines. A field that goes needs nothing, and a new one a default. Nothing is rewritten, so no kill matters. |

The named values are CBOR's and not JSON's. JSON is "human readable" to serde, so it wants a socket address as a string, and it has no numbers as keys.

Plans, manifests and listings had no version of their own, and one ledger may now name files of both formats. So each new value starts with two bytes that postcard never writes.
The first record of format 10 keeps the old build out.

A test makes 500 values of each stored type from the schema, with random variants, and reads them all. Another unpacks folders that the release itself made.

### Freezing a format
Format 11 is d638dbd3's. Its schema was traced by `serde-reflection` from a throw-away test in each module that has a `stored!` type. Each enum has to be traced by itself before the types that hold it, and `OsString`
is copied from the schema before, since its Windows variant cannot be made here. `scripts/record-release.sh` then made the folders with that commit's program. Format 12's first change is that a record has a list of entries.

Format 12 is 0.3.0's, and its schema comes from `scripts/freeze-format.sh`. The throw-away tests were needed because `serde-reflection` does not explore an enum within another's variant. So the tests now make 20,000 values of each type at random,
and trace those as they are written. Wherever a type had not changed, that gave format 11's shape again. The same tests hold today's types against the schema of today's format, once that is released.
So a change to a stored type fails until the format is raised. Before, that took somebody's memory.

## Makers
A digest of logstep's own code is now a *maker*. It is recorded, and the hosts of one launch must agree on it, but it refuses no resume. For `stream` and Python that is sound for as long as tasks are cut
and keys are coded alike, which the released folders test. A table of versions would not do there: each commit has a new digest, so CI could never have resumed them.

The caller's evidence does depend on the code. `caller-versions.tsv` gives each released digest a version, and any other digest is a version of its own.
A test makes evidence of a fixed corpus, with tandem repeats, copies, unknown bases and a mitochondrion, under three sets of options. A digest may be listed under the last version only if that evidence is the same.

## Evidence of format 1
It has no inventory of files, only their count of lanes and one digest of their names, sizes and dates. Making up an inventory when the files are there would have vouched for content that nobody had compared. So it
keeps those two numbers for good, and an empty inventory says so. bc4a6a6 reused it for a sample that had lost some lanes, and so missed any that had come beside them. That is now refused.

bc4a6a6's index has another digest than today's, and the index's digest was part of what evidence must agree on. It is now compared only within one caller version. The reference itself always is.
