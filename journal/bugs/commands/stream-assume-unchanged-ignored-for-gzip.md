# `--assume-unchanged` was ignored for a compressed input of `stream`

**Showed.** A gzip input that was partly saved was edited, and kept its size. The resume was refused in spite of the option.

**Found by.** A test on real processes.

**Cause.** Planning reads such a file whole, and its checksum is part of the input's version. Versions are compared without the user's options.

**Fix.** A file that the user vouches for keeps the checksum of the saved plan, if it has as much text. Another size, or another number of tasks, is still refused, as for a plain file.

The option was at first needed again if that launch saved nothing, or after a `touch`. Planning now recalls the last launch's plan, and a file keeps the checksum that it has gone by for as long as it has the same bytes.

**Test.** `vouching::assume_unchanged_holds_for_a_compressed_input` and `a_compressed_input_stays_accepted_though_that_launch_has_saved_nothing`.

**Cost.** None.
