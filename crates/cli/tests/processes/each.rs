//! `call --each`: a user's command runs once on each sample's CRAM file, and its results appear whole.

use crate::{
    harness::{Host, Job, Signal, machine, wait_until},
    last_copy::{CALL, call, project},
};

/// Notes its run, and leaves what only the right file with a sound index gives.
const COUNT: &str = "n=echo {sample} >>ran; mkdir {out}/in; samtools idxstats {cram} >{out}/in/qc.tsv
    samtools view -T {reference} {cram} chr1:5000-9000 >{out}/reads.sam; zcat {cram}.crai >{out}/index";

/// No two of its runs give the same.
const CHANCE: &str = "n=echo {sample} >>ran; sh tool.sh >{out}/word; date +%N >{out}/time";

fn with_command(command: &str) -> Job {
    let job = project().args(["--each", command, "--host-path", "ran", "--host-path", "go"]);
    job.write("tool.sh", "echo old");
    job
}

/// The samples on which it has run since this was last asked.
fn runs(job: &Job) -> String {
    job.sh("touch ran; sort ran | xargs; rm ran").trim().to_owned()
}

#[track_caller]
fn assert_has_counts(job: &Job, samples: &str) {
    job.sh(&format!(
        "set -e; logstep verify out; cd out/samples; for it in {samples}; do
            samtools idxstats $it.cram | cmp - $it/n/in/qc.tsv; zcat $it.cram.crai | cmp - $it/n/index
            samtools view -T ../../ref.fa $it.cram chr1:5000-9000 | cmp - $it/n/reads.sam; test -s $it/n/reads.sam
        done"
    ));
}

