# The clean-up follows links that a member of the group has planted

**Showed.** Under umask 002, links in the state folder had the job delete folders in its owner's home, write over a file there,
and use a known secret.

**Found by.** The review of security, at bc4a6a6.

**Cause.** The state folder followed the umask, and listings and opens followed links.

**Fix.** Nobody else can write in it ([security 1](security-01-foreign-state-folder.md)). Besides, `files::leftovers` lists no
link, and neither the secret nor the heartbeat is opened through one.

**Test.** `state_folder::the_clean_up_follows_no_link`, and `the_state_folder_is_private_and_a_new_output_follows_the_umask`.

**Cost.** One more request for each folder that is cleared.
