//! The reference's companions: its list of ALT contigs, and its index.

use std::fs;

use rustix::io::Errno;
use tempfile::TempDir;

use crate::{
    harness::{
        Job,
        file_faults::{Calls, Fault},
    },
    python::PYTHON,
};

#[test]
fn alt_contigs_are_known_by_name_or_by_a_list_and_a_finished_job_notices_a_new_one() {
    let data = TempDir::new().unwrap();
    let job = Job::call(data.path(), "--patients 1 --genome-size 40k");
    let in_data = |script: &str| job.sh(&format!("cd '{}' && {script}", data.path().display()));
    in_data("sed -n '2,80p' ref.fa | sed '1i>chr1_KI270762v1_alt' >copy && cat copy >>ref.fa");
    in_data("logstep index ref.fa");
    let assert_right_calls = || {
        job.sh("gzip -dc out/cohort.vcf.gz | grep -v '^#' | cut -f1,2,4,5 >calls");
        job.sh("grep -v '^#' expected | cut -f1,2,4,5 | cmp - calls");
    };
    job.run("--nodes 2").assert_success();
    assert_right_calls();

    in_data("touch ref.fa.alt");
    job.run("--nodes 2").assert_refused(&["ALT contigs"]);
    job.reset();
    let unlisted = job.run("--nodes 2");
    unlisted.assert_success();
    assert!(
        unlisted.stderr.contains("logstep: warning:") && unlisted.stderr.contains("ref.fa.alt")
    );

    in_data("echo chr1_KI270762v1_alt >ref.fa.alt");
    job.run("--nodes 2").assert_refused(&["ALT contigs"]);
    job.reset();
    let listed = job.run("--nodes 2");
    listed.assert_success();
    assert!(!listed.stderr.contains("ref.fa.alt"), "{}", listed.stderr);
    assert_right_calls();
}

