# `--reuse OLD --overwrite` puts back superseded evidence

**Showed.** A release had aligned a sample again, after a top-up or a corrected mix-up. Once the FASTQ was archived, its own command with `--overwrite` went back to the batch's version, with status 0. P0001 had P0002's genotypes, or its only full CRAM fell from 12,882 reads to 3,220.

**Found by.** An independent test of the operator's tools, at 96c0ee4b.

**Cause.** The job's own evidence was given up whenever files were gone and `--reuse` had any. The two were never compared, nor was a delivered folder.

**Fix.** [One choice](../../last-copy.md#one-choice) over all candidates. Rivals are now told by checksums, so lanes that `tar` has restored with other dates make none, and lanes of one name, size and date hide none.

**Test.** In `choice_of_evidence`: `a_release_never_goes_back_to_the_batch_that_it_has_corrected`, `a_delivered_folder_is_not_replaced_by_less_or_by_a_rival`, `rivals_are_told_apart_though_their_files_had_one_name_size_and_date` and `a_finished_release_follows_a_batch_that_has_been_topped_up`.

**Cost.** A lane in doubt is read once for each candidate. A release that has corrected a batch is its rival once the reads are gone. To remake it, that `--reuse` must be left out.
