//! The last stage: calls of `Job::reduce`, and the parts that they make.
//!
//! A call lasts at most one [`Stint`], and its thread then goes on with another. If the node's calls are all
//! quick, they make one part. Otherwise it reports what they have finished while it reduces on.

use std::{mem, sync::Arc};

use anyhow::{Result, ensure};
use logstep_api::{Context, Layout, Overrun, Part, Ration, Stint, reduce_past_files};
use logstep_io::{sync::Mutex, time::Instant};
use logstep_output::{
    layout::MOST_PART_FILES,
    notes, packs,
    writer::{Checksums, Writer},
};
use logstep_protocol::{
    file_names::Own,
    saved::files::{Body, Content, SavedPart},
};
use logstep_state::panics;
use logstep_store::{
    run::{Appender, Extent, KeyRange, OwnedFile},
    sum::Summer,
};

use super::{Input, Reduction};
use crate::pair_reader::PairReader;

/// Where a node's calls put their bytes, and wait to be reported.
struct Shelf {
    pack: Appender,
    /// If that is a file of the node's own. It is deleted unless some part lies in it.
    owner: Option<Arc<OwnedFile>>,
    has_own_files: bool,
    /// It is locked while they are made durable. If that fails, it has the error instead, since a
    /// second sync of the pack could succeed without the bytes.
    calls: Mutex<Result<Vec<Finished>>>,
}

/// A call that has returned.
struct Finished {
    keys: KeyRange,
    began: Instant,
    /// Nothing if it had no pairs.
    written: Option<Written>,
}

/// What one call of `Job::reduce` wrote.
struct Written {
    bytes: Bytes,
    note: Vec<u8>,
    named: Vec<(String, Content)>,
}

enum Bytes {
    OwnFile(Content),
    InPack(Vec<Extent>),
}

