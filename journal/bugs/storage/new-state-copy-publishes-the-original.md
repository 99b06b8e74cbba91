# `--overwrite` in a copy of a sealed project published the original's output

**Showed.** A project was copied while its output was sealed but unpublished. A run in the copy made its own output, and also the original's, in the original's folder.

**Found by.** A tester of the fixes, on a lead from a tester of the operator's chores.

**Cause.** A launch first settles an earlier seal, which names its folders by their whole paths.

**Fix.** It is refused if neither the seal's folder nor its output is this command's. At first a link to the project passed for a copy, as a tester showed.

**Test.** `publishing::an_overwrite_in_a_copy_of_a_sealed_project_publishes_nothing_in_the_original`, and `but_a_link_to_the_project_is_no_copy`.

**Cost.** Such a copy needs another state folder. A second mount of the project is taken for a copy, until the job has been run by its first path.
