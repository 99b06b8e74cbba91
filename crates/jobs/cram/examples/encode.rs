//! Times the encoder alone, on the names and qualities of a FASTQ file's first reads. Each two stand for a
//! pair that matches the reference.
//!
//!     zcat R1.fq.gz | cargo run --release --example encode

use std::{io, time::Instant};

use logstep_cram::{Containers, Encoder, Mate, Position, Record, Version, flags};

/// Those of one region at 30x.
const READS: usize = 13_000;

/// They are encoded so many times in a row.
const REGIONS: usize = 16;

fn main() -> anyhow::Result<()> {
    let lines = io::stdin().lines().take(4 * READS).collect::<io::Result<Vec<_>>>()?;
    let reads = lines.as_chunks::<4>().0;
    for version in [Version::V3_0, Version::V3_1] {
        let (mut encoder, mut best, mut bytes) = (Encoder::new(version), u128::MAX, 0);
        for _ in 0..20 {
            let (started, mut out) = (Instant::now(), Containers::default());
            encode(reads, &mut encoder, &mut out)?;
            best = best.min(2 * started.elapsed().as_nanos() / (REGIONS * reads.len()) as u128);
            bytes = 2 * out.bytes.len() / (REGIONS * reads.len());
        }
        println!("{version}: {best} ns and {bytes} bytes a pair");
    }
    Ok(())
}

fn encode(
    reads: &[[String; 4]],
    encoder: &mut Encoder,
    out: &mut Containers,
) -> anyhow::Result<()> {
    for _ in 0..REGIONS {
        let position = Some(Position { contig: 0, offset: 0 });
        encoder.begin(position, |letters| letters.resize(1 << 17, b'A'));
        for (number, [.., qualities]) in reads.iter().enumerate() {
            let name = reads[number & !1][0].split(' ').next().unwrap_or_default().as_bytes();
            let (start, length) = (5 * number as u64, qualities.len() as u32);
            let (distance, mapping_quality) = ([1, -1][number % 2], 60);
            encoder.begin_read(&Record {
                name,
                flags: flags::PAIRED,
                span: start..start + u64::from(length),
                length,
                mapping_quality,
                read_group: 0,
                mate: Mate {
                    position,
                    template_length: 0,
                    distance,
                    is_implied: true,
                    mapping_quality,
                    cigar: b"150M",
                },
                splits: b"",
            });
            encoder.end_read(|scores| {
                scores.extend(qualities.bytes().map(|letter| letter - b'!'));
                Ok(())
            })?;
        }
        encoder.end(4, out)?;
    }
    encoder.flush(out);
    Ok(())
}
