# Dead links barred the resume of a saved sample

**Showed.** A sample's folder held links to the sequencer's files, which were archived once it was saved.

**Found by.** An independent test of the operator's tools, at 52e3c77f.

**Cause.** A name that a pattern matched counted as a file that was there.

**Fix.** A link that leads nowhere counts as gone.

**Test.** `superseded::links_whose_files_are_archived_do_not_bar_a_resume`.

**Cost.** None.
