//! Which contigs of a reference are X, Y, the mitochondrion and ALT contigs.
//!
//! A contig's name or title only makes a [claim](claims), which the other contigs must bear out. The
//! user has the last word, in [a list](list) beside the reference.

mod claims;
mod list;

use std::{collections::BTreeMap, ops::Range, path::Path};

use anyhow::{Context, Result, bail, ensure};
use derive_more::Display;
use logstep_align::{AltContigs, Contig, Genome};
use logstep_io::fs::{if_present, unreadable};
use serde::{Deserialize, Serialize};

pub(super) use self::claims::Titles;

/// What sets a contig apart from an autosome.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// The X chromosome.
    X,
    /// The Y chromosome.
    Y,
    /// The mitochondrion.
    #[display("the mitochondrion")]
    Mitochondrion,
    /// Another version of a stretch of a chromosome.
    Alt,
    /// The same, by the Genome Reference Consortium's own name or by Ensembl's title. Release 0.2.0 did not
    /// know these, so its evidence was made without regard to them.
    GrcAlt,
}

/// The role of each contig that has one, by its number.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cast(BTreeMap<usize, Role>);

/// The roles in one reference.
pub struct Roles {
    /// Those that count.
    pub taken: Cast,
    /// Those that would, without `REF.fa.roles`.
    pub inferred: Cast,
    /// The ALT contigs of `REF.fa.alt`.
    pub listed: AltContigs,
    /// The contigs whose claims the rest of the reference contradicts.
    rejected: Cast,
    /// Whether `REF.fa.alt` is empty, which says that no name makes an ALT contig.
    has_empty_list: bool,
}

/// The ALT contigs that `REF.fa.alt` does not list.
pub struct Unlisted {
    pub spans: Vec<Range<u64>>,
    /// Whether a provenance that says nothing of them means these: they are what release 0.2.0 took.
    pub is_implied: bool,
}

impl Roles {
    /// Reads the two lists beside `reference`, whose contigs have these `titles`.
    pub(super) fn read(reference: &Path, genome: &Genome, titles: &Titles) -> Result<Self> {
        let (listed, alt) = (AltContigs::read(reference, genome)?, AltContigs::path(reference));
        let file = if_present(alt.metadata()).with_context(|| unreadable(&alt))?;
        let has_empty_list = file.is_some_and(|it| it.len() == 0);
        let names = Vec::from_iter(genome.contigs().map(|it| it.name));
        let (mut inferred, mut rejected) = claims::judge(&names, titles);
        for span in listed.spans() {
            inferred.0.insert(genome.contig_at(span.start).number, Role::Alt);
        }

        let (mut taken, path) = (inferred.clone(), list::path(reference));
        taken.0.retain(|_, role| !(has_empty_list && role.is_alt()));
        rejected.0.retain(|number, _| !inferred.0.contains_key(number));
        let given = list::read(&path, genome).with_context(|| path.display().to_string())?;
        // To name X is also to say that no other contig is X.
        let claimed = Vec::from_iter(given.values().flatten().filter(|role| !role.is_alt()));
        taken.0.retain(|_, role| !claimed.contains(&&*role));
        for (&number, &role) in &given {
            let contig = genome.contig(number);
            ensure!(
                role == Some(Role::Alt) || !listed.contains(contig.span.start),
                "{} lists {} as an ALT contig, and {} gives it another role: take it out of one",
                alt.display(),
                contig.name.escape_ascii(),
                path.display()
            );
            rejected.0.remove(&number);
            match role {
                Some(role) => taken.0.insert(number, role),
                None => taken.0.remove(&number),
            };
        }
        let roles = Self { taken, inferred, listed, rejected, has_empty_list };
        roles.check_is_unambiguous(genome, &path)?;
        Ok(roles)
    }

    /// Reads would be divided between two contigs of one chromosome.
    fn check_is_unambiguous(&self, genome: &Genome, list: &Path) -> Result<()> {
        for role in Role::CHROMOSOMES {
            if let [first, second, ..] = &self.taken.spans(genome, |it| it == role)[..] {
                let [first, second] =
                    [first, second].map(|it| genome.contig_at(it.start).name.escape_ascii());
                bail!(
                    "the reference's contigs {first} and {second} would both be {role}. Write a line \
                     for one of them into {}: `{second} ALT` if it is another version, or else \
                     `{second} none`",
                    list.display()
                );
            }
        }
        Ok(())
    }

