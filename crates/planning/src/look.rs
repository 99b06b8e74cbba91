//! What one host answers when another asks it to look at a launch.

use std::{ffi::OsString, fmt, io::ErrorKind, path::PathBuf};

use anyhow::{Error, Result};
use logstep_api::Setting;
use logstep_inputs::{
    names::{self, Comparison, file::Reader, roots},
    used,
};
use logstep_io::fs;
use logstep_protocol::message::record::{Launch, Sight};
use logstep_state::{
    JobSpec,
    errors::{is_not_found, system_errors, wrong_mount_in},
    files::is_seen,
    plans,
};
use logstep_store::{anchor::Anchor, retry::Outlast};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    command::{command_of, settings},
    is_needless,
    out_folder::out_folder,
    plan,
    survey::survey,
};

/// What a host is asked to find out for itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    /// How its names compare with those of a launch that is being planned, and what it would launch.
    Draft {
        /// The launch's id.
        launch: u64,
        /// The digest of its names.
        names: u64,
        /// A digest of the command. A host with another does not answer.
        command: u64,
        /// How many records the log has.
        records: u64,
        /// The launch whose work may be discarded.
        overwrites: Option<u64>,
    },
    /// How they compare with those of a launch that runs.
    Running {
        /// The launch's id.
        launch: u64,
        /// The digest of its names.
        names: u64,
        /// A digest of its settings and inputs. A host with others, or another build, does not answer.
        command: u64,
        /// Whether it is also to say what it would plan.
        plans: bool,
        /// See [`Launch::roots`].
        roots: Vec<OsString>,
        /// The signatures that have been found to give the launch's names. A host with one need not look.
        known: Vec<u64>,
    },
    /// Whether it finds anything that a launch's tasks have missed. If so, it leaves word on storage.
    Used {
        /// The launch's id.
        launch: u64,
    },
    /// Whether it sees this file, which has just been made.
    File(PathBuf),
}

/// A host's answer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Look {
    /// How its names compare with the frozen ones.
    pub names: Comparison,
    /// What comes of planning there. It is nothing if that was not asked, or if storage has failed it.
    pub outcome: Option<Outcome>,
    /// Its [signature](roots::signature), if it has looked at a launch that runs.
    pub signature: Option<u64>,
}

/// What one host makes of the job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Outcome {
    /// It would go ahead with this.
    Plan(Sight),
    /// It has another folder by this name, or none, where the job keeps its files.
    Elsewhere(PathBuf),
    /// It finds the job finished, and nothing to overwrite.
    Unchanged(String),
    /// It refuses, because of something that it sees.
    Refusal(String),
    /// It refuses, because it cannot find or use some file.
    Blind(String),
}

impl Question {
    /// For a `launch` that runs. A host that `plans` looks whatever is `known`.
    pub fn about(launch: &Launch, plans: bool, known: Vec<u64>) -> Self {
        let (command, roots) =
            (digest_of(&launch.settings, &launch.input_options), launch.roots.clone());
        Self::Running { launch: launch.id, names: launch.names, command, plans, roots, known }
    }
}

fn digest_of(settings: &[Setting], inputs: &[Setting]) -> u64 {
    xxh3_64(&postcard::to_stdvec(&(settings, inputs)).expect("it is plain data"))
}

/// Gives this host's answer, unless it runs another command.
pub fn answer(spec: &JobSpec, anchor: &Anchor, question: &Question) -> Option<Look> {
    Some(match *question {
        Question::Draft { command, .. } if command != command_of(spec).ok()? => return None,
        Question::Draft { launch, names, records, overwrites, .. } => {
            let plan = || Ok(survey(spec, anchor, records, overwrites.is_some())?.sight);
            look(spec, anchor, (launch, names), false, || plan().map(|it| Some(Outcome::Plan(it))))
        }
        Question::Running { command, .. }
            if command != digest_of(&settings(spec), &spec.job.input_options()) =>
        {
            return None;
        }
        Question::Running { launch, names, plans, ref roots, ref known, .. } => {
            let mounts = fs::mounts();
            if !plans && known.contains(&roots::signature(roots)) {
                let names = Comparison { digest: names, is_whole: true, ..Comparison::default() };
                return Some(Look { names, ..Look::default() });
            }
            let plan = || plans.then(|| plan_again(spec, anchor, launch)).transpose();
            let look = look(spec, anchor, (launch, names), true, plan);
            Look { signature: roots::signature_since(&mounts, roots), ..look }
        }
        Question::Used { launch } => {
            let is_whole = used::second_look::take(spec, anchor, launch).is_ok();
            Look { names: Comparison { is_whole, ..Comparison::default() }, ..Look::default() }
        }
        Question::File(ref path) => {
            let outcome = match is_seen(path).ok()? {
                true => Outcome::Plan(Sight::default()),
                false => Outcome::Elsewhere(path.parent()?.to_owned()),
            };
            Look { outcome: Some(outcome), ..Look::default() }
        }
    })
}

