# An unchanged script was refused, and a mended input cost the whole step

**Showed.** After a lost host, or with tasks that update a file in place, the job's own writes counted as changed
inputs. After one bad file of ten was mended, all ten tasks ran again.

**Found by.** The review of users' own jobs, at bc4a6a6.

**Cause.** Any one script's exit marked the whole job as ended. `r+` was no write. All files made one setting of the
step.

**Fix.** The engine gets each named file or folder as an input of the tasks that name it. A ledger has each file's
version. A change is the job's if a worker noted it, or if its date is before the job's last sign of life on any host.

**Test.** `test_a_mended_input_costs_only_its_own_task_and_an_edited_one_the_step` and
`test_what_tasks_write_does_not_stop_a_resume_after_a_lost_engine` in `python/tests/test_resumes.py`.

**Cost.** A table in the plan. For 10 s after a kill, a change to a file that the job writes, or in a folder that its
programs write in, passes for its own. A file that was there before the step, that several tasks name and that another
program writes, other than by `>`, now fails the step: it [cannot be told](new-python-who-wrote-a-file.md) from a replaced input.
