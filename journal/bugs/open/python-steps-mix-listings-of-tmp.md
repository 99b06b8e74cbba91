# Two Python steps see different listings of `/tmp`

**Showed.** Step 1 counted one staged file in `/var/tmp`, and step 2 two, with status 0. In any other folder that is refused.

**Found by.** An independent test.

**Open.** Each step takes a first listing of its own. No fix has been tried. One listing for the script's whole run would mend it.

**Test.** `test_two_steps_see_one_listing_of_a_folder_for_temporary_files` is expected to fail.
