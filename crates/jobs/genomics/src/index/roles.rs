//! Which contigs of a reference are X, Y, the mitochondrion and ALT contigs.
//!
//! Most references say so in their contigs' names. NCBI's and GENCODE's have accessions for names, and say so in
//! the rest of each FASTA title.

use std::{collections::BTreeMap, ops::Range};

use anyhow::{Result, bail};
use logstep_align::{AltContigs, Contig, Genome};
use serde::{Deserialize, Serialize};

/// What sets a contig apart from an autosome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// The X chromosome.
    X,
    /// The Y chromosome.
    Y,
    /// The mitochondrion.
    Mitochondrion,
    /// Another version of a stretch of a chromosome.
    Alt,
    /// The same, by the Genome Reference Consortium's own name or by Ensembl's title. Release 0.2.0 did not
    /// know these, so its evidence was made without regard to them.
    GrcAlt,
}

/// The roles that a reference's titles give, by the contigs' numbers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roles(BTreeMap<usize, Role>);

impl Roles {
    /// Notes what the `title` of the contig with this `number` says.
    pub(super) fn note(&mut self, number: usize, title: &[u8]) {
        self.0.extend(Role::of_title(title).map(|role| (number, role)));
    }

    /// Takes the `listed` contigs for ALT contigs, whatever their names say.
    pub(crate) fn defer_to(&mut self, listed: &AltContigs, genome: &Genome) {
        let numbers = listed.spans().iter().map(|span| genome.contig_at(span.start).number);
        self.0.extend(numbers.map(|number| (number, Role::Alt)));
    }

    /// The positions of each contig that has this role.
    pub(crate) fn spans(&self, genome: &Genome, role: Role) -> Vec<Range<u64>> {
        let role_of = |contig: &Contig| match self.0.get(&contig.number).copied() {
            Some(Role::Alt) => Some(Role::Alt),
            by_title => Role::of_name(contig.name).or(by_title),
        };
        genome.contigs().filter(|it| role_of(it) == Some(role)).map(|it| it.span).collect()
    }

    /// The positions of X, Y or the mitochondrion, or none. Reads would be divided between two of a kind.
    pub(crate) fn chromosome(&self, genome: &Genome, role: Role) -> Result<Range<u64>> {
        let spans = self.spans(genome, role);
        if let [first, second, ..] = &spans[..] {
            let [first, second] =
                [first, second].map(|it| genome.contig_at(it.start).name.escape_ascii());
            bail!(
                "the reference's contigs {first} and {second} are the same chromosome ({role:?}). Take one \
                 out, or write its name into the list of ALT contigs, which is named as the reference \
                 with .alt added"
            );
        }
        Ok(spans.into_iter().next().unwrap_or_default())
    }
}

impl Role {
    /// By the conventions of UCSC, Ensembl and bwakit, or as an accession of a human assembly.
    pub(crate) fn of_name(name: &[u8]) -> Option<Self> {
        let name = String::from_utf8_lossy(name).to_ascii_lowercase();
        let stem = name.trim_end_matches(|letter: char| letter.is_ascii_digit());
        if ["_alt", "_fix", "_hap", "_patch"].iter().any(|suffix| stem.ends_with(suffix))
            || ["hla-", "chr_hschr", "chr_hg"].iter().any(|prefix| name.starts_with(prefix))
        {
            return Some(Self::Alt);
        }
        if is_grc_alt(&name) {
            return Some(Self::GrcAlt);
        }
        let without_version = |part| str::split(part, '.').next();
        let accessions = || name.split('|').filter_map(without_version);
        let short = name.strip_prefix("chr").unwrap_or(&name);
        let fits = |(_, names, known): &(_, &[_], &[_])| {
            names.contains(&short) || accessions().any(|it| known.contains(&it))
        };
        CHROMOSOMES.into_iter().find(fits).map(|(role, ..)| role)
    }

    /// As in `NC_000086.8 Mus musculus strain C57BL/6J chromosome X, GRCm39`. A scaffold of X has
    /// more words before the comma.
    fn of_title(title: &[u8]) -> Option<Self> {
        let title = String::from_utf8_lossy(title).to_ascii_lowercase();
        let (name, description) = title.split_once([' ', '\t'])?;
        let last_word = description.split_whitespace().next_back()?;
        if description.starts_with("dna")
            && ["hap", "patch_fix", "patch_novel"].contains(&last_word)
        {
            return Some(Self::GrcAlt);
        }
        if !is_accession(name.as_bytes()) {
            return None;
        }
        if description.trim() == last_word && is_grc_alt(last_word) {
            return Some(Self::GrcAlt);
        }
        let alt_words = ["alternate locus", "patch of type", "fix patch", "novel patch"];
        if alt_words.iter().any(|words| description.contains(words)) {
            return Some(Self::Alt);
        }
        description.split(',').find_map(|clause| {
            match clause.split([' ', ':']).filter(|word| !word.is_empty()).collect::<Vec<_>>()[..] {
                [.., "chromosome", "x"] => Some(Self::X),
                [.., "chromosome", "y"] => Some(Self::Y),
                [.., "mitochondrion"] => Some(Self::Mitochondrion),
                _ => None,
            }
        })
    }
}