    /// Whether the user has given this `role` to another contig, or to none.
    pub fn overrules(&self, genome: &Genome, role: Role) -> bool {
        self.taken.chromosome(genome, role) != self.inferred.chromosome(genome, role)
    }

    pub fn unlisted(&self, genome: &Genome) -> Unlisted {
        let was_alt = |contig: &Contig| {
            self.inferred.0.get(&contig.number) == Some(&Role::Alt)
                || claims::was_enough_for_alt(contig.name)
        };
        // To take all contigs for ALT contigs gave none an advantage.
        let took_all = !self.has_empty_list && genome.contigs().all(|it| was_alt(&it));
        let implied = match self.listed.spans().is_empty() && !took_all {
            true => Vec::from_iter(genome.contigs().filter(was_alt).map(|it| it.span)),
            false => Vec::new(),
        };
        let mut spans = self.taken.spans(genome, Role::is_alt);
        spans.retain(|span| !self.listed.contains(span.start));
        Unlisted { is_implied: spans == implied, spans }
    }

    /// Says which contigs have which role, and how to overrule that.
    pub fn summary(&self, reference: &Path, genome: &Genome) -> String {
        let name = |position| genome.contig_at(position).name.escape_ascii();
        let chromosomes = Role::CHROMOSOMES.map(|role| match self.taken.chromosome(genome, role) {
            span if span.is_empty() => format!("no contig for {role}"),
            span => format!("{} for {role}", name(span.start)),
        });
        let some = |spans: &[Range<u64>]| match spans {
            [] => "no contig".to_owned(),
            [only] => name(only.start).to_string(),
            [first, rest @ ..] => format!("{} and {} more", name(first.start), rest.len()),
        };
        let doubted = match &self.rejected.spans(genome, |_| true)[..] {
            [] => String::new(),
            spans => format!(
                " Beside the other contigs, {} cannot be what the name suggests.",
                some(spans)
            ),
        };
        format!(
            "{} has {}, and {} for ALT.{doubted} To overrule that, write lines such as \
             `NAME X` or `NAME none` into {}",
            reference.display(),
            chromosomes.join(", "),
            some(&self.taken.spans(genome, Role::is_alt)),
            list::path(reference).display()
        )
    }

    /// Warns if an empty `REF.fa.alt` has turned some ALT contigs off.
    pub fn warning(&self, reference: &Path, genome: &Genome) -> Option<String> {
        let spans = self.inferred.spans(genome, Role::is_alt);
        let first = spans.first().filter(|_| self.has_empty_list)?;
        Some(format!(
            "{} has ALT contigs ({} in all, such as {}), but {} is empty. Variants are missed \
             wherever they resemble the primary assembly. Unless that is meant, remove it.",
            reference.display(),
            spans.len(),
            genome.contig_at(first.start).name.escape_ascii(),
            AltContigs::path(reference).display(),
        ))
    }
}

impl Cast {
    /// The positions of each contig whose role is `wanted`.
    pub fn spans(&self, genome: &Genome, wanted: impl Fn(Role) -> bool) -> Vec<Range<u64>> {
        let numbers = self.0.iter().filter(|(_, role)| wanted(**role)).map(|(number, _)| *number);
        numbers.map(|number| genome.contig(number).span).collect()
    }

    /// The positions of X, Y or the mitochondrion, unless no contig or several have that role.
    pub fn chromosome(&self, genome: &Genome, role: Role) -> Range<u64> {
        match &self.spans(genome, |it| it == role)[..] {
            [only] => only.clone(),
            _ => 0..0,
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Role {
    const CHROMOSOMES: [Self; 3] = [Self::X, Self::Y, Self::Mitochondrion];

    fn is_alt(self) -> bool {
        matches!(self, Self::Alt | Self::GrcAlt)
    }
}
