# `--overwrite` deletes an archive behind a link

**Showed.** The user moved `calls/samples` to an archive and left a link. The next `--overwrite` emptied the archive.

**Found by.** The review of storage, at bc4a6a6.

**Cause.** The old output was deleted by paths, and a folder with a listed name went whole.

**Fix.** A link or a folder in the place of a listed name is refused as not the job's. The grave is emptied by `fs::remove_below`,
which goes by open folders, follows no link, and removes only regular files and empty folders. What is left is named.

**Test.** `publishing::no_link_is_followed_out_of_the_old_output`.

**Cost.** A few requests for each file of the old output.
