# Silent connections used up a low limit on open files

**Showed.** Under `ulimit -n 260`, which was accepted, 300 silent connections failed the job with "Too many open files".

**Found by.** The review of security, at bc4a6a6.

**Cause.** The 256 connections that an endpoint holds before they prove themselves were not counted in what a process
needs.

**Fix.** They are counted, so the job's own files always have room. A lower limit is refused, with the one that would
do.

**Test.** `strangers::a_limit_on_open_files_that_strangers_could_use_up_is_refused`.

**Cost.** The hard limit must be 512 above the nodes of a host, where 256 did.
