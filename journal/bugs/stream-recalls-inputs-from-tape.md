# `stream` reads every input at each launch, and so recalls it from tape

**Showed.** The rerun of a finished job read the ends of each input, though none had changed.

**Found by.** cli/tests/processes/

**Cause.** Planning looks at a file's first and last bytes, and at all of it if it is compressed or cut by lines. A job's plan cannot see the one before.

**Open.** Keeping each file's survey with its stamp would mend it. That is a new stored file, and was not built.

**Test.** Expected to fail: `known_issues::saved::the_rerun_of_a_finished_stream_job_reads_no_input`.

**Cost.** Time, and no answer or saved work.
