use fastrand::Rng;
use tempfile::TempDir;

use super::*;
use crate::minibwa::{self, Header};

fn random(rng: &mut Rng, length: usize) -> Vec<u8> {
    (0..length).map(|_| b"ACGT"[rng.usize(..4)]).collect()
}

/// Compares all but the headers, which differ by design.
#[track_caller]
fn assert_same_as_minibwa(bases: &[u8]) {
    let folder = TempDir::new().unwrap();
    let [fasta, theirs, ours] = ["ref.fa", "theirs", "ours"].map(|name| folder.path().join(name));
    fs::write(&fasta, [b">c\n", bases, b"\n"].concat()).unwrap();
    minibwa::tests::build_index(&fasta, &theirs);
    let mut genome = GenomeWriter::default();
    genome.start_contig(b"c");
    genome.extend(bases);
    build(genome, &ours, IndexKind::Compact, &mut |_, _| ()).unwrap();

    let read =
        |suffix| [&theirs, &ours].map(|prefix| fs::read(with_suffix(prefix, suffix)).unwrap());
    let [their_sequence, our_sequence] = read(files::SEQUENCE);
    assert!(their_sequence == our_sequence);
    let [mut theirs, ours] = read(files::FM_INDEX);
    assert_eq!(theirs[8..48], ours[16..56]);
    let last_block = 48 + (2 * bases.len() - 1) / 128 * 64;
    // Where theirs has the number of samples, ours pads the totals to a block.
    theirs.splice(last_block + 96..last_block + 104, [0; 32]);
    if (2 * bases.len() - 1) % 128 < 64 {
        // It does not count the first half of a block that has no second.
        (7..32)
            .step_by(8)
            .for_each(|byte| theirs[last_block + byte] = ours[last_block + 16 + byte]);
    }
    assert!(theirs[48..] == ours[Header::BYTES as usize..], "{} bases", bases.len());
}

#[test]
fn the_fm_index_is_the_one_that_minibwa_builds() {
    let rng = &mut Rng::with_seed(1);
    for length in [1, 2, 31, 32, 33, 64, 511, 512, 513, 5000] {
        assert_same_as_minibwa(&random(rng, length));
        // These end as the padding goes on, and have ties of every length.
        assert_same_as_minibwa(&vec![b'T'; length]);
        assert_same_as_minibwa(&b"AT".repeat(length));
    }
    let (unit, duplication) = (random(rng, 171), random(rng, 30_000));
    let parts =
        [&vec![b'T'; 3000], &duplication, &unit.repeat(200), &random(rng, 99_999), &duplication];
    assert_same_as_minibwa(&parts.map(Vec::as_slice).concat());
}
