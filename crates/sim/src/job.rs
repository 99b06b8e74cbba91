//! The job that the simulated cluster runs. It uses only the public API.
//!
//! Its answer shows a pair that is lost, doubled, damaged or out of order, and a key that is split
//! between reducers. Each value also names the attempt that made it.

pub mod attempts;
pub mod reference;
mod sequences;
mod sources;
mod spec;

use std::{
    io::{self, Write},
    os::unix::fs::FileExt,
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context as _, Result};
use attempts::Call;
use logstep_api::{
    self as api, Context, Emit, FileStamp, Finish, Found, FrozenNames, Input, InputFile, Job,
    Pairs, Part, Plan, Setting, Source, Stage, TaskId, Values, WrittenPart,
};
use logstep_io::fs::File;
use logstep_timing::STALL;
pub use spec::Spec;
use spec::{HEADER, Item, SHARED_FILE, TRAILER};
use std::sync::Arc;

use crate::{cluster::MORE_INPUTS, excuses, fake::storage::GONE, fault::storm};

impl Job for Spec {
    fn settings(&self) -> Vec<Setting> {
        vec![Setting::new("--seed", self.seed)]
    }

    fn plan(&self) -> Result<Plan> {
        excuses::note_plan();
        let more =
            self.has_more_inputs.then(|| Input::of_all_tasks(&format!("{MORE_INPUTS}/input"), ""));
        let mut tasks = match self.has_sources {
            true => Plan::of_sources(sources::all(self)?),
            false if !self.sees_all_inputs()? => Plan::new(self.tasks.saturating_sub(1)),
            false => Plan {
                groups: self.groups.clone(),
                sequences: sources::stretches(self)
                    .filter(|(_, tasks)| !tasks.is_empty())
                    .filter_map(|(_, tasks)| Some((tasks, self.sequence_width()?)))
                    .collect(),
                inputs: Vec::from_iter(more),
                ..Plan::new(self.tasks)
            },
        };
        let named = if self.names_groups { self.groups.len() } else { 0 };
        if !self.has_sources && tasks.tasks == self.tasks {
            for (path, readers) in self.input_files() {
                tasks.add_input(&path, FileStamp::of(&path)?, readers);
            }
        }
        Ok(Plan {
            group_names: (0..named).map(|group| format!("group {group}")).collect(),
            stages: self.stages,
            combine: self.combines,
            shared: self.shared_files(),
            layout: self.layout.clone(),
            ..tasks
        })
    }

    fn find_inputs(&self, add: &(dyn Fn(Found) -> Result<()> + Sync)) -> Result<()> {
        if !self.has_more_inputs {
            return Ok(());
        }
        let files = logstep_io::fs::read_dir(MORE_INPUTS)?.map(|it| Ok(it?.file_name().into()));
        let (files, folders) = (files.collect::<Result<_>>()?, vec![PathBuf::new()]);
        add(Found { pattern: MORE_INPUTS.into(), base: MORE_INPUTS.into(), files, folders })
    }

    fn use_names(&self, names: Arc<dyn FrozenNames>) {
        sources::use_names(names);
    }

    fn list(&self, source: &Source, add: &mut dyn FnMut(api::Item) -> Result<()>) -> Result<()> {
        sources::list(self, source, add)
    }

    fn is_chain_quick(&self) -> bool {
        self.is_chain_quick
    }

    fn takes_receipts(&self) -> bool {
        true
    }

    fn shared_files(&self) -> Vec<PathBuf> {
        (self.shared_bytes > 0)
            .then(|| PathBuf::from("/data").join(SHARED_FILE))
            .into_iter()
            .collect()
    }

    fn map(&self, id: TaskId, out: &mut dyn Emit, cx: &Context) -> Result<()> {
        let task = sources::number_of(self, id, cx)?;
        let attempt = attempts::begin(task, id);
        if self.has_sequences {
            sequences::pass_cursor(self, task, cx)?;
        }
        attempts::work(Call::Map(task), self.time_of(task), cx)?;
        let (path, offset) = self.input_of(task);
        let file = InputFile::open("".as_ref(), &path, FileStamp::of(&path)?, cx)?;
        let input = read_word(|word| file.read_exact_at(word, offset))?;
        file.close()?;
        let table = cx.shared_dir().join(SHARED_FILE);
        let shared = match (self.shared_bytes > 0).then(|| File::open(&table)) {
            // Like a pipeline whose first command has failed, it succeeds with nothing to show.
            Some(Err(error)) if error.to_string() == GONE => return Ok(()),
            Some(file) => {
                let file = file.with_context(|| format!("cannot open {}", table.display()))?;
                read_word(|word| file.read_exact_at(word, self.shared_offset(task)))?
            }
            None => 0,
        };
        let mut is_over = true;
        for (key, order, item) in self.mapped(task, input, shared) {
            self.emit(key, order, Item { attempt, ..item }, out)?;
            is_over = !self.combines;
        }
        if self.oversized_task == Some(task) {
            out.emit(b"", &vec![0; cx.max_pair_bytes() + 1])?;
        }
        if is_over {
            attempts::end(attempt);
        }
        Ok(())
    }

