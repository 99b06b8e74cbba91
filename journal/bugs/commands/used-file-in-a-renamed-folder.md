# A resume did not miss a file that a saved task had made in a folder, and renamed with it

**Showed.** Tasks published their results by `mv tmp$$ result`. A file in one was deleted, and the resume exited 0.

**Found by.** An independent test.

**Cause.** Only the path at which a file was written was looked at as the attempt ended.

**Fix.** It is also sought in each folder to which the attempt has renamed one.

**Test.** `used_files::a_file_in_a_folder_that_its_task_has_renamed_must_still_be_there`.

**Cost.** One entry for each such file.
