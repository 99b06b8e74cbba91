# A resume mixed two values of a variable that seemed to be only logged, or two listings of a folder

**Showed.** A function appended `$K` to a tool's settings, used it as `@k` in a query of pandas, or printed it under `redirect_stdout`. A resume with another value kept the saved work.
So it did with a new file in a folder that a function had listed, if it had then called `os.stat` on that folder. And `os.stat` and `os.fspath` did not pickle in a worker.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** [Any file that is opened for appending](new-python-unchanged-job-refused.md) passed for a log, and any `print` for a message. The note of the `stat` replaced that of the listing.

**Fix.** The expression that opens a log must have `log` at the start of a word. A function that calls `query` or `evaluate` may read its variables by name, and a module that redirects its output
has no messages. The listing's note stays. The wrappers have the names of what they wrap.

**Test.** Cases of `test_a_variable_that_the_code_names_may_differ_only_if_the_user_says_so` and `test_a_change_in_what_a_function_has_used_is_refused_though_nothing_names_it`, and
`test_a_function_may_pickle_what_workers_wrap`, in `python/tests/test_resumes.py`.

**Cost.** A resume is refused, with a way out, if a variable that is only appended to a file of another name has changed.
