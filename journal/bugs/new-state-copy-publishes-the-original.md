# `--overwrite` in a copy of a sealed project published the original's output

**Showed.** A project was copied while its output was sealed but unpublished. A run in the copy made its own output, and also the original's, in the original's folder.

**Found by.** A tester of the fixes, on a lead from a tester of the operator's chores.

**Cause.** A launch first settles an earlier seal, which names its folders by their whole paths.

**Fix.** It is refused if neither the seal's folder nor its output is this command's.

**Test.** `publishing::an_overwrite_in_a_copy_of_a_sealed_project_publishes_nothing_in_the_original`.

**Cost.** Such a copy's state folder must be removed. The work is in the original's.
