//! The control tree below the leader. Every message is encoded, and arrives in time.

use std::{ops::Range, time::Duration};

use anyhow::Result;
use logstep_collective::{
    tree::Place,
    view::{Epoch, Rank},
};
use logstep_protocol::{aggregator::Aggregator, message::orders::ToChild};

use crate::{Options, SUSPECT_AFTER, worker::Worker};

/// A node, and those below it.
pub struct Subtree {
    ranks: Range<u32>,
    worker: Worker,
    aggregator: Aggregator,
    children: Vec<Subtree>,
    largest_report: usize,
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
            children: below.into_iter().map(|ranks| Self::new(ranks, options)).collect(),
            ranks,
            largest_report: 0,
        }
    }

    /// Orders only shrink on their way down, so this counts the reports.
    pub fn largest_message(&self) -> usize {
        self.children.iter().map(Self::largest_message).fold(self.largest_report, usize::max)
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
        self.largest_report = self.largest_report.max(sum.len());
        Ok(sum)
    }

    pub fn obey(&mut self, orders: &[u8], now: Duration) -> Result<()> {
        let mut shares = self.aggregator.split(postcard::from_bytes(orders)?, now).into_iter();
        if let Some(ToChild::Orders(own)) = shares.next().flatten() {
            self.worker.obey(own, now);
        }
        for (child, share) in self.children.iter_mut().zip(shares) {
            share.map_or(Ok(()), |share| child.obey(&postcard::to_stdvec(&share)?, now))?;
        }
        Ok(())
    }
}
