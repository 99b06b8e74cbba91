# A task's listing of a folder that it had made was not compared

**Showed.** One task made a folder and listed it. A file was added, a later task listed the folder too, and the output mixed both listings.

**Found by.** A review of the documented limits.

**Cause.** Such a listing was dropped, since the folder may rightly be gone at a resume.

**Fix.** It is kept as a former version if the folder outlasts the attempt. Only another listing can contradict it.

**Test.** `two_versions::a_tasks_listing_of_a_folder_that_it_has_made_is_compared`.

**Cost.** One more entry for each such folder.
