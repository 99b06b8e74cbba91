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

/// Those of the sample in `output` that duplicates decide.
fn figures(job: &Job, output: &str) -> String {
    job.sh(&format!("cut -f 2-5 {output}/qc.tsv"))
}

#[test]
fn a_top_up_is_of_the_crams_library_unless_it_names_another() {
    let job = two_lanes();
    let fresh = [("", "one_library"), ("other", "two_libraries")].map(|(library, output)| {
        write_sheet(&job, &format!("p,S,1,a.fq,,,\np,S,2,b.fq,,,{library}"));
        call(&job, &format!("--output {output}"));
        figures(&job, output)
    });
    assert_ne!(fresh[0], fresh[1]);
    write_sheet(&job, "p,S,1,a.fq,,,");
    call(&job, "--cram --output first");
    job.sh("cp first/samples/S.cram . && samtools view -T ref.fa -b -o S.bam S.cram
        samtools reheader -c 'sed s/SM:S/SM:T/' S.bam >T.bam
        samtools import -0 b.fq -o none.bam
        for it in S other; do samtools import -0 b.fq -r ID:2 -r SM:S -r LB:$it -o of_$it.bam; done");
    // `T` is the sample under a new name.
    for (sample, old, top_up, libraries) in [
        ("S", "S.cram", "b.fq,,,", 1),
        ("S", "S.bam", "b.fq,,,S", 1),
        ("S", "S.cram", ",,none.bam,", 1),
        ("S", "S.cram", ",,of_S.bam,", 1),
        ("T", "S.cram", ",,none.bam,", 1),
        ("T", "T.bam", "b.fq,,,", 1),
        ("S", "S.cram", ",,of_other.bam,", 2),
        ("T", "S.cram", "b.fq,,,other", 2),
    ] {
        write_sheet(&job, &format!("p,{sample},1,,,{old},\np,{sample},2,{top_up}"));
        job.sh("rm -rf topped topped.state");
        call(&job, "--serial --cram --output topped");
        assert_eq!(figures(&job, "topped"), fresh[libraries - 1], "{sample} {old} {top_up}");
        let named = job.sh("samtools view -H topped/samples/*.cram | grep -o 'LB:\\S*' | sort -u");
        assert_eq!(named.lines().count(), libraries, "{named}");
    }
    write_sheet(&job, "p,T,1,,,S.cram,\np,T,2,b.fq,,,S");
    job.run("").assert_refused(&["S.cram stands for none", "this `library` too"]);
}

#[test]
fn a_cram_of_lanes_whose_reads_have_the_same_names_is_an_input_too() {
    let job = project();
    // Each lane also has pairs that lie nowhere, pairs whose mates lie far apart, and pairs that the other has.
    job.sh(r#"mkdir lanes
        for mate in 1 2; do
            zcat reads/A/*_R$mate.fq.gz | paste - - - - >all
            for lane in 1 2; do
                awk -v lane=$lane -v mate=$mate -F '\t' 'NR % 2 + 1 == lane || NR < 20 {
                    n++; own = $2
                    if (n % 10 == 0 && n > 20 && mate == 2) $2 = last
                    if (n % 25 == 0) { $2 = ""; for (i = 0; i < length(own); i++) $2 = $2 substr("ACGT", 1 + int(4 * rand()), 1) }
                    last = own; print "@read" n "\n" $2 "\n+\n" $4
                } BEGIN { srand(2 * lane + mate) }' all >lanes/${lane}_R$mate.fq
            done
        done"#);
    write_sheet(&job, "A,A,1,lanes/*_R1.fq,lanes/*_R2.fq,,");
    call(&job, "--cram --output first");
    let records = |output| {
        job.sh(&format!(
            "samtools view -T ref.fa {output}/samples/A.cram | cut -f 1,3-11 | sort | cksum"
        ))
    };
    job.sh("samtools view -T ref.fa -b -o A.bam first/samples/A.cram");
    for (file, options) in [("first/samples/A.cram", ""), ("A.bam", "--task-size 10KiB")] {
        write_sheet(&job, &format!("A,A,1,,,{file},"));
        job.sh("rm -rf again again.state");
        call(&job, &format!("--cram --output again {options}"));
        assert_eq!(records("again"), records("first"), "{file}");
        assert_eq!(job.sh("cat again/qc.tsv"), job.sh("cat first/qc.tsv"), "{file}");
    }
}
