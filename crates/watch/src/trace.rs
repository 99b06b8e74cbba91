//! The thread that traces a tree of processes.

mod calls;
mod fencing;
mod filters;
mod habits;
mod imports;
mod interpreters;
mod jobs;
mod last_status;
mod limits;
mod listing;
mod mounts;
mod pipelines;
mod signals;
mod sourcing;
mod tracee;
mod writes;

use std::{
    collections::{HashMap, HashSet},
    ffi::OsStr,
    fs, io, mem,
    os::unix::{ffi::OsStrExt, fs::MetadataExt, process::ExitStatusExt},
    path::{Path, PathBuf},
    process::ExitStatus,
    rc::Rc,
    sync::mpsc,
};

use logstep_api::{Change, Question};
use logstep_io::process::Exit;

use self::{
    calls::{Call, Target},
    habits::Habits,
    imports::Imports,
    jobs::{Ended, Jobs},
    listing::Listing,
    mounts::Container,
    pipelines::Pipelines,
    signals::Signals,
    tracee::{Pending, Stop, Tracee},
    writes::{Awaited, Coverage},
};
use crate::{
    AWAITED, EVALUATED, Fault, HAS_WRITTEN, RELEASE, Role, SHELL, STATUSES, Touch,
    mark::{Background, Border, Nesting},
    paths::{Access, Heed, Named, Trouble},
    tree::Tree,
};

/// Attaches to a process, reports how that went, and follows it until all its descendants have ended.
pub fn run(first: i32, tree: &Tree, report: &mpsc::Sender<Result<(), Fault>>) {
    if let Err(error) = Tracee(first).seize(&filters::basic()) {
        let why = format!(
            "ptrace or seccomp is refused ({error}), as under a debugger, in some containers, or if \
             kernel.yama.ptrace_scope is 2 or 3"
        );
        _ = report.send(Err(Fault::Unwatchable(why)));
        return;
    }
    let mut tracer = Tracer {
        first,
        tree,
        threads: HashMap::new(),
        early: HashSet::new(),
        awaited: HashMap::new(),
        has_begun: false,
        oom_kills: logstep_io::process::oom_kills(),
        kernels_reason: None,
        signals: Signals::default(),
        pipelines: Pipelines::default(),
        jobs: Jobs::default(),
    };
    let (process, program) = (Tracee(first).process_and_parent().0, Tracee(first).name().into());
    let (habits, imports) = (Habits::of(Tracee(first)), Imports::under_way());
    tracer.add(first, Thread { process, program, habits, imports, ..Thread::default() });
    tracer.note_open_files(Tracee(first));
    tracer.pipelines.ignore_pipes_of(Tracee(first));
    _ = report.send(Ok(()));
    while let Some((tracee, stop)) = tracer.next() {
        tracer.handle(tracee, stop);
    }
}

struct Tracer<'a> {
    first: i32,
    tree: &'a Tree,
    threads: HashMap<i32, Thread>,
    /// Threads that have been met before their parents have told of them.
    early: HashSet<i32>,
    /// By their threads.
    awaited: HashMap<i32, Awaited>,
    /// Whether a shell has [begun](SHELL) the command's own text.
    has_begun: bool,
    /// As of when the watching began.
    oom_kills: Option<u64>,
    /// Why the kernel may have killed the thread that has stopped last.
    kernels_reason: Option<&'static str>,
    signals: Signals,
    pipelines: Pipelines,
    jobs: Jobs,
}

#[derive(Clone, Default)]
struct Thread {
    process: i32,
    /// For messages.
    program: Rc<str>,
    /// Whether it is the shell whose pipelines are judged, or a fork of that.
    is_shell: bool,
    /// Whether a paused thread has started it.
    is_of_a_pause: bool,
    /// Whether the name that it has opened last is another than the working folder's plain ones.
    has_opened_other_name: bool,
    habits: Habits,
    coverage: Coverage,
    imports: Imports,
    listing: Option<Rc<Listing>>,
    nesting: Nesting,
    /// The marked text of the file that it has sourced last.
    _sourced: Option<Rc<fs::File>>,
    /// Set if it sees other mounts than the watcher.
    container: Option<Rc<Container>>,
}

