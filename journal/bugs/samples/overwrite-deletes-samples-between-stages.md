# `--overwrite` deleted the only evidence of samples that were being finished again

**Showed.** Fifteen samples were done, and their reads archived. A resume added `--gvcf`, and was killed. An `--overwrite` whose sheet lacked them then exited 0, and kept no folder.

**Found by.** An independent test, at 460e999b.

**Cause.** A change of the cohort, of a late option or of the build restarts the second stage. The ledger then forgot that stage's manifests, which list the files of evidence, and only files can be kept. The samples were left as pairs.

**Fix.** The ledger holds those manifests as *outdated* until each sample is finished again, and `output/discarded` keeps their files. A sample that has never been finished, and has no CRAM file either, has nothing to keep. If its reads are gone, an `--overwrite` that drops it is refused.

To refuse in both cases was simpler, but a second withdrawal would then have waited for the first one's job. To link every file into a kept folder at each restart would have had one host make 600,000 links for 100,000 samples, while all others wait.

**Test.** In `last_copy`: `a_finished_sample_is_kept_though_a_later_launch_has_begun_to_finish_it_again` and `a_sample_that_has_no_file_yet_is_not_dropped_once_its_reads_are_gone`.

**Cost.** The old files stay until an epoch begins after their sample is finished again. Before, they went at the second epoch. A sample that is saved but not done is still given up without a word if its row gets other reads, or by `undo`.