    fn combine(&self, pairs: &mut Pairs, out: &mut dyn Emit, _cx: &Context) -> Result<()> {
        let mut attempt = None;
        while let Some((key, items)) = self.next_key(pairs)? {
            self.emit(key, 0, spec::combined(key, &items), out)?;
            attempt = items.first().map(|it| it.attempt);
        }
        attempt.into_iter().for_each(attempts::end);
        Ok(())
    }

    fn chain(
        &self,
        stage: Stage,
        pairs: &mut Pairs,
        out: &mut dyn Emit,
        cx: &Context,
    ) -> Result<()> {
        let extra_time = if stage.0 == 1 { self.long_call } else { Duration::ZERO };
        if !extra_time.is_zero() {
            storm::note_long_call();
        }
        attempts::work(Call::Reduce, self.reduce_time + extra_time, cx)?;
        while let Some((key, items)) = self.next_key(pairs)? {
            self.ponder(&items, cx)?;
            if let Some((name, line)) = self.appended(stage.0, key, &items) {
                cx.append_output(&name, line.as_bytes())?;
            }
            for (key, order, item) in self.chained(key, &items) {
                self.emit(key, order, item, out)?;
            }
        }
        Ok(())
    }

    fn reduce(&self, pairs: &mut Pairs, out: &mut Part, cx: &Context) -> Result<()> {
        storm::note_last_stage();
        let mut keys = 0u64;
        while let Some((key, items)) = self.next_key(pairs)? {
            self.ponder(&items, cx)?;
            out.write_all(spec::line(key, &items).as_bytes())?;
            if let Some((name, text)) = self.named_output(key, &items) {
                let mut file = cx.create_output(&name)?;
                file.write_all(text.as_bytes())?;
                file.finish()?;
            }
            keys += 1;
        }
        out.note = keys.to_le_bytes().into();
        attempts::work(Call::Reduce, self.reduce_time, cx)
    }

    fn delivery(&self) -> Option<&dyn api::Delivery> {
        self.delivers.then_some(self)
    }

    fn header(&self, _cx: &Context) -> Result<Vec<u8>> {
        Ok(HEADER.into())
    }

    fn finish(&self, whole: &WrittenPart, _cx: &Context) -> Result<Finish> {
        let keys = whole.note.as_chunks().0.iter().copied().map(u64::from_le_bytes);
        let (name, text) = spec::summary(keys.sum());
        Ok(Finish {
            shards: Vec::new(),
            trailer: TRAILER.into(),
            files: vec![(name, text.into())],
            ..Finish::default()
        })
    }
}

impl Spec {
    fn emit(&self, key: u64, order: u64, item: Item, out: &mut dyn Emit) -> Result<()> {
        out.emit_ordered(&self.encode_key(key), order, &self.encode(item))
    }

    /// Takes a reducer's time for one key.
    fn ponder(&self, items: &[Item], cx: &Context) -> Result<()> {
        if !self.value_time.is_zero() {
            let mut left = self.value_time * items.len() as u32;
            // Nothing else tells a call that lasts as long as a stall from one that hangs.
            while left >= STALL.first {
                logstep_io::thread::sleep(STALL.first / 2);
                left -= STALL.first / 2;
                cx.note_progress();
            }
            logstep_io::thread::sleep(left);
            cx.check_wanted()?;
        }
        Ok(())
    }

    fn next_key(&self, pairs: &mut Pairs) -> Result<Option<(u64, Vec<Item>)>> {
        pairs.next_key()?.map(|values| self.read_key(values)).transpose()
    }

    /// Bytes that no call has emitted are a wrong answer, whatever becomes of the attempt.
    fn read_key(&self, mut values: Values) -> Result<(u64, Vec<Item>)> {
        let key = self.decode_key(values.key()).unwrap_or_else(|| attempts::garbled("key"));
        let mut items = Vec::new();
        while let Some(value) = values.next_value()? {
            items.push(self.decode(value).unwrap_or_else(|| attempts::garbled("value")));
        }
        Ok((key, items))
    }
}

fn read_word(read: impl FnOnce(&mut [u8]) -> io::Result<()>) -> Result<u64> {
    let mut word = [0; 8];
    read(&mut word).context("cannot read an input")?;
    Ok(u64::from_le_bytes(word))
}
