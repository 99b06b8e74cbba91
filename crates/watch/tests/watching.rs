//! Real processes under watch.

#![cfg(target_arch = "x86_64")]
#![allow(clippy::unwrap_used)]

use std::{
    fs,
    io::{self, BufRead, BufReader, PipeReader, PipeWriter, Write},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::{Arc, Mutex},
    time::Duration,
};

use logstep_api::{Change, Use, Version};
use logstep_watch::{
    Fate, Fault, Folders, Gate, Mark, RELEASE, Role, Rules, SHELL, STATUSES, Watcher,
};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

const PATIENCE: Duration = Duration::from_secs(120);

/// A bash in a folder of its own, which is all that counts as shared.
struct Shell {
    folder: TempDir,
    watcher: Watcher,
    input: PipeWriter,
    output: BufReader<PipeReader>,
}

impl Shell {
    fn start(setup: &str, script: &str) -> Self {
        Self::with(setup, script, None, Stdio::inherit())
    }

    fn with(setup: &str, script: &str, gate: Option<Gate>, errors: Stdio) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let bash = |text: &str| {
            let mut bash = Command::new("bash");
            bash.args(["--norc", "-c", text]).current_dir(&folder);
            bash.env_clear().env("PATH", "/usr/bin:/bin");
            bash
        };
        assert!(bash(setup).status().unwrap().success());
        let trap = format!(
            r#"[[ -e {SHELL} ]]; set -E; trap '[[ -e "{STATUSES}$? ${{#PIPESTATUS[@]}} " ]]' ERR; "#
        );
        let ((their_input, mut input), (output, their_output)) =
            (io::pipe().unwrap(), io::pipe().unwrap());
        let mut command = bash(&format!("read; {trap}{script}"));
        #[allow(clippy::zombie_processes, reason = "the watcher reaps it")]
        let child = command.stdin(their_input).stdout(their_output).stderr(errors).spawn().unwrap();
        drop(command);
        let rules = Rules { gate, ..Rules::new(shared(folder.path())) };
        let watcher = Watcher::attach(child.id(), rules).unwrap();
        input.write_all(b"\n").unwrap();
        Self { folder, watcher, input, output: BufReader::new(output) }
    }

    fn line(&mut self) -> String {
        let mut line = String::new();
        self.output.read_line(&mut line).unwrap();
        line.trim_end().to_owned()
    }

    fn go_on(&mut self) {
        self.input.write_all(b"\n").unwrap();
    }

    fn counts(&self) -> bool {
        io::copy(&mut self.output.get_ref(), &mut io::sink()).unwrap();
        self.watcher.await_end(PATIENCE);
        self.watcher.status().unwrap().success() && self.watcher.fault().is_none()
    }

    /// Each use within its folder, in words.
    fn uses(&self) -> Vec<String> {
        let describe = |Use { path, version }: Use| {
            let name = path.strip_prefix(&self.folder).ok()?.display();
            Some(match version {
                Version::File { receipt, is_read: true } => {
                    format!("read {name} {}", receipt.sum?.bytes)
                }
                Version::File { .. } => format!("saw {name}"),
                Version::Listing(names) => format!("listed {name} {names:?}"),
                Version::Folder => return None,
                version => format!("{name}: {version}"),
            })
        };
        let mut uses =
            Vec::from_iter(self.watcher.take().unwrap().into_iter().filter_map(describe));
        uses.sort();
        uses
    }
}

fn shared(folder: &Path) -> Folders {
    Folders::new(&[]).unwrap().sharing(folder)
}

fn uses_of(setup: &str, script: &str) -> Vec<String> {
    let shell = Shell::start(setup, script);
    assert!(shell.counts(), "{:?}", shell.watcher.fault());
    shell.uses()
}

#[test]
fn reads_looks_listings_links_and_absences_are_seen_at_any_depth() {
    let setup = "echo 1 >t1; echo 22 >t2; echo never >t3; mkdir d; touch d/a; ln -s d current";
    let script = "env -i sh -c 'cat t$((0+1))'; test -s t2; cat none 2>&-; cd current; echo *";
    assert_eq!(
        uses_of(setup, script),
        ["current: a link to d", "listed d {\"a\": File}", "none: absent", "read t1 2", "saw t2"]
    );
}

