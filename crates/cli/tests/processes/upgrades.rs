//! What earlier releases have stored opens in this one. `scripts/record-release.sh` made the archives.

mod from_0_2_0;
mod numbers;
mod recent;
mod steps;
mod unfenced;

use std::{env, fs};

use crate::{
    harness::{Job, machine},
    python::PYTHON,
};

const CALL: &str = "logstep call --reference ref.fa --samples samples.csv --nodes 2";
const STREAM: &str =
    "logstep stream --input input --task-lines 100 --map 'sh map.sh' --reduce 'cut -f1 | uniq -c'";

/// The variables that releases since 0.2.0 were recorded with.
const AS_BEFORE: &str = "env -i LC_ALL=C PYTHONDONTWRITEBYTECODE=1 \
                         PATH=/mnt/release:/usr/bin:/bin PYTHONPATH=/mnt/release/python";

/// A release's project, unpacked where it was made.
struct Project {
    job: Job,
    folder: &'static str,
}

impl Project {
    /// That of version 0.1.0.
    fn restore(folder: &'static str) -> Option<Self> {
        Self::unpack("0.1.0 0.1.0-python-files 0.1.0-reusing bc4a6a6", folder)
    }

    fn unpack(archives: &str, folder: &'static str) -> Option<Self> {
        machine::have_root().then(|| {
            let (job, releases) =
                (Job::new(), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/releases"));
            fs::create_dir(job.path("project")).unwrap();
            job.sh(&format!(
                "for it in {archives}; do
                     tar --extract --file {releases}/$it.tar.zst --directory project || exit
                 done && mount --bind . /mnt"
            ));
            Self { job, folder }
        })
    }

    /// Also installs today's build where the release was, for commands that run [`AS_BEFORE`].
    fn unpack_with_todays_build(archive: &str, folder: &'static str) -> Option<Self> {
        let project = Self::unpack(archive, folder)?;
        let module = concat!(env!("CARGO_MANIFEST_DIR"), "/../../python/logstep");
        project.sh(&format!(
            "mkdir -p /mnt/release/python && cp -r {module} /mnt/release/python &&
             ln -s \"$(command -v logstep)\" /mnt/release"
        ));
        Some(project)
    }

    #[track_caller]
    fn sh(&self, script: &str) -> String {
        self.job.sh(&format!("cd /mnt/project/{} && {script}", self.folder))
    }

    /// Checks that `command` finds the job in `done` complete, and leaves its output as it is.
    #[track_caller]
    fn assert_finished(&self, command: &str) {
        let files = "find done -type f -printf '%p %i %T@\\n' | sort";
        let before = self.sh(files);
        self.sh(&format!("logstep verify done && {command}"));
        assert_eq!(self.sh(files), before);
        assert!(self.sh("logstep status --json done.state").contains("complete"));
    }

    /// Puts a pinned sheet in the place of `samples.csv`.
    #[track_caller]
    fn pin(&self, options: &str) {
        self.sh(&format!("logstep pin samples.csv {options} >pinned && mv pinned samples.csv"));
    }

    /// How many tasks the launch has run that finished a job.
    fn tasks_run(&self, state: &str) -> u64 {
        let report = self.sh(&format!("cat {state}/report.json"));
        serde_json::from_str::<serde_json::Value>(&report).unwrap()["tasks_run"].as_u64().unwrap()
    }

    /// Each call's place, alleles and genotypes, without their phase.
    fn genotypes(&self, output: &str) -> String {
        let query = "%CHROM %POS %REF %ALT[ %GT]\\n";
        let calls = self.sh(&format!("bcftools query -f '{query}' {output}/cohort.vcf.gz"));
        assert!(calls.lines().count() > 10);
        calls.replace('|', "/").replace("1/0", "0/1")
    }
}

#[test]
fn a_finished_stream_job_is_still_finished() {
    let Some(project) = Project::restore("stream") else { return };
    project.assert_finished(&format!("{STREAM} --output done"));
}

#[test]
fn an_unfinished_stream_job_resumes() {
    let Some(project) = Project::restore("stream") else { return };
    assert!(project.sh("logstep status --json half.state").contains("failed"));
    let said = project.sh(&format!("{STREAM} --output half 2>&1"));
    assert_eq!(project.sh("cat half/part-*"), project.sh("cat done/part-*"));
    assert_eq!(project.tasks_run("half.state"), 4, "{said}");
}

#[test]
fn but_not_with_another_program_or_variable_than_that_release_has_noted() {
    let Some(project) = Project::restore("stream") else { return };
    project.sh("mkdir bin; cp $(which cat) bin/sed");
    for (variable, named) in
        [("PATH=$PWD/bin:$PATH", "bin/sed"), ("TZ=UTC0", "$TZ"), ("LC_ALL=C.UTF-8", "locale")]
    {
        let said = project.sh(&format!("! {variable} {STREAM} --output half 2>&1"));
        assert!(said.contains("cannot resume") && said.contains(named), "{said}");
    }
    project.sh(&format!("TZ=UTC0 {STREAM} --output half --host-var TZ"));
    assert_eq!(project.tasks_run("half.state"), 4);
}

#[test]
fn a_finished_python_job_is_still_finished() {
    let Some(project) = Project::restore("python") else { return };
    project.assert_finished(&format!("{} job.py done | cmp - expected", PYTHON.join(" ")));
}

#[test]
fn an_unfinished_python_job_resumes() {
    let Some(project) = Project::restore("python") else { return };
    let first_step = "cat half.state/step-1.state/log/* | cksum";
    let before = project.sh(first_step);
    project.sh(&format!("{} job.py half | cmp - expected", PYTHON.join(" ")));
    assert_eq!(project.sh(first_step), before);
    assert_eq!(project.tasks_run("half.state/step-2.state"), 3);
}

#[test]
fn so_does_one_whose_tasks_name_files_unless_one_is_edited() {
    let Some(project) = Project::restore("python-files") else { return };
    let script = format!("{} job.py", PYTHON.join(" "));
    let said = project.sh(&format!("echo 7 >file1 && ! {script} 2>&1"));
    assert!(said.contains("the job has changed") && said.contains("file1"), "{said}");
    assert_eq!(project.sh(&format!("echo 1 >file1 && {script}")).trim(), "6");
    assert_eq!(project.tasks_run("half.state/step-1.state"), 1);
}

#[test]
fn an_index_still_opens() {
    let Some(project) = Project::restore("call") else { return };
    project.sh(&format!("{CALL} --output fresh"));
    assert_eq!(project.genotypes("fresh"), project.genotypes("done"));
}

#[test]
fn a_finished_campaign_is_still_finished() {
    let Some(project) = Project::restore("call") else { return };
    project.assert_finished(&format!("{CALL} --cram --gvcf --output done"));
    project.assert_finished(&format!("{CALL} --cram --gvcf --output done --overwrite"));
}

#[test]
fn an_unfinished_campaign_keeps_its_finished_samples_even_across_an_edit() {
    let Some(project) = Project::restore("call") else { return };
    let call = format!("{CALL} --cram --gvcf --output half");
    project.sh(&format!("! {call} 2>said && grep 'caller version 2.*--mix-callers' said"));
    project.sh("(head -1 samples.csv; sed 1d samples.csv | tac) >new && mv new samples.csv");
    let said = project.sh(&format!("{call} --mix-callers 2>&1"));
    assert!(said.contains("the evidence of P0002, P0001 is from caller version 2"), "{said}");
    assert_eq!(project.tasks_run("half.state"), 2);
    project.sh(&format!("{CALL} --output fresh && logstep verify half && {call}"));
    assert_eq!(project.genotypes("half"), project.genotypes("fresh"));
    project.sh("for file in P0001.cram P0002.cram P0002.cram.crai; do cmp half/samples/$file done/samples/$file; done");
}

#[test]
fn an_unfinished_campaign_keeps_the_samples_that_it_has_reused() {
    let Some(project) = Project::restore("call") else { return };
    let call =
        format!("{} --cram --gvcf --reuse done --mix-callers", CALL.replace("samples.", "four."));
    project
        .sh(&format!("cp reads/P0001/00000_R2.fq.gz fourth_R2.fq.gz && {call} --output reusing"));
    assert_eq!(project.tasks_run("reusing.state"), 1);
    project.sh(&format!(
        "{call} --output fresh && diff -r -x evidence -x checksums.tsv fresh reusing"
    ));
}

#[test]
fn a_finished_campaigns_samples_are_reused_without_their_reads() {
    let Some(project) = Project::restore("call") else { return };
    let call = format!("{CALL} --cram --gvcf --mix-callers");
    project.sh("rm -r reads");
    project.pin("--reuse done");
    project.sh(&format!("{call} --output done"));
    project.sh(&format!("{call} --reuse done --output new"));
    assert_eq!(project.genotypes("new"), project.genotypes("done"));
    project.sh(&format!("sed -i /P0001/d samples.csv && {call} --output done --overwrite"));
    assert_eq!(project.tasks_run("done.state"), 2);
    project.sh("cmp new/samples/P0003.cram done/samples/P0003.cram && ! grep -r P0001 done");
}

/// bc4a6a6 made `earlier` from the same reads, with an index of its own.
#[test]
fn evidence_of_format_1_is_reused_with_its_reads_or_without_and_then_again() {
    let Some(project) = Project::restore("call") else { return };
    let call = format!("{CALL} --gvcf --mix-callers");
    project.sh(&format!("logstep verify earlier && ! {CALL} --reuse earlier --output new 2>said"));
    project.sh("grep 'caller version 1.*--mix-callers' said");
    let assert_is_reused = |old: &str, new: &str| {
        let said = project.sh(&format!("{call} --reuse {old} --output {new} 2>&1"));
        assert!(said.contains("P0001, P0002, P0003 is from caller version 1"), "{said}");
        assert_eq!(project.genotypes(new), project.genotypes("earlier"));
    };
    assert_is_reused("earlier", "second");
    assert_is_reused("second", "third");

    // What is left of a sample is not taken for the whole of it.
    project.sh(&format!(
        "mv reads/P0003/00001_R* . && ! {call} --reuse second --output part 2>said &&
         grep 'logstep pin' said"
    ));
    project.sh(&format!("! {call} --output third --overwrite"));
    project.sh("rm -r reads");
    project.pin("--reuse earlier");
    assert_is_reused("earlier", "fourth");
    // Its windows have been coded anew, and still answer to their first id.
    assert_is_reused("fourth", "fifth");
    project.sh(&format!("{call} --output fourth && cp third/samples.csv ."));
    assert_is_reused("third", "sixth");
}

#[test]
fn a_lane_that_has_changed_since_evidence_of_format_1_is_aligned_again() {
    let Some(project) = Project::restore("call") else { return };
    project.sh("cp reads/P0002/* reads/P0001 && mv reads/P0002 gone");
    project.sh("! logstep pin samples.csv --reuse earlier");
    project.pin("--reuse earlier --only-gone");
    let said = project.sh(&format!("{CALL} --mix-callers --reuse earlier --output new 2>&1"));
    assert!(said.contains("of P0002, P0003 is from caller version 1"), "{said}");
}

/// Each link or rename is a moment at which something becomes part of the state folder.
#[test]
fn a_kill_at_any_step_of_an_old_campaigns_first_launch_costs_no_finished_sample() {
    let Some(project) = Project::restore("call") else { return };
    let call = format!("{CALL} --cram --gvcf --mix-callers --output half");
    let preload = project.job.preload("file_faults");
    project.sh("cp -a half.state released");
    for step in 1.. {
        let was_killed = project.sh(&format!(
            "rm -rf half half.state calls && cp -a released half.state
             env {preload} FAULT_LOG=calls FAULT_CALL='@(linkat|rename)' FAULT_PATH='*' FAULT=kill \
                 FAULT_FIRST={step} FAULT_LAST={step} setsid --wait {call} || echo killed"
        ));
        project.sh(&format!("{call} && logstep verify half"));
        assert_eq!(project.genotypes("half"), project.genotypes("done"), "step {step}");
        project.sh("cmp half/samples/P0001.cram done/samples/P0001.cram");
        project.sh("cmp half/samples/P0002.cram done/samples/P0002.cram");
        if was_killed.is_empty() {
            return assert!(step > 10);
        }
    }
}

/// That release ignored these columns, so its state folder is the same with them.
#[test]
fn an_unfinished_campaign_with_a_column_that_is_new_is_refused_by_name_and_not_discarded() {
    let Some(project) = Project::restore("call") else { return };
    let call = format!("{CALL} --cram --gvcf --mix-callers --overwrite --output half");
    project.sh("sed -i '1s/$/,new/; 2,$s/$/,ILLUMINA/' samples.csv");
    for column in ["library", "platform"] {
        let said =
            project.sh(&format!("sed -i '1s/[a-z]*$/{column}/' samples.csv && ! {call} 2>&1"));
        assert!(said.contains(&format!("column `{column}`")), "{said}");
    }
    project.sh(&format!("sed -i '1s/$/_before/' samples.csv && {call}"));
    assert_eq!(project.tasks_run("half.state"), 2);
}

#[test]
fn trust_dates_keeps_the_work_of_a_touched_input_and_not_of_an_edited_one() {
    let Some(project) = Project::restore("stream") else { return };
    let stream = format!("{STREAM} --output half --trust-dates");
    project.sh(&format!("sed -i 1s/^1/2/ input && ! {stream}"));
    project.sh(&format!("sed -i 1s/^2/1/ input && {stream}"));
    assert_eq!(project.tasks_run("half.state"), 4);

    // The lane no longer has its checksum, as BGZF has none of all its text. Only the option excuses that.
    let project = Project { folder: "call", ..project };
    let call = format!("{CALL} --cram --gvcf --mix-callers --output half");
    project.sh("printf x | dd of=reads/P0001/00000_R1.fq.gz bs=1 seek=4100 conv=notrunc");
    project.sh(&format!("! {call} && {call} --trust-dates"));
    assert_eq!(project.tasks_run("half.state"), 2);
}

#[test]
fn a_campaign_that_was_begun_without_deliveries_gets_them_by_reuse() {
    let Some(project) = Project::restore("call") else { return };
    let call = format!("{CALL} --cram --gvcf --mix-callers");
    project
        .sh(&format!("! {call} --output half --deliver each --overwrite && {call} --output half"));
    assert_eq!(project.tasks_run("half.state"), 2);
    project.sh(&format!("{call} --reuse half --output new --deliver each && logstep verify each"));
}

#[test]
fn an_unfinished_campaigns_last_cram_is_kept() {
    let Some(project) = Project::restore("call") else { return };
    project.sh("rm -r reads/P0001 && sed -i /P0001/d samples.csv");
    project.sh(&format!("{CALL} --cram --gvcf --mix-callers --output half --overwrite"));
    project.sh("cat $(find half.replaced-*/samples/P0001.cram -type f | sort) | cmp - done/samples/P0001.cram");
}

#[test]
fn a_correction_with_other_rows_is_a_second_version_of_a_finished_campaigns_evidence() {
    let Some(project) = Project::restore("call") else { return };
    project.sh("cp samples.csv was; cp reads/P0002/* reads/P0001; sed -i '/P000[23]/d; s,/00000_,/*_,g' samples.csv");
    project.sh(&format!("{CALL} --output fix && rm -r reads && mv was samples.csv"));
    let said =
        project.sh(&format!("! {CALL} --mix-callers --reuse done --reuse fix --output new 2>&1"));
    assert!(said.contains("logstep pin"), "{said}");
    let said = project.sh("! logstep pin samples.csv --reuse done --reuse fix 2>&1");
    assert!(said.contains("sample P0001 has two versions"), "{said}");
}

#[test]
fn an_old_campaign_delivers_once_it_is_finished() {
    let Some(project) = Project::restore("call") else { return };
    let call = format!("{CALL} --cram --gvcf --mix-callers --output half");
    project.sh(&call);
    project.sh(&format!(
        "set -e; zgrep -v '^##' half/cohort.vcf.gz >before; {call} --deliver each --overwrite; logstep verify each
         zgrep -v '^##' half/cohort.vcf.gz | cmp - before; test -s each/P0001/P0001.cram; {call} --deliver each"
    ));
}

/// See `journal/bugs/open/upgrade-two-refusals-of-old-campaigns.md`.
#[test]
#[should_panic(expected = "it is refused")]
fn an_old_campaign_resumes_without_the_lanes_of_a_saved_sample() {
    let project = Project::restore("call").expect("it is refused, but it takes root to show");
    let call = format!("{CALL} --cram --gvcf --mix-callers --output half");
    let status = project.sh(&format!("rm -r reads/P0001; {call} >&2 || echo failed"));
    assert!(status.is_empty(), "it is refused");
}
