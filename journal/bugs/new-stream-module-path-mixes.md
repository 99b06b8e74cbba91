# Modules that were loaded in other ways, and the files beside them, were not compared

**Showed.** A resume mixed two versions of a module from `import_module("plug")`, or of a file that a module on `$PYTHONPATH` named by way of `..`, beside its link's target, or in a folder where `pip` had installed something.
A running job mixed two versions of what Perl loaded from `$PERL5LIB` by `require "h.pl"` or `use parent "H"`.

**Found by** a tester of [the fix before](new-stream-search-reached-too-far.md), which caused it.

**Cause.** Since that fix, not every word is tried in the folders for modules. What replaced that knew too few ways to load one, and did not start from a module's own folder.

**Fix.** [Any word may name a module](new-stream-more-spellings-of-a-module.md), in five languages. A module's own paths are tried from its own folder, and from its target's. Of a folder with installed packages, only those are left out.
A Python text with `import_module` or the like may load anything, so then every module and package on `$PYTHONPATH` counts.

**Open.** In the other languages, a module whose name is put together, as in `require("plug_$kind.pl")`, is not compared. Nor is one of Python's in a folder without `__init__.py` that no `import` names.
No text has that name, and [watching what programs open](new-stream-resume-mixes-unnamed-data.md) has failed.

**Test.** In `streaming`: `a_resume_never_mixes_two_versions_of_a_file_that_a_module_names`, `a_module_is_held_to_one_version_however_it_is_loaded_by_name` and `a_resume_never_mixes_two_versions_of_a_module_whose_name_is_put_together`.
Expected to fail: `a_resume_never_mixes_two_versions_of_a_perl_module_whose_name_is_put_together`.

**Cost.** Planning scans each such module twice, and looks in its folder. With `import_module`, each attempt opens every module on `$PYTHONPATH`, and an edit of any stops the job, with a way out.
