use std::{fs::File, io::Write};

use anyhow::Result;
use flate2::{Compression, GzBuilder, write::GzEncoder};

use super::*;

fn text(bytes: usize) -> Vec<u8> {
    let mut dice = fastrand::Rng::with_seed(1);
    let lines = (0..).flat_map(|line| format!("read:{line} {}\n", dice.u64(..)).into_bytes());
    lines.take(bytes).collect()
}

fn gzip(text: &[u8], level: u32) -> Vec<u8> {
    let builder = GzBuilder::new().filename("name").comment("comment").extra(*b"xy\0\0");
    let mut encoder = builder.write(Vec::new(), Compression::new(level));
    encoder.write_all(text).unwrap();
    encoder.finish().unwrap()
}

/// With empty blocks, as pigz writes them.
fn flushed_gzip(text: &[u8]) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    for piece in text.chunks(text.len() / 20 + 1) {
        encoder.write_all(piece).and_then(|()| encoder.flush()).unwrap();
    }
    encoder.finish().unwrap()
}

fn bgzf(text: &[u8]) -> Vec<u8> {
    let block = |text: &[u8]| {
        let builder = GzBuilder::new().extra(*b"BC\x02\0\0\0");
        let mut encoder = builder.write(Vec::new(), Compression::default());
        encoder.write_all(text).unwrap();
        let mut block = encoder.finish().unwrap();
        let size = (block.len() as u16 - 1).to_le_bytes();
        block[16..18].copy_from_slice(&size);
        block
    };
    text.chunks(60_000).chain([&[][..]]).flat_map(block).collect()
}

fn zstd(text: &[u8]) -> Vec<u8> {
    let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
    encoder.include_checksum(true).and_then(|()| encoder.write_all(text)).unwrap();
    encoder.finish().unwrap()
}

fn encodings(text: &[u8]) -> Vec<Vec<u8>> {
    let (first, second) = text.split_at(text.len() / 3);
    vec![
        text.to_vec(),
        gzip(text, 0),
        gzip(text, 6),
        flushed_gzip(text),
        bgzf(text),
        [gzip(first, 9), gzip(&[], 6), bgzf(second)].concat(),
        zstd(text),
        [b"\x50\x2a\x4d\x18\x01\0\0\0x".to_vec(), zstd(first), zstd(&[]), zstd(second)].concat(),
    ]
}

fn file(bytes: &[u8]) -> File {
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(bytes).unwrap();
    file
}

/// Reads each `slice` of the file with a new reader, from a bookmark that is `past` bytes of text
/// after the last slice. Gives the text, and where the slices ended in it.
fn read_in_slices(bytes: &[u8], slice: u64, past: usize) -> Result<(Vec<u8>, Vec<usize>)> {
    let (file, size) = (file(bytes), bytes.len() as u64);
    let (mut text, mut ends, mut bookmark) = (Vec::new(), Vec::new(), Bookmark::default());
    for end in (1..=size.div_ceil(slice)).map(|slices| slices * slice) {
        let mut reader = Reader::at(file.try_clone()?, size, &bookmark)?;
        while let piece @ [_, ..] = reader.fill_before(end)? {
            let bytes = piece.len();
            text.extend_from_slice(piece);
            reader.consume(bytes);
        }
        ends.push(text.len());
        let mut more = vec![0; past];
        let bytes = reader.read(&mut more)?;
        text.extend_from_slice(&more[..bytes]);
        bookmark = reader.bookmark()?;
        assert_eq!(bookmark.text_offset(), text.len() as u64);
    }
    Ok((text, ends))
}

#[test]
fn every_format_is_read_whole_in_slices_of_any_size() {
    for text in [text(0), text(1), text(1_500_000)] {
        for (encoding, bytes) in encodings(&text).iter().enumerate() {
            for (slice, past) in [(u64::from(u32::MAX), 0), (100_000, 0), (9_001, 77)] {
                let (read, _) = read_in_slices(bytes, slice, past).unwrap();
                assert!(read == text, "encoding {encoding}, in slices of {slice}");
            }
        }
    }
}

#[test]
fn where_a_slice_ends_does_not_depend_on_where_the_reader_started() {
    for bytes in encodings(&text(1_500_000)) {
        let (_, fine) = read_in_slices(&bytes, 50_000, 0).unwrap();
        let (_, coarse) = read_in_slices(&bytes, 150_000, 0).unwrap();
        assert!(fine.iter().skip(2).step_by(3).zip(&coarse).all(|(a, b)| a == b));
    }
    let (_, ends) = read_in_slices(&gzip(&text(1_500_000), 6), 100_000, 0).unwrap();
    assert!(ends[..5].is_sorted_by(|a, b| a < b), "{ends:?}");
}

#[test]
fn a_file_that_is_cut_anywhere_is_refused() {
    let text = text(300);
    for bytes in [gzip(&text, 6), flushed_gzip(&text), bgzf(&text), zstd(&text)] {
        for length in 4..bytes.len() {
            let error = read_in_slices(&bytes[..length], 100, 0).unwrap_err();
            assert!(error.to_string().contains("truncated"), "at {length}: {error}");
        }
    }
}

#[test]
fn damage_is_refused_or_harmless_though_no_one_reader_sees_the_whole_file() {
    let (text, mut dice) = (text(400_000), fastrand::Rng::with_seed(2));
    for whole in encodings(&text).into_iter().skip(1) {
        let ends = (4..30).chain(whole.len() - 12..whole.len());
        for at in ends.chain((0..40).map(|_| dice.usize(4..whole.len()))) {
            let mut bytes = whole.clone();
            bytes[at] ^= 1 << (at % 8);
            assert!(!read_in_slices(&bytes, 50_000, 0).is_ok_and(|(read, _)| read != text));
        }
        assert!(read_in_slices(&[&whole[..], b"more"].concat(), 50_000, 0).is_err());
    }
}
