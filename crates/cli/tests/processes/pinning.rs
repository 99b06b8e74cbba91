//! A row names reads that are all there, or evidence by its id, and `logstep pin` turns the first into the second.

use crate::{
    harness::Job,
    last_copy::{CALL, MEND_C, SPOIL_C, SWAP, call, project},
};

/// The refusal of a row whose files are not all there.
pub const GONE: [&str; 2] = ["are gone, have not come", "`logstep pin "];

/// That of a pattern which has lost some.
pub const LOST: [&str; 2] = ["its rows once found others too", "`logstep pin "];

/// `pin` does not choose.
pub const TWO_VERSIONS: &str = "has two versions";

const SAME_AS_FRESH: &str = "diff -r -x evidence -x checksums.tsv fresh out";

/// Puts a pinned sheet in the place of `sheet.csv`, and gives what `pin` says.
#[track_caller]
pub fn pin(job: &Job, options: &str) -> String {
    job.sh(&format!("logstep pin sheet.csv {options} 2>&1 >pinned && mv pinned sheet.csv"))
}

/// Checks that `pin` fails with these `words`, and prints no row.
#[track_caller]
pub fn refusal_to_pin(job: &Job, options: &str, words: &[&str]) {
    let said =
        job.sh(&format!("! logstep pin sheet.csv {options} 2>&1 >pinned && test ! -s pinned"));
    assert!(words.iter().all(|it| said.contains(it)), "no {words:?} in:\n{said}");
}

/// Gives a `sample` of `sheet.csv` its `old` name, in a last column that is added if need be.
pub fn set_was(job: &Job, sample: &str, old: &str) {
    job.sh(&format!(
        "grep -q ',was$' sheet.csv || sed -i '1s/$/,was/; 1!s/$/,/' sheet.csv
         sed -i '/^[^,]*,{sample},/s/$/{old}/' sheet.csv"
    ));
}

/// The `pin` command in a refusal.
fn command_in(refusal: &str) -> &str {
    refusal.split('`').find(|it| it.starts_with("logstep pin ")).unwrap()
}

#[test]
fn the_command_in_the_refusal_leads_to_the_answer_of_a_run_from_scratch() {
    let mut job = project().args(["--cram", "--gvcf", "--reuse", "first batch", "--reuse", "dir"]);
    call(&job, "--cram --gvcf --serial --output fresh");
    job.sh("sh sheet A");
    call(&job, "--cram --output 'first batch'");
    job.sh("sh sheet B");
    call(&job, "--cram --output second --deliver dir");
    job.sh("sh sheet A B C; rm -r reads/A reads/B/00001_R2*");
    let exit = job.run("");
    exit.assert_refused(&[
        "sheet.csv: line 2",
        "first batch has a sample of that name",
        "00002_R2.fq.gz",
    ]);

    let said = job.sh(&format!("({}) 2>&1", command_in(&exit.stderr)));
    let reads = job.sh("grep ^B fresh/qc.tsv | cut -f 2");
    for words in [
        &format!("in dir/B, with {} reads, from reads/B/00000_R1.fq.gz, ", reads.trim()),
        "C: left as reads",
        "samples: 2 pinned, 1 left as reads, 0 left out",
    ] {
        assert!(said.contains(words), "{said}");
    }
    job.set("--samples", "sheet.pinned.csv");
    let exit = job.run("--nodes 2");
    exit.assert_success();
    assert!(exit.stderr.contains("samples: 1 aligned, 2 reused, 0 dropped"), "{}", exit.stderr);
    job.sh(SAME_AS_FRESH);
}

#[test]
fn an_id_is_the_same_however_the_sample_was_called() {
    let job = project();
    call(&job, "--serial --output fresh");
    for options in ["--nodes 3 --cram", "--task-size 8KiB", "--reuse fresh --gvcf"] {
        job.reset();
        job.run(options).assert_success();
        job.sh("cmp fresh/samples.csv out/samples.csv");
    }
    job.sh("logstep pin sheet.csv --reuse fresh --reuse out | cmp - out/samples.csv");
    assert!(job.sh("cat out/samples.csv").starts_with("patient,sex,sample,evidence,was\nA,NA,A,"));
}

