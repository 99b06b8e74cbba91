use fastrand::Rng;

use super::*;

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
        let (one_copy, more) =
            (rng.u32(..9999) * Support::DECIBEL, rng.u32(..999) * Support::DECIBEL);
        let support = Support { reads: rng.u32(..999), two_copies: one_copy + more, one_copy };
        let verdict =
            Verdict { alleles: [1, 3], genotype_quality: 99, site_quality: rng.u32(..999) };
        let alleles = alleles.map(|allele| (allele, support)).into();
        Site { offset, kind: Kind::Indel, alleles, verdict: rng.bool().then_some(verdict) }
    };
    let steps = |rng: &mut Rng| {
        let mut depth = 0;
        let offsets = offsets(rng).into_iter().map(|offset| {
            depth = (depth + rng.u16(1..500)) % 500;
            Step { offset: offset as u16, depth }
        });
        offsets.collect()
    };
    let stray = |offset, rng: &mut Rng| Stray {
        offset,
        base: BASES[rng.usize(..4)],
        quality: 4 * rng.u8(..16),
    };
    Evidence {
        sample: rng.u32(..1 << 20),
        arrivals: rng.u32(..1 << 31),
        sites: offsets(rng).into_iter().map(|offset| site(offset, rng)).collect(),
        strays: offsets(rng).into_iter().map(|offset| stray(offset, rng)).collect(),
        depth: [steps(rng), steps(rng)],
    }
}

#[test]
fn evidence_comes_back_as_it_was() {
    let (mut rng, mut bytes, mut decoded) = (Rng::with_seed(1), Vec::new(), Evidence::default());
    for _ in 0..300 {
        let evidence = arbitrary(&mut rng);
        evidence.encode(&mut bytes);
        decoded.decode(&bytes).unwrap();
        assert_eq!(decoded, evidence);
        assert!(decoded.decode(&bytes[..bytes.len() - 1]).is_err());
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
