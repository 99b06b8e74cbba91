# Three more spellings let `stream` mix two versions

**Showed.** With status 0: a table that a module finds by `Path(__file__).parent.parent`, an `import_module(` whose string is on the next line, and Perl's `require("h.pl")`.

**Found by.** A tester of the last fixes.

**Cause.** The search knew a list of ways to load a module, and each round of testing found more.

**Fix.** That list is gone. In the folders of `$PYTHONPATH`, `$PERL5LIB`, `$RUBYLIB`, `$NODE_PATH` and `$AWKPATH`, a module counts if any word of a text spells its path,
with or without the ending (`scripts/modules.rs`). A language's folders are searched only if the command or a script shows that language. Each folder is listed once, and none adds to the folders in which other names are tried, which is what
[made planning hang](new-stream-search-reached-too-far.md). Names are also tried in the folder above such a folder, and above a script's.

A looser rule, by which each step of a path could be any word of a text, led from a script of four `use` lines to all of a copy of Perl's own library. This one leads to a third of it.
To take every file in those folders would need no words at all. But each attempt would then open all of a site's Perl library, and planning would walk a home folder.

**Test.** `used_files::a_resume_refuses_any_change_to_what_saved_tasks_have_used` and `a_change_to_anything_else_neither_stops_a_job_nor_keeps_it_from_resuming`. They came with the watcher, below.

**Cost.** An edit of a module that is never loaded, but whose name is some word, stops the job and is refused at the resume. The error gives a `mkdir` that keeps all work.
Each attempt opens those modules too.

**Closed** by [watching the commands' processes](../../watching-jobs.md). A module that is never loaded is never looked at.
