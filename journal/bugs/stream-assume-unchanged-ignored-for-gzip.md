# `--assume-unchanged` is ignored for a compressed input of `stream`

**Showed.** A gzip input that was partly saved was edited, and kept its size. The resume was refused in spite of the option.

**Found by.** cli/tests/processes/

**Cause.** Planning reads such a file whole, and its checksum is part of the input's version. Versions are compared without the user's options.

**Open.** Another text of the same compressed size may be cut into other tasks, so dropping the checksum would not be sound. The version would have to hold the cuts instead.

**Test.** Expected to fail: `known_issues::saved::assume_unchanged_holds_for_a_compressed_input`.

**Cost.** `--overwrite` does that file's tasks again.
