# One key for a sample's old work

Code: `crates/jobs/genomics/src/campaign/key.rs`. Test: `crates/cli/tests/processes/one_key.rs`.

## The problem
"Does this work still hold?" had five answers. A resume compared the plan's inputs, `--reuse` one provenance for a whole output less some exceptions, and a delivered folder a list of its own.
Some checks ran only inside a task. Independent tests found five bugs in the gaps: `--input-reference` was in no list, the choice of X and `--keep-alignments` were not in the folder's, the index was in one too many, and a plain gVCF's sex in none.

## What we chose
A sample's key is its folder's provenance, less what had no say in its kind: aligned, kept or imported. To that come its *premises*, which only the reading of its files can tell.
One function compares it for `--reuse`, `--overwrite`, a finished job and a delivered folder. The lists that are left name what does *not* count, so an option that is forgotten costs a refusal and not an answer.

A resume is still judged by the engine, which knows tasks and not samples. But its inputs come from the same provenance, and the premises reach it in two ways.
`--input-reference` is a receipt of the tasks that took its letters, under the option's name, so the rule for any edited file holds for it. A sex is compared as the sample is finished, which a changed sex repeats anyway.

## Options for `--input-reference`
None but the last was built.

| Option | Outcome |
| --- | --- |
| Its digest in the provenance | A job whose 900th CRAM file asks for the option could not resume with it. Nor could two batches of different builds be joined |
| Its digest for each sample that has BAM files | The same for any sheet of such files |
| For those whose header has no MD5, found as they are listed | bwa writes none, and hardly any such file has `=` for bases. Archived files have no header to read |
| A note by each task that has used a letter unchecked | Chosen. One flag in the decoder |

A later command that names no such file takes back nothing, so the evidence stands, and keeps its premise for the next.

## Wrong guesses
- That an input without tasks could mean "unused". An empty file of `stream` has none either, and must be noticed when it grows. So the mark is explicit.
- That the index could be an input of just the aligned samples' tasks. Slots that are vacated would then move its ranges, which counts as a change. It is unused only if the sheet aligns nothing.
