//! What the script can ask. A connection carries one request and its reply, each a line of JSON.

use std::{
    io::{self, BufRead, BufReader, Write},
    os::unix::net::UnixStream,
    path::PathBuf,
    sync::Arc,
};

use anyhow::{Context, Result};
use logstep_api::{Environment, Trust, VariableNames};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{
    engine,
    job::Job,
    lead::{Lead, Past, Place, Reached},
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
    Pause,
    Resume,
    Restart,
    /// Those of the names that are not each host's own.
    SharedVariables {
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
        place: Option<Place>,
        may_lead: bool,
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
    AwaitNote,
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
    SettleStep {
        step: u64,
    },
    Compare {
        step: u64,
        working: PathBuf,
        trusts_dates: bool,
        assumed: Vec<PathBuf>,
        places: Vec<PathBuf>,
    },
    Undone {
        step: u64,
        assumed: Vec<PathBuf>,
    },
    Unexplained {
        step: u64,
        working: PathBuf,
        paths: Vec<PathBuf>,
    },
}

pub fn answer(mut connection: &UnixStream, script: &Arc<Script>) {
    let mut line = String::new();
    let request = BufReader::new(connection).read_line(&mut line).map_err(Into::into);
    let answer = request.and_then(|_| match serde_json::from_str(&line)? {
        Request::RunEngine(launch) => engine::run(&launch, connection).map(|()| None),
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
        Request::Pause => json!(script.pause()?),
        Request::Resume => json!(script.resume()),
        Request::Restart => json!(script.restart()),
        Request::SharedVariables { variables, host_vars, words } => {
            let all = variables.into_iter().map(|(name, value)| (name.into(), value.into()));
            let names = VariableNames { excused: host_vars, words: words.into_iter().collect() };
            json!(Vec::from_iter(Environment::of(&all.collect(), &names).names()))
        }
        Request::NewlyWritten => json!(script.newly_written()),
        Request::OwnAmong { paths, folders } => json!(script.own_among(paths, &folders)),
        Request::RunEngine(_) => Value::Null,
        Request::Enter { state, output, working, run, place, may_lead, ignored } => {
            let mut job = Job::new(state.clone(), output, working, run, &ignored)?;
            let past = Past { may_lead, has_undone_work: &|| job.is_any_undone(&script.changed()) };
            job.lead = place.map(|place| Lead::enter(&state, place, run, &past)).transpose()?;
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
    Ok(match action {
        Action::Role => {
            while lead()?.heed_later_term()? {}
            role(None)?
        }
        Action::AwaitNote => role(script.follow(job)?)?,
        Action::LeaveNote { reached } => json!(script.leave_note(job, reached)?),
        Action::LeaveBlock { reached } => {
            if let Some(reached) = leave(job, script, reached) {
                lead()?.mark_left(matches!(reached, Reached::End));
            }
            job.progress().has_left = true;
            Value::Null
        }
        Action::End { waits, reached } => {
            let reached = match waits && !lead()?.leads() && lead()?.has_others() {
                true => script.follow(job).or_else(|error| match lead()?.is_removed() {
                    true => Ok(Some(Reached::End)),
                    false => Err(error),
                })?,
                false => leave(job, script, reached).or(Some(Reached::End)),
            };
            job.progress().has_ended = reached.is_some();
            role(reached)?
        }
        Action::BeginStep { step, is_new } => {
            json!(job.begin_step(script.term_in(job), step, is_new)?)
        }
        Action::SettleStep { step } => json!(script.settle_step(job, step)?),
        Action::Compare { step, working, trusts_dates, assumed, places } => {
            let trust = Trust { dates: trusts_dates, assumed };
            json!(job.compare(step, &working, &trust, &places, &script.changed())?)
        }
        Action::Undone { step, assumed } => {
            let undone = job.undone(step, &Trust { dates: false, assumed }, &script.changed())?;
            json!(undone.map(|it| it.display().to_string()))
        }
        Action::Unexplained { step, working, mut paths } => {
            job.unexplained(step, &working, &mut paths, script.term_in(job).is_some())?;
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
        script.pass_note(job);
    }
    told
}
