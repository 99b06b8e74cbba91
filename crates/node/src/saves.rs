//! A node's part in saves, one after another.
//!
//! A save goes on when the view is revised, but its answer may be lost with the tree. So the node keeps that, and sends it
//! again once the leader has asked.

use logstep_api::Stage;
use logstep_collective::view::Epoch;
use logstep_protocol::message::{
    answer::SaveAnswers,
    health::Work,
    orders::{Slice, WriteId},
};
use logstep_state::errors::origin_of;
use tokio::sync::oneshot::{self, Receiver};

use super::{blocking::start_blocking, epoch::Site, local_runs, standing::Standing};

#[derive(Default)]
pub struct Saves {
    /// The leader has given up on any before it.
    latest: Option<Save>,
}

struct Save {
    id: WriteId,
    outcome: Receiver<SaveAnswers>,
    answer: Option<SaveAnswers>,
    is_resumed: bool,
    standing: Standing,
}

impl Saves {
    /// Starts to write a `slice` of what the node holds just now.
    pub fn start(&mut self, (epoch, id): (Epoch, WriteId), slice: Slice, site: &Site) {
        let (node_state, runtime) = (site.node_state.clone(), site.runtime.clone());
        let (tasks, has_more) = local_runs::tasks_of(slice, &node_state);
        let (local_runs, counted) = (node_state.map_output.select(&tasks), site.counted_in(&tasks));
        let (done, outcome) = oneshot::channel();
        self.latest = Some(Save::new(id, outcome));
        let watched = node_state.monitor.watch(Work::Save);
        start_blocking(watched.pulse(), move || {
            // A node without the plan has run no task.
            let saved = runtime.get().map(|runtime| {
                let saved_runs =
                    local_runs::Saver::new(Stage::FIRST, epoch, id, runtime).finish(local_runs)?;
                anyhow::Ok((runtime.used(tasks.clone(), counted)?, saved_runs))
            });
            let saved = match saved.transpose() {
                Ok(saved) => {
                    drop(watched);
                    Ok(saved.unwrap_or_else(|| (tasks.into(), <_>::default())))
                }
                Err(error) => {
                    let message = node_state.uplink.describe(&error);
                    watched.fail(origin_of(&error), message.clone());
                    Err(message)
                }
            };
            let _ = done.send(SaveAnswers { id, nodes: 1, has_more, saved });
            node_state.uplink.news.notify_one();
        });
    }

    /// Has it answer once more. A node that the save's order has never reached writes nothing for it.
    pub fn resume(&mut self, id: WriteId) {
        self.latest.take_if(|save| save.id != id);
        let missed =
            || Save { answer: Some(nothing_for(id)), ..Save::new(id, oneshot::channel().1) };
        let save = self.latest.get_or_insert_with(missed);
        (save.is_resumed, save.standing) = (true, Standing::Awaited);
    }

    /// Says whether it has a save.
    pub fn handle_revision(&mut self) -> bool {
        self.latest.as_mut().map(|save| save.standing = Standing::InDoubt).is_some()
    }

    /// The answer that the leader lacks, for the next report.
    pub fn poll_answer(&mut self) -> Option<SaveAnswers> {
        let save = self.latest.as_mut().filter(|it| it.standing == Standing::Awaited)?;
        save.answer = save.answer.take().or_else(|| save.outcome.try_recv().ok());
        let answer = save.answer.clone()?;
        save.standing = Standing::Answered;
        // The failure may be what has ended the last view. The next save tries again.
        Some(if save.is_resumed && answer.saved.is_err() { nothing_for(save.id) } else { answer })
    }

    /// Whether the leader waits for its answer.
    pub fn is_awaited(&self) -> bool {
        self.latest.as_ref().is_some_and(|save| save.standing == Standing::Awaited)
    }

    /// Whether it has that.
    pub fn is_answered(&self) -> bool {
        let has_ended = |save: &Save| save.answer.is_some() || !save.outcome.is_empty();
        self.is_awaited() && self.latest.as_ref().is_some_and(has_ended)
    }
}

impl Save {
    fn new(id: WriteId, outcome: Receiver<SaveAnswers>) -> Self {
        Self { id, outcome, answer: None, is_resumed: false, standing: Standing::Awaited }
    }
}

fn nothing_for(id: WriteId) -> SaveAnswers {
    SaveAnswers { id, nodes: 1, has_more: true, saved: Ok(Default::default()) }
}
