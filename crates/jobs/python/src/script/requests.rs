//! What the script can ask. A connection carries one request and its reply, each a line of JSON.

use std::{
    io::{self, BufRead, BufReader, Write},
    os::unix::net::UnixStream,
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use logstep_api::{Environment, VariableNames};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{
    changes::Extent,
    engine,
    first_versions::Imports,
    guard::Ward,
    job::{Description, Job, OwnFolders, real},
    lead::{DriverLost, Lead, Past, Place, Reached},
    watched::Script,
};

#[derive(Deserialize)]
#[serde(tag = "request", rename_all = "snake_case")]
enum Request {
    /// This process's id.
    Process,
    Watch {
        thread: u32,
        working: PathBuf,
        ignored: Vec<PathBuf>,
    },
    Guard(Ward),
    /// The folders of a job that is about to be entered.
    Exempt {
        state: PathBuf,
        output: PathBuf,
    },
    ExemptLog {
        file: PathBuf,
    },
    /// Why the script has been interrupted.
    Bar,
    RefusedUpdate,
    EndPrograms,
    LeaveStatusIn {
        folder: PathBuf,
    },
    Pause {
        thread: u32,
    },
    Resume {
        thread: u32,
    },
    Restart,
    /// Those of the names that are not each host's own.
    SharedVariables {
        /// Whether to give only those that version 0.2.0 did not keep.
        once_unfrozen: bool,
        variables: Vec<(String, String)>,
        host_vars: Vec<String>,
        words: Vec<String>,
    },
    /// The files that the script has written since the step before.
    NewlyWritten,
    /// See [`Script::own_among`].
    OwnAmong {
        paths: Vec<PathBuf>,
        folders: Vec<PathBuf>,
    },
    RunEngine(engine::Launch),
    /// A job within another's block has no `place`.
    Enter {
        job: Description,
        place: Option<Place>,
        /// Whether the script has asked above the block if it is the first host.
        has_asked: bool,
        has_waited: bool,
        /// The files that `logging` has open.
        logs: Vec<PathBuf>,
    },
    OfJob {
        job: usize,
        #[serde(flatten)]
        action: Action,
    },
}

/// Where the script has `reached` nothing, it leaves in a way that another host's might not.
#[derive(Deserialize)]
#[serde(tag = "action", rename_all = "snake_case")]
enum Action {
    Role,
    AwaitNote {
        is_past_step: bool,
        may_lead: bool,
    },
    /// Makes the lead the driver.
    SettleDriver,
    HasDriver,
    /// See [`Script::company`]. The `patience` is in seconds.
    Company {
        stopped_at: Option<String>,
        patience: f64,
    },
    FailAll {
        message: String,
    },
    ChangedEarly,
    OpenedEarly,
    /// Whether any launch's script has.
    HasChangedFiles,
    /// The first path that this script has changed.
    FirstChange,
    /// See [`Script::open_changed`].
    OpenChanged,
    /// See [`Script::set_out`].
    SetOut,
    EndStretch {
        imports: Imports,
    },
    LeaveNote {
        reached: Reached,
    },
    LeaveBlock {
        reached: Option<Reached>,
    },
    End {
        waits: bool,
        reached: Option<Reached>,
    },
    BeginStep {
        step: u64,
    },
    /// See [`Job::end_step`].
    EndStep,
    NoteWorking {
        step: u64,
        working: PathBuf,
    },
    /// See [`Job::changed_since`].
    Compare {
        step: u64,
        working: PathBuf,
        places: Vec<PathBuf>,
    },
    /// See [`Job::cleared_since`].
    ClearedSince {
        step: u64,
    },
    ForgetHostFiles {
        first: u64,
    },
    /// Those of these absolute paths that no launch's script has changed.
    NotWritten {
        paths: Vec<PathBuf>,
    },
}

pub fn answer(mut connection: &UnixStream, script: &Arc<Script>) {
    let mut line = String::new();
    let request = BufReader::new(connection).read_line(&mut line).map_err(Into::into);
    let answer = request.and_then(|_| match serde_json::from_str(&line)? {
        Request::RunEngine(launch) => engine::run(&launch, connection, script).map(|()| None),
        request => handle(request, script).map(Some),
    });
    let reply = match answer {
        Ok(None) => return,
        Ok(Some(answer)) => json!({ "answer": answer }),
        Err(error) => {
            let errno = error.downcast_ref().and_then(io::Error::raw_os_error);
            json!({ "error": format!("{error:#}"), "errno": errno, "stops": error.is::<DriverLost>() })
        }
    };
    _ = connection.write_all(format!("{reply}\n").as_bytes());
}

fn handle(request: Request, script: &Arc<Script>) -> Result<Value> {
    Ok(match request {
        Request::Process => json!(std::process::id()),
        Request::Watch { thread, working, ignored } => {
            json!(script.watch(thread, &working, &ignored)?)
        }
        Request::Guard(ward) => json!(script.guard.take_on(Some(ward))),
        Request::Exempt { state, output } => {
            json!(script.guard.exempt(OwnFolders::new(&state, &output)))
        }
        Request::ExemptLog { file } => json!(script.guard.exempt_log(&file)),
        Request::Bar => json!(script.guard.bar()),
        Request::RefusedUpdate => json!(script.guard.refused_update()),
        Request::EndPrograms => json!(script.end_programs()),
        Request::LeaveStatusIn { folder } => json!(script.leave_status_in(folder)),
        Request::Pause { thread } => json!(script.pause(thread)?),
        Request::Resume { thread } => {
            // An error of storage must not hide why the script has left its step.
            _ = script.keep_reads_in_pause();
            script.resume(thread);
            json!(script.note_files_still_open()?)
        }
        Request::Restart => json!(script.restart()),
        Request::SharedVariables { once_unfrozen, variables, host_vars, words } => {
            let all = variables.into_iter().map(|(name, value)| (name.into(), value.into()));
            let names = VariableNames { excused: host_vars, words: words.into_iter().collect() };
            let shared = Environment::of(&all.collect(), &names);
            match once_unfrozen {
                true => json!(Vec::from_iter(shared.names_once_unfrozen())),
                false => json!(Vec::from_iter(shared.names())),
            }
        }
        Request::NewlyWritten => json!(script.newly_written()),
        Request::OwnAmong { paths, folders } => json!(script.own_among(paths, &folders)),
        Request::RunEngine(_) => Value::Null,
        Request::Enter { job, place, has_asked, has_waited, logs } => {
            let (state, run, mut job) = (job.state.clone(), job.run, Job::new(job)?);
            let has_changed = |least| script.first_change(&job, least).is_some();
            // Any other script that has changed a file is refused once it has joined.
            let drives =
                place.as_ref().is_some_and(|it| it.is_first) && has_changed(Extent::InPlace);
            let has_driver = has_asked || drives || script.has_driver()?;
            let cleared_file_of = &|series| script.cleared_file_of(series, &job, &logs);
            let may_wait = !has_changed(Extent::Anew);
            let past = Past { has_driver, may_wait, has_waited, cleared_file_of };
            match place.map(|place| Lead::enter(&state, place, run, &past)).transpose()? {
                Some(None) => return Ok(Value::Null),
                lead => job.lead = lead.flatten(),
            }
            json!(script.add(job))
        }
        Request::OfJob { job, action } => act(action, &*script.job(job)?, script)?,
    })
}

fn act(action: Action, job: &Job, script: &Script) -> Result<Value> {
    let lead = || job.lead.as_ref().context("the job has no lead");
    let role = |reached: Option<Reached>| {
        let lead = lead()?;
        anyhow::Ok(json!({
            "leads": lead.leads(),
            "is_guest": lead.is_guest(),
            "reached": reached,
        }))
    };
    Ok(match action {
        Action::Role => {
            job.leads_now()?;
            lead()?.check_has_not_failed()?;
            role(None)?
        }
        Action::AwaitNote { is_past_step, may_lead } => {
            role(script.follow(job, is_past_step, may_lead)?)?
        }
        Action::HasDriver => json!(lead()?.has_driver()?),
        Action::SettleDriver => {
            script.drives(job)?;
            role(None)?
        }
        Action::Company { stopped_at, patience } => {
            json!(script.company(job, stopped_at, Duration::from_secs_f64(patience))?)
        }
        Action::FailAll { message } => json!(lead()?.fail_all(&message)),
        Action::HasChangedFiles => json!(job.written.read(|_| true)?.paths().next().is_some()),
        Action::FirstChange => json!(script.first_change(job, Extent::Named)),
        Action::OpenChanged => json!(script.open_changed(job)?),
        Action::OpenedEarly => json!(script.guard.opened_early(job)?),
        Action::ChangedEarly => json!(script.guard.changed_early(job)),
        Action::SetOut => json!(script.set_out()?),
        Action::EndStretch { imports } => json!(script.end_stretch(job, &imports)?),
        Action::LeaveNote { reached } => json!(script.leave_note(job, reached)?),
        Action::LeaveBlock { reached } => {
            if let Some(reached) = leave(job, script, reached) {
                lead()?.mark_left(matches!(reached, Reached::End));
            }
            job.progress().has_left = true;
            lead()?.shut_door();
            Value::Null
        }
        Action::End { waits, reached } => {
            let reached = match waits && !lead()?.leads() && lead()?.has_others() {
                true => script.follow(job, true, true)?,
                false => leave(job, script, reached).or(Some(Reached::End)),
            };
            job.progress().has_ended = reached.is_some();
            role(reached)?
        }
        Action::BeginStep { step } => {
            job.progress().step = step;
            json!(script.enter_step())
        }
        Action::EndStep => json!(job.end_step(script.is_watched() && script.term().is_some())?),
        Action::NoteWorking { step, working } => json!(job.note_working(step, &working)?),
        Action::Compare { step, working, places } => {
            json!(job.changed_since(step, &working, &places)?)
        }
        Action::ClearedSince { step } => {
            let has_others =
                script.led_job().is_some_and(|it| it.lead.as_ref().is_some_and(Lead::has_others));
            json!(job.cleared_since(step, has_others)?)
        }
        Action::ForgetHostFiles { first } => json!(job.host_files.forget_from(first)?),
        Action::NotWritten { mut paths } => {
            let written = job.written.read(|_| true)?;
            paths.retain(|it| !written.has(&real(it)) && !written.has(it));
            json!(paths)
        }
    })
}

/// Goes past the next note without waiting. If this script leads, it leaves that note, or else counts as lost.
fn leave(job: &Job, script: &Script, reached: Option<Reached>) -> Option<Reached> {
    let lead = job.lead.as_ref().filter(|lead| lead.leads());
    let told = lead.and(reached).and_then(|reached| script.leave_note(job, reached).ok());
    if told.is_none() {
        lead.inspect(|lead| lead.resign());
        script.pass_note(job, false);
    }
    told
}
