//! Times the caller alone, on one thread, from packed reads in memory to encoded evidence and back.
//!
//! ```text
//! weighing_speed REF.fa <(zcat R1.fq.gz) <(zcat R2.fq.gz)
//! ```
//!
//! The reference must be indexed. A change that only gains speed leaves the checksum as it was.

use std::{collections::BTreeMap, env, fs, time::Instant};

use anyhow::{Result, bail};
use logstep_align::{Aligner, Alignments, Genome, Index, InsertSize, Query, Simd};
use logstep_caller::{
    downsampler::Downsampler,
    duplicates::{Duplicates, Standing},
    evidence::{Evidence, Findings},
    grid::{Regions, WINDOW},
    pileup::{Pileup, REGIONS},
};
use logstep_reads::{
    Read,
    read::{Aligned, Envelope, Fragment, Rank, packed},
};

/// The best of so many rounds counts.
const ROUNDS: usize = 9;

const INSERT: InsertSize = InsertSize { mean: 400, deviation: 100, least: 1, most: 1000 };

struct Region {
    number: u32,
    /// Each read's order, and the length of its value.
    reads: Vec<(u64, usize)>,
    values: Vec<u8>,
}

fn main() -> Result<()> {
    let [_, reference, first, second] = &Vec::from_iter(env::args())[..] else {
        bail!("usage: weighing_speed REF.fa R1.fq R2.fq");
    };
    let index = Index::open(reference.as_ref(), Default::default(), Default::default())?;
    let texts = [fs::read_to_string(first)?, fs::read_to_string(second)?];
    let pairs = Vec::from_iter(parse(&texts[0]).zip(parse(&texts[1])).map(<[Read; 2]>::from));
    let regions = shuffle(&index, &pairs)?;

    let (mut windows, mut evidence, mut best) = (Vec::new(), Evidence::default(), [u128::MAX; 2]);
    for _ in 0..ROUNDS {
        let start = Instant::now();
        windows = weigh(index.genome(), &regions)?;
        best[0] = best[0].min(start.elapsed().as_nanos());
        let start = Instant::now();
        windows.iter().try_for_each(|window| evidence.decode(window))?;
        best[1] = best[1].min(start.elapsed().as_nanos());
    }
    let [weighing, decoding] = best.map(|nanoseconds| nanoseconds / pairs.len().max(1) as u128);
    let checksum = xxhash_rust::xxh3::xxh3_64(&windows.concat());
    println!("{weighing} ns a pair to weigh, and {decoding} to decode; checksum {checksum:016x}");
    Ok(())
}

fn parse(fastq: &str) -> impl Iterator<Item = Read<'_>> {
    let mut lines = fastq.lines().map(str::as_bytes);
    std::iter::from_fn(move || {
        let (name, bases, qualities) = (lines.next()?, lines.next()?, lines.nth(1)?);
        Some(Read { name, bases, qualities, library: Default::default(), extra_group: 0 })
    })
}

/// Aligns, packs and sorts the reads, as a campaign would.
fn shuffle(index: &Index, pairs: &[[Read; 2]]) -> Result<Vec<Region>> {
    let (mut aligner, mut hits) = (Aligner::new(index, Simd::detect()), Alignments::default());
    let (mut fragment, mut packer) = (Fragment::default(), packed::Packer::new(index.genome()));
    let mut regions = BTreeMap::<u32, Vec<(u64, Vec<u8>)>>::new();
    for pair in pairs {
        let queries = pair.map(|read| Query {
            name: read.name,
            bases: read.bases,
            qualities: read.qualities,
        });
        aligner.align(&queries, Some(INSERT), &mut hits);
        let aligned = |number: usize| {
            let (hit, mate) = (hits.get(number)?, hits.get(number ^ 1));
            Some(Aligned { read: pair[number], hit, mate, number: Some(number) })
        };
        let (Some(first), Some(second)) = (aligned(0), aligned(1)) else { continue };
        let rank = Rank::of([Some(&first), Some(&second)]);
        for (segment, envelope) in fragment.pair([&first, &second]).into_iter().flatten() {
            let mut value = Vec::new();
            let Some(read) = packer.pack(segment, envelope, &mut value)? else { continue };
            for region in REGIONS.needing(&read.span) {
                let order = REGIONS.order(region, read.span.start, rank);
                regions.entry(region).or_default().push((order, value.clone()));
            }
        }
    }
    let sorted = regions.into_iter().map(|(number, mut pairs)| {
        pairs.sort_by_key(|&(order, _)| order);
        let reads = pairs.iter().map(|(order, value)| (*order, value.len())).collect();
        Region { number, reads, values: pairs.into_iter().flat_map(|(_, value)| value).collect() }
    });
    Ok(sorted.collect())
}

/// The encoded evidence of each window.
fn weigh(genome: &Genome, regions: &[Region]) -> Result<Vec<Vec<u8>>> {
    let (mut duplicates, mut downsampler) = (Duplicates::default(), Downsampler::new(packed::cut));
    let (mut pileup, mut findings) = (Pileup::new(genome), Findings::new(REGIONS.size, 0..0));
    let (mut windows, mut bytes) = (Vec::new(), Vec::new());
    for Region { number, reads, values } in regions {
        let (origin, mut rest) = (REGIONS.span(*number).start, &values[..]);
        duplicates.clear();
        pileup.weigh(origin, &[], &mut findings, |mut keep| {
            for &(order, length) in reads {
                let (start, value) = (REGIONS.start(*number, order), rest.split_off(..length));
                let (envelope, body) = Envelope::open(value.unwrap_or_default(), start)?;
                let start = start.wrapping_sub(origin) as i32;
                if duplicates.judge(start, envelope, Regions::rank(order)) == Standing::New {
                    downsampler.add(start, envelope, body, &mut keep)?;
                }
            }
            downsampler.finish(&mut keep)
        })?;
        findings.emit(origin, &[0; REGIONS.size as usize / WINDOW], |_, evidence| {
            evidence.encode(&mut bytes);
            windows.push(bytes.clone());
            Ok(())
        })?;
    }
    Ok(windows)
}
