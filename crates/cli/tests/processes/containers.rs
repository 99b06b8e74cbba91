//! Access in a container that maps only its user's own ids, as Apptainer does, and on storage that refuses a `chmod`.

use crate::{
    access::{ANALYST, Site},
    harness::{Job, machine},
};

/// A project in which `lab` is the folder of a group, and is for that alone.
fn site() -> Option<Site> {
    let site = machine::have_root().then(Site::new)?;
    site.sh("mkdir lab; chown 61003:61005 lab; chmod 2770 lab");
    Some(site)
}

/// The analyst is in the clinic's group too.
fn call(umask: &str, options: &str) -> String {
    format!(
        "(umask {umask}; {ANALYST},61007 unshare --user --map-current-user ./logstep call --reference c/ref.fa \
         --samples c/samples.csv --cram --threads 1 --memory 256MiB {options} 2>&1)"
    )
}

#[test]
fn a_new_output_and_its_deliveries_get_the_group_and_the_acl_of_their_folders() {
    let Some(site) = site() else { return };
    site.sh("for it in clinic clinic.twin states; do mkdir $it; chown 61003:61007 $it; chmod 2770 $it; done
             setfacl -m u:61001:rwx clinic.twin; setfacl -m u:61002:x,d:u:61002:rx lab");
    for (name, how) in [("a", ""), ("b", "--state states/b"), ("c", "--serial")] {
        site.sh(&call("007", &format!("--output lab/{name} --deliver clinic {how}")));
        let (output, twin) = (format!("lab/{name}"), format!("lab/{name}.twin"));
        assert_eq!(site.rights(&output), site.rights_by_hand("007", &output, &twin), "{how}");
        assert_eq!(
            site.sh("find clinic ! -gid 61007 -o ! -perm -040; rm -r clinic/P0001"),
            "",
            "{how}"
        );
    }
}

#[test]
fn an_overwrite_that_cannot_know_the_readers_is_refused_before_any_work() {
    let Some(site) = site() else { return };
    for closing in
        ["chgrp -R 61007 lab/out; chmod -R o= lab/out", "setfacl -m u:61004:- lab/out/qc.tsv"]
    {
        site.sh(&format!("rm -rf lab/out*; {}; {closing}", call("022", "--output lab/out")));
        let before = site.rights("lab/out");
        for how in ["", "--serial", "--dry-run"] {
            let said = site.sh(&format!(
                "! {}",
                call("022", &format!("--output lab/out --overwrite --gvcf {how}"))
            ));
            assert!(
                said.contains("this container does not show") && !said.contains("discards"),
                "{said}"
            );
        }
        assert_eq!(
            (site.rights("lab/out"), site.sh("ls -A lab")),
            (before, "out\nout.state\n".into())
        );
        site.sh(&format!(
            "mv lab/out lab/out.old; {}",
            call("022", "--output lab/out --overwrite --gvcf")
        ));
    }
}

#[test]
fn any_other_overwrite_succeeds_and_opens_nothing() {
    let Some(site) = site() else { return };
    let changes = [
        "true",
        "setfacl -R -m u:61006:rX lab/out",
        "chgrp -R 61007 lab/out",
        "chmod -R go= lab/out",
    ];
    for (change, umask) in changes.into_iter().zip(["022", "022", "002", "007"]) {
        let call = |more| call(umask, &format!("--output lab/out --overwrite {more}"));
        site.sh(&format!("rm -rf lab/out*; {}; {change}", call("")));
        let before = site.rights("lab/out");
        site.sh(&call("--keep-duplicates"));
        let after = site.rights("lab/out");
        assert!(after.is_subset(&before), "{change}");
        assert!(before.difference(&after).all(|it| it.contains(" -w ")), "{change}");
    }
}

#[test]
fn a_job_needs_no_chmod_unless_it_has_to_close_a_file() {
    let job = Job::grouping(b"line\n");
    let preload = job.preload("no_chmod");
    let run = |options| {
        job.sh("echo more >>in0");
        job.start_under(&["env", &preload], options).wait()
    };
    for options in ["", "--overwrite"] {
        run(options).assert_success();
    }
    job.sh("chmod 400 out/part-00000; chmod 700 out");
    let exit = run("--overwrite");
    exit.assert_refused(&["does not let logstep give a new file the permissions of"]);
    assert!(!exit.stderr.contains("discards"), "{}", exit.stderr);
}

#[test]
fn a_new_output_gets_its_folders_present_group_after_an_earlier_overwrite() {
    let Some(site) = site() else { return };
    site.sh(&call("022", "--output lab/out"));
    site.sh(&call("022", "--output lab/out --overwrite --gvcf"));
    let markers = || site.sh("ls -d lab/out.state/out/*.replaced/.replaced");
    let before = markers();
    site.sh("mv lab/out old; chgrp 61007 lab; chmod g+s lab");
    site.sh(&call("007", "--output lab/out --overwrite"));
    assert_eq!(site.sh("find lab/out ! -gid 61007"), "");
    assert!(markers().contains(&before));
}