#[test]
fn a_link_in_a_temporary_folder_is_followed_to_what_is_shared() {
    let script = "t=$(mktemp -d); ln -s $PWD/db $t/db; cat $t/db; echo >$t/own; rm -r $t";
    assert_eq!(uses_of("echo 1 >db", script), ["read db 2"]);
}

#[test]
fn a_file_that_changes_as_it_is_used_comes_in_both_versions() {
    let mut shell = Shell::start("echo 1 >t", "cat t; read");
    assert_eq!(shell.line(), "1");
    fs::write(shell.folder.path().join("t"), "22\n").unwrap();
    shell.go_on();
    assert!(shell.counts());
    assert_eq!(shell.uses(), ["read t 2", "read t 3"]);
}

#[test]
fn a_file_that_stays_open_is_in_the_next_record_too() {
    let mut shell = Shell::start("echo 1 >t; echo 1 >u", "exec 3<t; read <u; echo; read");
    shell.line();
    assert_eq!(shell.uses(), ["read t 2", "read u 2"]);
    fs::write(shell.folder.path().join("t"), "22\n").unwrap();
    assert_eq!(shell.uses(), ["read t 2", "read t 3"]);
}

#[test]
fn changes_pass_the_gate_first_and_are_no_uses() {
    let asked = Arc::new(Mutex::new(Vec::new()));
    let theirs = Arc::clone(&asked);
    let gate = move |path: &Path, change| {
        let name = PathBuf::from(path.file_name().unwrap());
        theirs.lock().unwrap().push((name.display().to_string(), change));
        if name == Path::new("kept") { Err(rustix::io::Errno::ROFS.into()) } else { Ok(()) }
    };
    let script = "mkdir -p old new; echo a >>log; echo b >new/f; cat new/f >/dev/null; mv new moved; \
                  read <>db; : <>idle; rm -f none; echo 2>&1 >kept; cat kept";
    let mut shell = Shell::with(
        "mkdir old; echo 1 | tee db idle >kept",
        script,
        Some(Box::new(gate)),
        Stdio::inherit(),
    );
    assert!(shell.line().ends_with("kept: Read-only file system"));
    assert_eq!(shell.line(), "1");
    assert!(shell.counts());
    assert_eq!(shell.uses(), ["none: absent", "read db 2", "read idle 2", "read kept 2"]);
    use Change::*;
    let expected = [
        ("new", Append),
        ("log", Append),
        ("f", Write),
        ("new", Remove),
        ("moved", Write),
        ("db", Update),
        ("idle", Update),
        ("kept", Write),
    ];
    assert_eq!(*asked.lock().unwrap(), expected.map(|(name, change)| (name.to_owned(), change)));
}

#[test]
fn a_failed_stage_or_a_crash_is_a_fault_wherever_it_is() {
    for script in [
        "false | cat",
        "echo | false; true",
        "echo $(false | cat)",
        "echo $(echo | false)",
        "false | cat & wait",
        "false | cat &",
        "(exec >&-; sleep .3; false) | (cat; exec >&-; sleep .6) &",
        "cat <(exec >&-; sleep .1; false)",
        "echo | tee >(cat >/dev/null; exit 1) | cat",
        "if false | cat; then :; fi",
        "(exit 141) | cat",
        "f() { e=eval; command $e 'false | cat'; }; f; true",
        "sh -c 'kill -SEGV $$' || true",
        "sh -c 'sh -c \"kill -9 \\$\\$\" | cat'",
        "sh -c 'kill $$'; true",
    ] {
        assert!(!Shell::start("", script).counts(), "{script}");
    }
}

#[test]
fn only_the_pipe_that_was_written_to_excuses_sigpipe_and_only_if_it_is_the_tasks_own() {
    let client = "perl -MSocket -e 'socketpair A, B, AF_UNIX, SOCK_STREAM, 0; close B;";
    for script in [
        format!("{client} syswrite A, 1'; true"),
        format!("exec 7>&2 2>&1; {client} syswrite A, 1' | cat"),
        format!("{client} pipe R, W; close R; send A, 1, 0'; true"),
        format!(
            "{client} $SIG{{PIPE}} = sub {{ $SIG{{PIPE}} = DEFAULT; kill PIPE, $$ }}; syswrite A, 1'; true"
        ),
        "env echo warning >&2; true".to_owned(),
    ] {
        let (_, unread) = io::pipe().unwrap();
        // Another test's fork may hold the other end for a moment.
        while (&unread).write(b".").is_ok() {}
        let shell = Shell::with("", &script, None, unread.into());
        assert!(!shell.counts(), "{script}");
    }
}

