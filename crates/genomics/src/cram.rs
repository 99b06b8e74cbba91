//! `--cram`: each sample's reads, sorted, as one indexed CRAM file.
//!
//! The reads take a path of their own through the two stages, beside the caller's:
//!
//! | Step | What it does | Module |
//! | --- | --- | --- |
//! | map | emits every read whole, keyed by sample and [`Bin`] | [`emitter`] |
//! | chain | flags duplicates, and encodes a bin's reads as containers | [`duplicates`], [`encode`] |
//! | reduce | joins a sample's containers into its file, and indexes it | [`join`] |

mod bin;
mod duplicates;
mod emitter;
mod encode;
mod header;
mod read;

use anyhow::Result;
use flate2::{Compression, write::GzEncoder};
use logstep_api::{Context, Values};
use logstep_cram::Joiner;

pub use self::{bin::Bin, emitter::Emitter, encode::encode, header::Header};

/// Writes a sample's file and its index, from its containers in order.
pub fn join(header: &Header, containers: &mut Values, cx: &Context) -> Result<()> {
    let name = format!("samples/{}.cram", header.sample);
    let mut file = cx.create_output(&name)?;
    let index = cx.create_output(&format!("{name}.crai"))?;
    let mut index = GzEncoder::new(index, Compression::default());
    let mut joiner = Joiner::new(&header.text(), &mut file, &mut index)?;
    while let Some(container) = containers.next_value()? {
        // An empty value makes sure that a sample without reads has a file too.
        if !container.is_empty() {
            joiner.push(container)?;
        }
    }
    joiner.finish()?;
    file.finish()?;
    index.finish()?.finish()
}
