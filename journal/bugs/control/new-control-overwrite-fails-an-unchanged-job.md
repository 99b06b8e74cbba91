# `--overwrite` exited 1 on a finished job in which nothing had changed

**Showed.** An input was hidden at the first look, and was back when the job was planned. The command said that the job "could not be checked".

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** The first look had set the seal aside, and planning had no way to say that there was nothing to do.

**Fix.** It says so, and the hosts vote on that as on any refusal. Each then checks its own command and inputs against the finished job, and exits 0.

**Test.** `overwrite::a_job_is_found_finished_though_its_input_was_hidden_at_the_first_look`.

**Cost.** None.
