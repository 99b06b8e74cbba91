# Nobody launched the job while the first host could not read the log

**Showed.** The first host had a wrong mount over `plans`, or its syncs failed. A resume or `--overwrite` then waited for ever, on three hosts.

**Found by** a tester of the promises.

**Cause.** The others leave the launch to the first applicant. It gave way only after a proposal had failed, and without a look at the log it never came to make one.

**Fix.** It gives way after a failed look too, until one succeeds.

**Test.** `membership::tests::so_it_does_if_it_cannot_read_the_log_and_never_gets_to_propose`.

**Cost.** A host whose look fails just then joins the job an epoch later.
