# A state folder that another account has made is used

**Showed.** In a shared scratch folder another account made `calls.state`, or the hidden folder beside the output, with a default
ACL. It could then read and change the output.

**Found by.** The review of security, at bc4a6a6.

**Cause.** Nothing looked at a folder's owner or mode.

**Fix.** `state::ownership` makes both folders with mode 0700, and closes an empty one that the user has made. Before anything in
it is read, it refuses a link, a folder of another account, and one with files in it that others can write in. Where a mount maps
owners, the folder's is compared with that of a new file.

**Test.** `state_folder::a_folder_of_another_account_is_refused`, and `a_link_or_a_folder_that_others_may_have_filled_is_refused`.

**Cost.** A colleague can run `status` only once the owner has opened the folder for reading. `--state` cannot be a link.
