# A script used a folder that another account had put in the place of its state folder

**Showed.** In a project folder without the sticky bit, a member of the group renamed the state folder between two steps, and made their own, with links to the real one.
They read the next step's pairs, and replaced them with a pickle that the script then ran.

**Found by.** A tester, from another account.

**Cause.** The folder's owner was checked once. Later checks read its id by a path, which a link satisfied.

**Fix.** Each check looks at the owner too. A part is unpickled only if the open file is the one in the owner's folder (`OwnFolder`), so no race gets code run.
A step's engine checks the outer folder's owner itself, and [keeps its writes in that very folder](../access/new-state-folder-swapped.md), so a swap just before its start gets nothing either.

**Test.** `test_a_folder_that_takes_the_place_of_the_state_folder_is_neither_read_nor_written` in `python/tests/test_safety.py`, and `test_nor_if_it_comes_just_as_a_step_is_launched`.

**Cost.** Three more calls to storage for each task that reads an earlier step's pairs.
