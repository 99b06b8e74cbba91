//! How many copies of each part of the genome a person has.

use std::ops::Range;

use anyhow::Result;
use logstep_align::{Contig, Genome};
use logstep_api::Input;
use serde::{Deserialize, Serialize};

use super::{
    Intervals,
    bed::Feature,
    par::{self, Par},
};
use crate::{
    index::{Cast, Role, Roles},
    sheet::Sex,
};

/// The name under which a study's provenance has the user's choice of one.
pub const MITOCHONDRION: &str = "the choice of a mitochondrion in the reference's .roles file";

/// Where the reference's sex chromosomes and mitochondrion lie.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Karyotype {
    x: Range<u64>,
    /// The pseudo-autosomal regions of X, which men have on their Y too.
    pub(super) par: Intervals,
    y: Range<u64>,
    /// Y's copies of them, unless those are masked. Only the planner needs them.
    #[serde(skip)]
    pub(super) par_on_y: Intervals,
    /// Whether `--par` or the user's choice of X and Y has changed those.
    #[serde(skip)]
    pub(super) owes_par_on_y: bool,
    /// The names of X and Y, if the user has overruled either. A plan stores it after the study.
    #[serde(skip)]
    pub chosen_sex_chromosomes: Option<String>,
    #[serde(skip)]
    is_mitochondrion_chosen: bool,
    mitochondrion: Range<u64>,
    /// Without scaffolds, decoys and ALT contigs.
    autosomes: Intervals,
}

/// The chromosomes whose depths `qc.tsv` gives apart. No pseudo-autosomal region is of any.
#[derive(Clone, Copy)]
pub enum Chromosomes {
    Autosomes,
    X,
    Y,
}

/// How a position is inherited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Inheritance {
    /// This includes the pseudo-autosomal regions.
    Autosomal,
    X,
    Y,
    Mitochondrial,
}

/// The copies that one sample has of one position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Ploidy {
    Absent,
    Haploid,
    Diploid,
}

impl Karyotype {
    /// Takes the pseudo-autosomal regions from `par` if that is given. Warns if the genotypes of
    /// people of these `sexes` may be wrong.
    pub(super) fn new(
        genome: &Genome,
        roles: &Roles,
        par: Option<&[Feature]>,
        sexes: &[Sex],
    ) -> Result<(Self, Vec<String>)> {
        let [x, y, mitochondrion] =
            [Role::X, Role::Y, Role::Mitochondrion].map(|it| roles.taken.chromosome(genome, it));
        let is_on = |line: &Feature, role, chromosome: &Range<u64>| {
            let name = line.contig.as_bytes();
            Role::of_name(name) == Some(role) && genome.contigs().all(|it| it.name != name)
                || !chromosome.is_empty() && name == genome.contig_at(chromosome.start).name
        };
        let lines = || par.into_iter().flatten();
        let given = |role, chromosome| {
            lines()
                .filter(|it| is_on(it, role, chromosome))
                .map(|it| it.within(chromosome))
                .collect()
        };
        let unused = lines()
            .find(|it| it.span.is_empty() || !is_on(it, Role::X, &x) && !is_on(it, Role::Y, &y))
            .map(|it| format!("--par has lines that are no stretch of X or Y, such as {it}"));
        let given = Par { on_x: given(Role::X, &x), on_y: given(Role::Y, &y) };
        let by_reference = Par::find(genome, &x, &y, Par::default());
        let is_overruled = [Role::X, Role::Y].into_iter().any(|it| roles.overrules(genome, it));
        let usual_on_y = match [Role::X, Role::Y].map(|it| roles.inferred.chromosome(genome, it)) {
            [x, y] if is_overruled => Par::find(genome, &x, &y, Par::default()).on_y,
            _ => by_reference.on_y.iter().collect(),
        };
        let needs_given = par::is_empty(&by_reference.on_y) && !par::is_empty(&given.on_x);
        let Par { on_x, on_y } = match par {
            None => by_reference,
            Some(_) if needs_given => Par::find(genome, &x, &y, given),
            Some(_) => Par { on_x: given.on_x, ..by_reference },
        };

        let doubt = match par {
            _ if x.is_empty() => sexes.iter().any(|&sex| sex != Sex::Unknown).then(|| {
                "the sheet gives sexes, but no X chromosome is found in the reference, so all but \
                 Y and the mitochondrion is diploid in everyone. If it has one, name that in its .roles file"
                    .into()
            }),
            _ if !par::is_empty(&on_x) || !sexes.contains(&Sex::Male) => None,
            Some([]) => None,
            Some(_) => Some(
                "--par names no stretch of X or chrX, so all of X is haploid in XY samples".into(),
            ),
            None => Some(format!(
                "the reference's X has {} bases, which fits no assembly that logstep knows, so all \
                 of it is haploid in XY samples. Give its pseudo-autosomal regions with --par",
                x.end - x.start
            )),
        };
        let names = || [&x, &y].map(|it| name_of(genome, it)).join(" and ");
        let karyotype = Self {
            owes_par_on_y: !on_y.iter().eq(usual_on_y.iter()),
            chosen_sex_chromosomes: is_overruled.then(names),
            is_mitochondrion_chosen: roles.overrules(genome, Role::Mitochondrion),
            autosomes: autosomes(genome, &roles.taken),
            par: on_x,
            par_on_y: on_y,
            x,
            y,
            mitochondrion,
        };
        Ok((karyotype, doubt.into_iter().chain(unused).collect()))
    }

