//! Containers that have all their reads, on their way through the codecs. They leave in the order in which they came.

use std::{collections::VecDeque, mem};

use anyhow::Result;
use logstep_align::Simd;

use super::{
    Containers,
    codecs::{Codecs, Method},
    columns::{Columns, Name, Series},
    container::{self, Slice},
    rans::{Packed, Rans},
};
use crate::Version;

pub struct Queue {
    codecs: Codecs,
    /// It knows a block by the number of its container, and its place in that.
    rans: Rans<(usize, usize)>,
    waiting: VecDeque<Waiting>,
    /// How many containers have left.
    gone: usize,
    /// Their memory.
    spare: Vec<Columns>,
}

struct Waiting {
    slice: Slice,
    columns: Columns,
    scheme: Vec<u8>,
    blocks: Vec<Block>,
    /// How many of those [`Rans`] has yet to give back.
    unfinished: usize,
}

struct Block {
    series: Series,
    method: Method,
    packed: Vec<u8>,
}

impl Queue {
    pub fn new(version: Version) -> Self {
        let (waiting, gone, spare) = Default::default();
        Self { codecs: Codecs::new(version), rans: Rans::new(Simd::detect()), waiting, gone, spare }
    }

    /// Empty ones, for the next container.
    pub fn columns(&mut self) -> Columns {
        self.spare.pop().unwrap_or_default()
    }

    pub fn push(&mut self, slice: Slice, columns: Columns, names: &[Name]) -> Result<()> {
        let (scheme, stored) = columns.scheme();
        let pack = |series: Series| {
            let mut packed = Vec::new();
            let method = self.codecs.pack(series, &columns[series], names, &mut packed)?;
            Ok(Block { series, method, packed })
        };
        let blocks = stored.into_iter().map(pack).collect::<Result<Vec<_>>>()?;
        let places = (0..blocks.len()).filter(|&place| blocks[place].method == Method::Rans4x8);
        let mut left = Vec::from_iter(places.map(|place| (place, blocks[place].series)));
        // The longest goes first, so that the others are encoded beside it.
        left.sort_by_key(|&(_, series)| std::cmp::Reverse(columns[series].len()));

        let (last, unfinished) = (self.waiting.len(), left.len());
        self.waiting.push_back(Waiting { slice, columns, scheme, blocks, unfinished });
        for (place, series) in left {
            let block = mem::take(&mut self.waiting[last].columns[series]);
            let packed = self.rans.push((self.gone + last, place), series.order(), block);
            self.take_back(packed);
        }
        Ok(())
    }

    /// Gives `out` the containers that are ready, and finishes further ones until at `most` so many wait.
    pub fn drain_to(&mut self, most: usize, out: &mut Containers) {
        loop {
            if let Some(ready) = self.waiting.pop_front_if(|it| it.unfinished == 0) {
                self.spare.push(ready.write(out));
                self.gone += 1;
            } else if self.waiting.len() > most {
                let packed = self.rans.pop();
                self.take_back(packed);
            } else {
                return;
            }
        }
    }

    fn take_back(&mut self, packed: Option<Packed<(usize, usize)>>) {
        if let Some(Packed { tag: (number, place), block, packed }) = packed {
            let Waiting { columns, blocks, unfinished, .. } = &mut self.waiting[number - self.gone];
            (columns[blocks[place].series], blocks[place].packed) = (block, packed);
            *unfinished -= 1;
        }
    }
}

impl Waiting {
    /// Gives back its columns, emptied.
    fn write(mut self, out: &mut Containers) -> Columns {
        let mut bytes = Vec::with_capacity(self.blocks.iter().map(|it| it.packed.len() + 64).sum());
        for Block { series, method, packed } in &self.blocks {
            let plain = &self.columns[*series];
            let is_raw = *method == Method::Raw || packed.len() >= plain.len();
            let (method, packed) = if is_raw { (Method::Raw, plain) } else { (*method, packed) };
            container::write_column(series.id(), method, packed, plain.len(), &mut bytes);
        }
        self.columns.given.write(&mut bytes);
        let given = self.columns.given.shapes().map(|(id, _)| id);
        let ids = Vec::from_iter(self.blocks.iter().map(|it| it.series.id()).chain(given));
        out.index.push(self.slice.write(&self.scheme, &ids, &bytes, &mut out.bytes));
        self.columns.clear();
        self.columns
    }
}
