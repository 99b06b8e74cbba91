//! What is doubtful about a sample.

use std::collections::HashSet;

use super::{
    Profile,
    depth::InferredSex,
    kinship::{FIRST_DEGREE, Kinships, Pair, SAME_PERSON},
    metrics::Metrics,
};
use crate::{sheet::Sex, study::Sample};

pub struct Warning {
    /// For `qc.tsv`.
    pub label: String,
    /// For stderr and the report.
    pub message: String,
}

/// From this share up, contamination begins to break genotypes.
const CONTAMINATED: f64 = 0.02;

/// A few errors are filtered even in a sound sample, which may have no true variant in a small panel.
const MANY_FILTERED: u64 = 5;

/// Below this depth, a sample misses so many of its alleles that it may seem a stranger to itself.
const RECOGNISABLE_DEPTH: f64 = 15.0;

/// The warnings of each sample.
pub fn of_all(
    samples: &[Sample],
    profiles: &[Profile],
    metrics: &[Metrics],
    kinships: &Kinships,
) -> Vec<Vec<Warning>> {
    let mut warnings: Vec<_> = samples.iter().zip(metrics).map(of_one).collect();
    for (own, profile) in warnings.iter_mut().zip(profiles).filter(|(_, it)| it.lacks_copy_numbers)
    {
        let message = match profile.source {
            Some(_) => "--cnv gives it no copy numbers, since it comes from a gVCF",
            None => {
                "its depth is too low or too uneven for --cnv, which takes a whole genome at about 4x or more"
            }
        };
        own.push(Warning { label: "no_copy_numbers".into(), message: message.into() });
    }
    let is_mismatch = |pair: &&Pair| match pair.samples.map(|it| samples[it].person) {
        [first, second] if first == second => is_deep(pair, profiles) && pair.kinship < SAME_PERSON,
        _ => pair.kinship >= SAME_PERSON,
    };
    // Each counts only its first match, so ten copies of one person give nine pairs.
    for pairs in kinships.0.chunk_by(|a, b| a.samples[1] == b.samples[1]) {
        let earliest = pairs.iter().filter(is_mismatch).min_by_key(|pair| pair.samples);
        if let Some(&Pair { samples: [first, second], kinship, .. }) = earliest {
            warnings[first].push(of_identity(&samples[second], kinship));
            warnings[second].push(of_identity(&samples[first], kinship));
        }
    }
    for pair @ &Pair { samples: [first, second], .. } in
        kinships.0.iter().filter(|it| is_deep(it, profiles))
    {
        for (child, parent) in [(first, &samples[second]), (second, &samples[first])] {
            if samples[child].parents.contains(&parent.person) {
                warnings[child].extend(of_parent(parent, pair));
            }
        }
    }
    warnings
}

fn of_parent(Sample { name, .. }: &Sample, pair @ &Pair { kinship, .. }: &Pair) -> Option<Warning> {
    let least = FIRST_DEGREE.min(0.25 - 2.0 * pair.standard_error());
    (!(least..SAME_PERSON).contains(&kinship)).then(|| Warning {
        label: format!("not_the_child_of:{name}"),
        message: format!(
            "the pedigree gives sample {name} as its parent, but their kinship is {kinship:.2}, not 0.25"
        ),
    })
}

/// Names the children of whose parents in the pedigree the genomes can say nothing.
pub fn of_unchecked_parents(
    samples: &[Sample],
    profiles: &[Profile],
    kinships: &Kinships,
) -> Option<String> {
    let judged = kinships.0.iter().filter(|pair| is_deep(pair, profiles));
    let checked = HashSet::<_>::from_iter(judged.map(|it| it.samples.map(|it| samples[it].person)));
    let is_checked = |a, b| checked.contains(&[a, b]) || checked.contains(&[b, a]);
    let mut children =
        samples.iter().filter(|it| it.parents.iter().any(|&parent| !is_checked(it.person, parent)));
    let example = &children.next()?.name;
    Some(format!(
        "--ped: a parent could not be checked for {} of the samples, such as {example}. That takes \
         {RECOGNISABLE_DEPTH}x in both, over some dozens of heterozygous SNPs",
        1 + children.count()
    ))
}

