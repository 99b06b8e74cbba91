//! Which contigs of a reference are X, Y, the mitochondrion and ALT contigs.
//!
//! Most references say so in their contigs' names. NCBI's have accessions for names, and say so in
//! the rest of each FASTA title.

use std::{collections::BTreeMap, ops::Range};

use logstep_align::{Contig, Genome};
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
}

/// The roles that a reference's titles give, by the contigs' numbers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roles(BTreeMap<usize, Role>);

impl Roles {
    /// Notes what the `title` of the contig with this `number` says.
    pub(super) fn note(&mut self, number: usize, title: &[u8]) {
        self.0.extend(Role::of_title(title).map(|role| (number, role)));
    }

    /// The positions of each contig that has this role. Names count before titles.
    pub(crate) fn spans(&self, genome: &Genome, role: Role) -> Vec<Range<u64>> {
        let by_name = genome.contigs().filter(|contig| Role::of_name(contig.name) == Some(role));
        let by_title = genome.contigs().filter(|it| self.0.get(&it.number) == Some(&role));
        by_name.chain(by_title).map(|Contig { span, .. }| span).collect()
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
        if !is_accession(name.as_bytes()) {
            return None;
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
            (None, &["NC_000022.11", "X.1"]),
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
            (None, "scaffold7 may belong to chromosome X"),
        ];
        for (role, title) in cases {
            assert_eq!(Role::of_title(title.as_bytes()), role, "{title}");
        }
    }
}
