//! References with ALT contigs.

use std::fs;

use logstep_api::Job;
use logstep_genomics::{Caller::Builtin, Campaign, Options};

use crate::cohort::Cohort;

#[test]
fn a_listed_alt_contig_costs_no_calls_even_if_listed_after_indexing() {
    // c1 is the carrier's own version of the middle of c0, so the reads fit it better.
    let plain = Cohort::new(&[6000], &[]);
    let sites = [2500, 2535, 2570, 3200];
    let edits = sites.map(|at| (at, 1, plain.other_base(at)));
    let mut cohort = Cohort::new(&[6000, 8000], &[(6000, &plain.chromosome(2000..4000, &edits))]);
    cohort.tile("single", 1000..5000, &edits);
    let chromosome = cohort.chromosome(1000..5000, &edits);
    let fragments: Vec<_> = (0..3600).step_by(7).map(|at| &chromosome[at..at + 300]).collect();
    cohort.sequence("paired", &fragments);
    assert_eq!(cohort.genotypes(Builtin), [""; 0]);

    let list = "@SQ\tSN:c0\tLN:6000\nc1\t0\tc0\t2001\t255\t2000M\t*\t0\t0\t*\t*\nabsent\t4\n";
    fs::write(cohort.path("ref.fa.alt"), list).unwrap();
    let call = |(at, _, base)| format!("c0 {} {} {base} 1/1 1/1", at + 1, &plain.genome[at..=at]);
    assert_eq!(cohort.genotypes(Builtin), edits.map(call));

    fs::write(cohort.path("ref.fa.alt"), "").unwrap();
    assert_eq!(cohort.genotypes(Builtin), [""; 0]);
}

#[test]
fn only_the_planner_reads_the_list_and_a_broken_link_to_it_is_an_error() {
    let cohort = Cohort::new(&[6000, 8000], &[]);
    let [reference, list, sheet] = ["ref.fa", "ref.fa.alt", "sheet.csv"].map(|it| cohort.path(it));
    fs::write(&sheet, "patient,sample,fastq_1,fastq_2\np,s,a,b\n").unwrap();
    let campaign = Campaign::new(reference, sheet, Options::default());
    let without = campaign.plan().unwrap();
    fs::write(&list, "c1\n").unwrap();
    // No node has to look for the file.
    assert_eq!(campaign.plan().unwrap().shared, without.shared);

    fs::remove_file(&list).unwrap();
    std::os::unix::fs::symlink("unmounted/ref.fa.alt", &list).unwrap();
    assert!(format!("{:#}", campaign.plan().unwrap_err()).contains("ref.fa.alt"));
}
