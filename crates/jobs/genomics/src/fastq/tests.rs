use std::{fs, io::Write};

use flate2::{Compression, write::GzEncoder};
use logstep_api::NodeContext;
use tempfile::TempDir;

use super::*;
use crate::vcf::END_OF_FILE;

/// Reads files named `file0` and `file1`, and gives each read as a line. Reading them in slices
/// must give the same reads, or fail too.
fn read(contents: &[&[u8]]) -> Result<Vec<String>> {
    let folder = TempDir::new().unwrap();
    let write = |(number, bytes): (usize, &&[u8])| {
        let name = PathBuf::from(format!("file{number}"));
        fs::write(folder.path().join(&name), bytes).unwrap();
        (name.clone(), FileStamp::of(&folder.path().join(name)).unwrap())
    };
    let files: Vec<_> = contents.iter().enumerate().map(write).collect();
    let read_all = |slices: &[Slice], memory_bytes| {
        let node = NodeContext::new([], PathBuf::new(), 1, memory_bytes);
        let (cx, mut lines) = (Context::new(node.clone()), vec![Vec::new(); slices.len()]);
        for &slice in slices {
            let reader = Reader::open_slice(folder.path(), &files, slice, &cx)?;
            lines[slice.index as usize] = lines_of(reader)?;
        }
        anyhow::Ok((lines.concat(), node.take_read_bytes() as usize))
    };
    let size = files[0].1.bytes;
    let slices = |count| {
        let (bytes, count) = (size / count + 1, size.div_ceil(size / count + 1).max(1));
        (0..count).map(|index| Slice { index, count, bytes }).collect::<Vec<_>>()
    };
    let (whole, read_bytes) = read_all(&[Slice::WHOLE], 32 << 20).inspect_err(|error| {
        assert!(read_all(&slices(2), 32 << 20).is_err(), "slices overlook that {error:#}");
    })?;
    assert_eq!(read_bytes, contents.concat().len());
    for (count, memory_bytes) in [(3, 32 << 20), (17, 0)] {
        let mut slices = slices(count);
        assert!(read_all(&slices, memory_bytes).unwrap().0 == whole);
        fastrand::Rng::with_seed(size).shuffle(&mut slices);
        assert!(read_all(&slices, memory_bytes).unwrap().0 == whole);
    }
    Ok(whole)
}

fn lines_of(mut reader: Reader) -> Result<Vec<String>> {
    let (mut batch, mut lines) = (Batch::default(), Vec::new());
    loop {
        reader.fill(&mut batch)?;
        if batch.is_empty() {
            return Ok(lines);
        }
        lines.extend((0..batch.len()).map(|index| batch.get(index)).map(|read| {
            let [bases, qualities] = [read.bases, read.qualities].map(<[u8]>::escape_ascii);
            format!("{} {bases} {qualities}", String::from_utf8_lossy(read.name))
        }));
    }
}

#[track_caller]
fn assert_refused(contents: &[&[u8]], words: &[&str]) {
    let error = format!("{:#}", read(contents).unwrap_err());
    assert!(words.iter().all(|word| error.contains(word)), "{error}");
}

fn records(count: usize) -> Vec<u8> {
    records_from_seed(count, 1)
}

fn records_from_seed(count: usize, seed: u64) -> Vec<u8> {
    let mut rng = fastrand::Rng::with_seed(seed);
    let record = |number| {
        let length = rng.usize(..300);
        let bases: String =
            (0..length).filter_map(|_| rng.choice(['A', 'C', 'G', 'T', 'N'])).collect();
        let qualities: String = (0..length).map(|_| rng.char('!'..='~')).collect();
        format!("@r{number}\n{bases}\n+\n{qualities}\n")
    };
    (0..count).map(record).collect::<String>().into()
}

fn gzip(text: &[u8]) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(text).unwrap();
    encoder.finish().unwrap()
}

fn bgzip(text: &[u8]) -> Vec<u8> {
    let mut writer = noodles_bgzf::io::Writer::new(Vec::new());
    writer.write_all(text).unwrap();
    writer.finish().unwrap()
}

/// As bcl2fastq writes it.
fn bgzip_without_end(text: &[u8]) -> Vec<u8> {
    bgzip(text).strip_suffix(&END_OF_FILE).unwrap().to_vec()
}