fn is_deep(pair: &Pair, profiles: &[Profile]) -> bool {
    pair.samples.iter().all(|&it| profiles[it].depths.typical() >= RECOGNISABLE_DEPTH)
}

/// It has no label in `qc.tsv`, which must be the same under `--reuse`, where no lane is read.
pub fn of_twins((Sample { name, .. }, profile): (&Sample, &Profile)) -> Option<String> {
    let [one, other] = profile.twins.as_ref()?;
    Some(format!(
        "sample {name}: {one} and {other} have the same reads, wholly or in part, so those \
         come twice, and the copies are taken for duplicates. Unless that is meant, \
         take one of them out of the sheet"
    ))
}

pub fn of_one((sample, metrics): (&Sample, &Metrics)) -> Vec<Warning> {
    let &Metrics { reads, inferred_sex, contamination, .. } = metrics;
    let mut warnings = Vec::new();
    let mut warn = |label: &str, message| warnings.push(Warning { label: label.into(), message });
    if reads == 0 && metrics.source.is_none() {
        warn("no_reads", "its files hold no reads".to_owned());
    } else if metrics.mapped_fraction < 0.5 {
        let mapped = 100.0 * metrics.mapped_fraction;
        let remedy = "check that the reference is the right one";
        warn("mostly_unmapped", format!("only {mapped:.1}% of its {reads} reads map: {remedy}"));
    }
    if metrics.duplicate_fraction > 0.5 {
        let dropped = 100.0 * metrics.duplicate_fraction;
        let remedy = "if they are amplicons, use --keep-duplicates";
        let message =
            format!("{dropped:.1}% of its mapped reads were dropped as duplicates: {remedy}");
        warn("mostly_duplicates", message);
    }
    if metrics.pairs.are_mostly_improper() {
        let (proper, fault) =
            (100.0 * metrics.pairs.proper_fraction(), metrics.pairs.commonest_fault());
        let message = format!(
            "only {proper:.1}% of its pairs are proper pairs. Most often {fault}. Such reads are \
             used as single reads, which are placed less surely in repeats"
        );
        warn("few_proper_pairs", message);
    }
    let (filtered, passed) = (metrics.filtered_variants, metrics.variants);
    if filtered > passed && filtered >= MANY_FILTERED {
        let all = filtered + passed;
        let remedy = "the VCF's FILTER column says why";
        warn("mostly_filtered", format!("{filtered} of its {all} calls are filtered: {remedy}"));
    }
    if contamination >= CONTAMINATED && metrics.contamination_is_certain {
        let share = 100.0 * contamination;
        warn(
            "contamination",
            format!("contamination: about {share:.1}% of its reads are another person's"),
        );
    }
    warnings.extend(of_sex(sample.sex, inferred_sex));
    warnings
}

fn of_sex(listed: Sex, inferred: InferredSex) -> Option<Warning> {
    let (finding, fitting, ploidy) = match inferred {
        InferredSex::Usual(sex) => {
            let message = format!(
                "the sheet gives its sex as {listed}, but the depth of its X is that of {sex}. Its \
                 ploidy follows the sheet"
            );
            let differs = sex != listed && ![sex, listed].contains(&Sex::Unknown);
            return differs.then(|| Warning { label: "sex_mismatch".into(), message });
        }
        InferredSex::Xxy => ("two X and a Y", Sex::Unknown, "X diploid and Y haploid"),
        InferredSex::X0 => {
            ("one X and no Y, as also in a man who has lost it", Sex::Male, "X haploid")
        }
    };
    let advice = match listed == fitting {
        true => format!("The sheet's {listed} makes {ploidy}, which fits"),
        false => format!(
            "Its ploidy follows the sheet's {listed}: write {fitting} there to have {ploidy}"
        ),
    };
    let message = format!("its depths are those of {inferred}: {finding}. {advice}");
    Some(Warning { label: format!("sex_chromosomes:{inferred}"), message })
}

fn of_identity(Sample { name, patient, .. }: &Sample, kinship: f64) -> Warning {
    let (label, doubt) = match kinship >= SAME_PERSON {
        true => ("same_person_as", "seems to be the same person as"),
        false => ("not_the_person_of", "has the same patient, but not the same genome, as"),
    };
    let message = format!("it {doubt} sample {name} of patient {patient} (kinship {kinship:.2})");
    Warning { label: format!("{label}:{name}"), message }
}
