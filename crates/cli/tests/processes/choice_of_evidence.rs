//! Where a sample has several versions of evidence and its reads are gone, the sheet says which is meant.

use crate::{
    delivery::{IN_THE_WAY, clear_the_way},
    harness::Job,
    last_copy::{MEND_C, SPOIL_C, SWAP, call, project},
    pinning::{GONE, LOST, TWO_VERSIONS, pin, refusal_to_pin, set_was},
};

const HOLD_BACK: &str = "mkdir late; mv reads/A/00002* late";
const TOP_UP: &str = "mv late/* reads/A";

/// What comes before a batch, and what puts it right.
const CORRECTIONS: [(&str, &str); 2] = [(SWAP, SWAP), (HOLD_BACK, TOP_UP)];

/// Has an outdated `batch`, and the right answer in `fresh`.
fn after((mistake, correction): (&str, &str)) -> Job {
    let job = project().args(["--cram"]);
    job.sh(mistake);
    call(&job, "--cram --output batch");
    job.sh(correction);
    call(&job, "--cram --output fresh");
    job
}

#[track_caller]
fn assert_is_right(job: &Job) {
    job.sh("set -e; for it in A B; do cmp fresh/samples/$it.cram out/samples/$it.cram; done");
    let own_qc =
        |output: &str| job.sh(&format!("grep '^[AB]' {output}/qc.tsv | cut -f 1-6 | sort"));
    assert_eq!(own_qc("out"), own_qc("fresh"));
}

#[test]
fn a_release_never_goes_back_to_the_batch_that_it_has_corrected() {
    for correction in CORRECTIONS {
        let job = after(correction).args(["--deliver", "dir"]);
        job.run("--reuse batch").assert_success();
        job.sh("rm -r reads");
        for options in ["--reuse batch", "--reuse batch --overwrite"] {
            job.run(options).assert_refused(&GONE);
        }
        job.sh("sh sheet A B");
        refusal_to_pin(&job, "--reuse batch --reuse out", &[TWO_VERSIONS, "in batch", "in out"]);
        pin(&job, "--reuse out");
        job.run("--reuse batch --overwrite").assert_success();
        assert_is_right(&job);
        job.sh("cmp fresh/samples/A.cram dir/A/A.cram");
    }
}

#[test]
fn nor_does_an_unfinished_one() {
    for correction in CORRECTIONS {
        let job = after(correction).args(["--reuse", "batch", "--keep-going"]);
        job.sh(SPOIL_C);
        job.run("").assert_refused(&["truncated"]);
        job.sh("rm -r reads/A reads/B; sh sheet A B; cp -r batch copy");
        job.run("--overwrite --reuse copy").assert_success();
        assert_is_right(&job);
    }
}

#[test]
fn a_finished_release_follows_a_batch_that_has_been_topped_up() {
    let job = after((HOLD_BACK, &format!("{TOP_UP}; touch -d yesterday reads/A/*")));
    job.sh("rm -r reads; cp batch/samples.csv sheet.csv");
    job.run("--reuse batch").assert_success();
    job.sh("cp fresh/samples.csv sheet.csv");
    job.run("--reuse fresh").assert_refused(&["--overwrite"]);
    job.run("--reuse fresh --overwrite").assert_success();
    assert_is_right(&job);
}

#[test]
fn a_finished_release_takes_a_corrected_batch_only_once_the_sheet_names_that() {
    let job = after((SWAP, SWAP)).args(["--overwrite"]);
    job.sh("rm -r reads");
    pin(&job, "--reuse batch");
    job.run("--reuse batch").assert_success();
    job.sh("rm -r batch; cp -a fresh batch");
    for reuse in ["--reuse fresh", "--reuse batch"] {
        job.run(reuse).assert_success();
        assert_eq!(job.count("epoch"), 1);
    }
    job.sh("sh sheet A B C");
    refusal_to_pin(&job, "--reuse batch --reuse out", &[TWO_VERSIONS]);
    pin(&job, "--reuse batch");
    job.run("--reuse batch").assert_success();
    assert_is_right(&job);
}