#[test]
fn every_packaging_gives_the_same_reads() {
    let text = records(5000);
    let expected = read(&[&text]).unwrap();
    assert_eq!(expected.len(), 5000);
    let (head, tail) = text.split_at(700_001);
    let packagings = [
        gzip(&text),
        bgzip(&text),
        [gzip(head), gzip(b""), gzip(tail)].concat(),
        [bgzip(head), gzip(tail)].concat(),
        [gzip(head), vec![0; 300], gzip(tail), vec![0; 400_000]].concat(),
        String::from_utf8_lossy(&text).replace('\n', "\r\n").into(),
        text[..text.len() - 1].to_vec(),
        [&text[..], b"\n\n\n\n\n"].concat(),
    ];
    for (number, bytes) in packagings.iter().enumerate() {
        assert!(read(&[bytes]).unwrap() == expected, "packaging {number}");
    }
}

#[test]
fn a_file_may_have_no_reads_but_one_of_no_bytes_is_refused() {
    for empty in [gzip(b""), bgzip(b"")] {
        assert!(read(&[&empty, &empty]).unwrap().is_empty());
        assert_refused(&[&empty, b""], &["file1 is truncated", "0 bytes"]);
    }
    assert_refused(&[b"", b""], &["file0 is truncated"]);
    assert_refused(&[b""], &["file0 is truncated"]);
}

#[test]
fn mates_alternate_under_one_name() {
    let lines = read(&[b"@a/1 x\nacgt\n+\nIIII\n", b"@a/2\ty\nTT\n+a\n@I\n"]).unwrap();
    assert_eq!(lines, ["a ACGT IIII", "a TT @I"]);
}

#[test]
fn mates_may_have_other_marks_and_any_base_of_sam() {
    for [one, two] in [["/1", "/3"], ["_1", "_2"], [".f", ".r"], [":1", ":2"], ["_R1", "_R2"]] {
        let files = [format!("@a{one}\nA=.r\n+\nIIII\n"), format!("@a{two}\nT\n+\nI\n")];
        assert!(read(&files.each_ref().map(String::as_bytes)).unwrap()[0].ends_with(" ANNR IIII"));
    }
    assert_refused(&[b"@a1\nA\n+\nI\n", b"@a2\nT\n+\nI\n"], &["out of step"]);
}

#[test]
fn another_format_is_refused_by_its_name() {
    assert_refused(&[b"BZh91AY&SY\n\n\n\n\n"], &["file0 holds bzip2 data"]);
    assert_refused(&[&bgzip(b"BAM\x01")], &["file0 is BAM"]);
    assert_refused(&[&gzip(b">a\nAC\n>b\nGT\n")], &["file0 is FASTA"]);
}

#[test]
fn a_compressed_file_cut_anywhere_is_refused() {
    for whole in [gzip(&records(3)), bgzip(&records(3))] {
        for length in 1..whole.len() {
            assert_refused(&[&whole[..length]], &["file0"]);
        }
    }
}

#[test]
fn mates_without_end_blocks_vouch_for_each_other() {
    let [first, second] = [1, 2].map(|seed| bgzip_without_end(&records_from_seed(2000, seed)));
    assert_eq!(read(&[&first, &second]).unwrap().len(), 4000);
    assert_refused(&[&first], &["file0 may be truncated after read 2000", "--allow-missing-eof"]);
}

#[test]
fn a_file_cut_at_the_end_of_a_block_is_refused() {
    let (text, mates) = (records(100), bgzip_without_end(&records_from_seed(101, 2)));
    for length in records(99).len() + 1..text.len() - 1 {
        assert_refused(&[&bgzip_without_end(&text[..length])], &["file0", "truncated"]);
    }
    assert_refused(&[&bgzip_without_end(&text), &mates], &["file0 ends after 100 reads"]);
    assert_refused(&[&[bgzip_without_end(&text), vec![0; 99]].concat()], &["file0"]);
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(&records(100)).and_then(|()| encoder.flush()).unwrap();
    assert_refused(&[encoder.get_ref()], &["file0", "truncated"]);
}

#[test]
fn a_flipped_bit_is_refused() {
    for (mut bytes, trailer) in [(gzip(&records(50)), 0), (bgzip(&records(50)), END_OF_FILE.len())]
    {
        for at in [bytes.len() / 2, bytes.len() - trailer - 6] {
            bytes[at] ^= 16;
            assert_refused(&[&bytes], &["file0"]);
            bytes[at] ^= 16;
        }
    }
}

