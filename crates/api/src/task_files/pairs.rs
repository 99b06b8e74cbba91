//! Files as pairs, and keeping those from the job.
//!
//! A file's key is [`FIRST_KEY`] and then its name. Its first value is a [`Heading`], and its bytes follow in chunks.

use std::io::Write;

use anyhow::{Context as _, Result, bail, ensure};

use super::{Attempt, FILES, folders::LeftFile};
use crate::{Context, Emit, Job, Pair, PairSource, Pairs, Part, Stage, TaskId};

/// No line of text starts so, and no other key is likely to.
const FIRST_KEY: &[u8] = b"\xff\xff\n\tlogstep file/";
/// The least key after those of all files.
const END_KEY: &[u8] = b"\xff\xff\n\tlogstep file0";

/// The task that has made a file, unless a later call has, and the file's size.
#[derive(Clone, Copy)]
struct Heading(Option<TaskId>, u64);

/// The pairs of a source, from its current one up to the first that is a file's.
struct UpToFiles<'a, S> {
    source: &'a mut S,
    /// Whether it has been advanced to that current pair.
    has_begun: bool,
}

pub(super) fn emit(file: LeftFile, task: Option<TaskId>, out: &mut dyn Emit) -> Result<()> {
    let (key, mut order) = ([FIRST_KEY, file.name.as_bytes()].concat(), 0);
    out.emit_ordered(&key, order, &Heading(task, file.bytes).encode())?;
    file.each_chunk(|chunk| {
        order += 1;
        out.emit_ordered(&key, order, chunk)
    })
}

/// Calls [`Job::chain`] for the job's own pairs, and passes files on to the next stage.
#[doc(hidden)]
pub fn chain_past_files(
    job: &dyn Job,
    stage: Stage,
    source: &mut impl PairSource,
    out: &mut dyn Emit,
    cx: &Context,
) -> Result<()> {
    source.advance()?;
    while let Some(pair) = source.current() {
        if is_of_file(&pair) {
            out.emit_ordered(pair.key, pair.order, pair.value)?;
            source.advance()?;
        } else {
            let (attempt, mut own) = (Attempt::begin(cx), UpToFiles { source, has_begun: false });
            job.chain(stage, &mut Pairs::new(&mut own), out, cx)?;
            own.pass_over_rest()?;
            attempt.emit_files(None, out)?;
        }
    }
    Ok(())
}

/// Calls [`Job::reduce`] for the job's own pairs, or else makes files of theirs. One call never does both: it ends its
/// [`Stint`](crate::Stint) where the other kind of key starts.
#[doc(hidden)]
pub fn reduce_past_files(
    job: &dyn Job,
    source: &mut impl PairSource,
    part: &mut Part,
    cx: &Context,
) -> Result<()> {
    let stint = cx.stint().context("a call of the reducer has no stint")?;
    source.advance()?;
    let has_files = source.current().is_some_and(|it| is_of_file(&it));
    while source.current().is_some_and(|it| is_of_file(&it)) {
        create_file(source, cx)?;
    }
    if has_files {
        source.current().inspect(|_| stint.end_before(END_KEY.to_vec()));
        return job.reduce_nothing(part, cx);
    }
    let (attempt, mut own) = (Attempt::begin(cx), UpToFiles { source, has_begun: false });
    job.reduce(&mut Pairs::new(&mut own), part, cx)?;
    if stint.rest_from().is_none() {
        own.pass_over_rest()?;
        source.current().inspect(|_| stint.end_before(FIRST_KEY.to_vec()));
    }
    attempt.create_files()
}

/// Makes the file that the current pair is the heading of, and moves to the pair after its last.
fn create_file(source: &mut impl PairSource, cx: &Context) -> Result<()> {
    let Some(first) = source.current() else { return Ok(()) };
    let (key, Heading(task, bytes)) = (first.key.to_vec(), Heading::decode(first.value)?);
    let name = format!("{FILES}/{}", String::from_utf8_lossy(&key[FIRST_KEY.len()..]));
    let mut file = cx.create_output(&name)?;
    while let Some(Pair { order, value, .. }) = source.next_pair()?.filter(|it| it.key == key) {
        if order == 0 {
            bail!(used_twice(&name, [task, Heading::decode(value)?.0]));
        }
        file.write_all(value)?;
    }
    ensure!(file.bytes_written() == bytes, "some of the bytes of {name} have not come");
    file.finish()
}

/// The refusal of two files of one `name`, by these tasks if they are known.
fn used_twice(name: &str, tasks: [Option<TaskId>; 2]) -> String {
    let who = match tasks {
        [Some(one), Some(other)] => {
            format!("tasks {} and {} have both", one.min(other), one.max(other))
        }
        _ => "two tasks have".to_owned(),
    };
    format!("{who} made {name}: give each file a name of its own, as by the task's number")
}

#[inline(always)]
fn is_of_file(pair: &Pair) -> bool {
    pair.key.first() == FIRST_KEY.first() && pair.key.starts_with(FIRST_KEY)
}

impl Heading {
    fn encode(self) -> Vec<u8> {
        [self.0.map_or(u64::MAX, |task| task.0), self.1].map(u64::to_le_bytes).concat()
    }

    fn decode(value: &[u8]) -> Result<Self> {
        let (&[task, bytes], []) = value.as_chunks() else {
            bail!("the job has emitted a key that is reserved for tasks' files");
        };
        let task = Some(u64::from_le_bytes(task)).filter(|&it| it != u64::MAX);
        Ok(Self(task.map(TaskId), u64::from_le_bytes(bytes)))
    }
}

impl<S: PairSource> UpToFiles<'_, S> {
    /// Files may follow what a job has left unread.
    fn pass_over_rest(mut self) -> Result<()> {
        while self.next_pair()?.is_some() {}
        Ok(())
    }

    #[inline(always)]
    fn own_pair(&self) -> Option<Pair<'_>> {
        self.source.current().filter(|it| !is_of_file(it))
    }
}

impl<S: PairSource> PairSource for UpToFiles<'_, S> {
    #[inline(always)]
    fn advance(&mut self) -> Result<()> {
        if std::mem::replace(&mut self.has_begun, true) && self.own_pair().is_some() {
            self.source.advance()?;
        }
        Ok(())
    }

    #[inline(always)]
    fn current(&self) -> Option<Pair<'_>> {
        self.own_pair().filter(|_| self.has_begun)
    }

    fn long_key_recurs(&mut self) -> Result<Option<bool>> {
        self.source.long_key_recurs()
    }
}
