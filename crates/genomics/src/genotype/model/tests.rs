use super::*;

/// Genotypes samples that have so many good reads of each allele.
fn genotypes<const ALLELES: usize>(samples: &[[u32; ALLELES]]) -> Option<Vec<String>> {
    let supports: Vec<_> = samples.iter().flatten().map(|&reads| Support::of(reads, 30)).collect();
    let empty = |reads: &[u32; ALLELES]| Call { depth: reads.iter().sum(), ..Call::default() };
    let mut calls: Vec<_> = samples.iter().map(empty).collect();
    call(&supports, Kind::Snp, &mut calls)?;
    let show = |call: &Call| call.alleles.map_or("./.".into(), |[a, b]| format!("{a}/{b}"));
    Some(calls.iter().map(show).collect())
}

#[test]
fn clear_reads_give_the_plain_genotypes() {
    let samples = [[30, 0, 0], [15, 15, 0], [1, 29, 0], [0, 14, 16], [0, 0, 0], [29, 0, 1]];
    assert_eq!(genotypes(&samples).unwrap(), ["0/0", "0/1", "1/1", "1/2", "./.", "0/0"]);
}

#[test]
fn errors_in_a_thousand_samples_make_no_variant() {
    let mut samples = vec![[30, 0]; 1000];
    samples[..20].fill([29, 1]);
    samples[20] = [28, 2];
    assert_eq!(genotypes(&samples), None);
}

#[test]
fn one_carrier_in_a_thousand_is_found() {
    let mut samples = vec![[30, 0]; 1000];
    samples[7] = [12, 8];
    let calls = genotypes(&samples).unwrap();
    assert_eq!(calls[7], "0/1");
    assert_eq!(calls.iter().filter(|call| *call == "0/0").count(), 999);
}

#[test]
fn a_lone_read_counts_only_for_an_allele_that_others_share() {
    assert_eq!(genotypes(&[[3, 1], [0, 9], [9, 0]]).unwrap()[0], "0/0");
    assert_eq!(genotypes(&[[3, 1], [0, 9], [5, 5]]).unwrap()[0], "0/1");
}

#[test]
fn nobody_is_given_a_common_allele_without_a_read() {
    let mut samples = vec![[0, 30]; 50];
    samples[0] = [1, 0];
    assert_eq!(genotypes(&samples).unwrap()[0], "0/0");
}

#[test]
fn a_weak_third_allele_is_left_out() {
    assert_eq!(genotypes(&[[15, 15, 0], [4, 0, 1]]).unwrap(), ["0/1", "0/0"]);
}
