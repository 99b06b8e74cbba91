# `campaign.sbatch` barred its own resume

**Showed.** A mapper looked for `*.bed` in the working folder. At the first time limit the script wrote `logstep-1.in-vain` there, and the requeued job was refused for that new name. Under `--overwrite` it discarded all saved tasks.

**Found by.** An independent test.

**Cause.** A resume passes over only hidden names and those of logs.

**Fix.** The script's file and its folder of exits are hidden.

**Test.** `examples::the_batch_scripts_own_files_do_not_bar_its_resume`.

**Cost.** None.
