//! The kinship of samples that cover different bases.

use std::fs;

use fastrand::Rng;
use logstep_genomics::Caller::Builtin;

use crate::{
    cohort::Cohort,
    qc::{person, table},
};

const SIZE: usize = 400_000;
const EXON: usize = 200;

#[test]
fn a_genome_and_exomes_of_two_kits_are_compared_where_both_have_reads() {
    let (mut cohort, rng) = (Cohort::new(&[SIZE], &[]), &mut Rng::with_seed(5));
    let [mother, father] = [(); 2].map(|()| person(&cohort, 0..SIZE, rng));
    let child = [mother[0].clone(), father[1].clone()];
    let exons = Vec::from_iter((1000..SIZE - 1000).step_by(800));
    let captures = [
        ("mother", &mother, &exons[..]),
        ("father", &father, &exons[..350]),
        ("child", &child, &exons[100..]),
    ];
    for (sample, chromosomes, kit) in captures {
        let mut fragment = |exon: &usize| {
            let length = rng.usize(200..300);
            &chromosomes[rng.usize(..2)][rng.usize(exon + 60 - length..exon + EXON - 60)..]
                [..length]
        };
        cohort.sequence(sample, &Vec::from_iter(kit.repeat(60).iter().map(&mut fragment)));
    }
    child.iter().for_each(|chromosome| cohort.shear("genome", chromosome, 12));
    let lines = exons.iter().map(|start| format!("c0\t{start}\t{}\n", start + EXON));
    fs::write(cohort.path("kit.bed"), String::from_iter(lines)).unwrap();
    fs::write(cohort.path("f.ped"), "f child father mother").unwrap();

    for targets in [String::new(), format!("--targets {}", cohort.path("kit.bed").display())] {
        cohort.call(Builtin, &format!("--ped {} {targets}", cohort.path("f.ped").display()));
        let text = fs::read_to_string(cohort.path("out/kinship.tsv")).unwrap();
        let rows = text.lines().skip(1).map(|line| Vec::from_iter(line.split('\t')));
        let mut rows = Vec::from_iter(rows.map(|cells| [cells[0], cells[1], cells[3]].join(" ")));
        rows.sort_unstable();
        let expected = [
            "child genome 0",
            "father child 1",
            "father genome 1",
            "mother child 1",
            "mother genome 1",
        ];
        assert_eq!(rows, expected, "{text}");
        assert!(table(&cohort).values().all(|row| !row["warnings"].contains("not_the")));
    }
}
