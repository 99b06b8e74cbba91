//! What the script can ask. A connection carries one request and its reply, each a line of JSON.

use std::{
    io::{self, BufRead, BufReader, Write},
    os::unix::net::UnixStream,
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use logstep_api::{Change, Environment, Trust, VariableNames};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{
    cleared::Shelf,
    engine,
    firsts::Imports,
    guard::{Bar, Intent, Ward},
    history::Obstacle,
    job::{Job, OwnFolders, Prelude, real},
    known::Search,
    lead::{Lead, Past, Place, Reached},
    pass::Outset,
    script::Script,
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
    ExpectJobs(Search),
    /// What the script has cleared of their files.
    PutBack,
    /// The folders of a job that is about to be entered.
    Exempt {
        state: PathBuf,
        output: PathBuf,
    },
    Expect {
        intent: Intent,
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
    Restart {
        takes_over: bool,
    },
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
        state: PathBuf,
        output: PathBuf,
        working: PathBuf,
        run: u64,
        process: u32,
        place: Option<Place>,
        may_lead: bool,
        has_waited: bool,
        /// What it may have cleared without harm to a running job.
        assumed: Vec<PathBuf>,
        ignored: Vec<PathBuf>,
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
    },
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
    HasChangedFiles,
    SetOut {
        outset: Outset,
        replays: bool,
    },
    /// What the script has done above the block counts from now on.
    TakePrelude,
    /// What keeps the script from leaving its stretch.
    EndStretch {
        imports: Imports,
    },
    /// See [`Pass::fail`](super::pass::Pass::fail).
    Fail {
        has_tidied: bool,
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
        is_new: bool,
    },
    NoteWorking {
        step: u64,
        working: PathBuf,
    },
    SettleStep {
        step: u64,
    },
    RefreshAfter {
        step: u64,
    },
    Compare {
        step: u64,
        working: PathBuf,
        trusts_dates: bool,
        assumed: Vec<PathBuf>,
        places: Vec<PathBuf>,
    },
    ChangedFrom {
        step: u64,
    },
    MovedOn {
        step: u64,
    },
    /// Without a `step`, of any.
    Undone {
        step: Option<u64>,
        assumed: Vec<PathBuf>,
    },
    Unexplained {
        step: u64,
        working: PathBuf,
        paths: Vec<PathBuf>,
    },
    Untouched {
        step: u64,
        working: PathBuf,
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
            json!({ "error": format!("{error:#}"), "errno": errno })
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
        Request::ExpectJobs(search) => json!(script.cleared.expect(search)),
        Request::PutBack => json!(script.cleared.put_back()?),
        Request::Exempt { state, output } => {
            script.cleared.come_to(&real(&state));
            json!(script.guard.exempt(OwnFolders::new(&state, &output)))
        }
        Request::Expect { intent } => json!(script.guard.expect(intent, script)?),
        Request::Bar => json!(script.guard.bar()),
        Request::RefusedUpdate => json!(script.guard.refused_update()),
        Request::EndPrograms => json!(script.end_programs()),
        Request::LeaveStatusIn { folder } => json!(script.leave_status_in(folder)),
        Request::Pause { thread } => json!(script.pause(thread)?),
        Request::Resume { thread } => {
            // An error of storage must not hide why the script has left its step.
            _ = script.sort_reads_in_pause();
            json!(script.resume(thread))
        }
        Request::Restart { takes_over } => json!(script.restart(takes_over)),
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
        Request::Enter {
            state,
            output,
            working,
            run,
            process,
            place,
            may_lead,
            has_waited,
            assumed,
            ignored,
        } => {
            let mut job = Job::new(state.clone(), &output, working, run, process, &ignored)?;
            let trust = Trust { dates: false, assumed };
            let undone = || Ok(job.any_undone(&trust, &script.changed())?.is_some());
            let may_wait =
                !script.changed().iter().any(|it| it.1.how >= Change::Write && job.shares(it.0));
            let past = Past { may_lead, may_wait, has_waited, has_undone_work: &undone };
            match place.map(|place| Lead::enter(&state, place, run, &past)).transpose()? {
                Some(None) => return Ok(Value::Null),
                lead => job.lead = lead.flatten(),
            }
            json!(script.add(job, &ignored))
        }
        Request::OfJob { job, action } => act(action, &*script.job(job)?, script)?,
    })
}

