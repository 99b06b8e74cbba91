use fastrand::Rng;

use super::*;
use crate::evidence::{Depths, Thinning};

fn arbitrary(rng: &mut Rng) -> Evidence {
    let offsets = |rng: &mut Rng| {
        let one_in = 1 << rng.u32(..12);
        (0..WINDOW as u32).filter(|_| rng.u32(..one_in) == 0).collect::<Vec<_>>()
    };
    let site = |offset, rng: &mut Rng| {
        let inserted = (0..rng.usize(1..40)).map(|_| BASES[rng.usize(..4)]).collect();
        let alleles = [
            Allele::Reference,
            Allele::Base(b'G'),
            Allele::Deletion(rng.u32(1..999)),
            Allele::Insertion(inserted),
        ];
        let (forward, reverse) = (rng.u32(..300), rng.u32(..300));
        let (reads, mapq_squares) = (forward + reverse + 2, rng.u32(..=3600 * forward));
        let support = Support { reads, forward, reverse, mapq_squares, is_imprecise: false };
        let mut alleles = Alleles::from_iter(alleles.map(|allele| (allele, support)));
        alleles[3].1.is_imprecise = rng.u8(..9) == 0;
        let phase = Phase { set: rng.i32(-70_000..70_000), alleles: [rng.u32(..2), rng.u32(2..4)] };
        let phase = (rng.u8(..9) == 0).then_some(phase);
        let likelihoods = genotypes(5).map(|_| rng.u16(..)).collect();
        let depth = 4 * reads + rng.u32(..9);
        Site {
            offset,
            kind: if rng.bool() { Kind::Indel } else { Kind::Snp },
            alleles,
            depth,
            likelihoods,
            is_lopsided: rng.bool(),
            phase,
            stated: None,
        }
    };
    let track = |rng: &mut Rng| {
        let mut depths = Vec::new();
        for offset in offsets(rng) {
            depths.resize(offset as usize, 0);
            let most = 2 << rng.u32(..14);
            depths.resize(WINDOW, rng.u16(1..most));
        }
        depths
    };
    let stray = |offset, rng: &mut Rng| Stray {
        offset,
        base: BASES[rng.usize(..4)],
        quality: 4 * rng.u8(..16),
    };
    let gap = |offset, rng: &mut Rng| StrayGap {
        offset,
        change: rng.i32(-99..99),
        reads: rng.u32(1..9),
        quality: rng.u8(..64),
    };
    let level = |offset, rng: &mut Rng| Level { offset, steps: rng.u8(..) };
    Evidence {
        thinning: Thinning(offsets(rng).into_iter().map(|offset| level(offset, rng)).collect()),
        stray_gaps: offsets(rng).into_iter().map(|offset| gap(offset, rng)).collect(),
        arrivals: rng.u32(..1 << 31),
        sites: offsets(rng).into_iter().map(|offset| site(offset, rng)).collect(),
        strays: offsets(rng).into_iter().map(|offset| stray(offset, rng)).collect(),
        depths: Depths([track(rng), track(rng)]),
        doubt_borders: offsets(rng),
        breakpoints: offsets(rng)
            .into_iter()
            .map(|offset| Breakpoint { offset, rises: rng.bool() })
            .collect(),
        contested: offsets(rng).chunks_exact(2).map(|it| it[0]..it[1]).collect(),
        is_in_array: false,
        statement: None,
    }
}

#[test]
fn evidence_comes_back_as_it_was() {
    let (mut rng, mut bytes, mut decoded) = (Rng::with_seed(1), Vec::new(), Evidence::default());
    for _ in 0..300 {
        let mut evidence = arbitrary(&mut rng);
        for is_in_array in [false, true] {
            evidence.is_in_array = is_in_array;
            evidence.encode(&mut bytes);
            decoded.decode(&bytes).unwrap();
            assert_eq!(decoded, evidence);
            assert!(decoded.decode(&bytes[..bytes.len() - 1]).is_err());
        }
    }
}

#[test]
fn noise_causes_no_panic() {
    let mut rng = Rng::with_seed(2);
    for _ in 0..20_000 {
        let noise: Vec<_> = (0..rng.usize(..60)).map(|_| rng.u8(..) & rng.u8(..)).collect();
        let _ = Evidence::default().decode(&noise);
    }
}
