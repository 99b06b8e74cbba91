# An output from an older backup was taken for newer than a kept folder

**Showed.** A mix-up was corrected, and the corrected output later became `out.replaced-*`. Then `out` was restored from a backup that had the mix-up. `--reuse out` gave the sample the wrong genotypes, with status 0.

**Found by.** An independent test of the operator's tools.

**Cause.** The log's last seal was taken for that of whatever lay in the output's place. Without a log, or under another log's tag, a replaced output never counted as later.

**Fix.** A reused output is found in its log by its list of checksums. Where no log orders two folders, the dates of their lists do.

**Test.** `kept_folders::an_output_from_an_older_backup_does_not_speak_for_a_later_one_that_is_kept`.

**Cost.** Without the log, a copy that drops dates puts the folders in the order in which they were copied, and nothing else is left to order them. So keep the state folder, or restore with `cp -a`.
