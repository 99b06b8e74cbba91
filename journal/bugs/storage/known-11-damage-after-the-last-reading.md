# Damage after a byte's last reading is published

**Showed.** A bit of an output of 140 MB was flipped after the seal, with the date kept. The job exited with 0, and only `logstep verify` found it.

**Found by.** The review of the known issues, at bc4a6a6.

**Cause.** The last check read only outputs of up to 1,000 files and 128 MiB. For a larger one it trusted the nodes' reading, however old: that of a delivery days earlier, or one before a seal that had lain for weeks.

**Fix.** A byte is read again wherever that shortens the time from its last reading to the rename by much.

| Case | The last reading |
| --- | --- |
| A small output, or any output of a job on one host | In the last check, after the seal. On a file server, a small one of over 16 MiB is read again [for 2 s at most](../../errands.md#the-last-check), unless the job has one host. `--trust-dates` spares a large one that |
| A large output of several hosts, or one whose leader is lost after the seal | By the nodes, before the seal. A reading that began over an hour before the assembly is repeated |
| A seal that is older than an hour, and than one host needs to read the output at 100 MiB/s | In the last check |

So that short launches still end, a repeated reading counts until it is ten times as old as the one that it replaced. From the last reading to the last check's look at a file's size and date,
only damage that changes neither passes. After that look, any does.

**Limit.** No fix can close that window. Reading a byte and renaming the folder are two calls, and no file system makes them one. Whatever call reads the byte last, a job whose byte goes bad just after it
makes the same calls, with the same answers, as one whose byte stays sound, so both publish. For the first byte that is read, the window lasts at least as long as the reading of all the others. So a second reading
by all nodes after the seal would move it, and shorten it only by the time of the seal. One by a lone host would make it longer: days, for a campaign's 200 TB.
To compare change times would catch a test that writes and restores the date, but not a disk, whose flips move no time at all.

The damage cannot stay hidden. `checksums.tsv` is computed from the bytes as they were made, so `logstep verify` finds it at any later time.

**Test.** `appending::a_lone_host_finds_a_bit_of_a_large_output_that_flips_after_the_seal`, `a_large_output_that_was_sealed_long_ago_is_read_again` and `so_does_the_launch_that_has_read_it`.
Expected to fail, for the limit: `known_issues::output::damage_between_the_last_check_and_the_rename_is_not_published`, and `in_a_large_output_a_bit_that_flips_after_its_reading_is_found`.

**Cost.** A job on one host reads a large output twice. With `--deliver`, the nodes read again what was delivered over an hour before the end: by estimate half an hour for 200 TB at 100 GB/s.