impl Tracer<'_> {
    /// Waits for the next stop or end. A thread that has ended is looked at before it is reaped.
    fn next(&mut self) -> Option<(Tracee, Stop)> {
        loop {
            let (next, pending) = Tracee::peek();
            match (pending, self.tree.at_exit.get()) {
                (Pending::Stop, _) => match next.take_stop() {
                    Some(stop) => return Some((next, stop)),
                    None => continue,
                },
                (Pending::End(Exit::KILLED), _) => {
                    self.kernels_reason = limits::kernels_reason(next, self.oom_kills)
                }
                (Pending::End(Exit::Status(status)), Some(at_exit)) if next.0 == self.first => {
                    at_exit(status)
                }
                _ => {}
            }
            return next.next_stop();
        }
    }

    fn handle(&mut self, tracee: Tracee, stop: Stop) {
        if !self.threads.contains_key(&tracee.0) {
            self.early.insert(tracee.0);
            let (process, parent) = tracee.process_and_parent();
            let parent =
                if process == tracee.0 { self.starter_of(tracee, parent) } else { process };
            self.add_child(tracee.0, parent, process);
        }
        match stop {
            Stop::Ended(status) => return self.handle_end(tracee, status),
            Stop::JobControl => return tracee.stay_stopped(),
            Stop::Signal(signal) => {
                self.handle_signal(tracee, signal);
                return self.resume(tracee, signal);
            }
            // The call that installs a filter is stopped like the program's own.
            Stop::Call if matches!(self.awaited.get(&tracee.0), Some(Awaited::Filter(..))) => {}
            Stop::Call => self.handle_call(tracee),
            Stop::Edge => self.handle_edge(tracee),
            Stop::Started { child, may_be_thread } if !self.early.remove(&child) => {
                let process =
                    if may_be_thread { Tracee(child).process_and_parent().0 } else { child };
                self.add_child(child, tracee.0, process);
            }
            Stop::Executed { by } => self.handle_exec(tracee, by),
            Stop::Started { .. } | Stop::Other => {}
        }
        self.resume(tracee, 0);
    }

    fn resume(&self, tracee: Tracee, signal: i32) {
        let is_due = self.threads.get(&tracee.0).is_some_and(|it| it.coverage == Coverage::Due);
        match is_due || self.awaited.contains_key(&tracee.0) {
            true => tracee.resume_to_edge(signal),
            false => tracee.resume(signal),
        }
    }

    fn handle_edge(&mut self, tracee: Tracee) {
        match (tracee.result(), self.awaited.remove(&tracee.0)) {
            (Some(result), Some(awaited)) => self.handle_result(tracee, awaited, result),
            (None, Some(awaited)) => drop(self.awaited.insert(tracee.0, awaited)),
            (None, None) if self.threads[&tracee.0].coverage == Coverage::Due => {
                self.cover(tracee);
            }
            _ => {}
        }
    }

    /// The thread of a `parent` process that has started a `child`, where a pause makes that matter.
    fn starter_of(&self, Tracee(child): Tracee, parent: i32) -> i32 {
        if self.tree.paused().is_empty() {
            return parent;
        }
        let has_it = |thread: &i32| {
            let children =
                std::fs::read_to_string(format!("/proc/{parent}/task/{thread}/children"));
            children.is_ok_and(|all| all.split(' ').any(|it| it.parse() == Ok(child)))
        };
        let own = self.threads.iter().filter(|(_, it)| it.process == parent);
        own.map(|(&id, _)| id).find(has_it).unwrap_or(parent)
    }

    fn add_child(&mut self, id: i32, parent: i32, process: i32) {
        let is_of_a_pause = self.is_paused(Tracee(parent));
        let thread = match self.threads.get(&parent) {
            Some(parent) => Thread { process, is_of_a_pause, ..parent.clone() },
            None => Thread { process, program: "a process".into(), ..Thread::default() },
        };
        self.signals.handle_start(id, self.threads.get(&parent).map(|it| it.process));
        self.add(id, thread);
    }

    fn add(&mut self, id: i32, thread: Thread) {
        self.threads.insert(id, thread);
        self.tree.add_thread(id);
    }

    fn forget(&mut self, id: i32) {
        self.threads.remove(&id);
        self.awaited.remove(&id);
        self.signals.forget(id);
        self.tree.update(|state| {
            state.threads.remove(&id);
            state.writers.remove(&id);
        });
    }

    fn handle_call(&mut self, tracee: Tracee) {
        let Some((number, arguments)) = tracee.call() else { return };
        // A call that has ended in `ENOSYS` has seemed not to have begun.
        self.awaited.remove(&tracee.0);
        if number.is_some_and(|it| self.watch_writes(tracee, it, arguments)) {
            return;
        }
        let Thread { process, is_shell, .. } = self.threads[&tracee.0];
        let noted = match calls::decode(tracee, number, arguments) {
            Call::Paths(targets) => {
                targets.into_iter().flatten().try_for_each(|it| self.handle_path(tracee, it))
            }
            Call::Fenced(Some(target)) if self.tree.fence.is_some() => {
                self.handle_path(tracee, target)
            }
            Call::Write { descriptor } if self.tree.paths().has_updatable() => {
                let file = tracee.file(descriptor).and_then(|it| self.host_path(tracee, it));
                file.map_or(Ok(()), |file| self.tree.paths().note_write(file))
            }
            Call::Write { .. } | Call::Fenced(_) | Call::Harmless => Ok(()),
            Call::CloseInput => return self.handle_new_input(tracee, None),
            Call::Duplicate { from, to } => {
                if to == 0 {
                    self.handle_new_input(tracee, Some(from));
                }
                if is_shell {
                    self.pipelines.handle_duplicate(
                        tracee,
                        from,
                        to,
                        self.threads[&tracee.0].nesting.fate_of_unmarked(),
                    );
                    self.report_failed_stage();
                }
                Ok(())
            }
            Call::Mark { descriptor } => return self.handle_mark(tracee, descriptor),
            Call::Kill { whom, signal } => {
                let processes = self.threads.iter().map(|(&id, thread)| (id, thread.process));
                return self.signals.handle_kill(tracee, process, whom, signal, processes);
            }
            Call::DieWithParent => return self.signals.handle_tie_to_parent(process),
            Call::AwaitSignals => return self.tree.state().may_miss_signals = true,
            Call::Connect => return self.tree.state().is_unrepeatable = true,
            Call::Trace => return self.tree.state().has_met_tracer = true,
            Call::Hides(how) => return self.give_up_on(tracee, how),
        };
        match noted {
            Ok(()) => {}
            Err(Trouble::Storage(error)) => {
                self.tree.note_fault(Fault::Storage(format!("{error:#}")))
            }
            Err(Trouble::Refused(error)) => {
                self.awaited.remove(&tracee.0);
                tracee.fail_call(error.raw_os_error().unwrap_or_else(|| {
                    self.tree.note_fault(Fault::Storage(error.to_string()));
                    libc::EIO
                }));
            }
        }
    }

    fn handle_new_input(&mut self, tracee: Tracee, from: Option<i32>) {
        self.pipelines.handle_new_input(tracee, from);
        self.report_failed_stage();
    }

    fn handle_mark(&mut self, tracee: Tracee, descriptor: i32) {
        let Some(Thread { nesting, is_shell, .. }) = self.threads.get_mut(&tracee.0) else {
            return;
        };
        if let Some(Background { is_one_of_several, may_say_no }) = Background::of(descriptor) {
            let parent = self.signals.parent_of(tracee.0).filter(|_| is_one_of_several);
            // No other shell says what it waits for.
            return is_shell
                .then(|| self.jobs.handle_start(tracee.0, parent, may_say_no))
                .unwrap_or(());
        }
        match nesting.handle_close(descriptor).filter(|_| self.has_begun) {
            Some(Border::Start(Role::EarlyStage)) => self.pipelines.handle_early_stage(tracee),
            Some(Border::Start(Role::LastStage)) => {
                self.pipelines.handle_last_stage(tracee, nesting.fate())
            }
            Some(Border::End(Role::Return)) => self.pipelines.handle_return(tracee),
            Some(Border::End(Role::LastStage)) => self.pipelines.handle_end_of_own_stage(tracee),
            _ => return,
        }
        self.report_failed_stage();
    }

    fn handle_path(&mut self, tracee: Tracee, target: Target) -> Result<(), Trouble> {
        let name = match target.name.map(|address| tracee.read_string(address)) {
            None => Vec::new(),
            Some(Ok(name)) if name.is_empty() && !target.is_run => return Ok(()),
            Some(Ok(name)) if target.is_rooted => [b"./", &name[..]].concat(),
            Some(Ok(name)) => name,
            Some(Err(error)) => {
                if error.kind() == io::ErrorKind::PermissionDenied {
                    self.give_up_on(tracee, "has made its memory unreadable");
                }
                // Otherwise the call itself fails.
                return Ok(());
            }
        };
        if name == RELEASE.as_bytes() {
            tracee.release();
            self.forget(tracee.0);
            return Ok(());
        }
        self.tell_observer(tracee, &target, OsStr::from_bytes(&name).as_ref())?;
        if self.is_paused(tracee) || target.access != Access::Read && !self.tree.paused().is_empty()
        {
            return Ok(());
        }
        if name == SHELL.as_bytes() {
            self.threads.entry(tracee.0).and_modify(|thread| {
                thread.is_shell = true;
                thread.nesting.begin_command();
            });
            self.has_begun = true;
            self.note_program(tracee);
            return Ok(());
        }
        if let Some(statuses) = name.strip_prefix(STATUSES.as_bytes()) {
            let statuses = String::from_utf8_lossy(statuses);
            self.pipelines.judge_last_stage(tracee, &statuses);
            self.report_failed_stage();
            return Ok(());
        }
        if let Some(words) = name.strip_prefix(AWAITED.as_bytes()) {
            jobs::handle_wait(tracee.0, &String::from_utf8_lossy(words), &mut self.tree.state());
            return Ok(());
        }
        if let Some(id) = name.strip_prefix(HAS_WRITTEN.as_bytes()) {
            let id = String::from_utf8_lossy(id).parse().unwrap_or(0);
            let has_written = self.tree.state().writers.get(&id) == Some(&true);
            tracee.fail_call(if has_written { 0 } else { libc::ENOENT });
            return Ok(());
        }
        if name == EVALUATED.as_bytes()
            && let Some((mark, _)) = self.tree.mark_sourced.get()
        {
            let text = sourcing::substitute_evaluated(tracee, *mark)?.map(Rc::new);
            self.threads.entry(tracee.0).and_modify(|thread| thread._sourced = text);
            return Ok(());
        }
        if target.access == Access::Read
            && let Some(thread) = self.threads.get_mut(&tracee.0).filter(|it| it.is_shell)
        {
            let name = Path::new(OsStr::from_bytes(&name));
            thread.has_opened_other_name = !self.tree.paths().is_plainly_working_folder(name);
        }
        let Some((named, access)) =
            self.admit(tracee, &target, OsStr::from_bytes(&name).as_ref())?
        else {
            return Ok(());
        };
        if target.is_run {
            // If it is a script without `#!`, this fork of the shell goes on to run it as another shell would.
            self.threads.entry(tracee.0).and_modify(|thread| thread.is_shell = false);
            self.note_interpreters(tracee, &named.absolute)?;
        }
        if target.is_run
            && gains_rights(&named.absolute)
            && !tracee.has_own("user").unwrap_or(false)
        {
            let program = named.absolute.display();
            let why = format!("{program} is setuid, and would run without its rights");
            self.tree.note_fault(Fault::Unwatchable(why));
        }
        if access == Access::List && self.show_view(tracee, &named.absolute)? {
            return Ok(());
        }
        if let (Access::LookAtLink, Some(address)) = (access, target.name)
            && self.show_listed_folder(tracee, &named.absolute, address)?
        {
            return Ok(());
        }
        let mut paths = self.tree.paths();
        paths.note(&named, access)?;
        paths.note_code(&named.absolute, target.is_run);
        let Some(thread) = self.threads.get_mut(&tracee.0) else { return Ok(()) };
        for question in target.questions {
            // Python holds its cache against a module's date.
            let is_idle = paths.is_script || thread.habits.is_python && name.ends_with(b".py");
            let heed = if is_idle && question.is_of_stat() {
                Heed::Never
            } else {
                thread.habits.heed_of(&question)
            };
            paths.ask(&named, question, heed)?;
        }
        let is_of_working = paths.is_working_folder(&named);
        if access != Access::List {
            let may_import = thread.habits.is_python && is_of_working && !named.was_relative;
            thread.imports.handle_call(access, may_import);
            if thread.imports.excuses_listing(&named.absolute) {
                paths.withdraw_full_listing();
            }
        } else if is_of_working && thread.imports.begins_own_listing(&named.absolute) {
            // The shell's patterns are known by their first names, which a link would hide.
            paths.note_full_listing(thread.is_shell && !thread.has_opened_other_name);
        }
        let Some((mark, start_up)) = self.tree.mark_sourced.get() else { return Ok(()) };
        let is_starting =
            !self.has_begun && start_up.as_ref().is_some_and(|it| it.as_bytes() == name);
        if target.access == Access::Read
            && (mem::take(&mut thread.nesting.is_sourcing) || is_starting && tracee.0 == self.first)
        {
            thread.habits = thread.habits.after_sourcing(&named.absolute);
            thread._sourced = sourcing::substitute(tracee, &named.absolute, *mark)?.map(Rc::new);
        }
        Ok(())
    }

    fn is_paused(&self, Tracee(id): Tracee) -> bool {
        let paused = self.tree.paused();
        paused.contains(&id.cast_unsigned())
            || !paused.is_empty() && self.threads.get(&id).is_some_and(|it| it.is_of_a_pause)
    }

    fn tell_observer(&self, tracee: Tracee, target: &Target, name: &Path) -> Result<(), Trouble> {
        let Some(observer) = self.tree.observer.get() else { return Ok(()) };
        let Some(named) = self.locate(tracee, target.folder, name) else { return Ok(()) };
        let reopened = through_process(tracee, name)
            .filter(|(.., rest)| rest.as_os_str().is_empty() && target.access.may_change())
            .and_then(|(owner, file, _)| self.host_path(tracee, owner.file(file)?))
            .filter(|it| it.is_absolute());
        let found = match reopened.or_else(|| target.is_linked.then(|| named.absolute.clone())) {
            Some(file) => {
                self.tree.paths().act_by_alias(file, &named, target.access, target.is_linked)
            }
            None => self.tree.paths().act_of(&named, target.access),
        };
        let (path, act, fails_with) = match found {
            Ok(Some(found)) => found,
            // Whoever has asked for the pause meets that error too, and may outlast it.
            Err(_) if self.is_paused(tracee) => return Ok(()),
            Err(error) => return Err(Trouble::Refused(io::Error::other(format!("{error:#}")))),
            Ok(None) => return Ok(()),
        };
        let Thread { process, program, .. } = &self.threads[&tracee.0];
        observer(Touch { process: process.cast_unsigned(), program, path, act, fails_with })
            .map_err(Trouble::Refused)
    }

    /// Where a name leads from an open folder, or from the working folder.
    fn locate(&self, tracee: Tracee, folder: i32, name: &Path) -> Option<Named> {
        let within =
            through_process(tracee, name).filter(|(.., rest)| !rest.as_os_str().is_empty());
        let (owner, folder, name) = within.unwrap_or((tracee, folder, name));
        let (absolute, was_relative) = match name.is_absolute() {
            true => (name.to_owned(), false),
            false => (owner.file(folder)?.join(name), true),
        };
        let absolute = match &self.threads[&tracee.0].container {
            Some(container) if !was_relative => container.host_path(&absolute),
            _ => self.host_path(tracee, absolute),
        };
        Some(Named { absolute: absolute?, was_relative })
    }

    /// The watcher's own name for a path that `/proc` has given, if it has one.
    fn host_path(&self, tracee: Tracee, shown: PathBuf) -> Option<PathBuf> {
        match &self.threads[&tracee.0].container {
            Some(container) => container.host_path(&container.within(&shown)?),
            None => Some(shown),
        }
    }

    /// The thread that has run a program takes the id of its process.
    fn handle_exec(&mut self, tracee: Tracee, by: i32) {
        let is_of_a_pause = self.threads.get(&by).is_some_and(|it| it.is_of_a_pause);
        let coverage = self.threads[&tracee.0].coverage;
        if by != tracee.0 {
            self.forget(by);
            self.awaited.remove(&tracee.0);
        }
        let container = Container::of(tracee).unwrap_or_else(|error| {
            if error.kind() == io::ErrorKind::PermissionDenied {
                self.give_up_on(tracee, "runs a program that may not be read");
            }
            None
        });
        let (program, container) = (Rc::<str>::from(tracee.name()), container.map(Rc::new));
        // It would fail on a part of the input that has no match.
        if program.ends_with("grep") && !self.threads[&tracee.0].nesting.may_say_no() {
            self.tree.state().is_unrepeatable = true;
        }
        self.threads.insert(
            tracee.0,
            Thread { process: tracee.0, program, container, is_of_a_pause, ..Thread::default() },
        );
        let coverage = self.coverage_after_exec(tracee, coverage);
        self.threads.entry(tracee.0).and_modify(|it| it.coverage = coverage);
        self.note_program(tracee);
    }

    /// The kernel opens the interpreter of a script by itself.
    fn note_program(&mut self, tracee: Tracee) {
        self.threads.entry(tracee.0).and_modify(|it| it.habits = Habits::of(tracee));
        let program = tracee.program().filter(|_| !self.is_paused(tracee));
        let program = program.and_then(|it| self.host_path(tracee, it));
        program
            .into_iter()
            .for_each(|absolute| self.note_run(&Named { absolute, was_relative: false }));
    }

    /// The kernel opens them by their names as they are written, which may lead through links.
    fn note_interpreters(&self, tracee: Tracee, program: &Path) -> Result<(), Trouble> {
        let mut program = program.to_owned();
        for _ in 0..interpreters::MOST_LEVELS {
            let name = interpreters::of(&program)?;
            let Some(named) = name.and_then(|it| self.locate(tracee, libc::AT_FDCWD, &it)) else {
                break;
            };
            self.note_run(&named);
            program = named.absolute;
        }
        Ok(())
    }

    fn note_run(&self, program: &Named) {
        let mut paths = self.tree.paths();
        paths.note_code(&program.absolute, true);
        let noted = paths.note(program, Access::Read);
        let noted = noted.and_then(|()| Ok(paths.ask(program, Question::MayRun, Heed::Always)?));
        if let Err(Trouble::Storage(error)) = noted {
            self.tree.note_fault(Fault::Storage(format!("{error:#}")));
        }
    }

    /// A fork may read from files that its parent has opened.
    fn note_open_files(&self, tracee: Tracee) {
        let update = Access::Open { present: Some(Change::Update), absent: None, may_read: true };
        for link in fs::read_dir(tracee.entry("fd")).into_iter().flatten().flatten() {
            let name = link.file_name();
            if name == "1" || name == "2" || tracee.appends_to(&name) {
                // A log grows by no call that is seen.
                let log = fs::read_link(link.path()).ok().filter(|it| it.is_absolute());
                log.inspect(|log| self.tree.ignore_log(log));
                continue;
            }
            let access = match link.metadata().map(|it| it.mode() & 0o600) {
                Ok(0o400) => Access::Read,
                // Whoever writes to it makes a second version of it.
                Ok(0o600) if self.tree.fence.is_some() => Access::Read,
                Ok(0o600) => update,
                _ => continue,
            };
            let is_file = fs::metadata(link.path()).is_ok_and(|it| it.is_file() && it.nlink() > 0);
            let file = fs::read_link(link.path()).ok().filter(|_| is_file);
            file.into_iter().for_each(|file| self.note_open(file, access));
        }
    }

    fn note_open(&self, absolute: PathBuf, access: Access) {
        let noted = self.tree.paths().note(&Named { absolute, was_relative: false }, access);
        if let Err(Trouble::Storage(error)) = noted {
            self.tree.note_fault(Fault::Storage(format!("{error:#}")));
        }
    }

    fn handle_signal(&mut self, tracee: Tracee, signal: i32) {
        let Thread { process, ref program, .. } = self.threads[&tracee.0];
        if signal == libc::SIGPIPE {
            // A handler may raise the signal again, and the first verdict then stands. A wrapper such as
            // `timeout` raises its child's, with no write of its own.
            let output = (!self.signals.has_had_sigpipe(process)).then_some(libc::STDOUT_FILENO);
            if let Some(descriptor) = tracee.written_descriptor().or(output) {
                let is_excused = self.pipelines.handle_broken_pipe(tracee, descriptor);
                self.signals.handle_broken_pipe(process, is_excused);
            }
        }
        if self.signals.is_from_outside(tracee, process, signal) && !tracee.ignores(signal) {
            self.tree.note_fault(Fault::Signalled { program: program.to_string(), signal });
        }
    }

    fn handle_end(&mut self, tracee: Tracee, status: ExitStatus) {
        let Thread { process, ref program, is_shell, .. } = self.threads[&tracee.0];
        if process == tracee.0 {
            let (program, parent) = (program.to_string(), self.signals.parent_of(process));
            let is_meant = self.signals.was_ended_by_task(process, status);
            let says_no = self.pipelines.handle_end((process, parent), &program, status, is_meant);
            // Whether SIGPIPE is a fault is decided below.
            let is_excused = says_no
                || status.signal() == Some(libc::SIGPIPE)
                || self.signals.has_lost_its_reader(process)
                || self.signals.was_told_by_another(process);
            let failure = (!status.success() && !is_excused).then_some(status);
            let ended = Ended { process, parent, program: &program, is_shell, failure };
            self.jobs.handle_end(&ended, &mut self.tree.state());
            match status.signal().filter(|&signal| self.signals.is_fault(process, signal)) {
                Some(signal @ libc::SIGKILL) if !self.signals.has_killed_itself(process) => {
                    self.tree.note_fault(match self.kernels_reason {
                        Some(reason) => Fault::KilledByKernel { program, reason },
                        None => Fault::Signalled { program, signal },
                    });
                }
                Some(_) => self.tree.note_fault(Fault::Crashed { program, status }),
                None => {}
            }
            self.report_failed_stage();
        }
        if tracee.0 == self.first {
            self.tree.state().status.get_or_insert(status);
        }
        self.forget(tracee.0);
    }

    fn report_failed_stage(&mut self) {
        self.pipelines.take_failure().into_iter().for_each(|fault| self.tree.note_fault(fault));
    }

    fn give_up_on(&self, tracee: Tracee, how: &str) {
        let program = &self.threads[&tracee.0].program;
        self.tree.note_fault(Fault::Unwatchable(format!("`{program}` {how}")));
    }
}

