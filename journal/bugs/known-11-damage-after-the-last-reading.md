# Damage after a byte's last reading is published

**Showed.** A bit of a large output was flipped after the seal, with the date kept. The job exited with 0, and only `logstep verify` found it.

**Found by.** The review of the known issues, at bc4a6a6.

**Cause.** The window begins when logstep last reads the byte. For up to 1,000 files and 128 MiB, that is in the last check, just before the rename. In a larger output it is when a node reads the file back, before the seal.
That may be as soon as the last task is dealt or, with `--deliver`, as the sample is delivered. It is in some epoch of the launch that seals the output, with one exception. If two earlier launches have both read the byte without reaching the seal, the later reading counts, until it is ten times as old as the first was then.
A later launch that finds a seal reads nothing again. From then to the last check's look at the file's size and date,
only damage that changes neither passes. After that look, any does.

**Open.** No fix is possible. Reading a byte and renaming the folder are two calls, and no file system makes them one. Whatever call reads the byte last, a job whose byte goes bad just after it
makes the same calls, with the same answers, as one whose byte stays sound, so both publish. Another reading only moves the window, which always lasts as long as that reading takes, and the output may go bad
after the rename as well. But the damage cannot stay hidden: `checksums.tsv` is computed from the bytes as they were made, so `logstep verify` finds it at any later time.
Two narrower fixes were weighed for a flip just after the seal. To read all again before the rename takes one host through a campaign's 200 TB, which leaves the first byte unread for longer than now.
To compare change times would catch a test that writes and restores the date, but not a disk, whose flips move no time at all.

**Test.** Expected to fail: `known_issues::output::damage_between_the_last_check_and_the_rename_is_not_published`, and `in_a_large_output_a_bit_that_flips_after_its_reading_is_found`.

**Cost.** None.
