# Work is saved in a folder that another account has put in the job's place

**Showed.** In a project folder without the sticky bit, a member of the group renamed a running job's state folder, and made their own
with a default ACL. The job wrote a part of its output there, which they read, though its owner's umask was 077.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** The folder's owner is checked at the start, and files are made by their paths.

**Open.** Mended for all that tells of the job's data. Runs, packs, parts, manifests, cursors, the commands' logs, the plan, the log's records and the report are written only once the state folder
that the host found is seen to hold that very file, even by a node that starts later. The hidden folder beside the output must hold it too, and be the user's
own (`Anchor::check_holds`). Strays and spools are made afresh with mode 0600. What remains are signs of life, such as the heartbeat, and what a job of your own writes in `scratch_dir`.
A link in the stranger's folder can also have an empty folder or file made where it leads.
A whole fix makes every call go by open folders, which no longer lead anywhere once
storage has been mounted afresh. To refuse such a parent would refuse the usual project folder.

**Test.** `state_folder::no_work_is_saved_in_a_folder_that_has_taken_the_place_of_the_state_folder`, the two tests after it, and one in `store::anchor`.
Expected to fail: `known_issues::state::nothing_is_made_by_way_of_a_folder_that_has_taken_the_place_of_the_state_folder`.

**Cost.** One look at a name for each such file that is opened for writing. A node that writes in the hidden folder holds it open.
