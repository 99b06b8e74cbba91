//! Files that are put together from stretches of the parts, and from bytes that the job adds at the end.

use std::ops::Range;

use anyhow::Result;
use logstep_api::Piece;
use logstep_protocol::saved::files::Body;
use logstep_state::files::Folders;
use logstep_store::run::{Appender, Error};

use super::{
    joining::Recipe,
    packs::{self, PackReader},
    writer::Writer,
};

/// Parts that lie in packs, as one sequence of bytes.
pub struct Sequence {
    parts: Vec<Body>,
    /// Where each part ends.
    ends: Vec<u64>,
}

impl Sequence {
    pub fn new(parts: Vec<Body>) -> Self {
        let ends = parts.iter().scan(0, |end, part| {
            *end += part.bytes();
            Some(*end)
        });
        Self { ends: ends.collect(), parts }
    }

    /// Reads a `stretch`, as far as it has that.
    pub fn read(&self, stretch: &Range<u64>, folders: &Folders) -> Result<Vec<u8>, Error> {
        let (mut packs, mut bytes) = (PackReader::new(folders), Vec::new());
        for body in self.bodies_of(stretch.clone()) {
            let Body::Stretch { table, range } = body else { continue };
            for (extent, wanted) in packs.locate(&table, &range)? {
                bytes.extend_from_slice(&packs.read(&table.pack, extent)?[wanted]);
            }
        }
        Ok(bytes)
    }

    /// How to join each of the `shards`. Their own bytes go to the `pack`.
    pub fn splice(&self, shards: &[(String, Vec<Piece>)], pack: &Appender) -> Result<Vec<Recipe>> {
        let mut writer = Writer::<_, Vec<_>>::new(pack, 1 << 20);
        for piece in shards.iter().flat_map(|(_, pieces)| pieces) {
            if let Piece::Bytes(bytes) = piece {
                writer.push(bytes)?;
            }
        }
        let added = Self::new(vec![packs::append_table(pack, &writer.finish()?)?]);
        let (mut recipes, mut taken) = (Vec::new(), 0);
        for (name, pieces) in shards {
            let mut bodies = Vec::new();
            for piece in pieces {
                match piece {
                    Piece::Stretch(it) => {
                        bodies.extend(self.bodies_of(it.clone()).map(|body| (body, None)));
                    }
                    Piece::Bytes(bytes) => {
                        let stretch = taken..taken + bytes.len() as u64;
                        taken = stretch.end;
                        bodies.extend(added.bodies_of(stretch).map(|it| (it, Some(&bytes[..]))));
                    }
                }
            }
            recipes.push(Recipe::with_added_bytes(name.clone(), bodies));
        }
        Ok(recipes)
    }

    fn bodies_of(&self, stretch: Range<u64>) -> impl Iterator<Item = Body> {
        let first = self.ends.partition_point(|&end| end <= stretch.start);
        let later = self.parts[first..].iter().zip(&self.ends[first..]);
        let later = later.map(|(part, end)| (part, end - part.bytes()));
        later.take_while(move |&(_, start)| start < stretch.end).filter_map(move |(part, start)| {
            let Body::Packed { table, bytes } = part else { return None };
            let within = packs::overlap(&stretch, start, *bytes);
            let range = within.start as u64..within.end as u64;
            (!range.is_empty()).then(|| Body::Stretch { table: table.clone(), range })
        })
    }
}
