# A compressed file that was cut to nothing passed for an empty input

**Showed.** A `.gz` or `.zst` of no bytes gave no lines, with status 0. `zcat` refuses it.

**Found by.** The review of users' own jobs, at bc4a6a6.

**Cause.** Text under such a name is accepted, and no bytes counted as text.

**Fix.** It is refused by name, as any other truncated file is.

**Test.** `streaming::a_damaged_or_binary_input_is_refused_by_name`.

**Cost.** An empty file that is meant must be renamed, or compressed.
