//! A sample's CRAM file and its index in an output, and taking them from an earlier one.
//!
//! They are known by that output's list of checksums. Each block of a CRAM file ends with its own CRC-32, so
//! a CRC-32 of the file would tell only the blocks' sizes. See `journal/checksums.md`.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result, anyhow, ensure};
use logstep_api::{Context, Damage, Sum, Summer, checksums::List};
use logstep_cram::END_MARKER;
use serde::{Deserialize, Serialize};

/// The [`Sum::crc`] of the CRAM file and of its index.
pub type Checksums = [u64; 2];

/// A sample's files in an earlier output.
#[derive(Serialize, Deserialize)]
pub struct ArchivedCram {
    /// The folder that has them.
    pub output: PathBuf,
    /// Those in its list.
    pub checksums: Checksums,
}

/// The names of the CRAM file and of its index, within an output.
pub fn names(sample: &str) -> [String; 2] {
    ["cram", "cram.crai"].map(|suffix| format!("samples/{sample}.{suffix}"))
}

/// What the file of this `name` in an output is called in a folder that is delivered.
pub fn delivered_name(name: &str) -> &str {
    name.strip_prefix("samples/").unwrap_or(name)
}

/// Those of a `sample`'s files, if an output's `list` has both.
pub fn checksums_in(list: &List, sample: &str) -> Option<Checksums> {
    let sum_of = |name: String| {
        let whole = list.0.get(delivered_name(&name)).or(list.0.get(&name)).copied();
        let pieces = (0..).map_while(|number: u32| list.0.get(&format!("{name}/{number:06}")));
        whole.or_else(|| pieces.copied().reduce(Sum::followed_by))
    };
    let [cram, index] = names(sample).map(sum_of);
    Some([cram?.crc, index?.crc])
}

/// Where an earlier `output`, or a folder that was delivered, has the file of this `name`.
fn path_in(output: &Path, name: &str) -> Result<PathBuf> {
    let at_the_top = output.join(delivered_name(name));
    let is_there =
        at_the_top.try_exists().with_context(|| format!("cannot read {}", at_the_top.display()))?;
    Ok(if is_there { at_the_top } else { output.join(name) })
}

/// The files that make up the one at `path`. Saved work that is kept may have a folder of pieces in its place.
fn pieces_of(path: &Path) -> io::Result<Vec<PathBuf>> {
    if !path.metadata()?.is_dir() {
        return Ok(vec![path.to_owned()]);
    }
    let mut pieces = path.read_dir()?.map(|it| Ok(it?.path())).collect::<io::Result<Vec<_>>>()?;
    pieces.sort();
    Ok(pieces)
}

/// Fails if a `sample`'s CRAM file in an `output` is gone or cut short, or has lost its index. Either must
/// have its checksum, unless it is over `most_read` bytes.
pub fn check_is_whole(output: &Path, sample: &str, sums: Checksums, most_read: u64) -> Result<()> {
    let [cram, index] = names(sample).map(|name| path_in(output, &name));
    let (cram, index) = (cram?, index?);
    let ends_well = || {
        let last = pieces_of(&cram)?.pop().ok_or(io::ErrorKind::NotFound)?;
        let (file, mut end) = (File::open(last)?, vec![0; END_MARKER.len()]);
        let start = file.metadata()?.len().checked_sub(end.len() as u64);
        start.map_or(Ok(()), |start| file.read_exact_at(&mut end, start))?;
        io::Result::Ok(end == END_MARKER && index.metadata()?.len() > 0)
    };
    let ends_well = ends_well().with_context(|| format!("cannot read {}", cram.display()))?;
    ensure!(ends_well, "{} is cut short", cram.display());
    for (path, crc) in [cram, index].iter().zip(sums) {
        let is_sound = pieces_of(path)
            .and_then(|all| all.iter().map(|it| Ok(it.metadata()?.len())).sum())
            .and_then(
                |bytes: u64| Ok(bytes > most_read || read_into(path, io::sink())?.crc == crc),
            );
        let is_sound = is_sound.with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(is_sound, "{} is damaged", path.display());
    }
    Ok(())
}

impl ArchivedCram {
    /// Puts the files in this job's output, unless they are damaged. The index is always copied, since
    /// tools distrust one that is older than its data.
    pub fn take(&self, sample: &str, cx: &Context) -> Result<()> {
        let ([cram, index], [cram_sum, index_sum]) = (names(sample), self.checksums);
        if !cx.link_output(&cram, &self.output)? {
            copy(&path_in(&self.output, &cram)?, &cram, cram_sum, cx)?;
        }
        copy(&path_in(&self.output, &index)?, &index, index_sum, cx)
    }
}

fn copy(path: &Path, name: &str, crc: u64, cx: &Context) -> Result<()> {
    let mut copy = cx.create_output(name)?;
    let sum =
        read_into(path, &mut copy).with_context(|| format!("cannot copy {}", path.display()))?;
    cx.count_read(sum.bytes);
    let remedy = "restore it, or delete it and call this sample from its reads";
    ensure!(sum.crc == crc, Damage::unless_io(anyhow!("{} is damaged: {remedy}", path.display())));
    copy.finish()
}

/// Writes the file at `path` to `out`, and gives its sum.
fn read_into(path: &Path, mut out: impl Write) -> io::Result<Sum> {
    let mut summer = Summer::default();
    for piece in pieces_of(path)? {
        let mut file = BufReader::with_capacity(256 << 10, File::open(piece)?);
        while let bytes @ [_, ..] = file.fill_buf()? {
            summer.add(bytes);
            out.write_all(bytes)?;
            let read = bytes.len();
            file.consume(read);
        }
    }
    Ok(summer.sum())
}
