# Bytes that change without a sign reach the output

**Showed.** Each of these ends with status 0.

| Case | Test | What was considered |
| --- | --- | --- |
| A machine misreads one byte of a plain input | `known_issues::inputs::a_plain_input_that_is_misread_once_changes_no_answer` | A second reading by another host doubles the input's traffic. Compressed inputs are checked already |
| A file has other bytes and the very same stamp, as in a snapshot that is mounted in the original's place | `known_issues::inputs::a_file_with_other_bytes_and_the_very_same_stamp_is_noticed` | Doubting every file on a new mount would read a campaign's whole input after each restart of a host |
| The output is damaged after [its last check](../../last-check.md), or a large one after its reading back | `damage_between_the_last_check_and_the_rename_is_not_published`, `in_a_large_output_a_bit_that_flips_after_its_reading_is_found` | A reading after the rename only moves the window, and would fail a job whose user takes the output as it appears |

None of those was built. [A client's cache](../launch/edit-on-fuse-goes-unseen.md) no longer hides an edit that shows in the file's stamp.

**Meanwhile.** Compress inputs, mount snapshots elsewhere, and run `logstep verify`.
