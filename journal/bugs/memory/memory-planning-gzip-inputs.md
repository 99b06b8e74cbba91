# Planning `stream` over gzip files took memory without bound

**Showed.** For 3 GB of text in 60 gzip files and 11,000 tasks, the host took 308 MiB under `--memory 64MiB`. Under `ulimit -d` it aborted.

**Found by.** An independent test.

**Cause.** The plan has a bookmark for about every task, with 32 KB of the text before it. Each was deflated, but kept its buffer. Nothing bounded their number.

**Fix.** A bookmark takes only its packed size. All together get an eighth of `--memory`, or of what a lone node on that host would have. Files share that by their size, and one that outgrows its share drops every other bookmark.

**Test.** `memory::the_plan_of_very_many_tasks_in_gzip_files`.

**Cost.** Beyond that, a task inflates and skips the text since the last bookmark. With tasks of 8 MiB, that begins at text of about a hundred times the memory. A resume keeps the bookmarks of its first plan.
