//! The control tree below the leader. Every message is encoded, and arrives in time.

use std::{ops::Range, time::Duration};

use anyhow::Result;
use logstep_api::Stage;
use logstep_collective::{
    tree::Place,
    view::{Epoch, Rank},
};
use logstep_protocol::{
    aggregator::Aggregator,
    message::{
        orders::{Command, Orders, Step, ToChild},
        team::TeamStep,
    },
};

use crate::{Options, SUSPECT_AFTER, worker::Worker};

/// A node, and those below it.
pub struct Subtree {
    ranks: Range<u32>,
    worker: Worker,
    aggregator: Aggregator,
    children: Vec<Subtree>,
    load: Load,
}

/// The most that one node has had to handle in a tick.
#[derive(Clone, Copy, Default)]
pub struct Load {
    /// Those that it sends and gets.
    pub messages: usize,
    pub report_bytes: usize,
    /// The task sets in its orders.
    pub task_bytes: usize,
    /// The splitters of the first stage.
    pub splitter_bytes: usize,
    is_in_first_stage: bool,
}

impl Load {
    fn count(&mut self, orders: &Orders) -> Result<()> {
        let mut task_bytes = postcard::to_stdvec(&orders.assignment)?.len();
        for command in &orders.commands {
            let teams = match command {
                Command::Teams(teams) => &teams[..],
                Command::Settle { .. } => {
                    task_bytes += postcard::to_stdvec(command)?.len();
                    continue;
                }
                _ => continue,
            };
            for TeamStep { step, .. } in teams.iter().flat_map(|it| &it.step) {
                match step {
                    Step::Survey { stage, unsaved, .. } => {
                        self.is_in_first_stage = *stage == Stage::FIRST;
                        task_bytes += postcard::to_stdvec(unsaved)?.len();
                    }
                    Step::Shuffle { splitters, .. } if self.is_in_first_stage => {
                        self.splitter_bytes =
                            self.splitter_bytes.max(postcard::to_stdvec(splitters)?.len());
                    }
                    _ => {}
                }
            }
        }
        self.task_bytes = self.task_bytes.max(task_bytes);
        Ok(())
    }
}

impl Subtree {
    pub fn new(ranks: Range<u32>, options: &Options) -> Self {
        let me = Rank(ranks.start);
        let mut below = Place::of(me, options.hosts).children;
        // The leader's own node is a branch without children.
        below.retain(|child| ranks.contains(&child.start));
        Self {
            worker: Worker::new(me, options),
            aggregator: Aggregator::new(me, &below, SUSPECT_AFTER),
            load: Load { messages: 2 * (below.len() + 1), ..Load::default() },
            children: below.into_iter().map(|ranks| Self::new(ranks, options)).collect(),
            ranks,
        }
    }

    /// That of each of its nodes.
    pub fn loads(&self) -> Vec<Load> {
        self.children.iter().flat_map(Self::loads).chain([self.load]).collect()
    }

    pub fn handle_epoch(&mut self, epoch: Epoch) {
        let below: Vec<_> = self.children.iter().map(|child| child.ranks.clone()).collect();
        self.aggregator = Aggregator::new(Rank(self.ranks.start), &below, SUSPECT_AFTER);
        self.worker.handle_epoch(epoch);
        self.children.iter_mut().for_each(|child| child.handle_epoch(epoch));
    }

    pub fn report(&mut self, now: Duration) -> Result<Vec<u8>> {
        for (index, child) in self.children.iter_mut().enumerate() {
            self.aggregator.handle_report(index, postcard::from_bytes(&child.report(now)?)?);
        }
        let sum = postcard::to_stdvec(&self.aggregator.combine(self.worker.report(now), now))?;
        self.load.report_bytes = self.load.report_bytes.max(sum.len());
        Ok(sum)
    }

    pub fn obey(&mut self, orders: &[u8], now: Duration) -> Result<()> {
        let orders = postcard::from_bytes(orders)?;
        if let ToChild::Orders(orders) = &orders {
            self.load.count(orders)?;
        }
        let mut shares = self.aggregator.split(orders, now).into_iter();
        if let Some(ToChild::Orders(own)) = shares.next().flatten() {
            self.worker.obey(own, now);
        }
        for (child, share) in self.children.iter_mut().zip(shares) {
            share.map_or(Ok(()), |share| child.obey(&postcard::to_stdvec(&share)?, now))?;
        }
        Ok(())
    }
}
