# The guard of a killed host deleted whatever was in a folder of the right name

**Showed.** Another account renamed a folder of its own in `/tmp`, which held a private folder of the user's, so that the
name ended in the host's mark. After `kill -9` of the host, the user's files in it were gone.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** The shell that removes [the links to the shared files](mounts-04-shared-files-lost-with-the-mount.md) ran
`rm -rf` on every name with the mark, which any account can read.

**Fix.** It passes over what is not a folder of the user's, deletes only links, and then the folder if it is empty. At first it checked by name,
and another account that kept swapping a folder and a link under that name had the user's links deleted elsewhere. So it enters the folder first.

**Test.** `but_nothing_goes_with_them_that_is_in_a_folder_of_a_like_name` in `crates/cli/tests/processes/faults.rs`, and the test after it.

**Cost.** A file that a command has written among the links stays there after `kill -9`.
