//! Random files, guesses and damage, held against zlib. `FUZZ_SEEDS` sets how many.

use std::io::Read;

use fastrand::Rng;
use flate2::{Compress, FlushCompress, read::MultiGzDecoder};
use libdeflater::{CompressionLvl, Compressor};

use super::*;

/// Runs, short periods, far copies, rare bytes with long codes, and gzip files within the text. In a
/// stored block, those are false starts of blocks and members that decode well.
fn odd_text(rng: &mut Rng) -> Vec<u8> {
    let (mut out, size) = (Vec::new(), rng.usize(..600_000));
    while out.len() < size {
        let length = 1 << rng.u8(..17);
        let length = rng.usize(1..=length);
        match rng.u8(..6) {
            0 => out.extend((0..length).map(|_| b"ACGTF\n"[rng.usize(..6)])),
            1 => out.extend((0..length).map(|_| 10 + rng.u32(..).leading_zeros() as u8)),
            2 => out.extend((0..length).map(|_| rng.u8(..))),
            3 => out.extend(gzip(&text(3 * length), 6)),
            _ => {
                let reach = 1 << rng.u8(..16);
                let Some(from) = out.len().checked_sub(rng.usize(1..=reach)) else { continue };
                (from..from + length).for_each(|at| out.push(out[at]));
            }
        }
    }
    out
}

/// One member of stored, fixed, dynamic and empty blocks, which copy from each other.
fn mixed_gzip(text: &[u8], rng: &mut Rng) -> Vec<u8> {
    let (mut out, mut done) = (vec![0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 3], 0);
    while done < text.len() {
        let mut stream = Compress::new(Compression::new(rng.u32(..8)), false);
        stream.set_dictionary(&text[done.saturating_sub(32 << 10)..done]).unwrap();
        for flush in [FlushCompress::Partial, FlushCompress::Partial, FlushCompress::Sync] {
            let length = 1 << rng.u8(..17);
            let piece = &text[done..text.len().min(done + rng.usize(1..=length))];
            out.reserve(2 * piece.len() + 100);
            stream.compress_vec(piece, &mut out, flush).unwrap();
            done += piece.len();
        }
    }
    let trailer = [crc32fast::hash(text), text.len() as u32].map(u32::to_le_bytes);
    [&out[..], &[3, 0], trailer.as_flattened()].concat()
}

fn odd_gzip(text: &[u8], rng: &mut Rng) -> Vec<u8> {
    let member = |text: &[u8]| match rng.u8(..6) {
        0 => gzip(text, rng.u32(..10)),
        1 => bgzf(text),
        2 => {
            let mut compressor = Compressor::new(CompressionLvl::new(rng.i32(1..8)).unwrap());
            let mut out = vec![0; compressor.gzip_compress_bound(text.len())];
            let bytes = compressor.gzip_compress(text, &mut out).unwrap();
            out[..bytes].to_vec()
        }
        _ => mixed_gzip(text, rng),
    };
    let members = [1, 1, 2, 30][text.len() % 4];
    [text.chunks(text.len() / members + 1).flat_map(member).collect(), gzip(&[], 6)].concat()
}

#[test]
fn whatever_is_scouted_the_result_is_that_of_zlib() {
    let seeds = std::env::var("FUZZ_SEEDS").map_or(40, |seeds| seeds.parse().unwrap());
    let mut scouted_bytes = 0;
    for seed in 0..seeds {
        let rng = &mut Rng::with_seed(seed);
        let mut text = odd_text(rng);
        // Only ASCII is inflated blind, so half the texts have hardly anything else.
        if seed / 4 % 2 == 1 {
            text.iter_mut().filter(|_| rng.u32(..100_000) > 0).for_each(|byte| *byte &= 127);
        }
        let mut bytes = odd_gzip(&text, rng);
        let at = rng.usize(2..bytes.len());
        match seed % 4 {
            0 => bytes[at] ^= 1 << rng.u8(..8),
            1 if rng.bool() => bytes.truncate(at),
            _ => {}
        }
        let slice = bytes.len() as u64 / rng.u64(1..8) + 1;
        let memory_bytes = [1 << 20, 1_400_000, 16 << 20][rng.usize(..3)];
        let guess = |own: Range<u64>| {
            let mut near = |at: u64| (at + rng.u64(..=slice / 2)).saturating_sub(slice / 8);
            let start = if seed % 3 == 0 { own.start } else { near(own.start) };
            vec![start..start + slice / 3, near(own.start)..near(own.end - slice / 4)]
        };
        let scouted = skim_in_slices(&bytes, slice, memory_bytes, guess);
        let walked = skim_in_slices(&bytes, slice, 0, |_| Vec::new());
        let mut expected = Vec::new();
        let is_whole = MultiGzDecoder::new(&bytes[..]).read_to_end(&mut expected).is_ok();
        match (scouted, walked) {
            (Ok(scouted), Ok(walked)) => {
                assert!(scouted.0 == walked.0 && scouted.1 == walked.1, "seed {seed}");
                assert!(scouted.0 == if is_whole { expected } else { text }, "seed {seed}");
                scouted_bytes += scouted.2;
            }
            (Err(_), Err(_)) => assert!(seed % 4 < 2, "seed {seed}"),
            _ => panic!("seed {seed}: only one of them failed"),
        }
    }
    assert!(scouted_bytes > 10_000 * seeds, "{scouted_bytes}");
}
