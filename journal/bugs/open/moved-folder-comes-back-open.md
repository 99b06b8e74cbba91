# A closed delivered folder that is moved away unasked comes back open

**Showed.** `chmod 710 ready/A`, a corrected sheet, and the `mv` that the refusal asks for. `--overwrite` then delivered A's reads in a folder that anybody could enter.

**Found by.** A review of replaced tests.

**Cause.** A delivery goes by what lies in its place, and nothing did.

**Fix.** A job that refuses a folder in its own destination leaves an *imprint* of it in the state folder, which is an empty folder with the same access (`output/delivery/imprints`). The next folder in that place, or with those reads, is no more open. An empty folder that the user has left decides instead.
At first only planning did that. Now the refusals of `--each` and of a delivery do too.

**Open.** If the folder is closed and then moved with no refused run in between, or the state folder is deleted, nothing that logstep can reach has its access. Storage is then the same as if an open folder had been moved.
To close or refuse every folder that is delivered again would punish the usual case, in which a clinic has fetched its folder.

**Test.** `access::a_closed_folder_that_is_moved_away_as_the_refusal_asks_comes_back_closed`, and the one after it.
Expected to fail: `known_issues::output::a_closed_folder_that_is_moved_away_unasked_comes_back_closed`.

**Cost.** Two more requests for each delivered folder. A refusal writes in the state folder.
