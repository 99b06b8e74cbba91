# An unchanged Python job was refused, and could only go on by losing its work

**Showed.** After a kill, a resume was refused if a function had logged a variable such as `$RUN_ID`, or given it to a
shell; if the script had read a file that a wrapper writes for each launch; or if a command's pattern covered the job's
own log or output folder. A mended input of step 2 refused step 1, if the script had looked at it first. The only remedy
was `overwrite=True`. And a variable was missed, so that versions mixed, if other code had just listed the names.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** [Variables, patterns](jobs-03-python-resume-misses-unseen-inputs.md) and
[the script's files](new-python-resume-mixes-what-the-script-makes.md) had come to be compared, whatever became of them.

**Open.** A variable that the source shows to go only into a message is left out (`_messages`). So are the job's own
logs, and a file that just one task of a later step names. A folder that has grown while the step ran may grow in the
seconds after a kill. For any other change, a warning gives a `mkdir`, after which that name keeps the version with
which workers last ran. The refusal itself remains, and until that `mkdir`, a script that always passes `overwrite=True`
does the step again instead. A function that hands `$K` to a tool looks the same whether that is
a token or a parameter, and so does a script that hands a package what it has read. Only one of each may resume.

**Test.** `test_a_variable_may_differ_if_it_only_goes_into_messages` and the four tests after it in
`python/tests/test_resumes.py`. `test_a_job_resumes_by_itself_if_a_change_does_not_matter` is expected to fail.

**Cost.** A worker parses a module in which a function reads a variable. What tasks print or append may have both values
of one. A step is kept if a file that only one later task names has changed, though the script may have made a package's
setting of it.
