# `stream` read every input at each launch, and so recalled it from tape

**Showed.** The rerun of a finished job read the ends of each input, though none had changed.

**Found by.** An independent test, at 96c0ee4b.

**Cause.** Planning looks at a file's first and last bytes, and at all of it if it is compressed or cut by lines. A job's plan could not see the one before.

**Fix.** A plan keeps each file's survey, and the next takes it over if the file is unchanged.

**Test.** `reruns::the_rerun_of_a_finished_stream_job_reads_no_input`.

**Cost.** A larger plan.
