use super::*;
use crate::{
    allele::Kind,
    evidence::{Evidence, Locus, Site, Support, Weight},
};

/// Genotypes samples that have so many good reads of each allele.
fn called(samples: &[impl AsRef<[u32]>], ploidy: Ploidy) -> Option<Genotypes> {
    let deletions = (1..samples[0].as_ref().len() as u32).map(Allele::Deletion);
    let alleles: Vec<_> = [Allele::Reference].into_iter().chain(deletions).collect();
    let locus = Locus::new(0, Kind::Snp, alleles, b"ACGT".into());
    let observe = |reads: &[u32]| {
        let all = locus.alleles.iter().cloned().zip(reads.iter().copied());
        let seen = all.filter(|(allele, reads)| *reads > 0 || *allele == Allele::Reference);
        let weigh = |(allele, reads)| {
            (allele, Support { reads, ..Support::default() }, Weight::of(reads, 30))
        };
        let sites = vec![Site::from_weights(0, locus.kind, seen.map(weigh))];
        Evidence { sites, ..Evidence::default() }.observe(0, &locus)
    };
    let class = |reads: &[u32]| Class { reads: observe(reads), ploidy, samples: 1 };
    let classes = samples.iter().map(|reads| class(reads.as_ref())).collect();
    call(&Candidate { locus, classes, class_of: Vec::new() })
}

fn genotypes_of(samples: &[impl AsRef<[u32]>], ploidy: Ploidy) -> Option<Vec<String>> {
    let called = called(samples, ploidy)?;
    let show = |call: &Call| match call.copies() {
        [] => "./.".into(),
        copies => copies.iter().map(u32::to_string).collect::<Vec<_>>().join("/"),
    };
    Some(called.calls.iter().map(show).collect())
}

fn genotypes(samples: &[impl AsRef<[u32]>]) -> Option<Vec<String>> {
    genotypes_of(samples, Ploidy::Diploid)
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
fn a_lone_read_among_few_counts_for_an_allele_that_others_have() {
    assert_eq!(genotypes(&[[3, 1], [0, 9], [5, 5]]).unwrap()[0], "0/1");
    assert_eq!(genotypes(&[[15, 1], [0, 9], [5, 5]]).unwrap()[0], "0/0");
    assert_eq!(genotypes(&[[3, 1], [9, 0], [9, 0]]), None);
}

#[test]
fn a_few_reads_of_the_reference_outweigh_even_the_commonest_allele() {
    let mut samples = vec![[0, 30]; 50];
    (samples[0], samples[1]) = ([1, 0], [5, 0]);
    assert_eq!(genotypes(&samples).unwrap()[..2], ["0/1", "0/0"]);
}

#[test]
fn a_weak_third_allele_is_left_out() {
    assert_eq!(genotypes(&[[15, 15, 0], [4, 0, 1]]).unwrap(), ["0/1", "0/0"]);
}

#[test]
fn a_thousand_samples_keep_all_of_a_hundred_alleles() {
    let pair = |sample: usize| [sample % 7, 7 + sample % 93];
    let reads = |sample| (0..100).map(|a| 12 * u32::from(pair(sample).contains(&a))).collect();
    let calls = genotypes(&(0..1000).map(reads).collect::<Vec<Vec<_>>>()).unwrap();
    for (sample, call) in calls.iter().enumerate() {
        assert_eq!(*call, format!("{}/{}", pair(sample)[0], pair(sample)[1]));
    }
}

#[test]
fn a_haploid_sample_has_one_allele_whatever_its_reads() {
    let calls = genotypes_of(&[[15, 0], [0, 15], [4, 11]], Ploidy::Haploid);
    assert_eq!(calls.unwrap(), ["0", "1", "1"]);
}

#[test]
fn a_deep_haploid_sample_has_the_allele_of_most_of_its_reads() {
    assert_eq!(genotypes_of(&[[90, 160]], Ploidy::Haploid).unwrap(), ["1"]);
    assert_eq!(genotypes_of(&[[160, 90]], Ploidy::Haploid), None);
    let calls = genotypes_of(&[[160, 90], [0, 250], [0, 250], [0, 250]], Ploidy::Haploid);
    assert_eq!(calls.unwrap(), ["0", "1", "1", "1"]);
}

#[test]
fn a_genotype_of_few_reads_is_less_sure_than_its_likelihoods_say() {
    let cases = [(Kind::Snp, 6), (Kind::Indel, 6), (Kind::Indel, 30)];
    assert_eq!(cases.map(|(kind, reads)| calibrated(24.0, kind, reads)), [20.0, 18.0, 24.0]);
}

#[test]
fn a_site_of_few_reads_is_less_sure_than_a_deep_one_with_the_same_likelihoods() {
    let [shallow, deep] =
        [[4, 3], [22, 5]].map(|reads| called(&[reads], Ploidy::Diploid).unwrap().quality);
    assert!(shallow < deep - 3.0, "{shallow} and {deep}");
    let cases = [(5.0, 6), (25.0, 6), (25.0, 30)];
    let indels = cases.map(|(quality, reads)| calibrated_for_site(quality, Kind::Indel, reads));
    assert_eq!(indels, [5.0, 15.0, 25.0]);
}