fn act(action: Action, job: &Job, script: &Script) -> Result<Value> {
    let lead = || job.lead.as_ref().context("the job has no lead");
    let role = |reached: Option<Reached>| {
        let lead = lead()?;
        anyhow::Ok(
            json!({ "leads": lead.leads(), "is_guest": lead.is_guest(), "reached": reached }),
        )
    };
    let bar = |it: Obstacle| Bar::Hindered { path: job.name_of(&it.path), kind: it.kind };
    Ok(match action {
        Action::Role => {
            job.leads_now()?;
            lead()?.check_has_not_failed()?;
            role(None)?
        }
        Action::AwaitNote { is_past_step } => role(script.follow(job, is_past_step)?)?,
        Action::Company { stopped_at, patience } => {
            json!(script.company(job, stopped_at, Duration::from_secs_f64(patience))?)
        }
        Action::FailAll { message } => json!(lead()?.fail_all(&message)),
        Action::HasChangedFiles => json!(!job.changed_paths()?.is_empty()),
        Action::OpenedEarly => json!(script.guard.opened_early(job)?),
        Action::ChangedEarly => json!(script.guard.changed_early(job)),
        Action::SetOut { outset, replays } => {
            let obstacle = script.term_in(job).map(|term| job.set_out(term, outset, replays));
            let obstacle = obstacle.transpose()?.flatten();
            json!(obstacle.map(bar))
        }
        Action::TakePrelude => {
            if script.term_in(job).is_some() {
                Shelf::of(job)?.remove();
            }
            script.cleared.pass(job);
            json!(job.take_over_from(Prelude {
                needs: script.guard.go_on(),
                changed: script.changed()
            })?)
        }
        Action::EndStretch { imports } => {
            script.end_stretch(job, imports)?;
            let obstacle =
                job.in_pass(|pass, stretch| pass.leftovers.obstacle(stretch, &pass.history.made));
            json!(obstacle.transpose()?.flatten().map(bar))
        }
        Action::Fail { has_tidied } => {
            json!(job.in_pass(|pass, stretch| pass.fail(stretch, has_tidied)))
        }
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
                true => script.follow(job, true)?,
                false => leave(job, script, reached).or(Some(Reached::End)),
            };
            job.progress().has_ended = reached.is_some();
            role(reached)?
        }
        Action::BeginStep { step, is_new } => {
            if step > 0 {
                script.enter_step();
            }
            json!(job.begin_step(script.term_in(job), step, is_new)?)
        }
        Action::NoteWorking { step, working } => json!(job.note_working(step, &working)?),
        Action::RefreshAfter { step } => json!(job.refresh_after(step)?),
        Action::SettleStep { step } => json!(script.settle_step(job, step)?),
        Action::Compare { step, working, trusts_dates, assumed, places } => {
            let trust = Trust { dates: trusts_dates, assumed };
            json!(job.compare(step, &working, &trust, &places, &script.changed())?)
        }
        Action::ChangedFrom { step } => {
            json!(Vec::from_iter(job.changed_from(step)?.iter().map(|it| it.as_os_str())))
        }
        Action::MovedOn { step } => json!(job.moved_on(step)?.map(|it| job.name_of(&it))),
        Action::Undone { step, assumed } => {
            let (trust, changed) = (Trust { dates: false, assumed }, script.changed());
            let undone = match step {
                Some(step) => job.undone(step, &trust, &changed)?,
                None => job.any_undone(&trust, &changed)?,
            };
            json!(undone.map(|it| it.display().to_string()))
        }
        Action::Unexplained { step, working, mut paths } => {
            job.unexplained(step, &working, &mut paths, script.term_in(job).is_some())?;
            json!(paths)
        }
        Action::Untouched { step, working, mut paths } => {
            job.untouched(step, &working, &mut paths)?;
            json!(paths)
        }
    })
}

/// Goes past the next note without waiting. If this script leads, it leaves that note, or else resigns.
fn leave(job: &Job, script: &Script, reached: Option<Reached>) -> Option<Reached> {
    let lead = job.lead.as_ref().filter(|lead| lead.leads());
    let told = lead.and(reached).and_then(|reached| script.leave_note(job, reached).ok());
    if told.is_none() {
        lead.inspect(|lead| lead.resign());
        script.pass_note(job, false);
    }
    told
}
