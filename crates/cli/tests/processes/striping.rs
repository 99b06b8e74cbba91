//! Striping, syncs and caches, against a mock of Lustre and GPFS.

use crate::{
    delivery,
    harness::{Exit, Job},
};

const PROGRESSIVE: &str = "-E 256M -c 1 -S 64M -E 4096M -c 8 -S 64M -E -1 -c 32 -S 64M";

/// The start of a command that runs on the mock, which takes the `variables`.
fn on_lustre(job: &Job, variables: &str) -> String {
    format!("env {} LUSTRE_LOG={} {variables}", job.preload("lustre"), job.path("made").display())
}

fn run(job: &Job, variables: &str) -> Exit {
    let wrapper = on_lustre(job, variables);
    let exit = job.start_under(&Vec::from_iter(wrapper.split_whitespace()), "").wait();
    exit.assert_success();
    job.assert_answer();
    exit
}

/// The different layouts of the files that were made at paths which match a `pattern`.
fn layouts(job: &Job, pattern: &str) -> String {
    job.sh(&format!("grep -E '^[^ ]*{pattern}' made | cut -d' ' -f2- | sort -u")).trim().to_owned()
}

#[test]
fn the_index_the_saved_work_and_the_outputs_are_striped_and_nothing_of_the_users_is() {
    let job = Job::new();
    let logstep = format!("{} logstep", on_lustre(&job, ""));
    job.sh(&format!(
        "logstep simulate --output c --patients 1 --genome-size 50000 --depth 10
        {logstep} index c/ref.fa
        {logstep} call --reference c/ref.fa --samples c/samples.csv --output calls --cram --threads 2
        logstep verify calls
        python3 -c 'import os; assert not os.listxattr(\".\") + os.listxattr(\"c\")'"
    ));
    for pattern in ["logstep-index-", "state/runs/[0-9]", "state/out/[0-9]", "staging/"] {
        assert_eq!(layouts(&job, pattern), PROGRESSIVE, "{pattern}");
    }
}

#[test]
fn a_sites_pool_is_kept_and_so_is_its_own_striping() {
    let in_pool = PROGRESSIVE.replace("-S 64M", "-S 64M -p disk");
    for (stripes, expected) in [(1, &*in_pool), (4, "-c 4 -S 3M -p disk")] {
        let job = Job::grouping(b"line\n");
        run(&job, &format!("LUSTRE_STRIPES={stripes}")).assert_success();
        assert_eq!(layouts(&job, "state/out/[0-9]"), expected);
    }
}

#[test]
fn the_output_is_striped_as_the_empty_folder_that_it_replaces() {
    let job = Job::grouping(b"line\n");
    job.sh(r#"mkdir out; python3 -c 'import os, struct
os.setxattr("out", "user.lustre", struct.pack("<II16xIhh", 0x0BD10BD0, 1, 0, 12, -1))'"#);
    run(&job, "").assert_success();
    assert_eq!(layouts(&job, "staging/"), "-c 12");
}

#[test]
fn a_lustre_that_refuses_the_layout_costs_only_a_warning() {
    let said = run(&Job::grouping(b"line\n"), "LUSTRE_OLD=1").stderr;
    assert!(said.contains("warning: cannot stripe") && said.contains("lfs setstripe"), "{said}");
}

#[test]
fn a_dry_run_says_what_it_has_found() {
    let job = Job::grouping(b"line\n");
    for (wrapper, words) in [
        (String::new(), "not Lustre"),
        (on_lustre(&job, ""), "logstep will stripe"),
        (on_lustre(&job, "LUSTRE_STRIPES=4"), "striped already"),
        (on_lustre(&job, "LUSTRE_OLD=1"), "lfs setstripe"),
    ] {
        let said = job.sh(&format!("{wrapper} logstep stream --input in0 --output out --dry-run"));
        assert!(said.contains(words), "{said}");
    }
}

#[test]
fn delivered_copies_are_striped() {
    let job = delivery::campaign_of("--patients 1 --genome-size 30k --depth 12");
    let elsewhere = tempfile::tempdir_in(job.path("")).unwrap();
    // Another default ACL takes copies, as another file system does.
    job.sh(&format!(
        "setfacl -m d:u:61001:-,d:o::r {0} && ln -s {0} dir",
        elsewhere.path().display()
    ));
    let wrapper = on_lustre(&job, "");
    job.start_under(&Vec::from_iter(wrapper.split_whitespace()), "").wait().assert_success();
    job.sh("test ! dir/P0001/P0001.cram -ef out/samples/P0001.cram");
    assert_eq!(layouts(&job, "deliver.logstep-.*staging/"), PROGRESSIVE);
}

#[test]
fn a_large_file_is_synced_once_by_each_writer() {
    // Of eight nodes, two have a half each. The first also writes what the second has of its last stripe.
    for (nodes, most) in [(1, 1), (8, 3)] {
        let job = Job::new().args(["appending", "--lines", "330000"]);
        let (wrapper, options) =
            (on_lustre(&job, ""), format!("--nodes {nodes} --threads 1 --memory 4GiB"));
        job.start_under(&Vec::from_iter(wrapper.split_whitespace()), &options)
            .wait()
            .assert_success();
        assert!(job.reported("output_bytes") > f64::from(256 << 20));
        let syncs = job.sh(
            r"grep '\.part$' made.synced | sort | uniq -c | sort -rn | awk 'NR == 1 { print $1 }'",
        );
        assert!(
            (1..=most).contains(&syncs.trim().parse::<u32>().unwrap()),
            "{nodes} nodes: {syncs}"
        );
    }
}

#[test]
fn on_gpfs_an_output_is_read_past_the_cache() {
    let job = delivery::campaign_of("--patients 1 --genome-size 30k --depth 12");
    job.run("").assert_success();
    let verify = format!("{} logstep verify out", on_lustre(&job, "GPFS=1"));
    // A new file on a local disk is not.
    job.sh(&format!("set -e; find out -type f -exec touch -d yesterday {{}} +; {verify}; grep out/samples/P0001.cram made"));
    job.sh(&format!("set -e; truncate -s -1 out/qc.tsv; printf x >>out/qc.tsv; touch -d yesterday out/qc.tsv; ! {verify}"));
}