#[test]
fn a_column_that_is_sorted_alone_gives_nobody_anothers_genotypes() {
    let job = project().args(["--reuse", "batch"]);
    call(&job, "--output batch");
    job.sh("sh sheet A=B B=A C");
    call(&job, "--output fresh");
    job.sh("rm -r reads; sed 's/^A,NA,A/x/; s/^B,NA,B/A,NA,A/; s/^x/B,NA,B/' batch/samples.csv >swapped
            (sed 1q swapped; sed 1d swapped | sort) >sheet.csv");
    job.run("").assert_refused(&[
        "line 2",
        "made for sample B of patient B, not for sample A",
        "`was`",
    ]);
    job.sh("sed -i '2s/$/C/; 3s/$/A/' sheet.csv");
    job.run("").assert_refused(&["line 2", "give B in a column `was`"]);
    job.sh("sed -i '2s/C$/B/' sheet.csv");
    job.run("--cram").assert_refused(&["no CRAM file", "under that name"]);
    job.run("").assert_success();
    job.sh(SAME_AS_FRESH);
}

#[test]
fn a_sheet_that_is_pinned_again_from_its_own_release_renames_nobody_twice() {
    for (sheet, renames, refusal) in [
        ("A=B B=A", &[["A", "B"], ["B", "A"]][..], Some("sample A the evidence")),
        ("B=A X=B", &[["B", "A"], ["X", "B"]], Some("sample X the evidence")),
        ("X=A", &[["X", "A"]], None),
    ] {
        let job = project();
        call(&job, "--output batch");
        job.sh(&format!("rm -r reads; sh sheet {sheet}"));
        renames.iter().for_each(|[sample, old]| set_was(&job, sample, old));
        job.sh("cp sheet.csv renaming.csv");
        pin(&job, "--reuse batch");
        job.run("--reuse batch").assert_success();
        job.sh("mv renaming.csv sheet.csv");
        if let Some(refusal) = refusal {
            for chore in ["true", "sed -i s,reads/,moved/,g sheet.csv"] {
                job.sh(chore);
                refusal_to_pin(&job, "--reuse out", &[refusal, "empty `was`"]);
            }
            job.sh(&format!("sh sheet {sheet}"));
        }
        pin(&job, "--reuse out");
        job.sh("sed '1!s/[^,]*$//' sheet.csv | cmp - out/samples.csv");
    }
}

#[test]
fn two_sites_samples_of_one_name_do_not_become_one_row() {
    let job = project();
    call(&job, "--output batch");
    job.sh("mkdir south; cp sheet.csv south");
    for (chore, refusal) in [
        ("true", "may be another site's"),
        ("sed -i -E '1s/$/,was/; 1!s/^(.).*/&,\\1/' south/sheet.csv", "has a sample A too"),
    ] {
        job.sh(chore);
        let words = ["south/sheet.csv: line 2", refusal];
        refusal_to_pin(&job, "south/sheet.csv --reuse batch", &words);
    }
    pin(&job, "batch/samples.csv --reuse batch");
    job.sh("cmp sheet.csv batch/samples.csv");
}

#[test]
fn another_sites_sheet_is_not_pinned_to_the_first_sites_evidence() {
    let job = project();
    call(&job, "--output batch --deliver dir");
    job.sh(
        "mkdir south; cp sheet.csv south; sed s,reads/,$PWD/south/reads/,g sheet.csv >absolute.csv",
    );
    for sheet in ["south/sheet.csv", "absolute.csv"] {
        for options in ["--reuse batch", "--reuse dir", "--reuse batch --only-gone"] {
            let said = job.sh(&format!("! logstep pin {sheet} {options} 2>&1"));
            assert!(
                said.contains("line 2: the sample A in") && said.contains("another site's"),
                "{said}"
            );
        }
    }
    // A file that is left shows whose it is, and so does the user's word.
    job.sh("sed -i '1s/$/,was/; 2s/$/,/; 3s/$/,B/; 4s/$/,C/' south/sheet.csv
            mkdir -p south/reads/A; mv reads/A/00001* south/reads/A
            logstep pin south/sheet.csv --reuse dir | cut -d, -f4 >ids; cut -d, -f4 batch/samples.csv | cmp - ids");
}

#[test]
fn a_project_that_has_moved_as_a_whole_is_pinned() {
    let job = project();
    job.sh("mkdir results");
    call(&job, "--output=./results/batch");
    job.sh("cp sheet.csv reads.csv; cp results/batch/samples.csv sheet.csv");
    call(&job, "--output release --reuse results/batch");
    job.sh("rm -r reads; mkdir moved; mv reads.csv results release moved; cd moved; mv release renamed
            for it in results/batch renamed; do logstep pin reads.csv --reuse $it | cmp - ../sheet.csv || exit; done");
}

#[test]
fn a_panel_that_was_cut_from_a_genome_is_no_second_version_and_bars_no_wider_run() {
    let job = project();
    job.sh("grep '>' ref.fa | sed '1!d; s/>//; s/$/\\t5000\\t6000/' >panel.bed; cp sheet.csv reads.csv");
    call(&job, "--output fresh");
    call(&job, "--output of_reads --targets panel.bed");
    job.sh("cp fresh/samples.csv sheet.csv");
    call(&job, "--output of_ids --targets panel.bed --reuse fresh");
    let all = "--reuse of_reads --reuse of_ids --reuse fresh";
    job.sh("cp reads.csv sheet.csv");
    assert!(call(&job, &format!("--output again {all}")).contains("0 aligned, 3 reused"));
    job.sh(SWAP);
    call(&job, "--output swapped --targets panel.bed");
    job.sh("rm -r reads");
    refusal_to_pin(&job, "--reuse swapped --reuse fresh", &["sample A has two versions"]);
    pin(&job, all);
    job.run(all).assert_success();
    job.sh(SAME_AS_FRESH);
    job.reset();
    job.run("--reuse of_ids").assert_refused(&["--reuse of_ids", "--targets was"]);
}

#[test]
fn a_row_names_reads_or_evidence_and_never_both() {
    let job = project().args(["--reuse", "batch"]);
    call(&job, "--output batch");
    let id = job.sh("sed -n 2p batch/samples.csv | cut -d, -f4").trim().to_owned();
    let reads = "reads/A/00000_R1.fq.gz,";
    for (rows, refusal) in [
        (format!("A,A,{id},{reads}"), "line 2, column 4 (fastq_1): the row has `evidence` already"),
        (format!("A,A,{id},,\nA,A,,{reads}"), "line 3: line 2 has this sample too"),
        (format!("A,A,,{reads}\nA,A,{id},,"), "line 3: line 2 has this sample too"),
        (format!("A,A,{},,", &id[..12]), "line 2, column 3 (evidence): "),
        (format!("A,A,{:032x},,", 7), "no folder of --reuse has the evidence 0000"),
        ("A,A,,,".into(), "it is empty"),
    ] {
        job.write("sheet.csv", format!("patient,sample,evidence,fastq_1,fastq_2\n{rows}\n"));
        job.run("").assert_refused(&[refusal]);
    }
    job.write(
        "sheet.csv",
        format!("\u{feff}Sample;Patient;Evidence\r\nA;A;{}\r\n", id.to_uppercase()),
    );
    job.run("").assert_success();
}

#[test]
fn pin_refuses_evidence_that_the_files_or_the_rows_speak_against() {
    let job = project();
    job.sh("mkdir late; mv reads/A/00002* late; sh sheet A B");
    call(&job, "--output batch");
    for (chore, undo, refusal) in [
        (
            "mv late/* reads/A",
            "mv reads/A/00002* late",
            "reads/A/00002_R1.fq.gz is new or has changed",
        ),
        (SWAP, SWAP, "reads/A/00000_R1.fq.gz is new or has changed"),
        (
            "mv reads away; echo A,A,2,run2/x.fq, >>sheet.csv",
            "sh sheet A B",
            "differ from that in run2/x.fq",
        ),
        (
            "sed -i '2s/[*]/00000/g' sheet.csv",
            "sh sheet A B",
            "differ from that in reads/A/00001_R1",
        ),
        ("sh sheet A B C", "true", "no folder of --reuse has a sample of that name"),
    ] {
        job.sh(chore);
        refusal_to_pin(&job, "--reuse batch", &[refusal]);
        job.sh(undo);
    }
    refusal_to_pin(&job, "--reuse misspelt", &["--reuse misspelt"]);
}

#[test]
fn rows_of_reads_still_find_their_files_wherever_the_pinned_sheet_is_saved() {
    let job = project();
    job.sh("sed -i '1s/$/,library,lanes,sex/; 1!s/$/,x,3,XX/' sheet.csv");
    call(&job, "--output fresh --cram");
    job.sh("sed -i /^C/d sheet.csv; cp sheet.csv first.csv");
    call(&job, "--output batch --cram");
    job.sh("mkdir 'site [1]' elsewhere; mv reads 'site [1]'; sed '/^B/d; s/A/C/g' first.csv >'site [1]/second.csv'");
    for pinned in ["'site [1]/all.csv'", "elsewhere/all.csv", "all.csv"] {
        job.reset();
        job.sh(&format!(
            "logstep pin first.csv 'site [1]/second.csv' first.csv --reuse batch >{pinned} &&
             {} --output out --cram --reuse batch && {SAME_AS_FRESH}",
            CALL.replace("sheet.csv", pinned)
        ));
    }
    job.sh("grep ,reads/C/ 'site [1]/all.csv'");
}

#[test]
fn nothing_of_a_withdrawn_patient_is_left_in_the_new_output() {
    let job = project().args(["--cnv", "--overwrite"]);
    // The twin has a row of kinship with A, and C has alleles that nobody else does.
    job.sh("set -e; rm -r re[af]*; logstep simulate --output sim --patients 3 --genome-size 300k --depth 30; mv sim/re* .
            logstep index ref.fa; cd reads; mv P0001 A; mv P0002 B; mv P0003 C; cp -r A Twin; cd ..; sh sheet A B");
    call(&job, "--cnv --serial --output fresh");
    job.sh("sh sheet A Twin B C; printf 'Twin\\nC\\n' >withdrawn.txt");
    job.run("").assert_success();
    job.sh("grep Twin out/kinship.tsv && rm -r reads");
    assert!(
        pin(&job, "--reuse out --without withdrawn.txt")
            .contains("2 pinned, 0 left as reads, 2 left out")
    );
    let exit = job.run("");
    exit.assert_success();
    assert!(exit.stderr.contains("samples: 0 aligned, 2 reused, 2 dropped"), "{}", exit.stderr);
    job.sh(&format!(
        "{SAME_AS_FRESH} && ! grep -r Twin out && test $(ls out/evidence/*/* | wc -l) = 2"
    ));
}

/// A job that has saved A and B, and whose A has been archived since.
fn unfinished_without_a() -> Job {
    let job = project().args(["--keep-going"]);
    call(&job, "--output fresh");
    job.sh(SPOIL_C);
    job.run("").assert_refused(&["truncated"]);
    job.sh(&format!("{MEND_C}; mv reads/A away"));
    job
}

#[test]
fn an_unfinished_job_does_without_reads_only_while_nothing_is_new() {
    let job = unfinished_without_a();
    for (chore, undo) in [
        ("cp -r away reads/D; sh sheet A B C D", "sh sheet A B C"),
        (
            "for it in 1 2; do cp away/00000_R$it.fq.gz reads/C/late_R$it.fq.gz; done",
            "rm reads/C/late*",
        ),
        ("mv reads/B own; cp -r away reads/B", "rm -r reads/B; mv own reads/B"),
    ] {
        job.sh(chore);
        job.run("").assert_code(1);
        job.run("--overwrite").assert_refused(&["is new or has changed", GONE[0], GONE[1]]);
        job.sh(undo);
    }
    job.run("").assert_success();
    job.sh(SAME_AS_FRESH);
}

#[test]
fn nor_does_another_sites_sheet_get_its_saved_samples_though_the_project_may_move() {
    let job = unfinished_without_a();
    job.sh("mkdir south; cp -a sheet.csv reads south");
    let said =
        job.sh(&format!("! {} --output out 2>&1", CALL.replace("sheet.csv", "south/sheet.csv")));
    assert!(said.contains("has had sample A from other paths") && said.contains(GONE[1]), "{said}");
    job.sh(&format!("mkdir moved; mv ref.* sheet.csv reads out.state fresh moved; cd moved; {CALL} --output out && {SAME_AS_FRESH}"));
}

#[test]
fn a_state_folder_knows_of_a_lost_lane_after_its_output_has_moved() {
    let job = project().args(["--cram", "--overwrite"]);
    job.run("").assert_success();
    job.sh("mv out shipped; rm reads/A/0000[01]_*");
    for sheet in ["A B C", "X=A"] {
        job.sh(&format!("sh sheet {sheet}"));
        job.run("").assert_refused(&LOST);
    }
}

#[test]
fn a_sheet_of_reads_finds_evidence_that_has_been_pinned_since() {
    let job = project();
    call(&job, "--output fresh --cram");
    job.sh("cp fresh/samples.csv sheet.csv");
    call(&job, "--output pinned --cram --reuse fresh");
    job.sh("sh sheet A B C");
    assert!(call(&job, "--output out --cram --reuse pinned").contains("0 aligned, 3 reused"));
    job.sh(&format!("{SAME_AS_FRESH} && rm -r out* reads/A/00000*"));
    job.run("--reuse pinned").assert_refused(&LOST);
}

#[test]
fn a_withdrawn_patient_does_not_stay_under_the_name_that_another_sheet_has() {
    let job = project();
    job.sh("mv reads/B/00002_R* .; sh sheet A typo=B; cp sheet.csv first.csv");
    call(&job, "--output first");
    job.sh("sh sheet A B");
    call(&job, "--output renamed --reuse first");
    job.sh("mv 00002_R* reads/B");
    call(&job, "--output topped-up");
    job.sh("rm -r reads; cp first.csv sheet.csv");
    for (others, reuse) in [
        ("renamed/samples.csv", "first"),
        ("renamed/samples.csv", "first --reuse renamed"),
        ("topped-up/samples.csv", "first --reuse topped-up"),
    ] {
        let options = format!("{others} --reuse {reuse} --without gone");
        job.write("gone", "B\n");
        if reuse.ends_with("topped-up") {
            refusal_to_pin(&job, &options, &["may be a correction of typo"]);
            set_was(&job, "typo", "typo");
        }
        refusal_to_pin(&job, &options, &["of the withdrawn patient B", "add typo to --without"]);
        job.write("gone", "B\ntypo\n");
        let said = job.sh(&format!("logstep pin sheet.csv {options} 2>&1 >pinned"));
        assert!(said.contains("1 pinned, 0 left as reads, 2 left out"), "{said}");
    }
    job.sh("cp first.csv sheet.csv; echo typo >gone");
    let options = "renamed/samples.csv --reuse renamed --without gone";
    refusal_to_pin(&job, options, &["of the withdrawn patient typo", "add B to --without"]);
}

#[test]
fn nor_once_the_sample_has_a_further_row_under_its_new_name() {
    for (chore, reuse) in [
        ("true", ""),
        ("true", "--reuse second"),
        ("cp -r reads/B reads/copy; sh sheet B=copy", "--reuse second"),
    ] {
        let job = project();
        job.sh("mv reads/B/00002_R* .; sh sheet A typo=B; cp sheet.csv first.csv; echo B >gone");
        call(&job, "--output first");
        job.sh(&format!(
            "sh sheet B; {chore}; echo B,B,2,00002_R1.fq.gz,00002_R2.fq.gz >>sheet.csv"
        ));
        call(&job, "--output second");
        let options = format!("first.csv --reuse first {reuse} --without gone");
        refusal_to_pin(&job, &options, &["of the withdrawn patient B", "add typo to --without"]);
    }
}

#[test]
fn another_patient_whose_reads_have_come_to_the_same_path_stays() {
    let job = project();
    job.sh("sh sheet A; cp sheet.csv first.csv; echo A >gone");
    call(&job, "--output first");
    job.sh("rm -r reads/A; mv reads/B reads/A; sh sheet B=A");
    call(&job, "--output second");
    let said = pin(&job, "first.csv --reuse first --reuse second --without gone");
    assert!(said.contains("1 pinned, 0 left as reads, 1 left out"), "{said}");
}