/// Compares this host's names with those of a launch, and then has it `plan`. The names come first, so that
/// a host is heard though it must refuse a file which it alone finds.
///
/// A look that `is_last` is not repeated by the host that asks. So it waits for a mount that may be about
/// to come, and then takes what is absent to be so.
fn look(
    spec: &JobSpec,
    anchor: &Anchor,
    (launch, digest): (u64, u64),
    is_last: bool,
    plan: impl FnOnce() -> Result<Option<Outcome>>,
) -> Look {
    let frozen = Reader::open(anchor, launch);
    let compare =
        || names::compare(&*spec.job, digest, frozen.as_ref().ok().and_then(Option::as_ref));
    let (mut names, looked) = Outlast::Moment.repeat(compare, |(names, looked)| {
        is_last && looked.as_ref().is_err_and(is_not_found) && names.more.is_empty()
    });
    names.is_whole |= is_last && looked.as_ref().is_err_and(is_not_found);
    let outcome = match frozen {
        // No copy of the state folder that was made before the launch has its names.
        Ok(None) => Ok(Some(Outcome::Elsewhere(spec.state.join("plans")))),
        Ok(Some(_)) => looked.and_then(|()| plan()),
        Err(error) => Err(error),
    };
    Look {
        names,
        outcome: outcome.unwrap_or_else(|error| Outcome::of_error(&error)),
        signature: None,
    }
}

/// What this host would plan in the place of a running `launch`.
fn plan_again(spec: &JobSpec, anchor: &Anchor, launch: u64) -> Result<Outcome> {
    let out = out_folder(&spec.output, anchor)?;
    if !out.starts_with(&spec.state)
        && let Some(sentinel) = plans::read_node_plan(&spec.state, launch)?.sentinel
        && !is_seen(&sentinel)?
    {
        return Ok(Outcome::Elsewhere(sentinel.parent().unwrap_or(&sentinel).to_owned()));
    }
    plan(spec)?.sight(&out, None).map(Outcome::Plan)
}

impl Look {
    /// Whether the host has all the frozen names and no other, and would go ahead with this `plan`.
    pub fn confirms(&self, plan: &Sight) -> bool {
        !self.names.differs()
            && matches!(&self.outcome, Some(Outcome::Plan(own)) if own.digest == plan.digest)
    }

    /// Whether only its host's mounts or rights have kept any name from it.
    pub fn has_seen_all_it_may(&self) -> bool {
        self.names.is_whole || matches!(self.outcome, Some(Outcome::Blind(_)))
    }

    /// Whether two hosts have the same names, and could launch the same job together.
    pub(crate) fn agrees_with(&self, other: &Self) -> bool {
        self.names.digest == other.names.digest
            && match (&self.outcome, &other.outcome) {
                (Some(Outcome::Plan(ours)), Some(Outcome::Plan(theirs))) => {
                    ours.digest == theirs.digest
                }
                (Some(Outcome::Elsewhere(_)), Some(Outcome::Elsewhere(_))) => true,
                _ => false,
            }
    }
}

impl Outcome {
    /// What an error of planning says about storage. One that may pass says nothing, and nor does a mount
    /// that is known to be wrong.
    pub fn of_error(error: &Error) -> Option<Self> {
        use ErrorKind::{NotADirectory, NotFound, PermissionDenied, ReadOnlyFilesystem};
        let why = format!("{error:#}");
        match system_errors(error).last().map(std::io::Error::kind) {
            _ if wrong_mount_in(error).is_some() => None,
            _ if is_needless(error) => Some(Self::Unchanged(why)),
            None => Some(Self::Refusal(why)),
            Some(NotADirectory | NotFound | PermissionDenied | ReadOnlyFilesystem) => {
                Some(Self::Blind(why))
            }
            Some(_) => None,
        }
    }
}

/// What the host finds, as the rest of a sentence that starts with it.
impl fmt::Display for Look {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Comparison { more, less, .. } = &self.names;
        let clauses = [
            (!more.is_empty()).then(|| format!("also finds {more}")),
            (!less.is_empty()).then(|| format!("does not find {less}")),
            self.outcome.as_ref().map(Outcome::to_string),
        ];
        f.write_str(&Vec::from_iter(clauses.into_iter().flatten()).join(", and "))
    }
}

/// The same.
impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Plan(Sight { summary, .. }) if summary.is_empty() => {
                f.write_str("has that folder")
            }
            Self::Plan(Sight { summary, digest }) => {
                write!(f, "would plan {summary} ({:08x})", *digest as u32)
            }
            Self::Elsewhere(folder) => {
                write!(f, "has no folder {}, or another by that name", folder.display())
            }
            Self::Unchanged(why) | Self::Refusal(why) | Self::Blind(why) => {
                write!(f, "cannot plan the job: {why}")
            }
        }
    }
}
