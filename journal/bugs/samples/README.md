# Sheets, reuse and deliveries

- [A resume failed if saved samples' reads are archived as it starts](archiving-at-a-launch-fails-a-resume.md)
- [`--reuse` ignored new and changed reads](calls-01-reuse-ignores-new-reads.md)
- [With two `--reuse`, stale evidence beat newer evidence](calls-07-reuse-first-output-wins.md)
- [`--reuse --cram` kept the old read groups when lanes swapped names](calls-08-reuse-swapped-lanes.md)
- [A finished job's command failed once the reused output was deleted](calls-09-rerun-after-old-output-deleted.md)
- [One truncated lane kept the whole cluster idle under `--keep-going`](cut-lane-holds-back-everybody.md)
- [A file that was written to just before its delivery is delivered](deliver-date-that-moves-late.md)
- [A folder that was taken away before its record came twice, or passed for a stranger's](deliver-folder-taken-before-its-record.md)
- [A disk that was full for seconds failed a delivery](deliver-short-full-disk.md)
- [A delivered folder outlives swapped mates, or its own repair](delivery-keeps-a-stale-folder.md)
- [A planner that failed removed the hidden folder of another's launch](delivery-planner-removes-the-depot.md)
- [The guide's withdrawal kept the patient, or dropped others](guide-withdrawal-picks-wrong-people.md)
- [A sample with a missing file held back everybody under `--keep-going`](keep-going-stops-at-missing-files.md)
- [A bad sample of several waves held back all later ones under `--keep-going`](large-bad-sample-blocks-all.md)
- [Without `STATE/manifests`, an archived sample's only CRAM is deleted](lost-manifests-cost-the-only-cram.md)
- [An edit of one sample in the sheet cost the saved work of all](new-call-one-sample-costs-the-campaign.md)
- [`--overwrite` stops at a damaged file of the old output](new-call-overwrite-stops-at-a-damaged-file.md)
- [A sample that was reused under a new name is not recognised after a move](new-call-renamed-reuse-after-a-move.md)
- [Under `--reuse`, a new row hides that a pattern has lost files](new-call-reuse-added-row-hides-lost-files.md)
- [Evidence that was reused under another spelling forgets its first one](new-call-reuse-forgets-a-spelling.md)
- [Under `--reuse`, a new file can pass for a lost one of its name, size and date](new-call-reuse-takes-a-twin-for-a-lost-file.md)
- [`--overwrite` deletes the CRAMs that the sheet names](overwrite-deletes-a-reused-samples-input.md)
- [`--overwrite` deletes the only CRAM](overwrite-deletes-the-only-cram.md)
- [`--overwrite` put superseded evidence in the place of a corrected sample](overwrite-gives-up-saved-sample.md)
- [Lost evidence hides that lanes are gone](overwrite-lost-evidence-hides-lost-lanes.md)
- [An unfinished job deleted a sample's only CRAM](repair-deletes-the-only-cram.md)
- [The restore of an older state folder cost the only CRAMs of later samples](restore-of-older-state-deletes-crams.md)
- [A repaired lane was refused after a stop or a kill](resume-repaired-lane-refused-after-stop.md)
- [A repaired lane was refused if `--reuse` had its sample](resume-repaired-lane-with-reuse.md)
- [A finished release passed, though `--reuse` named a correction that was not there](reuse-absent-passes-stale-release.md)
- [A finished release ignores a corrected `--reuse`](reuse-corrected-batch-ignored.md)
- [A correction under another name was passed over](reuse-drops-a-stranger-in-silence.md)
- [A colleague could not reuse a destination while its job was unfinished](reuse-fails-on-hidden-folder.md)
- [A resume fails once its `--reuse` is gone](reuse-gone-fails-a-resume.md)
- [A sample that was left out of one run comes back with superseded evidence](reuse-ignores-kept-folders.md)
- [A correction was ignored if its rows were spelt otherwise](reuse-ignores-other-rows.md)
- [Earlier evidence turns off the sheet's `lanes`](reuse-ignores-the-count-of-lanes.md)
- [A sample kept the genotypes of reads that had been moved to another patient](reuse-keeps-reads-that-were-moved.md)
- [A sample that was called again lost to its older evidence](reuse-older-caller-wins.md)
- [Another patient with the same sample name got the first one's genotypes](reuse-other-patient-same-name.md)
- [A new patient gets an earlier patient's genotypes](reuse-path-used-again.md)
- [`--reuse OLD --overwrite` puts back superseded evidence](reuse-puts-back-superseded-evidence.md)
- [Reads that were out of sight for a moment gave superseded calls](reuse-reads-out-of-sight.md)
- [An output from an older backup was taken for newer than a kept folder](reuse-restored-output-taken-for-newer.md)
- [A resume gives up a saved sample for older evidence, or for some of its lanes](reuse-resume-reverts-saved-sample.md)
- [Better evidence in a folder that the command does not name is overlooked](reuse-sees-only-the-folders-that-it-is-given.md)
- [`--reuse DIR` passed over a delivered folder that had lost its manifest](reuse-skips-folder-without-manifest.md)
- [A sample that is put back after a purge is called from the lanes that are left](sample-put-back-after-a-purge.md)
- [A stopped `--serial` run left patients' CRAMs in a hidden folder](serial-leaves-hidden-crams.md)
- [One bad sample ended a campaign at its first time limit](slurm-bad-sample-ends-the-campaign.md)
- [CRAMs that no launch of this build had discarded were deleted](state-inherited-crams-deleted.md)
- [`status` said "complete" while a last copy lay in the state folder](status-complete-over-a-last-copy.md)
- [A gVCF that was made again did not replace the delivered one](upgrade-delivered-gvcf-stays.md)
- [An upgrade discarded a campaign of 0.2.0 whose reference has Ensembl's ALT contigs](upgrade-discards-campaign-with-alt.md)
- [An upgrade discarded a campaign, and `--trust-dates` did not keep it](upgrade-discards-campaign.md)
- [Sound work was done again behind a cached listing](withdrawn-folder-behind-a-cached-listing.md)
- [`--overwrite` deleted the only evidence of samples that were being finished again](overwrite-deletes-samples-between-stages.md)
- [A corrected `--input-reference` changed nothing](corrected-input-reference.md)
- [A delivered folder outlasted a corrected X, and met `--keep-alignments` only after the work](delivered-folder-had-its-own-list.md)
- [`logstep index` barred the resume of a job that needs no index](index-bars-a-resume-of-gvcfs.md)
- [`--reuse` took a cut gVCF that a run from scratch refuses](reuse-takes-a-cut-gvcf.md)
- [`pin` took the old batch beside a correction under another name](pin-passes-over-a-correction.md)
- [A delivered gVCF stayed without a word, though the output's differed](delivered-gvcf-of-another-version.md)
- [A failed read could switch off two guards of a sample](failed-read-skips-a-guard.md)
- [`--reuse` trusted a damaged manifest](damaged-manifest-is-trusted.md)
- [`--mix-callers` kept 4d26361e's reading of gVCFs](mix-callers-keeps-an-old-reading.md)
- [A name that was too long for its files failed after the work](long-name-fails-after-aligning.md)
