//! Some lines whose reference blocks have been parsed. That is most of the work, and any thread can do it.

use std::ops::Range;

use super::{
    record::{Layout, Record},
    typing::Typing,
    window::Cover,
};

pub struct Batch {
    text: Vec<u8>,
    /// Where each line ends, and what it says if it is a sound block and no more.
    lines: Vec<(usize, Option<Block>)>,
}

/// What a record without an alternate allele says.
pub struct Block {
    /// Counted from its contig's 0.
    pub span: Range<u64>,
    pub cover: Cover,
    pub is_only_in_a_gvcf: bool,
    pub typing: Typing,
}

impl Block {
    /// The `record` `is_own` if logstep has written it.
    pub fn of(record: &Record, is_own: bool) -> anyhow::Result<Self> {
        let (span, is_only_in_a_gvcf) = (record.span.clone(), record.is_only_in_a_gvcf());
        let (genotype, depth) = (record.genotype()?, is_own.then(|| record.depth()).flatten());
        let cover = Cover { band: record.band(genotype), depth };
        Ok(Self { span, cover, is_only_in_a_gvcf, typing: record.typing(genotype) })
    }
}

impl Batch {
    pub fn parse(text: Vec<u8>, is_own: bool) -> Self {
        let (mut layout, mut start) = (Layout::default(), 0);
        let unended = (!text.ends_with(b"\n")).then_some(text.len());
        let ends = memchr::memchr_iter(b'\n', &text).map(|it| it + 1).chain(unended);
        let parse = |end| {
            let line = text[std::mem::replace(&mut start, end)..end].trim_ascii_end();
            let record = Record::parse(line, &mut layout).ok();
            let record = record.filter(|it| it.is_block() && !it.is_blank);
            let record = record.filter(|it| !is_own || it.withheld().is_none());
            (end, record.and_then(|it| Block::of(&it, is_own).ok()))
        };
        Self { lines: ends.map(parse).collect(), text }
    }

    /// Each with its line break.
    pub fn lines(&self) -> impl Iterator<Item = (&[u8], Option<&Block>)> {
        let mut start = 0;
        self.lines.iter().map(move |(end, block)| {
            (&self.text[std::mem::replace(&mut start, *end)..*end], block.as_ref())
        })
    }
}
