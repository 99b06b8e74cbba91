//! Who can use an output or a delivered folder. Real accounts try, so these tests need root.

use std::collections::BTreeSet;

use fastrand::Rng;
use tempfile::TempDir;

use crate::{
    delivery::clear_the_way,
    harness::{
        Job,
        file_faults::{Calls, Fault},
        machine,
    },
    last_copy::{CALL, SWAP, call, project},
    pinning::{pin, set_was},
};

const MODULE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../python/logstep");

/// Runs the jobs. It is in the project's group 61005, but not in the clinic's, 61007.
pub const ANALYST: &str = "setpriv --reuid 61001 --regid 61000 --groups 61005";

/// One of the analyst's own group, a steward, a colleague, a clinician, one of two groups, and a stranger.
const OTHERS: &str =
    "61002:61000 61003:61009 61004:61005 61006:61007 61008:61000,61005 61010:61009";

/// What a steward or the analyst may have done to the folder `$it`.
const OWNERS: [&str; 5] =
    ["61001:61000", "61001:61005", "61003:61000", "61003:61005", "61003:61007"];
const MODES: [&str; 6] = ["00700", "00750", "00755", "2750", "2770", "00705"];
const ACLS: [&str; 6] = [
    "",
    ",u:61006:rx",
    ",g:61007:rx,u:61002:-",
    ",d:g::-,d:o::-,d:g:61007:rx",
    ",d:g::rx,d:o::-",
    ",d:g::rwx,d:o::rx,d:u:61004:-",
];

/// What the analyst may do to a file or a subfolder before an `--overwrite`.
const CLOSINGS: [&str; 5] =
    ["chmod go=", "chmod o=", "chmod g=", "setfacl -m u:61002:-", "setfacl -m g:61005:-"];

/// A project folder that any account can enter, with the program and a small cohort.
pub struct Site {
    job: Job,
    folder: TempDir,
}

impl Site {
    pub fn new() -> Self {
        let site = Self { job: Job::new(), folder: TempDir::new_in("/tmp").unwrap() };
        site.sh(&format!(
            r#"chmod 755 .; chown 61001:61000 .; install "$(command -v logstep)" logstep
            {ANALYST} ./logstep simulate --patients 1 --genome-size 20k --depth 8 --output c
            {ANALYST} ./logstep index c/ref.fa"#
        ));
        site
    }

    pub fn sh(&self, script: &str) -> String {
        self.job.sh(&format!("set -e; umask 022; cd {}; {script}", self.folder.path().display()))
    }

    fn call(&self, umask: &str, options: &str) {
        self.sh(&format!(
            "umask {umask}; {ANALYST} ./logstep call --reference c/ref.fa --samples c/samples.csv \
             --cram --threads 1 --memory 256MiB {options}"
        ));
    }