#[test]
fn rivals_are_told_apart_though_their_files_had_one_name_size_and_date() {
    let job = project();
    job.sh("set -e; for file in reads/[AB]/*; do
                gzip -dc $file | awk 'NR % 4 == 1 { $0 = \"@\" NR } 1' >plain; mv plain $file
            done; touch -d 2020-01-01 reads/*/*");
    call(&job, "--output one");
    job.sh(SWAP);
    call(&job, "--output other");
    job.sh("rm -r reads");
    job.run("--reuse one --reuse other").assert_refused(&GONE);
    refusal_to_pin(&job, "--reuse one --reuse other", &[TWO_VERSIONS]);
}

#[test]
fn a_delivered_folder_is_not_replaced_by_less_or_by_a_rival() {
    for correction in CORRECTIONS {
        let job = after(correction).args(["--deliver", "dir", "--overwrite"]);
        call(&job, "--cram --output other --deliver dir");
        job.sh("rm -r reads");
        job.run("--reuse batch").assert_refused(&GONE);
        pin(&job, "--reuse batch");
        job.run("--reuse batch").assert_refused(&["dir/A", IN_THE_WAY]);
        job.sh("sh sheet A B C");
        pin(&job, "--reuse dir");
        job.run("--reuse dir").assert_success();
        assert_is_right(&job);
    }
}

#[test]
fn a_delivered_folder_follows_mates_that_have_been_swapped() {
    let job = project().args(["--deliver", "dir", "--overwrite"]);
    job.write("sheet.csv", "patient,sample,lane,fastq_1,fastq_2\nA,A,1,x.fq,y.fq\n");
    job.sh("reads() { gzip -dc reads/A/00000_$1* | head -80 | sed '1~4s,[/ ].*,,'; }; reads R1 >x.fq; reads R2 >y.fq");
    for swap in
        ["true", "sed -i s/x.fq,y.fq/y.fq,x.fq/ sheet.csv", "mv x.fq z; mv y.fq x.fq; mv z y.fq"]
    {
        job.sh(&format!("rm -rf fresh*; {swap}"));
        if job.path("dir/A").exists() {
            clear_the_way(&job, "", &["A"]);
        }
        job.run("").assert_success();
        call(&job, "--output fresh --deliver fresh-dir");
        job.sh("diff -r fresh-dir dir");
    }
}

#[test]
fn lost_evidence_does_not_hide_that_lanes_are_gone() {
    for loss in
        ["rm out/evidence/*/*.evidence", "rm out/evidence/manifest.json", "rm -r out/evidence"]
    {
        let job = project().args(["--cram", "--overwrite"]);
        job.run("").assert_success();
        job.sh(&format!("cp -r out fresh; {loss}; {HOLD_BACK}"));
        job.run("").assert_refused(&LOST);
        job.sh("mv out.state aside");
        if loss != "rm -r out/evidence" {
            job.run("--serial").assert_refused(&LOST);
        }
        job.sh("mv aside out.state");
        job.sh(TOP_UP);
        job.run("").assert_success();
        assert_is_right(&job);
    }
}

#[test]
fn a_saved_sample_is_not_called_again_from_some_of_its_lanes() {
    let job = project().args(["--cram", "--keep-going"]);
    call(&job, "--cram --output fresh");
    job.sh(SPOIL_C);
    job.run("").assert_refused(&["truncated"]);
    job.sh(&format!("{HOLD_BACK}; {MEND_C}"));
    job.sh("mv reads/A/00001* late");
    call(&job, "--cram --output least");
    job.sh("mv late/00001* reads/A");
    for options in ["--overwrite", "--overwrite --reuse least"] {
        job.run(options).assert_refused(&LOST);
    }
    job.sh("rm reads/A/*");
    job.run("--overwrite").assert_success();
    assert_is_right(&job);
}

#[test]
fn a_finished_job_needs_no_reuse_for_the_evidence_that_it_has_taken() {
    let job = project();
    call(&job, "--output batch");
    job.sh(HOLD_BACK);
    job.run("--reuse batch").assert_refused(&LOST);
    pin(&job, "--reuse batch");
    for options in ["--reuse batch", "", "--overwrite"] {
        job.run(options).assert_success();
    }
    assert_eq!(job.count("epoch"), 1);
}

#[test]
fn evidence_from_fewer_lanes_than_the_sheet_counts_is_refused() {
    let job = project();
    job.sh(&format!("{HOLD_BACK}; sh sheet A; sed -i '1s/$/,lanes/;2s/$/,2/' sheet.csv"));
    job.run("").assert_success();
    for chore in ["sed -i 's/,2$/,3/' sheet.csv", "rm -r reads"] {
        job.sh(chore);
        for options in ["", "--overwrite", "--overwrite --reuse out"] {
            job.run(options).assert_refused(&[]);
        }
        refusal_to_pin(&job, "--reuse out", &["`lanes`"]);
    }
    job.sh("sed -i 's/,3$/,2/' sheet.csv");
    pin(&job, "--reuse out");
    call(&job, "--output new --reuse out");
}

#[test]
fn a_rerun_refuses_a_shard_of_an_earlier_output_but_no_file_of_the_users() {
    let job = project().args(["--shards", "2"]);
    job.run("").assert_success();
    job.sh("touch out/notes out/cohort/00000.vcf.gz.md5");
    job.run("").assert_success();
    job.sh("rm out/notes out/cohort/*.md5; cp out/cohort/00001.vcf.gz out/cohort/00002.vcf.gz");
    for options in ["", "--overwrite"] {
        job.run(options).assert_refused(&["out/cohort/00002.vcf.gz"]);
    }
}

#[test]
fn a_resumed_overwrite_keeps_its_saved_samples_once_their_lanes_are_archived() {
    for (mistake, correction) in [CORRECTIONS[0], CORRECTIONS[1], ("sh sheet B", "true")] {
        let job = project().args(["--cram", "--keep-going", "--overwrite", "--deliver", "dir"]);
        job.sh(&format!("sh sheet A B; {mistake}"));
        job.run("").assert_success();
        job.sh(&format!("{correction}; sh sheet A B C; mv dir moved"));
        call(&job, "--cram --output fresh");
        job.sh(SPOIL_C);
        job.run("").assert_refused(&["truncated"]);
        job.sh(&format!("{MEND_C}; rm -r reads/A reads/B"));
        job.run("").assert_success();
        assert_is_right(&job);
        job.sh("cmp fresh/samples/A.cram dir/A/A.cram");
    }
}

#[test]
fn a_new_patient_does_not_inherit_the_evidence_of_one_whose_folder_is_used_again() {
    let job = project().args(["--overwrite", "--reuse", "batch"]);
    call(&job, "--output batch");
    for chore in ["mv reads/A reads/kept; sh sheet A=kept D=A", "sh sheet D=A"] {
        job.sh(chore);
        for options in ["", "--assume-unchanged reads/A"] {
            job.run(options).assert_refused(&GONE);
        }
        refusal_to_pin(&job, "--reuse batch", &["sample D are those that A had", "`was`"]);
    }
    set_was(&job, "D", "A");
    pin(&job, "--reuse batch");
    call(&job, "--reuse batch --output renamed");
    call(&job, "--output renamed");

    job.sh("cp -r reads/C reads/A; sh sheet D=A");
    call(&job, "--output later");
    job.sh("rm -r reads");
    job.run("--reuse later").assert_refused(&GONE);
    pin(&job, "--reuse batch --reuse later");
    job.run("--reuse later").assert_success();
    job.sh("cmp later/qc.tsv out/qc.tsv");
}

#[test]
fn nor_does_a_patients_new_sample_inherit_that_of_their_withdrawn_one() {
    let job = project();
    job.sh("sed -i s/^A,A/p,A/ sheet.csv");
    call(&job, "--output batch");
    job.sh("sed -i s/^p,A/p,D/ sheet.csv");
    call(&job, "--reuse batch --output renamed");
    job.sh("rm -r reads");
    job.run("--reuse batch").assert_refused(&GONE);
    refusal_to_pin(&job, "--reuse batch", &["that A had", "`was`"]);
    set_was(&job, "D", "A");
    pin(&job, "--reuse batch");
    job.run("--reuse batch").assert_success();
}

#[test]
fn a_resume_needs_nothing_of_an_output_whose_samples_it_has_saved() {
    let job = project().args(["--keep-going", "--reuse", "batch"]);
    call(&job, "--output fresh");
    job.sh("sh sheet A B");
    call(&job, "--output batch");
    job.sh(&format!("{SPOIL_C}; rm -r reads/A reads/B; sh sheet A B C"));
    pin(&job, "--reuse batch");
    job.run("").assert_refused(&["truncated"]);
    job.sh("rm -r batch batch.state");
    job.run("").assert_refused(&["truncated"]);
    job.sh(MEND_C);
    job.run("--reuse misspelt").assert_refused(&["it is no output"]);
    job.run("").assert_success();
    job.sh("diff -r -x evidence -x checksums.tsv fresh out");
}

#[test]
fn nor_if_their_lanes_are_still_there_or_their_crams_are_wanted() {
    let job = project().args(["--keep-going", "--cram", "--reuse", "batch"]);
    call(&job, "--cram --output fresh");
    job.sh("sh sheet A B");
    call(&job, "--cram --output batch");
    job.sh(&format!("{SPOIL_C}; rm -r reads/B; sh sheet B A C"));
    pin(&job, "--reuse batch --only-gone");
    job.run("").assert_refused(&["truncated"]);
    job.sh(&format!("{MEND_C}; sh sheet A B C"));
    pin(&job, "--reuse batch --only-gone");
    job.sh("rm -r batch batch.state");
    job.sh("for it in R1 R2; do cp reads/C/00001_$it.fq.gz reads/A/late_$it.fq.gz; done");
    job.run("").assert_refused(&["batch"]);
    job.sh("rm reads/A/late*");
    job.run("").assert_success();
    job.sh("diff -r -x evidence -x checksums.tsv fresh out");
}

#[test]
fn a_delivered_file_that_has_rotted_is_not_taken_for_a_sound_one() {
    let job = project().args(["--cram", "--overwrite", "--deliver", "dir"]);
    job.run("").assert_success();
    job.sh("set -e; rm out/samples/A.cram; touch -r dir/A/A.cram date
            printf rot | dd of=dir/A/A.cram bs=1 seek=5000 conv=notrunc; touch -r date dir/A/A.cram");
    job.run("").assert_refused(&["dir/A/A.cram is damaged", IN_THE_WAY]);
    job.sh("rm -r dir/A");
    job.run("").assert_success();
    job.sh("logstep verify dir");
}

#[test]
fn dropping_mix_callers_has_overwrite_align_the_older_samples() {
    let job = project().args(["--overwrite"]);
    call(&job, "--output batch");
    job.sh(r#"sed -i 's/"made_by": "/&x/' batch/evidence/manifest.json && rm batch/checksums.tsv"#);
    job.run("--reuse batch --mix-callers").assert_success();
    job.sh("! cmp batch/cohort.vcf.gz out/cohort.vcf.gz");
    job.run("").assert_success();
    job.sh("cmp batch/cohort.vcf.gz out/cohort.vcf.gz");
}

#[test]
fn a_delivered_folder_counts_for_the_sample_that_has_its_rows_after_a_swap_of_names() {
    let job = after((HOLD_BACK, TOP_UP));
    call(&job, "--output other --deliver dir");
    job.sh("rm -r reads; sh sheet A=B B=A");
    refusal_to_pin(&job, "--reuse batch", &["sample A are those that B had"]);
    set_was(&job, "A", "B");
    set_was(&job, "B", "A");
    refusal_to_pin(&job, "--reuse batch --reuse dir", &[TWO_VERSIONS, "in dir/A"]);
    pin(&job, "--reuse batch");
    let said = call(&job, "--output out --reuse batch --deliver dir --overwrite 2>&1 || true");
    assert!(said.contains("dir/A was made from other") && said.contains(IN_THE_WAY), "{said}");
}

#[test]
fn a_folder_that_was_in_a_runs_way_still_shows_that_lanes_are_gone() {
    let job = project().args(["--deliver", "dir", "--reuse", "dir", "--overwrite"]);
    job.sh("sh sheet C");
    call(&job, "--output other --deliver dir");
    job.sh(SPOIL_C);
    job.run("").assert_refused(&["dir/C", IN_THE_WAY]);
    job.sh("rm reads/C/00000*");
    job.run("").assert_refused(&LOST);
    pin(&job, "--reuse dir");
    job.run("").assert_success();
    job.sh("cmp other/cohort.vcf.gz out/cohort.vcf.gz");
}

#[test]
fn several_hosts_pass_a_finished_job_whose_reuse_has_been_dropped() {
    let job = project();
    call(&job, "--output batch");
    job.run("--reuse batch").assert_success();
    job.sh("rm -r reads batch");
    job.start_hosts(&[1, 1], "").into_iter().for_each(|it| it.wait().assert_refused(&GONE));
    pin(&job, "--reuse out");
    for options in ["", "--overwrite"] {
        job.start_hosts(&[1, 1], options).into_iter().for_each(|it| it.wait().assert_success());
    }
}

#[test]
fn another_task_size_costs_no_evidence_and_no_delivered_folder() {
    let job = project().args(["--gvcf"]);
    call(&job, "--gvcf --output fresh");
    call(&job, "--gvcf --output batch --deliver dir --task-size 8KiB");
    job.run("--reuse batch --cram").assert_refused(&["--task-size was"]);
    job.sh("rm -r reads");
    pin(&job, "--reuse batch");
    job.run("--reuse batch --deliver dir").assert_success();
    job.sh("diff -r -x evidence -x checksums.tsv fresh out");
}

#[test]
fn a_link_to_another_patients_lane_is_named() {
    let job = Job::new().args("logstep call --reference ref.fa --samples sheet.csv".split(' '));
    job.sh("logstep simulate --output . --patients 1 --genome-size 40k && logstep index ref.fa &&
        cat reads/*/*_R1.fq.gz >a.fq.gz && ln -s a.fq.gz b.fq.gz");
    job.write("sheet.csv", "patient,sample,fastq_1,fastq_2\na,a,a.fq.gz,\nb,b,b.fq.gz,\n");
    assert!(job.run("--serial").stderr.contains("b.fq.gz"), "nothing names the link");
}

#[test]
fn a_link_that_mixes_two_patients_reads_is_refused_with_a_way_on() {
    for link in ["ln -s ../A/00001_$it.fq.gz", "ln reads/A/00001_$it.fq.gz"] {
        let job = project();
        call(&job, "--output fresh");
        job.sh(&format!("for it in R1 R2; do {link} reads/B/00009_$it.fq.gz; done"));
        job.run("")
            .assert_refused(&["reads/B/00009_R1.fq.gz of sample B is the file reads/A/00001_R1"]);
        job.assert_no_output();
        job.sh("rm reads/B/00009*; sed -i 's,B/,B/0,g' sheet.csv");
        job.run("--overwrite").assert_success();
        job.sh("diff -r -x evidence -x checksums.tsv fresh out");
    }
}

/// A batch that has B's reads as A's. They have been moved to B since, and A's own have not come.
fn with_all_reads_moved() -> Job {
    let job = project();
    job.sh("mv reads/A own; mv reads/B reads/A; sh sheet A");
    call(&job, "--output batch");
    job.sh("mv reads/A reads/B; sh sheet A B");
    job
}

#[test]
fn a_sample_whose_reads_were_moved_to_another_patient_does_not_keep_their_genotypes() {
    let job = with_all_reads_moved().args(["--reuse", "batch"]);
    job.run("").assert_refused(&GONE);
    pin(&job, "--reuse batch");
    for options in ["--serial", ""] {
        job.run(options).assert_refused(&["two patients have reads of one file"]);
    }
    job.sh("mv own reads/A; sh sheet A B");
    job.run("--overwrite").assert_success();
    call(&job, "--output fresh");
    job.sh("cmp fresh/cohort.vcf.gz out/cohort.vcf.gz");
}

#[test]
fn a_rehearsal_with_links_may_archive_some_of_them() {
    for link in ["ln", "ln -s"] {
        let job = project();
        job.sh(&format!(
            "for it in X Y; do mkdir reads/$it; {link} $PWD/reads/A/* reads/$it; done; sh sheet X Y"
        ));
        call(&job, "--output batch");
        job.sh("rm -r reads/X");
        pin(&job, "--reuse batch");
        job.run("--reuse batch").assert_success();
    }
}

#[test]
fn nor_does_a_sample_keep_them_once_the_moved_reads_are_archived() {
    let job = with_all_reads_moved();
    job.sh("sh sheet B");
    call(&job, "--output second");
    job.sh("rm -r reads/B; sh sheet A B");
    job.run("--reuse batch --reuse second").assert_refused(&GONE);
    job.assert_no_output();
}

#[test]
fn a_finished_job_stands_beside_the_delivered_folder_of_a_name_that_it_has_corrected() {
    let (job, options) = (project(), "--output out --deliver dir --reuse dir --overwrite");
    job.sh(&format!("{SPOIL_C}; sh sheet A C"));
    call(&job, &format!("{options} --keep-going || test -d dir/A"));
    job.sh(&format!("{SWAP}; sh sheet X=A"));
    call(&job, options);
    job.sh("rm -r reads/A; cp -r out before");
    pin(&job, "--reuse dir --reuse out");
    call(&job, options);
    job.sh("diff -r before out");
}
