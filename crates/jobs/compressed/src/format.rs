//! Tells formats apart by their first bytes.

use serde::{Deserialize, Serialize};

/// How a file's text is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Format {
    /// As it is.
    Plain,
    /// In any number of gzip members, which may be BGZF blocks.
    Gzip,
    /// In any number of zstd frames.
    Zstd,
}

impl Format {
    /// The format of a file that starts with `head`.
    pub fn of(head: &[u8]) -> Self {
        match head {
            [0x1f, 0x8b, ..] => Self::Gzip,
            // The second is a skippable frame, with which pzstd starts.
            [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => Self::Zstd,
            _ => Self::Plain,
        }
    }
}

/// The name of the well-known binary format that starts with `head`, if any. It looks at no more
/// than 512 bytes.
pub fn binary_format(head: &[u8]) -> Option<&'static str> {
    const SIGNATURES: [(&str, usize, &[u8]); 25] = [
        ("gzip", 0, b"\x1f\x8b\x08"),
        ("zstd", 0, b"\x28\xb5\x2f\xfd"),
        ("xz", 0, b"\xfd7zXZ\0"),
        ("lzma", 0, b"\x5d\0\0\x80\0"),
        ("lzip", 0, b"LZIP\x01"),
        ("lzop", 0, b"\x89LZO\0"),
        ("lz4", 0, b"\x04\x22\x4d\x18"),
        ("snappy", 0, b"\xff\x06\0\0sNaPpY"),
        ("compress", 0, b"\x1f\x9d\x90"),
        ("zip", 0, b"PK\x03\x04"),
        ("zip", 0, b"PK\x05\x06"),
        ("7z", 0, b"7z\xbc\xaf\x27\x1c"),
        ("rar", 0, b"Rar!\x1a\x07"),
        ("tar", 257, b"ustar\0"),
        ("tar", 257, b"ustar  \0"),
        ("BAM", 0, b"BAM\x01"),
        ("BCF", 0, b"BCF\x02"),
        ("CRAM", 0, b"CRAM\x02"),
        ("CRAM", 0, b"CRAM\x03"),
        ("HDF5", 0, b"\x89HDF\r\n\x1a\n"),
        ("NumPy", 0, b"\x93NUMPY"),
        ("Parquet", 0, b"PAR1\x15"),
        ("Arrow", 0, b"ARROW1\0\0"),
        ("Avro", 0, b"Obj\x01"),
        ("SQLite", 0, b"SQLite format 3\0"),
    ];
    if let [b'B', b'Z', b'h', b'1'..=b'9', rest @ ..] = head
        && (rest.starts_with(b"1AY&SY") || rest.starts_with(b"\x17rE8P\x90"))
    {
        return Some("bzip2");
    }
    let matches = |offset, magic| head.get(offset..).is_some_and(|at: &[u8]| at.starts_with(magic));
    SIGNATURES.iter().find(|&&(_, offset, magic)| matches(offset, magic)).map(|&(name, ..)| name)
}
