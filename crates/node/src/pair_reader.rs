//! Handing merged records to a job, one group at a time.

use std::sync::Arc;

use anyhow::Result;
use logstep_api::{Context, LargePair, Pair, PairSource, Stint};
use logstep_protocol::shape::GroupPrefix;
use logstep_store::run::{Error, KeyRange, Merge, MergeLimits, Piece, Resolved};

use super::{monitor::Monitor, runtime::JobRuntime};

/// The pairs of a range of keys, as a reducer or a combiner sees them.
pub struct PairReader<'a> {
    records: Resolved,
    cx: &'a Context,
    /// Hears that a reducer is making progress.
    monitor: Option<Arc<Monitor>>,
    /// Whether keys start with a group's prefix.
    prefixed: bool,
    /// The prefix of the group that is being read.
    prefix: GroupPrefix,
    place: Place,
    /// Whether to wait for a turn before loading each large pair, which limits how many are in memory
    /// at once.
    takes_turns: bool,
    turn: Option<LargePair>,
    /// Why reading failed. A job may wrap or swallow the error that it is given.
    failure: Option<Error>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Place {
    /// The current record is a group's first, and has not been handed out.
    Before,
    Within,
    /// The current record, if there is one, is the next group's first.
    After,
}

impl<'a> PairReader<'a> {
    /// For a reducer. Start with [`next_group`](Self::next_group).
    pub fn open(
        pieces: &[Piece],
        keys: KeyRange,
        prefixed: bool,
        limits: MergeLimits,
        runtime: &JobRuntime,
        cx: &'a Context,
    ) -> Result<Self, Error> {
        let folder = &runtime.folders.runs;
        let records = Resolved::new(Merge::open(pieces, keys, folder, limits)?, folder.clone());
        Ok(Self {
            records,
            cx,
            monitor: Some(runtime.node_state.monitor.clone()),
            prefixed,
            prefix: [0; 4],
            place: Place::Within,
            takes_turns: true,
            turn: None,
            failure: None,
        })
    }

    /// Takes one turn for the whole call, if the largest pair needs one. A combiner holds one large
    /// pair while it builds another, so two combiners that waited half-way could deadlock.
    pub fn for_combiner(self, largest_bytes: usize) -> Self {
        let turn = turn_for(largest_bytes, self.cx);
        Self { takes_turns: false, turn, monitor: None, ..self }
    }

    /// Moves to the first group, or past what is left of the last, and gives its number.
    pub fn next_group(&mut self) -> Result<Option<u64>> {
        if self.records.current().is_none() && self.place == Place::Within {
            self.step()?;
            self.place = Place::After;
        }
        while self.place != Place::After {
            self.advance()?;
        }
        let Some(record) = self.records.current() else { return Ok(None) };
        self.prefix =
            record.key.first_chunk().copied().filter(|_| self.prefixed).unwrap_or_default();
        self.place = Place::Before;
        Ok(Some(u32::from_be_bytes(self.prefix).into()))
    }

    /// Combines the result of the job's call with this reader's own. A read error takes precedence,
    /// since the job may have wrapped or ignored it.
    pub fn conclude<T>(self, reader: Result<T>) -> Result<T> {
        self.cx.check_wanted()?;
        self.failure.map_or(reader, |failure| Err(failure.into()))
    }

    #[inline(always)]
    fn step(&mut self) -> Result<()> {
        let Self { records, cx, takes_turns, turn, failure, .. } = self;
        if failure.is_none() {
            let last_turn = turn.take_if(|_| *takes_turns);
            let stepped = records.advance(|bytes| {
                drop(last_turn);
                // It may have been emitted by a node with more memory.
                if bytes > cx.max_pair_bytes() + size_of::<GroupPrefix>() {
                    return Err(Error::TooLarge { bytes, limit: cx.max_pair_bytes() });
                }
                if *takes_turns {
                    *turn = turn_for(bytes, cx);
                }
                Ok(())
            });
            *failure = stepped.err();
        }
        self.check()
    }

    /// Ends the pairs if the next has another key, and leaves those from there on to another call.
    #[cold]
    fn step_within_key(&mut self) -> Result<()> {
        fn start(key: &[u8]) -> &[u8] {
            &key[..key.len().min(Stint::KEY_BYTES)]
        }
        let last =
            self.records.current().map(|record| start(record.key).to_vec()).unwrap_or_default();
        self.step()?;
        let next = self.records.current().map(|record| start(record.key));
        if next != Some(&last) {
            self.place = Place::After;
            if let Some((next, stint)) = next.zip(self.cx.stint()) {
                let shared = last.iter().zip(next).take_while(|(a, b)| a == b).count();
                stint.end_before(next.iter().copied().take(shared + 1).collect());
            }
        }
        Ok(())
    }

    #[inline]
    fn check(&self) -> Result<()> {
        self.failure.as_ref().map_or(Ok(()), |failure| Err(anyhow::anyhow!("{failure}")))
    }
}

fn turn_for(pair_bytes: usize, cx: &Context) -> Option<LargePair> {
    (pair_bytes > cx.scratch_bytes() / 2).then(|| cx.load_large_pair())
}

impl PairSource for PairReader<'_> {
    #[inline(always)]
    fn advance(&mut self) -> Result<()> {
        self.cx.check_wanted()?;
        if let Some(monitor) = &self.monitor {
            monitor.note_progress();
            self.cx.stint().inspect(|stint| stint.note_reading());
        }
        match self.place {
            Place::Before => self.place = Place::Within,
            Place::Within if self.cx.stint().is_some_and(Stint::takes_no_more_keys) => {
                self.step_within_key()?;
            }
            Place::Within => {
                self.step()?;
                let goes_on =
                    |key: &[u8]| !self.prefixed || key.first_chunk() == Some(&self.prefix);
                if !self.records.current().is_some_and(|record| goes_on(record.key)) {
                    self.place = Place::After;
                }
            }
            Place::After => {}
        }
        Ok(())
    }

    #[inline(always)]
    fn current(&self) -> Option<Pair<'_>> {
        let record = self.records.current().filter(|_| self.place == Place::Within)?;
        let key = record.key.get(if self.prefixed { self.prefix.len() } else { 0 }..)?;
        Some(Pair { key, order: record.order, value: record.value })
    }

    fn long_key_recurs(&mut self) -> Result<Option<bool>> {
        self.records.long_key_recurs().or_else(|failure| {
            self.failure = Some(failure);
            self.check().map(|()| None)
        })
    }
}
