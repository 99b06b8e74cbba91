# A sheet was not read as meant: a link that leads nowhere, and a row behind `#`

**Showed.** `runs/*/s1_*.fq.gz` passed over a run whose folder was a link to nothing, so the sample lost its lanes, with status 0. And a row that had been commented out was called all the same.

**Found by.** A tester of the command, as leads without a script.

**Cause.** A folder that is not found has no names, as in a shell. And the `#` became part of the patient's name.

**Fix.** Both are refused, with the line and the remedy (`sheet/pattern.rs`, `sheet.rs`). Under `--reuse` the files behind such a link count as gone, so evidence still stands in for them.

**Test.** `a_link_that_leads_nowhere_is_no_empty_folder`, and a case of `each_mistake_is_refused_with_its_line_and_column`.

**Cost.** A stale link among a pattern's folders must be removed, and no first cell may start with `#`. A pattern makes one more call of the file system for each match that holds no names.
