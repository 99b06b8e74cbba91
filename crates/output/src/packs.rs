//! Parts that lie in packs, each with a table that says where its bytes are.
//!
//! The table has an extent for each MiB, so it stays in the pack. Reports, manifests and orders
//! carry only a reference to it.

use std::ops::Range;

use logstep_protocol::saved::files::{Body, InPack};
use logstep_state::files::Folders;
use logstep_store::run::{Appender, Error, Extent, Flaw, Reader};

/// Reads from one pack after another, and opens each only once if its reads come together.
pub struct PackReader<'a> {
    folders: &'a Folders,
    open: Option<Reader>,
}

/// Appends some bytes to a pack in one piece.
pub fn append(pack: &Appender, bytes: &[u8]) -> Result<InPack, Error> {
    Ok(InPack { pack: pack.name().to_owned(), extent: Extent::of(bytes, pack.append(bytes)?) })
}

/// Appends the table of some extents that are in the pack already.
pub fn append_table(pack: &Appender, extents: &[Extent]) -> Result<Body, Error> {
    let table = append(pack, &postcard::to_stdvec(extents).expect("plain data serializes"))?;
    Ok(Body::Packed { table, bytes: extents.iter().map(|extent| extent.bytes).sum() })
}

impl<'a> PackReader<'a> {
    pub fn new(folders: &'a Folders) -> Self {
        Self { folders, open: None }
    }

    pub fn read(&mut self, pack: &str, extent: Extent) -> Result<Vec<u8>, Error> {
        let file = match self.open.take().filter(|file| file.name() == pack) {
            Some(file) => file,
            None => self.folders.runs.open(pack)?,
        };
        self.open.insert(file).read(extent)
    }

    /// The extents that hold the `wanted` bytes of a table's part, each with what is wanted of it.
    pub fn locate(
        &mut self,
        table: &InPack,
        wanted: &Range<u64>,
    ) -> Result<Vec<(Extent, Range<usize>)>, Error> {
        let extents: Vec<Extent> = postcard::from_bytes(&self.read(&table.pack, table.extent)?)
            .map_err(|_| self.folders.runs.damaged(&table.pack, Flaw::MalformedIndex))?;
        let mut start = 0u64;
        let overlap = |extent: Extent| {
            let within = overlap(wanted, start, extent.bytes);
            start = start.saturating_add(extent.bytes);
            (!within.is_empty()).then_some((extent, within))
        };
        Ok(extents.into_iter().filter_map(overlap).collect())
    }
}

/// Which of the `bytes` bytes from `start` on are `wanted`, counted from `start`.
pub fn overlap(wanted: &Range<u64>, start: u64, bytes: u64) -> Range<usize> {
    let within = |offset: u64| offset.saturating_sub(start).min(bytes) as usize;
    within(wanted.start)..within(wanted.end.max(wanted.start))
}
