//! Opens the text files that people write: the sheet and BED files.

use std::{
    fs::File,
    io::{BufRead, BufReader},
    path::Path,
};

use anyhow::{Result, bail, ensure};
use encoding_rs_io::DecodeReaderBytesBuilder;
use logstep_compressed::{Format, Reader, binary_format};

/// The text of a file that may be compressed, in UTF-8 and without a byte order mark. One that does
/// not start as text does is refused unread.
pub fn open(path: &Path) -> Result<impl BufRead> {
    logstep_io::fs::revalidate(path);
    let mut file = BufReader::new(File::open(path)?);
    let mut bytes: Box<dyn BufRead> = match Format::of(file.fill_buf()?) {
        Format::Plain => Box::new(file),
        _ => Box::new(Reader::open(path)?.into_stream()),
    };
    match binary_format(bytes.fill_buf()?) {
        Some("zip") => bail!("it is a zip file, as a workbook is: save it as text, such as CSV"),
        Some(format) => bail!("it holds {format} data, not text"),
        None => {}
    }
    let mut text = BufReader::new(DecodeReaderBytesBuilder::new().build(bytes));
    let is_text = !text.fill_buf()?.contains(&0);
    ensure!(is_text, "it is not text in UTF-8, or in UTF-16 with a byte order mark");
    Ok(text)
}
