# Three small faults around `--overwrite` and `undo`

**Found by.** An independent test of the operator's tools, at c0dd2313.

| Showed | Cause | Fix |
| --- | --- | --- |
| A delivered folder that was closed during an `--overwrite` was open after `undo` | The old folder came back as it was | It is first closed like the one that it replaces |
| After a kill of `undo`, a command was told to choose another `--output` | The log lacked its last record | The refusal says to run `undo` again |
| `--overwrite` of a write-protected output failed after all the work | Such a folder cannot be renamed | It is refused at the launch |

**Test.** `access::a_folder_that_was_closed_during_an_overwrite_stays_closed_after_its_undo`, the one after it, and the last of `undoing.rs`.

**Cost.** None.
