# `chmod g+rx` on the state folder lets the group write in it

**Showed.** Under umask 002, the guide's way to let colleagues use `status` also let them change the log and the plans.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** What lies in the state folder follows the umask, and only the folder's own mode was looked at.

**Fix.** A start refuses a folder if those who may enter it can write in one of its entries. It closes the folder again if they could
write in a new file. The guide says when it is safe to open one, since nothing looks at the mode while the job runs.

**Test.** `state_folder::a_state_folder_stays_open_only_to_those_who_cannot_write_below_it`.

**Cost.** In a folder that has been opened, each host looks at about twenty names, and makes and deletes a file.
