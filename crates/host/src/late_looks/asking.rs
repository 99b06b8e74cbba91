//! Asking one host to look at a running launch, and finding out what a difference comes of.
//!
//! Files may have come or gone since the launch. So a *control*, a member whose mounts were heard then, is
//! asked about each name that differs.

use std::{net::SocketAddr, sync::Arc};

use logstep_collective::view::Mounts;
use logstep_inputs::names::{Comparison, disputed, tables};
use logstep_planning::look::{Look, Outcome, Question};

use crate::{
    detached::detached,
    witness::{Unanswered, Witness},
};

/// What one host's look means for the launch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    /// It finds what the control does. Any further name has come since the launch.
    Alike,
    /// It lacks some input, and is to stay out.
    Lacking,
    /// It finds some input that the job would miss. That name has been stored.
    Disputed,
}

/// Puts on record that a table of `mounts` has been heard on a `topic`. See [`tables`].
pub async fn note_heard(witness: &Witness, topic: u64, mounts: Mounts) -> Result<(), Unanswered> {
    let state = witness.state().clone();
    let noted = detached(move || tables::note_heard(&state, topic, mounts)).await;
    noted.ok().and_then(Result::ok).ok_or(Unanswered::Unknown)
}

/// A lone planner that finds further names now may just have got their mount, so it is no control for those.
pub async fn ask(
    witness: &Arc<Witness>,
    host: SocketAddr,
    question: Question,
    control: Option<SocketAddr>,
    is_lone_plan: bool,
) -> Result<(Look, Verdict), Unanswered> {
    let look = witness.ask(host, question).await?;
    let Comparison { more, less, .. } = look.names.clone();
    let only_on = async |finder, other, names| {
        witness.found_only_by(finder, other, names).await.map_err(|_| Unanswered::Unknown)
    };
    if !more.is_empty() {
        let missed = match control.filter(|_| !is_lone_plan && !more.is_cut_short) {
            Some(control) => only_on(host, control, more.names).await?,
            None => more.names,
        };
        if more.is_cut_short || !missed.is_empty() {
            let state = witness.state().clone();
            let _ = detached(move || disputed::remember(&state, missed)).await;
            return Ok((look, Verdict::Disputed));
        }
    }
    let is_lacking = match control.filter(|_| !less.is_empty()) {
        Some(control) => !only_on(control, host, less.names).await?.is_empty(),
        None => matches!(look.outcome, Some(Outcome::Blind(_))),
    };
    Ok((look, if is_lacking { Verdict::Lacking } else { Verdict::Alike }))
}
