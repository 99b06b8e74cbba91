//! Lines to pairs, and back.
//!
//! The value keeps the tab that ends the key. So a line is always its key and then its value, and
//! `k` stays apart from `k<TAB>`.

use anyhow::{Result, bail};
use logstep_api::{Context, Emit, LargePair, Pairs, Values};
use memchr::{memchr, memchr_iter};

use crate::{Sink, buffer_bytes};

/// How far past the limit a line is measured before it is refused. It might never end.
const MEASURED_BYTES: usize = 1 << 30;

/// Emits a pair for each line of a stream of bytes.
pub struct Splitter<'a> {
    out: &'a mut dyn Emit,
    cx: &'a Context,
    /// A line whose end is still to come. Its bytes are dropped once it is too long.
    open_line: Vec<u8>,
    open_bytes: usize,
    large: Option<LargePair>,
}

/// Gives `sink` a line for each pair.
pub fn join(pairs: &mut Pairs, sink: Sink, cx: &Context) -> Result<()> {
    join_up_to(u64::MAX, pairs, |_, _| {}, sink, cx).map(drop)
}

/// The same, until it has given `enough` bytes. Returns how many it has. It has each line's key and size `noted`.
pub fn join_up_to(
    enough: u64,
    pairs: &mut Pairs,
    mut noted: impl FnMut(&[u8], u64),
    sink: Sink,
    cx: &Context,
) -> Result<u64> {
    let (mut joiner, mut given) = (Joiner::new(sink, cx), 0);
    while given < enough
        && let Some(pair) = pairs.next_pair()?
    {
        let bytes = (pair.key.len() + pair.value.len()) as u64 + 1;
        given += bytes;
        noted(pair.key, bytes);
        joiner.push_line(pair.key, pair.value)?;
    }
    joiner.finish().map(|()| given)
}

/// Gives `sink` a line for each of a key's values, without the key and its tab.
pub fn join_values(values: &mut Values, sink: Sink, cx: &Context) -> Result<()> {
    let mut joiner = Joiner::new(sink, cx);
    while let Some(value) = values.next_value()? {
        joiner.push_line(&[], value.get(1..).unwrap_or_default())?;
    }
    joiner.finish()
}

/// Passes lines on, a buffer at a time.
struct Joiner<'a> {
    buffer: Vec<u8>,
    sink: Sink<'a>,
}

impl<'a> Joiner<'a> {
    fn new(sink: Sink<'a>, cx: &Context) -> Self {
        Self { buffer: Vec::with_capacity(buffer_bytes(cx)), sink }
    }

    #[inline]
    fn push_line(&mut self, start: &[u8], rest: &[u8]) -> Result<()> {
        let (Self { buffer, sink }, bytes) = (self, start.len() + rest.len());
        if buffer.len() + bytes >= buffer.capacity() {
            sink(buffer)?;
            buffer.clear();
        }
        if bytes < buffer.capacity() {
            buffer.extend_from_slice(start);
            buffer.extend_from_slice(rest);
        } else {
            // There may be no room for a copy.
            sink(start)?;
            sink(rest)?;
        }
        buffer.push(b'\n');
        Ok(())
    }

    fn finish(self) -> Result<()> {
        (self.sink)(&self.buffer)
    }
}

/// The first place at which the lines of a key surely end, with that key. It is shorter than `key_bytes`. The
/// `text` may start and end within a line.
pub fn end_of_a_key(text: &[u8], key_bytes: usize) -> Option<(usize, &[u8])> {
    let starts = || memchr_iter(b'\n', text).map(|newline| newline + 1);
    let lines =
        || starts().zip(starts().skip(1)).map(|(at, next)| (next, key_of(&text[at..next - 1])));
    let mut neighbours = lines().zip(lines().skip(1));
    neighbours.find(|((_, key), (_, next))| key != next && key.len() < key_bytes).map(|it| it.0)
}

impl<'a> Splitter<'a> {
    pub fn new(out: &'a mut dyn Emit, cx: &'a Context) -> Self {
        Self { out, cx, open_line: Vec::new(), open_bytes: 0, large: None }
    }

    pub fn push(&mut self, bytes: &[u8]) -> Result<()> {
        let mut start = 0;
        for newline in memchr_iter(b'\n', bytes) {
            let line = &bytes[start..newline];
            if self.open_bytes == 0 {
                emit(self.out, line)?;
            } else {
                self.extend_line(line)?;
                self.close_line()?;
            }
            start = newline + 1;
        }
        self.extend_line(&bytes[start..])
    }

    /// Like `sort`, takes a last line that has no newline.
    pub fn finish(mut self) -> Result<()> {
        if self.open_bytes > 0 { self.close_line() } else { Ok(()) }
    }

    fn extend_line(&mut self, bytes: &[u8]) -> Result<()> {
        self.open_bytes += bytes.len();
        let limit = self.cx.max_pair_bytes();
        if self.open_bytes > limit + MEASURED_BYTES {
            return self.refuse("over ");
        }
        if self.open_bytes > limit {
            self.free_line();
            return Ok(());
        }
        if self.large.is_none() && self.open_bytes > self.cx.scratch_bytes() / 2 {
            self.large = Some(self.cx.hold_large_pair());
            // Growing by steps could hold two copies at once. Untouched pages cost nothing.
            self.open_line.reserve_exact(limit - self.open_line.len());
        }
        self.open_line.extend_from_slice(bytes);
        Ok(())
    }

    fn close_line(&mut self) -> Result<()> {
        if self.open_bytes > self.cx.max_pair_bytes() {
            return self.refuse("");
        }
        emit(self.out, &self.open_line)?;
        self.open_line.clear();
        self.open_bytes = 0;
        if self.large.is_some() {
            self.free_line();
        }
        Ok(())
    }

    fn free_line(&mut self) {
        self.open_line = Vec::new();
        self.large = None;
    }

    fn refuse(&self, qualifier: &str) -> Result<()> {
        bail!(
            "a line of {qualifier}{} bytes is too large: the limit is {} bytes, a quarter of a \
             node's memory; it needs {qualifier}--memory {}MiB",
            self.open_bytes,
            self.cx.max_pair_bytes(),
            (self.open_bytes * 4).div_ceil(1 << 20),
        )
    }
}

fn emit(out: &mut dyn Emit, line: &[u8]) -> Result<()> {
    let (key, value) = line.split_at(key_of(line).len());
    out.emit(key, value)
}

fn key_of(line: &[u8]) -> &[u8] {
    &line[..memchr(b'\t', line).unwrap_or(line.len())]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_lines_show_where_a_key_ends() {
        let end = |text: &'static str| end_of_a_key(text.as_bytes(), 4);
        assert_eq!(end("b\t1\nab\t2\nab\nac\t1\nad\n"), Some((12, &b"ab"[..])));
        assert_eq!(end("b\t1\nab\t2\nab\t3\na"), None);
        assert_eq!(end("\nlong\nm\nn\n"), Some((8, &b"m"[..])));
    }
}