#[test]
fn results_are_in_the_output_and_in_delivered_folders_with_the_serial_runs_bytes() {
    let job = with_command(COUNT).args(["--deliver", "done"]);
    job.sh("rm ref.fa.fai");
    for host in job.start_hosts(&[2, 1], "") {
        host.wait().assert_success();
    }
    assert_eq!(runs(&job), "A B C");
    job.write("each", COUNT);
    call(&job, r#"--each "$(cat each)" --host-path ran --output serial --deliver alone --serial"#);
    job.sh("set -e; test ! -e ref.fa.fai; diff -r out/samples serial/samples
        for it in A B C; do diff -r out/samples/$it/n done/$it/n; diff -r done/$it/n alone/$it/n; logstep verify done/$it; done");
    assert_has_counts(&job, "A B C");
    job.run("").assert_success();
    job.sh("cp -r out copy; echo >>copy/samples/B/n/index; ! logstep verify copy");
}

#[test]
fn a_cram_file_of_several_waves_is_given_whole() {
    let job = with_command(COUNT);
    job.sh("rm -r reads ref.*; logstep simulate --output . --patients 1 --genome-size 2M --depth 60; logstep index ref.fa; sh sheet A=P0001");
    job.run("--memory 16MiB").assert_success();
    assert!(job.reported("phases") > 4.0, "the sample took one wave");
    assert_has_counts(&job, "A");
}

#[test]
fn adding_a_sample_runs_one_command() {
    let job = with_command(CHANCE);
    job.sh("sh sheet A B");
    job.run("--deliver done").assert_success();
    job.sh("rm ran; sh sheet A B C; mv out first; rm -r out.state");
    for options in ["--reuse first", "--reuse done --serial"] {
        job.run(options).assert_success();
        assert_eq!(runs(&job), "C", "{options}");
        job.sh("set -e; diff -r first/samples/A out/samples/A; logstep verify out; rm -rf out out.state");
    }
    job.sh("sh sheet A B; rm first/samples/B/n/time; cp first/samples.csv sheet.csv");
    job.run("--reuse first").assert_success();
    assert_eq!(runs(&job), "B");
    job.sh("sh sheet C A B");
    job.run("--overwrite").assert_success();
    assert_eq!(runs(&job), "C");
    job.run("--overwrite --each other=true").assert_success();
    assert_eq!(runs(&job), "");
    job.sh("diff -r first/samples/A out/samples/A && ! ls -d out.replaced-*");
}

#[test]
fn a_failure_costs_only_its_sample() {
    let job = with_command(&format!(
        "{CHANCE}; [ ! -e go/fail-{{sample}} ] || {{ echo broken >&2; exit 3; }}"
    ));
    job.sh("mkdir go; touch go/fail-B");
    job.run("--keep-going --deliver done").assert_refused(&["--each n on sample B", "broken"]);
    assert_eq!(job.sh("ls done | xargs; grep -v B ran | sort | xargs"), "A C\nA C\n");
    job.assert_no_output();
    job.sh("rm go/fail-B ran; mv done/C taken; sh sheet C B A");
    job.run("--keep-going --deliver done").assert_success();
    assert_eq!(runs(&job), "B");
    job.sh("diff -r taken/n out/samples/C/n && diff -r done/A/n out/samples/A/n");
}

#[test]
fn so_does_a_command_that_hangs() {
    let job = with_command("n=[ {sample} != B ] || sleep 1000");
    job.sh("sh sheet A B");
    let exit = job.run("--keep-going --deliver done --task-timeout 3s");
    exit.assert_refused(&["--each n on sample B", "--task-timeout"]);
    assert_eq!(job.sh("ls done"), "A\n");
}

#[test]
fn an_edited_script_has_every_command_run_again_and_nothing_aligned() {
    let job = with_command(&format!("{CHANCE}; [ ! -e go/fail-{{sample}} ]"));
    job.sh("mkdir go; touch go/fail-C");
    job.run("--keep-going").assert_refused(&["sample C"]);
    job.sh("rm go/fail-C ran; echo echo new >tool.sh; mv reads archive");
    job.run("").assert_success();
    assert_eq!(runs(&job), "A B C");
    assert_eq!(job.sh("cat out/samples/*/n/word | xargs"), "new new new\n");
    job.sh("mv archive reads; echo echo newer >tool.sh");
    job.run("").assert_refused(&["tool.sh"]);
    job.run("--overwrite").assert_success();
    assert_eq!(job.sh("cat out/samples/*/n/word | xargs"), "newer newer newer\n");
}

#[test]
fn a_kill_leaves_no_half_and_costs_no_command_that_has_ended() {
    let wait = "until [ {sample} != C ] || [ -e go ]; do sleep 0.1; done";
    for signal in [Signal::KILL, Signal::INT] {
        let job =
            with_command(&format!("{CHANCE}; echo 1 >>{{out}}/two; {wait}; echo 2 >>{{out}}/two"));
        let host = job.start("");
        wait_until("the third command waits", || job.sh("cat ran || true").contains('C'));
        host.signal_all(signal);
        assert!(!host.wait().status.success());
        job.assert_no_output();
        let begun = runs(&job);
        job.sh("touch go");
        job.run("").assert_success();
        assert_eq!(runs(&job).len() + begun.len(), "A B CC".len(), "{begun}");
        assert_eq!(job.sh("cat out/samples/*/n/two | xargs"), "1 2 1 2 1 2\n");
    }
}

#[test]
fn a_lost_host_costs_only_its_own_commands() {
    let job = with_command(
        "n=echo {sample} >>ran; until [ -e go ]; do sleep 0.1; done; echo >{out}/done",
    );
    job.sh("sh sheet A B");
    let mut hosts = job.start_hosts(&[1, 1], "");
    wait_until("each host runs one", || job.sh("cat ran || true").lines().count() == 2);
    let leads = |it: &Host| it.stderr().contains("saved phase");
    wait_until("the leader has spoken", || hosts.iter().any(leads));
    let lost = hosts.iter().position(|it| !leads(it)).unwrap();
    hosts.remove(lost).kill();
    wait_until("it is missed", || job.count("live_nodes") == 1);
    job.sh("touch go");
    hosts.remove(0).wait().assert_success();
    assert_eq!(runs(&job).split(' ').count(), 3);
    job.sh("logstep verify out && ls out/samples/A/n/done out/samples/B/n/done");
}

#[test]
fn no_output_has_the_results_of_two_programs_of_one_name() {
    let job = with_command("n=tool >{out}/word; [ ! -e go/fail-{sample} ]");
    job.sh("for it in old new; do mkdir $it; echo echo $it >$it/tool; chmod +x $it/tool; done; mkdir go; touch go/fail-C");
    let start = |folder, options: &str| {
        job.start_under(&["sh", "-c", r#"PATH=$PWD/$0:$PATH exec "$@""#, folder], options)
    };
    start("old", "--keep-going").wait().assert_refused(&["sample C"]);
    job.sh("rm go/fail-C");
    start("new", "").wait().assert_success();
    assert_eq!(job.sh("cat out/samples/*/n/word | xargs; rm -r out out.state"), "new new new\n");

    let list = Job::loopback_hosts(3);
    let hosts = ["new", "new", "old"].into_iter().enumerate();
    let hosts =
        Vec::from_iter(hosts.map(|(at, it)| start(it, &format!("{list} --host-index {at}"))));
    let exits = Vec::from_iter(hosts.into_iter().map(Host::wait));
    assert!(exits.iter().any(|it| it.status.success()), "{}", exits[0].stderr);
    assert_eq!(job.sh("cat out/samples/*/n/word | uniq -c | awk '{ print $1 }'"), "3\n");
}

#[test]
fn a_command_may_change_only_its_own_folders() {
    for (script, words) in [
        ("echo x >log; true", "may not change log"),
        ("echo x >>{cram}", "may not change"),
        ("false | cat", "sample A"),
        ("ln -s {cram} {out}/link", "neither a file nor a link"),
        ("no-such-program", "not found"),
    ] {
        let job = with_command(&format!("n={script}"));
        job.sh("sh sheet A");
        job.run("").assert_refused(&["--each n on sample A", words]);
        job.sh("test ! -e log");
    }
}

#[test]
fn names_stay_text() {
    let job = with_command(
        r#"n=printf '%s|' {sample} "{sample}" '{sample}' {sex} {a,b} >{out}/said; ls {cram}"#,
    );
    let name = "a b'$(touch go);*";
    job.write(
        "sheet.csv",
        format!("patient,sex,sample,lane,fastq_1,fastq_2\np,XY,{name},1,reads/A/00000_R1.fq.gz,\n"),
    );
    job.run("").assert_success();
    assert_eq!(
        job.sh("test ! -e go && cat out/samples/*/n/said"),
        format!("{name}|{name}|{name}|XY|a|b|")
    );
}

#[test]
fn a_sample_whose_folder_would_be_anothers_file_is_refused_before_any_work() {
    let job = with_command(CHANCE);
    for name in ["A.cram", "A.cram.crai", ".."] {
        job.sh(&format!("sh sheet A {name}=B"));
        job.run("").assert_refused(&[name, "rename it in the sheet"]);
        assert_eq!(runs(&job), "");
    }
}

#[test]
fn a_here_document_is_filled_in_unless_its_end_is_quoted() {
    let script =
        |end| format!("n=cat <<{end} >{{out}}/said\nit's {{sample}}\nE\necho {{sample}} >>ran");
    with_command(&script("'E'")).run("").assert_refused(&["--each n", "line 2", "LOGSTEP_SAMPLE"]);
    let job = with_command(&script("E"));
    job.sh("sh sheet A");
    job.run("").assert_success();
    assert_eq!(job.sh("cat out/samples/A/n/said ran"), "it's A\nA\n");
}

#[test]
fn a_command_gets_the_version_of_cram_that_is_asked_for() {
    let job = with_command("n=head -c 6 {cram} >{out}/start");
    job.sh("sh sheet A");
    job.run("--cram-version 3.1").assert_success();
    assert_eq!(job.sh("cat out/samples/A/n/start"), "CRAM\x03\x01");
}

#[test]
fn commands_take_turns_by_the_cores_and_the_memory_that_they_need() {
    let alone = "n=mkdir go; cat {cram} >/dev/null; sleep 0.2; rmdir go";
    for needs in ["--each-cores n=2", "--each-memory n=20MiB"] {
        let job = project();
        job.write("each", format!("{alone} && echo >>ran"));
        let options = r#"--each "$(cat each) || exit" --host-path go --host-path ran --output out"#;
        let call = CALL.replace("--threads 1", "--threads 3 --memory 128MiB");
        job.sh(&format!("{call} {options} {needs}"));
        assert_eq!(job.sh("wc -l <ran; logstep logs out.state | grep -c mkdir || true"), "3\n0\n");
    }
    let job = with_command("n=true");
    job.run("--each-memory n=1GiB --memory 1GiB").assert_refused(&["--memory 4096MiB"]);
    job.run("--each-cores m=2").assert_refused(&["names no command"]);
    job.run("--each n=false").assert_refused(&["two commands named n"]);
}

#[test]
fn a_command_is_held_to_its_memory_and_its_libraries_to_its_cores() {
    let job = with_command("n=nproc >{out}/cores; python3 -B hold.py").args(["--host-path", "go"]);
    // Its forks share all that it holds, and so does each program until it starts.
    let hold = "import os, time
held = b'x' * (100 << 20)
os.fork(), os.fork(), [os.system(':') for _ in range(200)], time.sleep(1)
while not os.path.exists('go'): time.sleep(0.1)";
    job.write("hold.py", hold);
    job.sh("sh sheet A");
    let refusal = ["--each n on sample A", "it holds", "--each-memory"];
    job.run("--memory 1GiB --each-memory n=50MiB").assert_refused(&refusal);
    job.write("go", "");
    job.run("--memory 1GiB --each-memory n=200MiB").assert_success();
    assert_eq!(job.sh("cat out/samples/A/n/cores"), "1\n");
}

#[test]
fn so_is_what_outlives_its_shell() {
    for start in ["python3 -B hold.py &", "(python3 -B hold.py &); sleep 600"] {
        let job = with_command(&format!("n={start}"));
        job.write("hold.py", "held = b'x' * (100 << 20)\nwhile True: pass");
        job.sh("sh sheet A");
        job.run("--memory 1GiB --each-memory n=50MiB").assert_refused(&["it holds"]);
    }
}

#[test]
fn and_so_are_its_temporary_files_if_they_lie_in_memory() {
    let job = with_command("n=head -c 9M /dev/zero >$TMPDIR/f; sleep 600");
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    job.sh("sh sheet A");
    let variable = format!("TMPDIR={}", folder.path().display());
    let host = job.start_under(&["env", &variable], "--memory 1GiB --each-memory n=8MiB");
    host.wait().assert_refused(&["it holds", "$TMPDIR"]);
}

/// See `journal/bugs/open/one-sick-host-fails-each.md`.
#[test]
#[should_panic(expected = "a sample is blamed for its host")]
fn a_command_that_crashes_on_one_host_alone_is_run_on_another() {
    let job = with_command("n=[ $HOSTNAME != sick ] || kill -ILL $$; echo >{out}/n");
    let hosts = Job::loopback_hosts(2);
    let hosts = [(0, "sound"), (1, "sick")].map(|(index, name)| {
        let options = format!("{hosts} --host-index {index} --nodes 1");
        job.start_under(&["env", &format!("HOSTNAME={name}")], &options)
    });
    let [sound, _] = hosts.map(Host::wait);
    assert!(
        !sound.stderr.contains("--each n on sample") || sound.status.success(),
        "a sample is blamed for its host"
    );
    sound.assert_success();
}

#[test]
fn a_closed_folder_on_the_path_is_passed_over() {
    let job = with_command("n=echo word | cat >{out}/word");
    job.sh("sh sheet A; mkdir -m 0 closed");
    // Root enters anything, unless it gives up the right.
    let mortal = ["setpriv", "--bounding-set", "-dac_override,-dac_read_search"];
    let mut wrapper = vec!["sh", "-c", r#"PATH=$PWD/closed/bin:$PATH exec "$@""#, "sh"];
    wrapper.extend(mortal.iter().filter(|_| rustix::process::geteuid().is_root()));
    job.start_under(&wrapper, "").wait().assert_success();
    assert_eq!(job.sh("cat out/samples/A/n/word"), "word\n");
}

const FREEBAYES: &str = "fb=freebayes -f {reference} --gvcf {cram} | bgzip >{out}/{sample}.g.vcf.gz; echo {sample} >>ran";

#[test]
fn the_cohort_of_a_commands_gvcfs_is_that_of_a_sheet_of_them() {
    let job = with_command(FREEBAYES).args(["--gvcf-from", "fb"]);
    job.sh("sh sheet A B");
    job.run("--serial").assert_success();
    job.sh("mv out first; rm ran; sh sheet A B C");
    for host in job.start_hosts(&[1, 2], "--reuse first") {
        host.wait().assert_success();
    }
    assert_eq!(runs(&job), "C");
    call(&job, "--output own --reuse out");
    call(&job, "--output fresh --serial");
    job.sh("(echo patient,sample,gvcf; for it in A B C; do echo $it,$it,out/samples/$it/fb/$it.g.vcf.gz; done) >sheet.csv");
    call(&job, "--output joined --serial");
    job.sh("set -e; cmp out/cohort.vcf.gz joined/cohort.vcf.gz; cmp own/cohort.vcf.gz fresh/cohort.vcf.gz
        bcftools view -h out/cohort.vcf.gz | grep -qi freebayes; bcftools view -H out/cohort.vcf.gz | grep -q 0/1");
}

#[test]
fn a_command_without_one_sound_gvcf_fails_its_sample() {
    let plain =
        "bcftools mpileup -f {reference} {cram} | bcftools call -mv -Oz -o {out}/calls.vcf.gz";
    for (script, words) in [
        ("true", "no gVCF"),
        ("touch {out}/a.g.vcf {out}/b.gvcf.gz", "both a.g.vcf and b.gvcf.gz"),
        (plain, "no reference blocks"),
    ] {
        let job = with_command(&format!("n={script}"));
        job.sh("sh sheet A");
        job.run("--gvcf-from n").assert_refused(&["--each n on sample A", words]);
    }
}

#[test]
fn a_command_whose_gvcf_was_cut_is_run_again() {
    let job = with_command(
        "fb=freebayes -f {reference} --gvcf {cram} >{out}/a.g.vcf; echo {sample} >>ran
        [ -e go ] || truncate -s -9 {out}/a.g.vcf; touch go",
    );
    job.sh("sh sheet A");
    job.run("--gvcf-from fb").assert_success();
    assert_eq!(runs(&job), "A A");
    // Nothing reads it in the first of these jobs.
    job.sh("rm -r go out out.state");
    job.run("").assert_success();
    job.run("--gvcf-from fb --overwrite").assert_success();
    assert_eq!(runs(&job), "A A");
}

/// Corrects `tool.sh`, and expects `--overwrite` to run it once on each of A and B.
#[track_caller]
fn assert_takes_a_correction(job: &Job, start: &dyn Fn() -> Host) {
    job.sh("rm ran; echo echo new >tool.sh");
    start().wait().assert_success();
    assert_eq!(runs(job), "A B");
    start().wait().assert_success();
    assert_eq!(runs(job), "");
}

#[test]
fn overwrite_takes_a_corrected_tool_however_the_old_results_have_come() {
    let cases = [
        (&["--unwatched", "--overwrite --reuse out"][..], "--overwrite"),
        (&["--unwatched"], "--overwrite --unwatched"),
        (&["--serial --deliver batch", "--reuse batch"], "--overwrite"),
    ];
    for (before, options) in cases {
        let job = with_command(CHANCE);
        job.sh("sh sheet A B");
        for options in before {
            job.run(options).assert_success();
            job.sh("[ -e out.state ] || rm -r out");
        }
        assert_takes_a_correction(&job, &|| job.start(options));
        assert_eq!(job.sh("cat out/samples/*/n/word | xargs"), "new new\n", "{before:?}");
    }
}

#[test]
fn so_it_does_in_a_copy_of_the_project_whose_command_names_the_original_tool() {
    let job = project();
    let each =
        format!("--each 'n=sh {} >{{out}}/word' --output out", job.path("tool.sh").display());
    job.sh(&format!(
        "set -e; sh sheet A; echo echo old >tool.sh; {CALL} {each}
        mkdir copy; cp -a out* ref.* reads sheet.csv tool.sh copy; echo echo new >tool.sh
        cd copy; {CALL} {each} --overwrite; grep -x new out/samples/A/n/word"
    ));
}

#[test]
fn and_a_program_of_the_systems() {
    if !machine::have_root() {
        return;
    }
    let job = with_command("n=echo {sample} >>ran; /usr/bin/factor >{out}/word");
    job.sh("sh sheet A B; chmod +x tool.sh");
    let mount = r#"mount --bind tool.sh /usr/bin/factor && exec "$@""#;
    let start = || job.start_under(&["unshare", "--mount", "sh", "-c", mount, "sh"], "--overwrite");
    start().wait().assert_success();
    assert_takes_a_correction(&job, &start);
}

#[test]
fn a_new_match_of_a_pattern_in_the_working_folder_has_the_command_run_again() {
    let job =
        with_command("n=echo {sample} >>ran; cat *.bed >{out}/all; [ ! -e go/fail-{sample} ]");
    job.sh("sh sheet A B; echo 1 >one.bed; mkdir go; touch go/fail-B");
    job.run("--keep-going").assert_refused(&["sample B"]);
    job.sh("rm go/fail-B; echo 2 >two.bed");
    job.run("").assert_success();
    assert_eq!(job.sh("cat out/samples/*/n/all | xargs; rm ran"), "1 2 1 2\n");
    job.sh("touch slurm-7.out");
    job.run("--overwrite").assert_success();
    assert_eq!(runs(&job), "");
    job.sh("rm one.bed");
    job.run("--overwrite").assert_success();
    assert_eq!(job.sh("cat out/samples/*/n/all | xargs"), "2 2\n");
}

#[test]
fn a_file_that_a_pattern_has_found_is_still_compared_once_the_user_vouches_for_its_folder() {
    let job = with_command("n=echo {sample} >>ran; cat arrays/{sample}.*.txt >{out}/word");
    job.sh("sh sheet A B; mkdir arrays; echo old | tee arrays/A.1.txt arrays/B.1.txt");
    job.run("").assert_success();
    job.sh("rm ran; sh sheet A B C; echo new >arrays/C.1.txt");
    job.run("--overwrite --assume-unchanged arrays/C.1.txt").assert_success();
    assert_eq!(runs(&job), "C");
    job.sh("echo new >arrays/A.1.txt; mv arrays/B.1.txt arrays/B.2.txt");
    job.run("--overwrite --assume-unchanged arrays").assert_success();
    assert_eq!(runs(&job), "A B");
}

#[test]
fn a_new_file_in_a_listed_tmp_has_the_command_run_again_and_a_purge_does_not() {
    if !machine::have_root() {
        return;
    }
    let job = with_command(
        "n=echo {sample} >>ran; find /var/tmp -name '*.txt' -size +0 | sort | xargs cat >{out}/all",
    );
    let mount = r#"mount --bind staged /var/tmp && exec "$@""#;
    let run = || {
        let host = job.start_under(&["unshare", "--mount", "sh", "-c", mount, "sh"], "--overwrite");
        host.wait().assert_success();
        runs(&job)
    };
    job.sh("sh sheet A; mkdir staged; echo 1 >staged/first.txt; touch staged/zed-4711.txt");
    assert_eq!(run(), "A");
    job.sh("! grep -r zed-4711 out && sh sheet A B && echo 2 >staged/second.txt");
    assert_eq!(run(), "A B");
    job.sh("rm staged/*");
    assert_eq!(run(), "");
    assert_eq!(job.sh("cat out/samples/*/n/all | xargs"), "1 2 1 2\n");
}

#[test]
fn nor_does_such_a_file_have_overwrite_align_an_unfinished_jobs_samples_again() {
    if !machine::have_root() {
        return;
    }
    let job = with_command(
        "n=echo {sample} >>ran; find /var/tmp -name '*.txt' | sort | xargs cat >{out}/all; test {sample} = A -o -e go",
    );
    let mount = r#"mount --bind staged /var/tmp && exec "$@""#;
    let wrapper = ["unshare", "--mount", "sh", "-c", mount, "sh"];
    let run = || job.start_under(&wrapper, "--overwrite --keep-going").wait();
    job.sh("sh sheet A B; mkdir staged; echo 1 >staged/first.txt");
    run().assert_refused(&["sample B"]);
    job.sh("touch go; echo 2 >staged/second.txt");
    let exit = run();
    exit.assert_success();
    assert!(!exit.stderr.contains("discards"), "{}", exit.stderr);
    assert_eq!(job.sh("cat out/samples/*/n/all | xargs"), "1 2 1 2\n");
}

#[test]
fn so_does_the_loss_of_only_some_of_the_files_that_it_has_read_there() {
    if !machine::have_root() {
        return;
    }
    let job = with_command("n=echo {sample} >>ran; cat /var/tmp/*.txt >{out}/all");
    let mount = r#"mount --bind staged /var/tmp && exec "$@""#;
    let run = |options| {
        let host = job.start_under(&["unshare", "--mount", "sh", "-c", mount, "sh"], options);
        host.wait().assert_success();
        runs(&job)
    };
    job.sh("sh sheet A; mkdir staged; for it in 1 2; do echo $it >staged/$it.txt; done");
    assert_eq!(run(""), "A");
    job.sh("rm staged/2.txt; sh sheet A B");
    assert_eq!(run("--overwrite"), "A B");
    assert_eq!(job.sh("cat out/samples/*/n/all | xargs"), "1 1\n");
}

#[test]
fn an_unchanged_overwrite_needs_no_folder_that_the_finished_job_has_reused() {
    let job = with_command(CHANCE);
    job.sh("sh sheet A B");
    job.run("").assert_success();
    job.sh("mv out batch; rm -r out.state ran; cp batch/samples.csv sheet.csv");
    for chore in ["true", "rm -r batch", "true"] {
        job.sh(chore);
        job.run("--reuse batch --overwrite").assert_success();
        assert_eq!(runs(&job), "");
    }
    job.sh("sh sheet A B C");
    job.run("--reuse batch --overwrite").assert_refused(&["--reuse batch"]);
}

#[test]
fn a_tool_that_it_names_is_found_again_in_a_folder_that_cannot_be_listed() {
    if !machine::have_root() {
        return;
    }
    let job = with_command("n=echo {sample} >>ran; sh apps/tool-1.2/run >{out}/word");
    job.sh(
        "sh sheet 1=A 2=B; mkdir -p apps/tool-1.2; cp tool.sh apps/tool-1.2/run; chmod 111 apps",
    );
    let bound_by_modes = ["setpriv", "--bounding-set", "-dac_override,-dac_read_search"];
    for expected in ["1 2", ""] {
        job.start_under(&bound_by_modes, "--overwrite --deliver done").wait().assert_success();
        assert_eq!(runs(&job), expected);
    }
}