#[test]
fn the_index_and_the_job_say_which_contigs_have_roles_and_a_change_is_never_mixed_in() {
    let call = "logstep call --reference ref.fa --samples samples.csv";
    let job = Job::new().args(call.split(' '));
    job.sh("logstep simulate --output . --patients 1 --genome-size 20k --depth 5
        for it in chrX chr1_cox_hap2 Chr09_hap1; do
            printf '>%s\\n' $it; sed -n 2,9p ref.fa | tr -d '\\n' | fold -w 1 | shuf | paste -sd ''
        done >more; cat more >>ref.fa");
    let roles = "has chrX for X, no contig for Y, no contig for the mitochondrion, and chr1_cox_hap2 for ALT";
    let indexed = job.sh("logstep index ref.fa 2>&1");
    let run = job.run("--nodes 1");
    run.assert_success();
    for said in [&indexed, &run.stderr] {
        assert!(
            [roles, "Chr09_hap1 cannot be", "ref.fa.roles"].iter().all(|it| said.contains(it)),
            "{said}"
        );
    }
    job.sh("mv out first; rm -r out.state");

    // X decides only how the evidence is genotyped, but the mitochondrion and ALT contigs how it is made.
    job.write("ref.fa.roles", "chrX none\n");
    assert!(job.sh("logstep index ref.fa 2>&1").contains("has no contig for X"));
    job.run("--nodes 1 --reuse first").assert_success();
    job.write("ref.fa.roles", "");
    job.run("--nodes 1 --reuse first").assert_refused(&["choice of X and Y"]);
    for (line, why) in [("Chr09_hap1 MT", "mitochondrion"), ("chr1_cox_hap2 none", "ALT contigs")] {
        job.reset();
        job.write("ref.fa.roles", line);
        job.run("--nodes 1 --reuse first").assert_refused(&["run from scratch", why]);
    }
}

#[test]
fn single_reads_with_no_end_block_need_the_users_word_and_warnings_come_once() {
    let job = Job::new().args("logstep call --reference ref.fa --samples sheet.csv".split(' '));
    job.sh("logstep simulate --output . --patients 1 --genome-size 40k && logstep index ref.fa &&
        zcat reads/*/*_R1.fq.gz | bgzip | head -c -28 >cut.fq.gz &&
        printf 'patient,sex,sample,fastq_1,fastq_2\\np,XX,s,cut.fq.gz,\\np,XX,s,none.fq,\\n' >sheet.csv &&
        touch none.fq");
    for mode in ["--serial", "--nodes 2"] {
        job.run(mode).assert_refused(&["cut.fq.gz may be truncated", "--allow-missing-eof"]);
    }
    job.run("--nodes 2 --allow-missing-eof").assert_success();
    job.reset();
    let run = job.run("--serial --allow-missing-eof");
    run.assert_success();
    for warning in ["no X chromosome is found", "none.fq has no reads"] {
        assert_eq!(run.stderr.matches(warning).count(), 1, "{}", run.stderr);
    }
}

#[test]
fn a_full_disk_under_the_messages_fails_nothing() {
    let data = TempDir::new().unwrap();
    let job = Job::call(data.path(), "--patients 1 --genome-size 40k");
    job.sh(&format!(
        "cd '{}' && sed -n '2,80p' ref.fa | sed '1i>chr1_KI270762v1_alt' >copy && cat copy >>ref.fa &&
         touch ref.fa.alt && logstep index ref.fa 2>/dev/full",
        data.path().display()
    ));
    job.start_under(&["sh", "-c", "exec \"$@\" 2>/dev/full", "sh"], "").wait().assert_success();
    job.sh("logstep verify out >/dev/full");
    // The second run says that it reuses the step.
    job.write(
        "job.py",
        "import logstep
with logstep.Job('pairs', nodes=1) as job:
    job.run(range(2), map=lambda n: [(n, n)])",
    );
    job.sh(&format!("for run in 1 2; do {} job.py 2>/dev/full || exit; done", PYTHON.join(" ")));
}

#[test]
fn an_old_index_is_refused_and_each_kind_of_index_has_an_answer_of_its_own() {
    let data = TempDir::new().unwrap();
    let job = Job::call(data.path(), "--patients 2 --genome-size 100k");
    let in_data = |script: &str| job.sh(&format!("cd '{}' && {script}", data.path().display()));
    in_data(r#"sed -i 's/"format": [0-9]*/"format": 1/; /fast_path/d' ref.fa.logstep"#);
    job.run("--nodes 2").assert_refused(&["older", "run `logstep index"]);

    let said = in_data("logstep index --no-fast-path ref.fa 2>&1 && test ! -e ref.fa.seeds");
    assert!(said.contains("of memory") && said.contains("100%"), "{said}");
    job.run("--serial").assert_success();
    job.sh("mv out/cohort.vcf.gz serial.vcf.gz");
    job.reset();
    job.run("--nodes 3").assert_success();
    job.sh(r#"cmp serial.vcf.gz out/cohort.vcf.gz && grep -q '"reads_by_proof": 0' out.state/report.json"#);

    // Work that was saved with one kind of index is not mixed with the other's.
    in_data("logstep index --full ref.fa 2>&1 && test -e ref.fa.seeds");
    job.run("--nodes 3").assert_refused(&["ref.fa"]);

    in_data("logstep index --no-minibwa ref.fa 2>&1 && test ! -e ref.fa.mbw");
    job.run("--nodes 3").assert_refused(&["ref.fa"]);
    job.reset();
    job.run("--nodes 3").assert_success();
    job.sh(r#"grep -q '"reads_by_minibwa": 0' out.state/report.json"#);
}

#[test]
fn the_answer_and_the_index_are_the_same_with_any_vector_instructions_and_threads() {
    let data = TempDir::new().unwrap();
    let job = Job::call(data.path(), "--patients 2 --genome-size 300k");
    for level in ["portable", "avx2"] {
        let setting = format!("LOGSTEP_SIMD={level}");
        job.sh(&format!(
            "cp '{0}/ref.fa' {level}.fa && {setting} RAYON_NUM_THREADS=3 logstep index {level}.fa 2>&1 &&
             for file in l2b mbw kmers seeds; do cmp {level}.fa.$file '{0}'/ref.fa.$file || exit; done",
            data.path().display()
        ));
        job.finish([job.start_under(&["env", &setting], "--nodes 2")]);
        job.reset();
    }
}

#[test]
fn an_index_whose_checksums_were_forged_is_refused_and_can_be_made_again() {
    let job = Job::new().args(["logstep", "call", "--reference", "sim/ref.fa"]);
    job.sh("logstep simulate --output sim --patients 1 --genome-size 60k --depth 2 &&
            logstep index --no-fast-path sim/ref.fa");
    // Whole blocks, one count, one count of a first half, some symbols, the primary row, and k-mers.
    let forgeries = [
        ("ref.fa.mbw", 64..60_000, 0x11),
        ("ref.fa.mbw", 6404..6405, 1),
        ("ref.fa.mbw", 6407..6408, 200),
        ("ref.fa.mbw", 6432..6464, 0),
        ("ref.fa.mbw", 16..24, 0),
        ("ref.fa.kmers", 0..4096, 0x11),
    ];
    for (name, bytes, fill) in forgeries {
        let file = format!("sim/{name}");
        let mut content = fs::read(job.path(&file)).unwrap();
        let sound = crc32fast::hash(&content).to_string();
        content[bytes].fill(fill);
        let manifest = job.sh("cat sim/ref.fa.logstep");
        assert!(manifest.contains(&sound), "{name} was not made again");
        let forged = crc32fast::hash(&content).to_string();
        job.write("sim/ref.fa.logstep", manifest.replace(&sound, &forged));
        job.write(&file, content);
        let limited = ["prlimit", "--core=0", "--cpu=20"];
        let run = job.start_under(&limited, "--samples sim/samples.csv --serial --threads 1");
        run.wait().assert_refused(&[name, "is damaged", "run `logstep index"]);
        job.reset();
        job.sh("logstep index --no-fast-path sim/ref.fa");
    }
    job.run("--samples sim/samples.csv --serial").assert_success();
}

#[test]
fn an_index_whose_rows_lead_round_in_circles_is_refused_and_can_be_made_again() {
    let job = Job::new().args(["logstep", "call", "--reference", "sim/ref.fa"]);
    job.sh("logstep simulate --output sim --patients 1 --genome-size 60k --depth 2 &&
            logstep index --no-fast-path sim/ref.fa");
    let mut index = fs::read(job.path("sim/ref.fa.mbw")).unwrap();
    let sound = crc32fast::hash(&index).to_string();
    // With its symbols sorted, and the primary row first, each other row leads to itself.
    let word = |at: usize| u64::from_le_bytes(index[8 * at..][..8].try_into().unwrap());
    let ends = [3, 4, 5, 6].map(word);
    index[16..24].copy_from_slice(&1u64.to_le_bytes());
    let mut counts = [0u64; 4];
    let blocks = index[64..].chunks_mut(64).take(ends[3].div_ceil(128) as usize);
    for (first, block) in (0..).step_by(128).zip(blocks) {
        let mut words = [counts, [0; 4]].concat();
        for row in first..ends[3].min(first + 128) {
            let (symbol, at) = (ends.partition_point(|&end| end <= row), (row - first) as usize);
            counts[symbol] += 1;
            words[symbol] += u64::from(at < 64) << 56;
            words[4 + at / 32] |= (symbol as u64) << (at % 32 * 2);
        }
        block.copy_from_slice(&words.iter().flat_map(|it| it.to_le_bytes()).collect::<Vec<_>>());
    }
    let forged = crc32fast::hash(&index).to_string();
    job.write("sim/ref.fa.logstep", job.sh("cat sim/ref.fa.logstep").replace(&sound, &forged));
    job.write("sim/ref.fa.mbw", index);
    job.write("t.fq", format!("@t\n{}\n+\n{}\n", "T".repeat(50), "F".repeat(50)));
    job.write("sheet.csv", "patient,sample,lane,fastq_1,fastq_2\np,s,1,t.fq,\n");
    let limited = ["prlimit", "--core=0", "--cpu=3"];
    let exit = job.start_under(&limited, "--samples sheet.csv --serial --threads 1").wait();
    exit.assert_refused(&["the index of", "is damaged", "run `logstep index"]);
    job.reset();
    job.sh("logstep index sim/ref.fa");
    job.run("--samples sheet.csv --serial").assert_success();
}

#[test]
fn an_index_that_is_made_again_keeps_its_kind_unless_another_is_named() {
    let job = Job::new();
    job.sh("logstep simulate --output . --patients 1 --genome-size 20k --depth 1");
    let index = |options| job.sh(&format!("logstep index {options} ref.fa; ls ref.fa.*"));
    let full = index("");
    for kind in ["--no-minibwa", "--no-fast-path"] {
        let files = index(kind);
        assert_ne!(files, full);
        assert_eq!(index(""), files);
        for lost in ["ref.fa.l2b", "ref.fa.logstep"] {
            job.sh(&format!("rm {lost}"));
            assert_eq!(index(""), files);
        }
    }
    assert_eq!(index("--full"), full);
}

/// A campaign whose reference has a copy of some of its first contig, which only `ref.fa.alt` makes an ALT contig.
fn with_a_listed_copy(data: &TempDir) -> Job {
    let job = Job::call(data.path(), "--patients 1 --genome-size 20k --depth 15");
    let (data, answer) = (data.path().display(), job.answer);
    job.sh(&format!(
        "(cd '{data}' && sed -n '2,80p' ref.fa | sed '1i>copy' >copy && cat copy >>ref.fa && logstep index ref.fa)
        for list in '' copy; do
            echo $list >'{data}/ref.fa.alt'; mv expected unlisted; rm -r serial
            logstep call --reference '{data}/ref.fa' --samples '{data}/samples.csv' --output serial --serial
            (cd serial && {answer}) >expected
        done
        calls() {{ grep -v '^#' $1 | cut -f1,2,4,5,7; }}; [ \"$(calls expected)\" != \"$(calls unlisted)\" ]"
    ));
    job
}

/// Has each of some calls fail in turn. The job may then fail, but must give no other calls.
fn strike_in_turn(name: &str, path: &str, error: Errno) {
    let data = TempDir::new().unwrap();
    let job = with_a_listed_copy(&data);
    for number in 1.. {
        let calls = Calls { name, path, numbers: number..=number };
        match job.start_faulty(calls, Fault::Error(error), "--threads 1").wait().status.success() {
            true => job.assert_answer(),
            false => job.assert_no_output(),
        }
        if job.matching_calls() < number {
            job.assert_answer();
            return assert!(number > 1, "no call has failed");
        }
        job.reset();
    }
}

#[test]
fn no_failed_look_at_the_list_of_alt_contigs_changes_the_calls() {
    strike_in_turn("@(statx|open64)", "*ref.fa.alt", Errno::STALE);
}

#[test]
fn nor_does_a_file_of_the_reference_that_a_node_misses_once() {
    strike_in_turn("open64", "*/logstep-shared-*/ref.fa*", Errno::NOENT);
}