impl Reduction<'_> {
    /// Calls `Job::reduce` on each subrange, and makes what they wrote durable. Gives the parts that it has not
    /// reported yet, and whether it has left keys since the job is stopping.
    pub(super) fn reduce_all(&self, place: u32, input: &Input) -> Result<(Vec<SavedPart>, bool)> {
        let (pack, owner) = match self.shares_a_pack {
            true => (self.runtime.pack(self.epoch, self.write_id), None),
            false => {
                let name = self.runtime.node_state.files.new_name(Own::Run);
                self.runtime.folders.runs.create(name).map(|(file, owner)| (file, Some(owner)))?
            }
        };
        let shelf = Shelf {
            pack,
            owner,
            // Past so many parts the output's files are joined, so a file for each would gain nothing.
            has_own_files: self.runtime.plan.layout == Layout::Parts
                && place as usize * input.subranges.len() < MOST_PART_FILES,
            calls: Mutex::new(Ok(Vec::new())),
        };
        let are_whole =
            self.on_each_range(input, |index| self.reduce_subrange(input, index, &shelf));
        let calls = mem::replace(&mut *shelf.calls.lock(), Ok(Vec::new()))?;
        let has_more = are_whole?.contains(&false);
        Ok((self.make_parts(calls, &shelf)?, has_more))
    }

    /// Says whether it has come to the end.
    fn reduce_subrange(&self, input: &Input, index: usize, shelf: &Shelf) -> Result<bool> {
        let Input { delivery, subranges, .. } = input;
        let mut due = delivery.reduced.gaps_in(&subranges[index].keys);
        due.reverse();
        let is_closed = || self.runtime.node_state.mapper.is_closed();
        let mut ration = Ration::default();
        while let Some(mut keys) = due.pop() {
            if is_closed() {
                return Ok(false);
            }
            let (began, mut attempt) = (Instant::now(), None);
            let limit = |cx: &Context| {
                let stint = attempt.insert(Arc::new(Stint::new(self.stint)));
                *stint.ration.lock() = ration;
                cx.with_stint(stint.clone())
            };
            let reduce = |pairs: &mut PairReader, cx: &Context| match self.reduce(pairs, shelf, cx)
            {
                // Ctrl-C also kills the job's own commands.
                Err(error) if is_closed() || error.is::<Overrun>() => Ok(None),
                written => written.map(Some),
            };
            let written = self.call(input, &keys, limit, reduce)?;
            ration = attempt.as_ref().map_or(ration, |stint| *stint.ration.lock());
            let Some(written) = written else {
                due.push(keys);
                self.shelve(None, shelf)?;
                continue;
            };
            let rest_from = attempt.and_then(|stint| stint.rest_from());
            if let Some(from) = rest_from.filter(|from| keys.contains(from)) {
                due.push(KeyRange { to: keys.to.replace(from.clone()), from });
            }
            self.shelve(Some(Finished { keys, began, written }), shelf)?;
        }
        Ok(true)
    }

    /// Reports all calls on the shelf, once the work of any has grown old.
    fn shelve(&self, call: Option<Finished>, shelf: &Shelf) -> Result<()> {
        let shelved = &mut *shelf.calls.lock();
        if let Ok(calls) = shelved {
            calls.extend(call);
            if calls.iter().any(|call| call.began.elapsed() > self.stint / 2) {
                *shelved = self.report(mem::take(calls), shelf).map(|()| Vec::new());
            }
        }
        ensure!(shelved.is_ok(), "its parts could not be saved");
        Ok(())
    }

    fn report(&self, calls: Vec<Finished>, shelf: &Shelf) -> Result<()> {
        let parts = self.make_parts(calls, shelf)?;
        self.runtime.sync_uses()?;
        (self.early)(parts);
        Ok(())
    }

    /// A durable part for each row of calls whose keys are consecutive.
    fn make_parts(&self, mut calls: Vec<Finished>, shelf: &Shelf) -> Result<Vec<SavedPart>> {
        calls.sort_by(|a, b| a.keys.from.cmp(&b.keys.from));
        let rows = calls.chunk_by_mut(|one, next| one.keys.to.as_ref() == Some(&next.keys.from));
        let rows = rows.filter(|row| row.iter().any(|call| call.written.is_some()));
        let parts = rows.map(|row| self.make_part(row, shelf)).collect::<Result<Vec<_>>>()?;
        if !parts.is_empty() {
            shelf.pack.sync()?;
            shelf.owner.as_ref().inspect(|file| file.keep());
        }
        Ok(parts)
    }

    fn make_part(
        &self,
        row: &mut [Finished],
        Shelf { pack, has_own_files, .. }: &Shelf,
    ) -> Result<SavedPart> {
        let keys =
            KeyRange { from: row[0].keys.from.clone(), to: row[row.len() - 1].keys.to.clone() };
        let mut part = SavedPart { keys: Some(keys), ..SavedPart::default() };
        let (mut notes, mut packed) = (Vec::new(), Vec::new());
        for Written { bytes, note, named } in row.iter_mut().filter_map(|it| it.written.take()) {
            match bytes {
                Bytes::OwnFile(content) => {
                    notes.push((content.sum.bytes, note));
                    part.bodies.push(Body::File(content));
                }
                Bytes::InPack(extents) => {
                    notes.push((extents.iter().map(|extent| extent.bytes).sum(), note));
                    packed.extend(extents);
                }
            }
            part.named.extend(named);
        }
        if !has_own_files {
            part.bodies.push(packs::append_table(pack, &packed)?);
        }
        let note = notes::merge_own(&notes, self.runtime.job(), self.cx)?;
        part.note = (!note.is_empty()).then(|| packs::append(pack, &note)).transpose()?;
        Ok(part)
    }

    fn reduce(
        &self,
        pair_reader: &mut PairReader,
        shelf: &Shelf,
        cx: &Context,
    ) -> Result<Option<Written>> {
        if pair_reader.next_group()?.is_none() && !self.even_if_empty {
            return Ok(None);
        }
        match shelf.has_own_files {
            true => self.reduce_to_own_file(pair_reader, cx).map(Some),
            false => self.reduce_to(&shelf.pack, Bytes::InPack, pair_reader, cx).map(Some),
        }
    }

    fn reduce_to_own_file(&self, pair_reader: &mut PairReader, cx: &Context) -> Result<Written> {
        let name = self.runtime.node_state.files.new_name(Own::Part);
        let (file, owner) = self.runtime.folders.out.create(name.clone())?;
        let bytes =
            |summer: Summer| Bytes::OwnFile(Content { file: name, offset: 0, sum: summer.sum() });
        let written = self.reduce_to(&file, bytes, pair_reader, cx)?;
        file.sync()?;
        owner.keep();
        Ok(written)
    }

    fn reduce_to<C: Checksums + Send>(
        &self,
        file: &Appender,
        bytes: impl FnOnce(C) -> Bytes,
        pair_reader: &mut PairReader,
        cx: &Context,
    ) -> Result<Written> {
        let named = self.named_outputs(None);
        let cx = &cx.with_outputs(named.outputs.clone());
        let mut writer = Writer::new(file, self.buffer_bytes());
        let mut part = Part::new(&mut writer);
        let job = self.runtime.job();
        panics::catch("reduce", || reduce_past_files(job, pair_reader, &mut part, cx))?;
        let note = part.note;
        Ok(Written { bytes: bytes(writer.finish()?), note, named: named.keep()? })
    }
}
