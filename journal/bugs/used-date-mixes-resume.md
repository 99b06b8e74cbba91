# A file's date changed, and mixed a resume

**Showed.** The mapper chose by `[ a -nt b ]`. After `touch a`, the resume gave the other answer.

**Found by.** A review.

**Cause.** `stat` gives every field, so no call shows that a date is wanted.

**Fix.** The process shows it: `make`, `stat`, `date` and `ls -t`, or words such as `-nt` and `getmtime` in its arguments or its script. The dates that such a process sees are compared, to the second.
Comparing the date of every file that is only looked at was not chosen. Python only looks at a cached module, so a `touch` or a `cp -r` would cost most jobs their work.

**Open.** A program that shows no such sign, such as Perl with `-M`, still mixes. So do owners and modes from `stat`.

**Test.** Three rows of `used_files::CHANGES`. Expected to fail: `known_issues::commands::a_date_is_compared_though_nothing_shows_that_a_program_goes_by_it`.

**Cost.** The tracer reads each script of up to 1 MiB as it starts. A copy of such a project must keep its dates.
