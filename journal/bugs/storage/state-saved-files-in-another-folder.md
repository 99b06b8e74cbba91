# Finished samples were given up when their folder was out of sight

**Showed.** A launch lacked the output's mount, or had the state folder under another path or on another file system. It took the saved CRAMs for damaged, and in the end deleted the only one of an archived sample.
A link in `--output` made `--overwrite` discard everything. `undo` without the mount of `--deliver` exited 0, and restored nothing.

**Found by.** An independent test of the operator's tools, at c0dd2313.

**Cause.** Each launch works out afresh where the output is assembled. The guard against a new place knew only the last stage's parts.

**Fix.** It also covers appended files, even those that the launch discards, and says how to move them (`planning/out_folder`). The hidden folder keeps the name that the first spelling of the state gave it, and outputs are compared by where they lead.
`undo` refuses if a hidden folder is missing where it has another mount than the job had.

**Test.** `hidden_folder.rs` among the process tests.

**Cost.** After a move to another file system, the user moves that folder too.