#[test]
fn a_malformed_record_is_refused_with_its_line() {
    let endless = format!("@b\n{}", "A".repeat(1 << 20));
    let cases = [
        "b\nA\n+\nI\n",
        "@b\nA\nI\n@c\n",
        "@b\nAC\n+\nI\n",
        "@b\n7\n+\nI\n",
        "@b\nA\n+\n \n",
        "@b\nA\n",
    ];
    for bad in cases.into_iter().chain([endless.as_str()]) {
        let text = format!("@a\nA\n+\nI\n{bad}");
        assert_refused(&[text.as_bytes()], &["file0: record 2, at line 5, is malformed"]);
    }
}

#[test]
fn mates_out_of_step_or_unequal_in_number_are_refused() {
    let (short, long) = (records(600), records_from_seed(601, 2));
    assert_refused(&[&short, &long], &["file0 ends after 600 reads", "file1"]);
    assert_refused(&[&long, &short], &["file1 ends after 600 reads", "file0"]);
    let other = String::from_utf8_lossy(&long).replace("@r300\n", "@r999\n");
    assert_refused(&[&short, other.as_bytes()], &["out of step: record 301", "file0", "file1"]);
}

/// Records with these names, whose qualities are all `scores`.
fn named(names: impl Iterator<Item = String>, scores: &str) -> Vec<u8> {
    let bases = "A".repeat(scores.len());
    names.map(|name| format!("@{name}\n{bases}\n+\n{scores}\n")).collect::<String>().into()
}

#[test]
fn an_interleaved_file_is_refused_however_its_mates_are_named() {
    for pattern in ["rN/M", "rN M:N:0:ACGT", "rN", "SRR7.N.M"] {
        let name = |read: usize| {
            let pattern = pattern.replacen('N', &(read / 2).to_string(), 1);
            pattern.replace('M', &(read % 2 + 1).to_string())
        };
        for reads in [2, 2000] {
            let text = named((0..reads).map(name), "5I");
            assert_refused(&[&text], &["file0", "interleaved"]);
            assert_refused(&[&text, &text], &["file0"]);
        }
    }
    let marks = [["_R1", "_R2"], ["_fwd", "_rev"], ["a", "b"], ["/0", "/1"], ["_1_x", "_2_x"]];
    for marks in marks.into_iter().chain([["_R2", "_R1"], ["", "_mate"]]) {
        for first in [0, 1] {
            let names = (first..200).map(|read| format!("read{}{}", read / 2, marks[read % 2]));
            assert_refused(&[&named(names, "5I")], &["file0", "interleaved"]);
        }
    }
    for (step, reads) in (1..=50).flat_map(|step| [2, 3, 9, 70].map(|reads| (step, reads))) {
        let names = (1..=reads).map(|read| format!("read_{}", step * read));
        assert!(read(&[&named(names, "5I")]).is_ok(), "{reads} reads, {step} apart");
    }
    assert!(read(&[&named((1..999).map(|read| format!("SRR7.{read}")), "5I")]).is_ok());
    assert!(read(&[&named((0..514).map(|_| "read".into()), "5I")]).is_ok());
}

#[test]
fn phred_64_is_refused_wherever_it_starts_and_high_phred_33_is_not() {
    let reads = |scores| named((0..1500).map(|read| format!("r{read}")), scores);
    assert_refused(&[&reads("BBXXZ")], &["file0", "Phred+64"]);
    assert_refused(&[&reads("BB^hh")], &["file0", "Phred+64"]);
    assert_refused(&[&reads("#5I"), &reads(";@h")], &["file1", "Phred+64"]);
    assert_refused(&[&[reads("#5I"), reads("eee")].concat()], &["file0", "Phred+64"]);
    for scores in ["FFF", "IJK", "FSS", "5]h", "~~~", "?ISUX", "IX]", "?]q"] {
        assert!(read(&[&reads(scores)]).is_ok(), "{scores}");
    }
}

#[test]
fn two_copies_of_one_file_are_not_mates() {
    assert_refused(&[&records(9), &gzip(&records(9))], &["file0", "file1", "the same reads"]);
}