#[test]
fn what_bash_lets_pass_on_purpose_counts() {
    let tested = Mark { role: Role::LastStage, fate: Fate::Tested, is_returned: false };
    for script in [
        "yes | head -1",
        "{ yes | cat; } | head -1",
        "(trap '' PIPE; yes 2>&-) | head -1",
        "head -1 <(yes)",
        "timeout 100 yes | head -1",
        "seq 300000 | sort | head -1",
        "mkfifo p; head -1 p & yes >p; wait",
        "if yes | grep -q y; then :; else exit 1; fi",
        "false; n=$(false); true",
        "echo | grep z || true",
        "{ false >&3 || true; } 3>&1 | cat",
        &format!("{{ exec 10>&1; }} | false {tested} || true"),
        "false > >(cat) || true",
        "timeout -s KILL .1 sleep 50 || true",
        "timeout .1 sleep 50 || true",
        "sleep 50 & kill -9 $!; wait",
        "coproc cat; echo 1",
    ] {
        let shell = Shell::start("", script);
        assert!(shell.counts(), "{script}: {:?}", shell.watcher.fault());
    }
}

#[test]
fn a_signal_from_outside_is_a_fault_even_if_it_is_caught() {
    for signal in [Signal::TERM, Signal::KILL] {
        let victim = "sh -c 'trap \"exit 0\" TERM; echo $$; while :; do sleep .01; done' || true";
        let mut shell = Shell::start("", victim);
        kill_process(Pid::from_raw(shell.line().parse().unwrap()).unwrap(), signal).unwrap();
        assert!(shell.watcher.wait(PATIENCE).unwrap().success());
        assert!(matches!(shell.watcher.fault(), Some(Fault::Signalled { .. })));
    }
}

#[test]
fn a_pause_is_no_fault_and_nor_is_a_signal_that_is_ignored() {
    let mut shell = Shell::start("", "trap '' HUP; echo $$; read");
    let pid = Pid::from_raw(shell.line().parse().unwrap()).unwrap();
    kill_process(pid, Signal::HUP).unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    shell.go_on();
    assert!(shell.watcher.wait(Duration::from_millis(200)).is_none());
    kill_process(pid, Signal::CONT).unwrap();
    assert!(shell.counts());
}

#[test]
fn killing_reaches_processes_that_have_left_their_parents() {
    let mut shell = Shell::start("", "(setsid sleep 500 &); echo started; read");
    shell.line();
    shell.watcher.kill();
    assert_eq!(shell.line(), "", "all have closed the output");
}

#[test]
fn a_process_that_is_released_can_be_watched_by_another() {
    let script = format!("(test -e {RELEASE}; echo $BASHPID; read; cat t)");
    let mut shell = Shell::start("echo 1 >t", &script);
    let rules = Rules::new(shared(shell.folder.path()));
    let second = Watcher::attach(shell.line().parse().unwrap(), rules).unwrap();
    shell.go_on();
    assert!(shell.counts() && second.wait(PATIENCE).unwrap().success());
    assert!(shell.uses().is_empty());
    assert!(second.take().unwrap().iter().any(|it| it.path.ends_with("t")));
}

#[test]
fn a_process_that_cannot_be_traced_is_refused_with_the_way_out() {
    let shell = Shell::start("", "read");
    let rules = Rules::new(shared(shell.folder.path()));
    let refusal = Watcher::attach(shell.watcher.pid(), rules).err().unwrap();
    assert!(refusal.to_string().contains("--unwatched"), "{refusal}");
}

#[test]
fn a_command_can_be_started_under_watch() {
    logstep_watch::check().unwrap();
    let rules = Rules::new(Folders::new(&[]).unwrap());
    let watcher =
        Watcher::spawn(Command::new("/no/such/program"), [None, None, None], rules).unwrap();
    assert_eq!(watcher.wait(PATIENCE).unwrap().code(), Some(127));
    let missing = Use { path: "/no/such/program".into(), version: Version::Absent };
    assert!(watcher.take().unwrap().contains(&missing));
}
