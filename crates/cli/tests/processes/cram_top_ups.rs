//! A CRAM file of `--cram` as an input, once the FASTQ files are gone.

use crate::{
    harness::Job,
    last_copy::{call, project},
};

/// `a.fq` and `b.fq` have some reads in common, and each numbers its reads from 1.
fn two_lanes() -> Job {
    let job = project();
    job.sh(r#"zcat reads/A/*_R1.fq.gz >all
        number() { awk 'NR % 4 == 1 { $0 = "@read" NR } 1'; }
        head -n 2000 all | number >a.fq; tail -n +1001 all | number >b.fq"#);
    job
}

fn write_sheet(job: &Job, rows: &str) {
    job.write("sheet.csv", format!("patient,sample,lane,fastq_1,fastq_2,cram,library\n{rows}\n"));
}

#[test]
fn a_top_up_must_say_whether_it_is_of_the_crams_library() {
    let job = two_lanes();
    for (rows, output) in [("p,S,1,a.fq,,,", "first"), ("p,S,1,a.fq,,,\np,S,2,b.fq,,,", "fresh")] {
        write_sheet(&job, rows);
        call(&job, &format!("--cram --output {output}"));
    }
    job.sh("samtools view -T ref.fa -b -o S.bam first/samples/S.cram");
    let rows = "p,S,1,,,first/samples/S.cram,\np,S,2,b.fq,,,";
    for rows in [rows, &rows.replace("first/samples/S.cram", "S.bam")] {
        write_sheet(&job, rows);
        job.run("").assert_refused(&["Give those rows the `library` S"]);
    }
    call(&job, "--keep-duplicates --output kept");
    write_sheet(&job, &format!("{rows}S"));
    job.run("").assert_success();
    assert_eq!(job.sh("cut -f 1-5 out/qc.tsv"), job.sh("cut -f 1-5 fresh/qc.tsv"));
}

/// See `journal/bugs/call-top-up-of-a-cram-splits-its-library.md`.
#[test]
#[should_panic(expected = "the library is split")]
fn so_must_one_that_is_a_bam_file() {
    let job = two_lanes();
    for (rows, output) in [("p,S,1,a.fq,,,", "first"), ("p,S,1,a.fq,,,\np,S,2,b.fq,,,", "fresh")] {
        write_sheet(&job, rows);
        call(&job, &format!("--cram --output {output}"));
    }
    job.sh("samtools import -0 b.fq -o b.bam");
    write_sheet(&job, "p,S,1,,,first/samples/S.cram,\np,S,2,,,b.bam,");
    let compare =
        "! test -e out || [ \"$(cut -f 1-5 out/qc.tsv)\" = \"$(cut -f 1-5 fresh/qc.tsv)\" ]";
    call(&job, "--output out || true");
    assert!(job.sh(&format!("{compare} || echo other")).is_empty(), "the library is split");
}

/// See `journal/bugs/call-refuses-its-own-cram.md`.
#[test]
#[should_panic(expected = "two primary records")]
fn a_cram_of_lanes_whose_reads_have_the_same_names_is_an_input_too() {
    let job = project();
    job.sh(r#"for it in reads/A/*; do
        zcat $it | awk 'NR % 4 == 1 { $0 = "@read" NR } 1' | gzip >x; mv x $it; done; sh sheet A"#);
    call(&job, "--cram --output first");
    write_sheet(&job, "A,A,1,,,first/samples/A.cram,");
    let said = call(&job, "--output out 2>&1 || true");
    assert!(job.path("out").exists(), "{said}");
}