/// Whether a name in lower case is like `HSCHR6_MHC_COX_CTG1`, `HG151_NOVEL_TEST` or `MG51_PATCH`. Scaffolds
/// of the primary assembly are like `HSCHR1_CTG1_UNLOCALIZED` or `HSCHRUN_RANDOM_CTG1`.
fn is_grc_alt(name: &str) -> bool {
    let has = |words: [&str; 2]| words.iter().any(|word| name.contains(word));
    let starts = |words: [&str; 2]| words.iter().any(|word| name.starts_with(word));
    starts(["hschr", "mmchr"]) && !has(["unlocali", "random"]) && !starts(["hschrun", "mmchrun"])
        || starts(["hg", "mg"]) && has(["_patch", "_novel"])
}

/// Whether a name is like `NC_000023.11`, `CM000685.2` or `gi|568815575|ref|NC_000023.11|`.
pub(super) fn is_accession(name: &[u8]) -> bool {
    String::from_utf8_lossy(name).split(['|', '.']).any(|part| {
        let letters = part.trim_end_matches(|letter: char| letter.is_ascii_digit());
        part.len() - letters.len() >= 5
            && (1..=7).contains(&letters.len())
            && letters.chars().all(|letter| letter.is_ascii_alphabetic() || letter == '_')
    })
}

/// Each one's names without `chr`, and its accessions in RefSeq and GenBank: those of GRCh37 and
/// GRCh38, and then those of T2T-CHM13.
const CHROMOSOMES: [(Role, &[&str], &[&str]); 3] = [
    (Role::X, &["x"], &["nc_000023", "cm000685", "nc_060947", "cp068255"]),
    (Role::Y, &["y"], &["nc_000024", "cm000686", "nc_060948", "cp086569"]),
    (Role::Mitochondrion, &["m", "mt"], &["nc_012920", "j01415", "cp068254"]),
];

#[cfg(test)]
mod tests {
    use super::{Role::*, *};

    #[test]
    fn names_tell_chromosomes_and_alt_contigs_from_scaffolds_and_decoys() {
        let cases = [
            (Some(X), &["X", "chrX", "NC_000023.10", "gi|568815575|ref|NC_000023.11|"][..]),
            (Some(Y), &["chry", "CM000686.2", "NC_060948.1"]),
            (Some(Mitochondrion), &["MT", "chrM", "NC_012920.1"]),
            (Some(Alt), &["chr6_GL000250v2_alt", "chr6_cox_hap2", "HLA-A*01:01"]),
            (Some(Alt), &["CHR_HSCHR6_MHC_COX", "chrX_KI270880v1_alt"]),
            (None, &["chr6", "chrY_KI270740v1_random", "chrUn_JTFH01000001v1_decoy", "hs37d5"]),
            (None, &["NC_000022.11", "X.1", "HSCHRUN_RANDOM_CTG1", "HG002_chr1"]),
            (Some(GrcAlt), &["HSCHR6_MHC_COX_CTG1", "HG142_HG150_NOVEL_TEST", "HG998_2_PATCH_1"]),
        ];
        for (role, names) in cases {
            names
                .iter()
                .for_each(|name| assert_eq!(Role::of_name(name.as_bytes()), role, "{name}"));
        }
    }

    #[test]
    fn so_do_the_titles_of_accessions() {
        let cases = [
            (Some(X), "NC_000086.8 Mus musculus strain C57BL/6J chromosome X, GRCm39"),
            (Some(Y), "OX465431.1 Meles meles genome assembly, chromosome: Y"),
            (Some(Mitochondrion), "NC_005089.1 Mus musculus mitochondrion, complete genome"),
            (Some(Alt), "NT_187634.1 Homo sapiens chromosome X genomic scaffold, alternate locus"),
            (Some(Alt), "NW_009646201.1 Homo sapiens chromosome 9 genomic patch of type FIX, GRC"),
            (None, "NT_187395.1 Homo sapiens chromosome Y unlocalized genomic scaffold, GRCh38"),
            (None, "NC_060925.1 Homo sapiens chromosome 1, alternate assembly T2T-CHM13v2.0"),
            (Some(GrcAlt), "GL000251.2 HSCHR6_MHC_COX_CTG1"),
            (Some(GrcAlt), "KN196472.1 HG986_PATCH"),
            (Some(GrcAlt), "ALT_CTG1_1_1 dna:scaffold scaffold:GRCz11:ALT_CTG1_1_1:1:9:1 HAP"),
            (None, "KI270706.1 HSCHR1_CTG1_UNLOCALIZED"),
            (None, "KI270728.1 dna:scaffold scaffold:GRCh38:KI270728.1:1:1872759:1 REF"),
            (None, "scaffold7 may belong to chromosome X"),
        ];
        for (role, title) in cases {
            assert_eq!(Role::of_title(title.as_bytes()), role, "{title}");
        }
    }
}
