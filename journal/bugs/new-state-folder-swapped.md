# Work is saved in a folder that another account has put in the job's place

**Showed.** In a project folder without the sticky bit, a member of the group renamed a running job's state folder, and made their own
with a default ACL. The job wrote a part of its output there, which they read, though its owner's umask was 077.

**Cause.** The folder's owner is checked at the start, and files are made by their paths.

**Open.** Runs, packs, parts and manifests are now written only if the state folder that the process holds open has their name. That
leaves the hidden folder beside the output, the commands' logs, jobs' own scratch files, and a node that starts after the swap. A whole
fix makes every call go by open folders, which no longer lead anywhere once storage has been mounted afresh. To refuse such a parent
would refuse the usual project folder.

**Test.** `state_folder::no_work_is_saved_in_a_folder_that_has_taken_the_place_of_the_state_folder`. Expected to fail:
`known_issues::state::no_work_is_saved_in_a_folder_that_has_taken_the_place_of_the_hidden_one`.

**Cost.** One look at a name for each file of work that is opened for writing.
