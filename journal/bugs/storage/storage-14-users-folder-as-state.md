# A user's folder is accepted as `--state`, and their `scratch/` is deleted

**Showed.** `--state .` was accepted in a project. A later rerun deleted the `scratch/` and `runs/1/` that the user had made
there. An unrelated file called `secret` turned off even the check of names (security 9).

**Found by.** The review of storage, at bc4a6a6.

**Cause.** A new state folder only had to lack fifteen names, or have one.

**Fix.** A new state folder must be absent or empty. A job's is known by its first record, or by a secret with its own first line
and length.

**Test.** `state_folder::a_folder_with_anything_in_it_is_no_new_state_folder`.

**Cost.** The secret's format has changed. A folder with other things in it can no longer be the state folder.