    /// A line for each account that can read or write something in `folder`.
    pub fn rights(&self, folder: &str) -> BTreeSet<String> {
        let lines = self.sh(&format!(
            r#"for who in {OTHERS}; do
                 setpriv --reuid ${{who%:*}} --regid 61009 --groups ${{who#*:}} sh -c '
                   for name; do for how in -r -w; do
                     if [ $how {folder}/$name ]; then echo $0 $how $name; fi
                   done; done' $who $(cd {folder}; find .)
               done"#
        ));
        lines.lines().map(str::to_owned).collect()
    }

    /// The rights if the analyst makes the same names as `folder` has in `twin`, by `mkdir` and `touch`.
    pub fn rights_by_hand(&self, umask: &str, folder: &str, twin: &str) -> BTreeSet<String> {
        self.sh(&format!(
            "umask {umask}
            find {folder} -type d -printf '{twin}/%P\n' | {ANALYST} xargs -n 1 mkdir -p
            find {folder} -type f -printf '{twin}/%P\n' | {ANALYST} xargs touch"
        ));
        self.rights(twin)
    }
}

/// Makes `$it` a folder in which the analyst can write, and perhaps an empty one, `name`, in that.
fn random_folders(rng: &mut Rng, name: &str) -> String {
    let count = rng.usize(1..=2);
    let folders = ["$it".to_owned(), format!("$it/{name}")].into_iter().take(count);
    let make = |it| {
        let [owner, mode, acl] = [&OWNERS[..], &MODES, &ACLS].map(|it| rng.choice(it).unwrap());
        format!(
            "mkdir {it}; chown {owner} {it}; chmod {mode} {it}; setfacl -m u:61001:rwx{acl} {it}; "
        )
    };
    folders.map(make).collect()
}

/// Nobody has more than is due. Nor has anybody less, with one exception. If the `script` has given a folder
/// to a group that the analyst is not in, one of the analyst's takes its place, with no right that it lacked.
#[track_caller]
fn assert_rights(rights: BTreeSet<String>, due: BTreeSet<String>, script: &str) {
    let (more, mut fewer) = (&rights - &due, &due - &rights);
    if script.contains("chown 61003:61007") {
        fewer.retain(|line| !line.contains("61000") && !line.contains("61005"));
    }
    assert!(more.is_empty() && fewer.is_empty(), "{script}\nmore: {more:?}\nfewer: {fewer:?}");
}

#[test]
fn outputs_and_deliveries_are_as_open_as_files_made_by_hand_and_stay_closed_when_replaced() {
    if !machine::have_root() {
        return;
    }
    let (site, elsewhere) = (Site::new(), TempDir::new_in("/dev/shm").unwrap());
    let elsewhere = elsewhere.path().to_str().unwrap();
    site.sh(&format!("chmod 755 {elsewhere}; chown 61001 {elsewhere}"));
    for seed in 0..std::env::var("LOGSTEP_SEEDS").map_or(24, |it| it.parse().unwrap()) {
        let rng = &mut Rng::with_seed(seed);
        let umask = rng.choice(["002", "022", "027", "077"]).unwrap();
        let [lab, clinic, state] = ["lab", "clinic", "state"]
            .map(|name| format!("{}/{name}{seed}", rng.choice([".", ".", elsewhere]).unwrap()));
        let how = rng.choice(["--serial", "", &format!("--state {state}")]).unwrap().to_owned();
        let options = format!("--output {lab}/out --deliver {clinic} {how}");
        let places = [(lab, "out"), (clinic, "P0001")].map(|(parent, name)| {
            let script = random_folders(rng, name);
            site.sh(&format!("for it in {parent} {parent}.twin; do {script} done"));
            (format!("{parent}/{name}"), format!("{parent}.twin/{name}"), script)
        });

        println!("seed {seed}: umask {umask}, {options}");
        site.call(umask, &options);
        for (folder, twin, script) in &places {
            assert_rights(site.rights(folder), site.rights_by_hand(umask, folder, twin), script);
        }

        for (folder, ..) in &places {
            for name in site.sh(&format!("find {folder} -mindepth 1 | sort")).lines() {
                if rng.u8(..4) == 0 {
                    site.sh(&format!("{} {name}", rng.choice(CLOSINGS).unwrap()));
                }
            }
        }
        let [(output, _, script), (parcel, twin, its_script)] = &places;
        let before = site.rights(output);
        // The user clears the way, and leaves the empty folder.
        site.sh(&format!("find {parcel} -mindepth 1 -delete"));
        site.call(umask, &format!("{options} --overwrite --keep-duplicates"));
        assert_rights(site.rights(output), before, script);
        assert!(site.rights(parcel).is_subset(&site.rights(twin)), "{its_script}");
    }
}

#[test]
fn a_reused_cram_is_no_more_open_than_a_new_file_in_the_new_output() {
    if !machine::have_root() {
        return;
    }
    let site = Site::new();
    site.call("022", "--output batch");
    let before = site.rights("batch");
    site.sh("for it in release twin; do mkdir $it; chown 61001 $it; setfacl -m d:o::- $it; done");
    site.call("022", "--output release --reuse batch");
    assert_eq!(site.rights("release"), site.rights_by_hand("022", "release", "twin"));
    assert_eq!(site.rights("batch"), before);
}

#[test]
fn a_destination_whose_group_makes_no_difference_still_gets_links() {
    if !machine::have_root() {
        return;
    }
    let site = Site::new();
    site.sh("mkdir clinic; chown 61003:61005 clinic; chmod 2775 clinic");
    site.call("022", "--output out --deliver clinic");
    site.sh("[ out/samples/P0001.cram -ef clinic/P0001/P0001.cram ]");
}

#[test]
fn one_chmod_lets_colleagues_see_the_status_of_any_kind_of_job() {
    if !machine::have_root() {
        return;
    }
    let site = Site::new();
    site.call("022", "--output call");
    site.sh(&format!(
        r#"{ANALYST} ./logstep stream --input c/samples.csv --map cat --output stream
        mkdir module; cp -r {MODULE} module; chmod -R a+rX module
        echo 'import logstep
with logstep.Job("python") as job:
    job.run(range(3), map=lambda task: [(task, 1)])' >job.py
        PATH=$PWD:/usr/bin:/bin PYTHONPATH=module {ANALYST} /usr/bin/python3 job.py </dev/null"#
    ));
    for kind in ["call", "stream", "python"] {
        let status = |ids| format!("setpriv {ids} --clear-groups ./logstep status {kind}.state");
        let [colleague, stranger] =
            ["--reuid 61002 --regid 61000", "--reuid 61010 --regid 61009"].map(status);
        site.sh(&format!("! {colleague}"));
        site.sh(&format!("chmod g+rx {kind}.state; {colleague} | grep complete"));
        site.sh(&format!("! {stranger}"));
    }
    site.sh("test -s python.state/step-1/part-00000");
    assert!(!site.rights("python.state").iter().any(|line| line.contains("part-")));
}

#[test]
fn that_chmod_shows_them_no_data() {
    if !machine::have_root() {
        return;
    }
    let site = Site::new();
    site.sh(&format!(
        "echo P0002,P0002,1,bad.fq, >>c/samples.csv
        zcat c/reads/P0001/00000_R1.fq.gz | head -n -1 >c/bad.fq
        ! {ANALYST} ./logstep call --reference c/ref.fa --samples c/samples.csv --cram --keep-going --output out
        chmod g+rx out.state; grep -rq ^CRAM out.state"
    ));
    let rights = site.rights("out.state");
    let is_of_work =
        |line: &&String| ["./out", "./runs", "./scratch"].iter().any(|it| line.contains(it));
    assert!(!rights.is_empty());
    assert_eq!(rights.iter().find(is_of_work), None);
}

#[test]
fn closed_data_stays_closed_under_a_new_name() {
    if !machine::have_root() {
        return;
    }
    let site = Site::new();
    site.call("022", "--output out");
    site.sh("chmod 600 out/cohort.vcf.gz");
    site.call("022", "--output out --overwrite --shards 2");
    assert_eq!(site.sh("stat -c %a out/cohort/*.vcf.gz out/qc.tsv | xargs"), "600 600 644\n");
    site.sh("chmod 640 out/samples/P0001.cram; sed -i 's/^P0001,P0001/P0001,new/' c/samples.csv");
    site.call("022", "--output out --overwrite --shards 2");
    assert_eq!(site.sh("stat -c %a out/samples/new.cram"), "640\n");
}

#[test]
fn a_withdrawn_samples_closed_file_closes_none_of_another_job() {
    if !machine::have_root() {
        return;
    }
    let site = Site::new();
    site.call("022", "--output batch --deliver given");
    site.sh("sed -i 's/^P0001,P0001/P0001,old/' c/samples.csv");
    site.call("022", "--output out");
    site.sh("chmod 600 out/samples/old.cram; sed -i 's/^P0001,old/P0001,P0001/' c/samples.csv");
    site.call("022", "--output out --overwrite --reuse batch");
    assert_eq!(site.sh("stat -c '%a %h' given/P0001/P0001.cram"), "644 2\n");
    assert_eq!(site.sh("stat -c %a out/samples/P0001.cram"), "600\n");
    site.sh("./logstep verify out");
}

#[test]
fn closed_data_stays_closed_under_a_new_name_that_is_delivered_for_the_first_time() {
    if !machine::have_root() {
        return;
    }
    let site = Site::new();
    site.call("022", "--output out");
    site.sh("chmod 600 out/samples/P0001.cram; sed -i 's/^P0001,P0001/P0001,new/' c/samples.csv");
    site.call("022", "--output out --overwrite --deliver given");
    assert_eq!(site.sh("stat -c %a out/samples/new.cram given/new/new.cram"), "600\n600\n");
}

#[test]
fn a_private_output_does_not_close_the_files_that_it_reuses() {
    if !machine::have_root() {
        return;
    }
    let site = Site::new();
    site.call("022", "--output out --keep-duplicates");
    site.call("022", "--output batch --deliver given");
    site.sh("chmod -R go-rwx out");
    site.call("022", "--output out --overwrite --reuse given");
    site.sh("sed -i 's/^P0001,P0001/P0001,old/' c/samples.csv");
    site.call("022", "--output renamed");
    site.sh("chmod 600 renamed/samples/old.cram; sed -i 's/^P0001,old/P0001,P0001/' c/samples.csv");
    site.call("022", "--output renamed --overwrite --reuse batch --deliver more");
    assert_eq!(site.sh("stat -c %a out/samples/P0001.cram batch/samples/P0001.cram"), "600\n644\n");
}

#[test]
fn a_closed_file_stays_closed_when_its_sample_is_delivered_again_under_any_name() {
    let cases = [
        ("mv late/* reads/A", "A", &["A"][..]),
        ("sh sheet A=B B=A C", "B", &["A", "B"]),
        (SWAP, "B", &["A", "B"]),
    ];
    for ((chore, heir, outdated), how) in
        cases.into_iter().flat_map(|it| [(it, ""), (it, "--serial")])
    {
        let job = project().args(["--cram", "--overwrite", "--deliver", "dir"]);
        if heir == "A" {
            job.sh("mkdir late; mv reads/A/00002* late");
        }
        job.run(how).assert_success();
        let open = job.sh("stat -c %a dir/C/C.cram");
        job.sh(&format!("chmod 600 dir/A/A.cram; {chore}"));
        clear_the_way(&job, how, outdated);
        job.run(how).assert_success();
        let modes = job
            .sh(&format!("stat -c %a out/samples/{heir}.cram dir/{heir}/{heir}.cram dir/C/C.cram"));
        assert_eq!(modes, format!("600\n600\n{open}"), "{chore} {how}");
    }
}

#[test]
fn a_write_protected_output_is_refused_before_the_work() {
    if !machine::have_root() {
        return;
    }
    let site = Site::new();
    let run = format!(
        "{ANALYST} ./logstep stream --input c/samples.csv --map cat --output out --overwrite"
    );
    let said = site.sh(&format!("{run}; chmod -R a-w out; ! {run} 2>&1"));
    assert!(said.contains("write-protected") && !said.contains("epoch"), "{said}");
    site.sh(&format!("chmod -R u+w out; {run}"));
}

#[test]
fn a_destination_is_reused_while_a_colleague_delivers_to_it() {
    if !machine::have_root() {
        return;
    }
    let site = Site::new();
    site.call("022", "--output batch --deliver given");
    site.sh("mkdir -m 700 given/.deliver.logstep-0 given/lost+found");
    site.sh("rm -r c/reads; ./logstep pin c/samples.csv --reuse given >pinned; cat pinned >c/samples.csv");
    site.call("022", "--output out --reuse given");
    site.sh("cmp out/samples/P0001.cram given/P0001/P0001.cram");
}

#[test]
fn a_kill_between_the_two_renames_of_a_serial_run_opens_nothing() {
    let job = Job::grouping(b"line\n");
    job.finish([job.start("--serial")]);
    job.sh("chmod 710 out");
    let options = "--serial --overwrite";
    let _killed = job.start_faulty(Calls::first("rename", "*/output"), Fault::Kill, options).wait();
    job.assert_no_output();
    job.finish([job.start(options)]);
    assert_eq!(job.sh("stat -c %a out"), "710\n");
}

#[test]
fn a_renamed_samples_folder_is_closed_as_its_old_one_was() {
    for how in ["", "--serial"] {
        let job = project().args(["--cram", "--overwrite", "--deliver", "dir"]);
        job.run(how).assert_success();
        let open = job.sh("stat -c %a dir/C");
        job.sh("chmod 710 dir/A; chmod 600 dir/A/A.cram; rm -r dir/C; sh sheet D=A B C");
        job.run(how).assert_success();
        assert_eq!(
            job.sh("stat -c %a dir/D dir/D/D.cram dir/C"),
            format!("710\n600\n{open}"),
            "{how}"
        );
    }
}

#[test]
fn so_is_that_of_a_sample_that_is_renamed_once_it_is_pinned() {
    for options in ["--output out --overwrite", "--output next --reuse out --serial"] {
        let job = project();
        call(&job, "--gvcf --deliver dir --output out");
        let open = job.sh("stat -c %a dir/C");
        job.sh("chmod 710 dir/A; chmod 600 dir/A/A.g.vcf.gz; rm -r dir/C reads; sh sheet D=A B C");
        set_was(&job, "D", "A");
        pin(&job, "--reuse out");
        call(&job, &format!("--gvcf --deliver dir {options}"));
        let modes = job.sh("stat -c %a dir/D dir/D/D.g.vcf.gz dir/C");
        assert_eq!(modes, format!("710\n600\n{open}"), "{options}");
    }
}

#[test]
fn the_empty_folder_that_is_left_for_a_closed_one_closes_its_reads_after_a_swap_of_names() {
    for (is_pinned, how) in [(false, ""), (false, "--serial"), (true, ""), (true, "--serial")] {
        let job = project().args(["--gvcf", "--overwrite", "--deliver", "dir"]);
        job.run(how).assert_success();
        let open = job.sh("stat -c %a dir/C");
        job.sh("chmod 710 dir/A; sh sheet A=B B=A C");
        if is_pinned {
            job.sh("rm -r reads");
            set_was(&job, "A", "B");
            set_was(&job, "B", "A");
            pin(&job, "--reuse out");
        }
        clear_the_way(&job, how, &["A", "B"]);
        job.sh("mkdir -m 710 dir/A");
        job.run(how).assert_success();
        let modes = job.sh("stat -c %a dir/B dir/C");
        assert_eq!(modes, format!("710\n{open}"), "pinned: {is_pinned} {how}");
    }
}

/// Starts three hosts, of which only the second has a strict umask.
fn on_hosts_of_three_umasks(site: &Site, command: &str) {
    let hosts = Job::loopback_hosts(3);
    site.sh(&format!(
        "index=0; for mask in 000 027 022; do
           (umask $mask; cluster='{hosts} --host-index '$index; {command}) & all=\"$all $!\"
           index=$((index + 1))
         done; for it in $all; do wait $it; done"
    ));
}

#[test]
fn hosts_that_were_started_one_by_one_deny_what_any_of_their_umasks_does() {
    if !machine::have_root() {
        return;
    }
    let site = Site::new();
    site.sh(&format!(
        r#"mkdir module; cp -r {MODULE} module; chmod -R a+rX module
        echo 'import logstep, sys
_, _, hosts, _, port, _, index = sys.argv
with logstep.Job("python", hosts=hosts, port=port, host_index=int(index), threads=1) as job:
    job.run(range(3), map=lambda task: [(task, 1)])' >job.py"#
    ));
    on_hosts_of_three_umasks(
        &site,
        &format!(
            "PATH=/usr/bin:/bin {ANALYST} ./logstep call --reference c/ref.fa --samples c/samples.csv --gvcf --pgen --threads 1 \
             --memory 256MiB --each 'mask=umask >{{out}}/mask' --output out --deliver given $cluster"
        ),
    );
    on_hosts_of_three_umasks(
        &site,
        &format!(
            "PATH=$PWD:/usr/bin:/bin PYTHONPATH=module {ANALYST} /usr/bin/python3 job.py $cluster </dev/null"
        ),
    );
    assert_eq!(site.sh("find out given python -printf '%m\\n' | sort -u | xargs"), "640 750\n");
    assert_eq!(site.sh("cat out/samples/P0001/mask/mask"), "0027\n");
}

/// The files below `folder` that a stranger can read.
fn open_files(site: &Site, folder: &str) -> String {
    site.sh(&format!(
        "for it in $(find {folder} -type f | sort); do
           setpriv --reuid 61010 --regid 61009 --clear-groups test ! -r $it || echo $it
         done"
    ))
}

#[test]
fn genotypes_stay_closed_however_they_are_cut_and_in_a_new_format() {
    if !machine::have_root() {
        return;
    }
    let site = Site::new();
    site.call("022", "--output out --shards 2");
    site.sh("chmod go= out/cohort/00001.vcf.gz");
    site.call("022", "--output out --overwrite --shards 3 --pgen");
    let open = open_files(&site, "out");
    assert!(!open.contains("pgen") && !open.contains(".vcf.gz\n"), "{open}");
    assert!(open.contains("qc.tsv") && open.contains(".cram"), "{open}");

    let stream = "./logstep stream --input lines --map cat --reduce cat --output parts --overwrite";
    site.sh(&format!(
        "seq 200000 >lines; {ANALYST} {stream} --threads 1; chmod go= parts/part-*
        {ANALYST} {stream} --threads 4; test -e parts/part-00001"
    ));
    assert!(!open_files(&site, "parts").contains("part-0"));
}

#[test]
fn all_of_a_closed_patients_files_stay_closed_through_any_change_of_names_or_options() {
    // The first result is large enough to be linked.
    const EACH: &str = "='head -c 2M /dev/zero >{out}/large; echo {sample} >{out}/{sample}.txt'";
    let closings = ["chmod -R go= out/samples/A out/samples/A.*", "chmod go= out/samples/A"];
    let chores = [
        ("sh sheet A=B B=A C", "B", "x", ""),
        (SWAP, "B", "x", "--deliver dir"),
        ("sh sheet D=A B C", "D", "x", "--deliver dir"),
        ("true", "A", "y", "--serial --deliver dir"),
        ("sh sheet D=A B C", "D", "y", ""),
    ];
    let cases = chores.into_iter().flat_map(|it| closings.map(|closing| (it, closing)));
    for ((chore, heir, command, options), closing) in cases {
        let job = project();
        job.sh(&format!(
            "set -e; umask 022; {CALL} --output out --each x{EACH}; {closing}; {chore}
            {CALL} --output out --overwrite --gvcf --each {command}{EACH} {options}; logstep verify out"
        ));
        let open = job
            .sh("find . -name '*.state' -prune -o -type d ! -perm -o=x ! -name . -prune \
             -o -type f -perm -o=r -print | grep -e out/samples -e dir/");
        let case = format!("{closing}; {chore}; {options}:\n{open}");
        assert!(open.contains(&format!("samples/C/{command}/large")), "{case}");
        for file in [format!("{heir}/{command}/large"), format!("{heir}.g.vcf.gz")] {
            assert!(!open.contains(&format!("samples/{file}")), "{case}");
        }
        assert!(!open.contains(&format!("dir/{heir}/{command}/large")), "{case}");
    }
}

/// The files below some `folders` that have a `word` in their names, in their bytes or in what those unpack to.
fn files_with(job: &Job, word: &str, folders: &str) -> String {
    job.sh(&format!(
        r#"find {folders} -type f | while read it; do
             {{ echo $it; cat $it; gzip -dc <$it; zstd -dc <$it
                case $it in *.cram) samtools view -h -T ref.fa $it;; esac
             }} 2>/dev/null | grep -ac {word} | grep -qx 0 || echo $it
           done"#
    ))
}

#[test]
fn no_delivered_folder_names_another_patient_and_no_release_a_withdrawn_one() {
    const GONE: &str = "withdrawn-4711";
    let job = project();
    job.write(
        "options",
        r#"--cram --gvcf --cnv --pgen --shards 2 --keep-alignments --ped family
        --each 'pattern=cat arrays/{sample}.*.txt >{out}/own'
        --each 'folders=cat trays/*/{sample}.txt >{out}/own'
        --each 'search=find arrays trays -size +0 -name {sample}"*" >{out}/own'
        --each 'here=cat {sample}.*.ped >{out}/own'
        --each 'list=xargs cat <normals | wc -l >{out}/count'"#
            .replace('\n', ""),
    );
    let call = |options: &str| job.sh(&format!(r#"eval "{CALL} $(cat options) {options}""#));
    job.sh(&format!(
        "set -e; mv reads/C reads/{GONE}; sh sheet A B {GONE}; mkdir arrays
        for it in A B {GONE}; do mkdir -p trays/$it; echo 1 | tee arrays/$it.1.txt trays/$it/$it.txt $it.1.ped; done
        ls arrays/* >normals; echo {GONE} >without
        printf 'f A {GONE} B 0 0\nf {GONE} 0 0 1 0\nf B 0 0 2 0\n' >family"
    ));
    call("--output batch --deliver dir");
    assert!(files_with(&job, GONE, "batch").contains("cohort/00000.vcf.gz"));
    assert_eq!(files_with(&job, GONE, "dir/A dir/B"), "");
    job.sh("logstep pin sheet.csv --reuse batch --without without >pinned; mv pinned sheet.csv");
    call("--output release --reuse batch");
    call("--output batch --overwrite");
    assert_eq!(files_with(&job, GONE, "release batch"), "");
}

#[test]
fn a_closed_folder_that_is_moved_away_as_the_refusal_asks_comes_back_closed() {
    for (how, left, modes) in [
        ("", "true", "710 710 755\n"),
        ("--serial", "true", "710 710 755\n"),
        ("", "mkdir -m 755 dir/A", "755 755 755\n"),
    ] {
        let job = project().args(["--gvcf", "--overwrite", "--deliver", "dir"]);
        let run = |how| job.start_under(&["sh", "-c", r#"umask 022; exec "$@""#, "sh"], how).wait();
        run("").assert_success();
        job.sh("chmod 710 dir/A; sh sheet A=B B=A C");
        clear_the_way(&job, "", &["A", "B"]);
        job.sh(left);
        run(how).assert_success();
        assert_eq!(job.sh("stat -c %a dir/A dir/B dir/C | xargs"), modes, "{how} {left}");
    }
}

#[test]
fn so_does_one_that_each_has_refused() {
    for how in ["", "--serial"] {
        let job = project().args([
            "--each",
            "n=sh tool.sh >{out}/word",
            "--overwrite",
            "--deliver",
            "dir",
        ]);
        let run = |how| job.start_under(&["sh", "-c", r#"umask 022; exec "$@""#, "sh"], how).wait();
        job.sh("sh sheet A; echo echo old >tool.sh");
        run("").assert_success();
        job.sh("chmod 710 dir/A; echo echo new >tool.sh");
        run(how).assert_refused(&["Move that folder away"]);
        job.sh("mv dir/A superseded");
        run(how).assert_success();
        assert_eq!(job.sh("stat -c %a dir/A"), "710\n", "{how}");
    }
}
