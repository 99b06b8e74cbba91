# One failed look kept the state folder from being made

**Showed.** The job exited 1: the folder "was created, but cannot be found".

**Found by** the author, in the simulator.

**Cause.** If its look at a folder fails, `create_dir_all` says that it exists already. That was said of the folder above, and was taken to be of the state folder.

**Fix.** The two are told apart, and the look is made again.

**Test.** `unreadable::a_failed_look_at_the_folder_above_a_new_state_folder_fails_nothing`.

**Cost.** None.
