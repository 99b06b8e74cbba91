//! Reads that keep giving the base of a long run, once they have passed it.

use fastrand::Rng;
use logstep_genomics::Caller::Builtin;

use crate::cohort::{Cohort, READ, fragments, reverse_complement};

const GENOME: usize = 30_000;
const RUN: usize = 11;

/// The first base of each run.
fn runs() -> impl Iterator<Item = usize> {
    (1000..GENOME - 1000).step_by(1000)
}

/// A genome with runs of `base`, each followed by more of it among other bases.
fn with_runs(base: char) -> Cohort {
    let mut rng = Rng::with_seed(2);
    let others = Vec::from_iter("ACGT".chars().filter(|&it| it != base));
    let mut tract = |start| {
        let mut bases = format!("{}{}", others[0], base.to_string().repeat(RUN));
        for _ in 0..6 {
            bases.push(others[rng.usize(..3)]);
            bases.extend(std::iter::repeat_n(base, rng.usize(2..5)));
        }
        (start - 1, bases)
    };
    let tracts = Vec::from_iter(runs().map(&mut tract));
    Cohort::new(&[GENOME], &Vec::from_iter(tracts.iter().map(|(start, it)| (*start, &**it))))
}

/// Sequences a chromosome. Four reads in five give little but `base` for 35 cycles after a run of it.
fn sequence(cohort: &mut Cohort, chromosome: &str, base: char, depth: usize, seed: u64) {
    let (mut rng, run) = (Rng::with_seed(seed), base.to_string().repeat(RUN));
    let mut read = |molecule: &str| {
        let start = molecule[..READ].find(&run).filter(|_| rng.u8(..5) > 0).unwrap_or(READ) + RUN;
        let mut fades = |cycle| (start..start + 35).contains(&cycle) && rng.u8(..12) > 0;
        let bases = molecule[..READ].chars().enumerate();
        bases.map(|(cycle, own)| if fades(cycle) { base } else { own }).collect::<String>()
    };
    let molecules = fragments(chromosome, depth, seed);
    let first = molecules.iter().map(|it| read(it)).collect();
    let second = molecules.iter().map(|it| read(&reverse_complement(it))).collect();
    cohort.add_lane("a", &[first, second]);
}

#[test]
fn reads_that_fade_into_a_run_of_any_base_make_no_variant() {
    for (base, depth) in [('A', 40), ('C', 24), ('G', 120), ('T', 60)] {
        let mut cohort = with_runs(base);
        let chromosome = cohort.genome.clone();
        sequence(&mut cohort, &chromosome, base, depth, 1);
        assert_eq!(cohort.passing(), [], "{base}");
    }
}

#[test]
fn a_true_snp_among_fading_reads_keeps_its_genotype() {
    let mut cohort = with_runs('T');
    // Each gives the run's own base, as the fading reads do.
    let other = |from: usize| from + cohort.genome[from..].find(|it| it != 'T').unwrap();
    let edits = Vec::from_iter(runs().map(|start| (other(start + RUN + 6), 1, "T")));
    let (both, one) = edits.split_at(10);
    for (seed, edits) in [(1, both), (2, &edits)] {
        let chromosome = cohort.chromosome(0..GENOME, edits);
        sequence(&mut cohort, &chromosome, 'T', 30, seed);
    }
    let [both, one] = [(both, "1/1"), (one, "0/1")]
        .map(|(edits, genotype)| edits.iter().map(move |it| (it.0, genotype.to_owned())));
    assert_eq!(cohort.passing(), Vec::from_iter(both.chain(one)));
}

#[test]
fn snps_that_repeat_a_run_are_called_where_an_amplicon_is_read_in_one_direction() {
    let mut cohort = Cohort::new(&[3000], &[(1029, "CAAAAAAAAAAAACGTCGTCGT")]);
    for edits in [&[(1045, 1, "A"), (1048, 1, "A")][..], &[]] {
        let amplicon = cohort.chromosome(1000..1290, edits);
        cohort.sequence("a", &[amplicon.as_str(); 60]);
    }
    let calls = cohort.genotypes_with(Builtin, "--keep-duplicates");
    assert_eq!(calls, ["c0 1046 C A 0/1", "c0 1049 C A 0/1"]);
}

#[test]
fn a_snp_after_a_run_is_called_where_a_shallow_amplicon_alone_gives_the_other_strand() {
    let mut cohort = with_runs('T');
    let other = |from: usize| from + cohort.genome[from..].find(|it| it != 'T').unwrap();
    let places = Vec::from_iter(runs().map(|start| other(start + RUN + 6)));
    for (number, &at) in places.iter().enumerate() {
        // By chance, the shallow one may have few reads of the SNP.
        let shown = 1 + number % 4;
        for (edits, shallow) in [(&[(at, 1, "T")][..], shown), (&[], 12 - shown)] {
            let [deep, other] =
                [50, 200].map(|by| cohort.chromosome(at - by..at - by + 250, edits));
            cohort.sequence("a", &[vec![&*deep; 44], vec![&*other; shallow]].concat());
        }
    }
    let records = cohort.call(Builtin, "--keep-duplicates");
    let called = records.iter().map(|it| (it[1].parse::<usize>().unwrap() - 1, &it[9][..3]));
    assert_eq!(Vec::from_iter(called), Vec::from_iter(places.iter().map(|&at| (at, "0/1"))));
}
