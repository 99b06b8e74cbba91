# Modules that were loaded in other ways, and the files beside them, were not compared

**Showed.** A resume mixed two versions of a module from `import_module("plug")`, or of a file that a module on `$PYTHONPATH` named by way of `..`, beside its link's target, or in a folder where `pip` had installed something.
A running job mixed two versions of what Perl loaded from `$PERL5LIB` by `require "h.pl"` or `use parent "H"`.

**Found by** a tester of [the fix before](new-stream-search-reached-too-far.md), which caused it.

**Cause.** Since that fix, not every word is tried in the folders for modules. What replaced that knew too few ways to load one, and did not start from a module's own folder.

**Fix.** [Any word may name a module](new-stream-more-spellings-of-a-module.md), in five languages. A module's own paths are tried from its own folder, and from its target's. Of a folder with installed packages, only those are left out.

**Was left open.** A module whose name is put together, as in `import_module("plug_" + kind)`, is not compared unless its Python package is.
No text has that name, and [watching what programs open](new-stream-resume-mixes-unnamed-data.md) has failed.
We also had every module on `$PYTHONPATH` count if a text has `import_module` or the like. That caught the edit. But any new file there then refused a resume, or cost all work under `--overwrite`,
and one whose name is not UTF-8 failed every launch. It was taken out again.

**Test.** `used_files::a_resume_refuses_any_change_to_what_saved_tasks_have_used`. It came with the watcher, below.

**Cost.** Planning scans each such module twice, and looks in its folder.

**Closed** by [watching the commands' processes](../../watching-jobs.md). A module counts if it is opened or looked at, whatever its name was made of.
