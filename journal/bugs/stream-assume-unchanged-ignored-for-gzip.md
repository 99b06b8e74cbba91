# `--assume-unchanged` was ignored for a compressed input of `stream`

**Showed.** A gzip input that was partly saved was edited, and kept its size. The resume was refused in spite of the option.

**Found by.** A test on real processes.

**Cause.** Planning reads such a file whole, and its checksum is part of the input's version. Versions are compared without the user's options.

**Fix.** A file that the user vouches for keeps the checksum of the saved plan, if it has as much text. Another size, or another number of tasks, is still refused, as for a plain file.

**Test.** `vouching::assume_unchanged_holds_for_a_compressed_input`.

**Open.** For such a file the option is needed again if that launch saves nothing, or after a `touch`, since the saved plan alone has the old checksum.
Expected to fail: `known_issues::inputs::a_compressed_input_stays_accepted_though_that_launch_has_saved_nothing`.
