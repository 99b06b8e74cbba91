# A file that was written to just before its delivery is delivered

**Showed.** A bit of a sample's file was overwritten between its reading back and the check of its folder. The folder was delivered 0.2 s later.

**Found by** seed 700000000867 of the simulator.

**Cause.** A folder's check went by the files' dates at once, but a file server may move a date only a second or two after the write. [The output's last check](../../last-check.md) allows for that.
We had first taken this for [the limit of any last check](../storage/known-11-damage-after-the-last-reading.md).

**Fix.** Folders and the output have one check. A folder of up to 128 MiB is read whatever its dates say. On a file server, the dates of a larger one are looked at only after two seconds.

**Test.** `delivery::a_file_that_is_damaged_after_it_was_read_back_is_not_delivered_though_its_date_is_the_same`.

**Cost.** One more reading of each small folder, and two seconds for each large one. Nodes do that side by side.