/// For a name such as `/dev/fd/7/table` or `/proc/123/cwd/table`: the process, its descriptor of the folder
/// that the name starts from, and the rest.
fn through_process(tracee: Tracee, name: &Path) -> Option<(Tracee, i32, &Path)> {
    let mut steps = name.strip_prefix("/").ok()?.iter();
    let mut next = || steps.next()?.to_str();
    let owner = match next()? {
        "dev" => tracee,
        "proc" => match next()? {
            "self" | "thread-self" => tracee,
            // Within a container, the watcher's numbers mean nothing.
            _ if tracee.has_own("pid").unwrap_or(false) => tracee,
            number => Tracee(number.parse().ok()?),
        },
        _ => return None,
    };
    let folder = match next()? {
        "cwd" => libc::AT_FDCWD,
        "root" => tracee::ROOT,
        "fd" => next()?.parse().ok()?,
        _ => return None,
    };
    Some((owner, folder, steps.as_path()))
}

/// Whether running a program would make a process another user, which no traced process may become.
fn gains_rights(program: &Path) -> bool {
    let me = rustix::process::geteuid();
    let is_setuid = |it: fs::Metadata| it.mode() & libc::S_ISUID != 0 && it.uid() != me.as_raw();
    fs::metadata(program).is_ok_and(is_setuid)
}