    /// The mitochondrion's reads are weighed otherwise. So evidence depends on the user's choice of one, if there is any.
    pub fn chosen_mitochondrion(&self, genome: &Genome) -> Option<Input> {
        let chosen = || Input::of_all_tasks(MITOCHONDRION, name_of(genome, &self.mitochondrion));
        self.is_mitochondrion_chosen.then(chosen)
    }

    /// Cuts a span of one contig where its inheritance changes.
    pub fn split(&self, span: Range<u64>) -> impl Iterator<Item = (Range<u64>, Inheritance)> {
        let borders = self.par.within(span.clone()).flat_map(|par| [par.start, par.end]);
        let cut = |start: &mut u64, end| Some(std::mem::replace(start, end)..end);
        let parts = borders.chain([span.end]).scan(span.start, cut).filter(|part| !part.is_empty());
        parts.map(|part| (part.clone(), self.at(part.start)))
    }

    /// Empty if the reference has none.
    pub fn mitochondrion(&self) -> Range<u64> {
        self.mitochondrion.clone()
    }

    pub fn chromosomes_at(&self, position: u64) -> Option<Chromosomes> {
        match self.at(position) {
            Inheritance::X => Some(Chromosomes::X),
            Inheritance::Y => Some(Chromosomes::Y),
            _ => self.autosomes.contains(position).then_some(Chromosomes::Autosomes),
        }
    }

    pub fn at(&self, position: u64) -> Inheritance {
        if self.x.contains(&position) && !self.par.contains(position) {
            Inheritance::X
        } else if self.y.contains(&position) {
            Inheritance::Y
        } else if self.mitochondrion.contains(&position) {
            Inheritance::Mitochondrial
        } else {
            Inheritance::Autosomal
        }
    }
}

fn name_of(genome: &Genome, chromosome: &Range<u64>) -> String {
    match chromosome.is_empty() {
        true => "no contig".into(),
        false => genome.contig_at(chromosome.start).name.escape_ascii().to_string(),
    }
}

/// Of the contigs without a role, those that have a number for a name. If none has, those that are not tiny.
fn autosomes(genome: &Genome, cast: &Cast) -> Intervals {
    let others = Intervals::from_iter(cast.spans(genome, |_| true));
    let is_numbered = |contig: &Contig| {
        let name = contig.name.to_ascii_lowercase();
        name.strip_prefix(b"chr").unwrap_or(&name).iter().all(u8::is_ascii_digit)
            && !others.contains(contig.span.start)
    };
    if genome.contigs().any(|contig| is_numbered(&contig)) {
        return genome.contigs().filter(is_numbered).map(|contig| contig.span).collect();
    }
    let spans = || genome.contigs().map(|it| it.span).filter(|it| !others.contains(it.start));
    let longest = spans().map(|span| span.end - span.start).max().unwrap_or(0);
    spans().filter(|span| 20 * (span.end - span.start) >= longest).collect()
}

impl Inheritance {
    /// A sample of unknown sex may have two X, and has no more than one Y.
    pub fn ploidy(self, sex: Sex) -> Ploidy {
        match (self, sex) {
            (Self::Autosomal, _) | (Self::X, Sex::Female | Sex::Unknown) => Ploidy::Diploid,
            (Self::Y, Sex::Female) => Ploidy::Absent,
            (Self::X | Self::Y | Self::Mitochondrial, _) => Ploidy::Haploid,
        }
    }
}

impl Ploidy {
    pub fn copies(self) -> usize {
        self as usize
    }
}
