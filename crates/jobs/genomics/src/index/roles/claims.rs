//! What contigs' names and titles say of their roles, and whether the rest of the reference bears that out.
//!
//! Most references say it in the names. NCBI's and GENCODE's have accessions for names, and say it in the
//! rest of each FASTA title.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use serde::{Deserialize, Serialize};

use super::{Cast, Role};

/// What a reference's titles claim.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Titles {
    roles: Cast,
    /// The [organisms](organism_in) that have a chromosome IX.
    #[serde(default)]
    with_ninth: BTreeSet<String>,
    /// The organism of each contig that claims to be X.
    #[serde(default)]
    of_x: BTreeMap<usize, String>,
}

impl Titles {
    /// Notes what the `title` of the contig with this `number` says.
    pub fn note(&mut self, number: usize, title: &[u8]) {
        let title = String::from_utf8_lossy(title).to_ascii_lowercase();
        let role = of_title(&title);
        self.roles.0.extend(role.map(|role| (number, role)));
        if role == Some(Role::X) {
            self.of_x.insert(number, organism_in(&title));
        }
        if chromosomes_in(&title).any(|it| it == "ix") {
            self.with_ninth.insert(organism_in(&title));
        }
    }
}

/// The claims that hold among contigs of these `names`, and those that do not.
pub fn judge(names: &[&[u8]], titles: &Titles) -> (Cast, Cast) {
    let names = Vec::from_iter(names.iter().map(|it| lower_case(it)));
    let all = HashSet::<_>::from_iter(names.iter().map(|it| without_chr(it)));
    let as_spelt = HashSet::<_>::from_iter(names.iter().map(String::as_str));
    let (mut held, mut rejected) = (Cast::default(), Cast::default());
    for (number, name) in names.iter().enumerate() {
        let (mut chromosome, haplotype) = (without_chr(name), haplotype_suffix(name));
        if has_alt_suffix(name) {
            let mut stems = chromosome.match_indices('_').map(|(end, _)| &chromosome[..end]);
            if is_ucsc_alt(name) || stems.any(|stem| all.contains(stem)) {
                held.0.insert(number, Role::Alt);
                continue;
            }
            rejected.0.insert(number, Role::Alt);
            chromosome = chromosome.strip_suffix(haplotype).unwrap_or(chromosome);
        }
        let by_title = titles.roles.0.get(&number).copied();
        let by_name = || of_alt_name(name).or(Role::of_name(chromosome.as_bytes()));
        let Some(role) = by_title.filter(|it| *it == Role::Alt).or_else(by_name).or(by_title)
        else {
            continue;
        };
        // A reference may have two species, such as human and yeast, each with its own way of naming.
        let prefix = name.strip_suffix(without_chr(name)).unwrap_or_default();
        let is_beside = |others: &[&str]| {
            others.iter().all(|it| as_spelt.contains(&*[prefix, it, haplotype].concat()))
        };
        // Chromosomes may be counted in Roman numerals, as in yeast, or in letters, as in Candida.
        let is_numeral = match chromosome {
            "x" => is_beside(&["ix"]) && !is_beside(&["10"]) || is_beside(&["v", "w"]),
            "y" => is_beside(&["v", "w", "x"]),
            "m" => is_beside(&["k", "l"]),
            _ => titles.of_x.get(&number).is_some_and(|it| titles.with_ninth.contains(it)),
        };
        rejected.0.remove(&number);
        if is_numeral { &mut rejected } else { &mut held }.0.insert(number, role);
    }

    // A reference of HLA alleles alone has no primary assembly for them to be versions of.
    if held.0.values().filter(|role| role.is_alt()).count() == names.len() {
        rejected.0.append(&mut held.0);
    }
    (held, rejected)
}

/// Whether 0.2.0 and d638dbd3 took a contig of this name for an ALT contig, whatever the others were.
pub fn was_enough_for_alt(name: &[u8]) -> bool {
    let name = lower_case(name);
    has_alt_suffix(&name) || ["hla-", "chr_hschr", "chr_hg"].iter().any(|it| name.starts_with(it))
}

impl Role {
    /// X, Y or the mitochondrion, by the conventions of UCSC and Ensembl, or as an accession of a human assembly.
    pub fn of_name(name: &[u8]) -> Option<Self> {
        let name = lower_case(name);
        let without_version = |part| str::split(part, '.').next();
        let accessions = || name.split('|').filter_map(without_version);
        let fits = |(_, names, known): &(_, &[_], &[_])| {
            names.contains(&without_chr(&name)) || accessions().any(|it| known.contains(&it))
        };
        CHROMOSOMES.into_iter().find(fits).map(|(role, ..)| role)
    }
}

fn lower_case(name: &[u8]) -> String {
    String::from_utf8_lossy(name).to_ascii_lowercase()
}

fn without_chr(name: &str) -> &str {
    name.strip_prefix("chr").unwrap_or(name)
}

fn without_last_number(name: &str) -> &str {
    name.trim_end_matches(|letter: char| letter.is_ascii_digit())
}

/// As in `chr6_cox_hap2`, but also in `Chr01_hap1`, which is a chromosome of a phased assembly.
fn has_alt_suffix(name: &str) -> bool {
    ["_alt", "_fix", "_hap", "_patch"].iter().any(|it| without_last_number(name).ends_with(it))
}

/// Such as `_hap1`, or nothing.
fn haplotype_suffix(name: &str) -> &str {
    without_last_number(name).strip_suffix("_hap").map_or("", |stem| &name[stem.len()..])
}

/// Whether it is like `chr6_GL000250v2_alt`. The mouse has some of no chromosome, named `chrna_…`.
fn is_ucsc_alt(name: &str) -> bool {
    let is_versioned =
        |it: &str| is_accession(without_last_number(it).strip_suffix('v').unwrap_or(it).as_bytes());
    matches!(Vec::from_iter(name.split('_'))[..], [_, it, "alt" | "fix"] if is_versioned(it))
}

/// The names that only ALT contigs have: bwakit's for HLA alleles, and the Genome Reference Consortium's.
fn of_alt_name(name: &str) -> Option<Role> {
    let is_allele = name.starts_with("hla-") && name.contains(['*', ':', '_']);
    let is_grc = is_grc_alt(name.strip_prefix("chr_").unwrap_or(name));
    let was_known = was_enough_for_alt(name.as_bytes());
    (is_allele || is_grc).then_some(if was_known { Role::Alt } else { Role::GrcAlt })
}

/// As in `NC_000086.8 Mus musculus strain C57BL/6J chromosome X, GRCm39`, in lower case.
fn of_title(title: &str) -> Option<Role> {
    let (name, description) = title.split_once([' ', '\t'])?;
    let last_word = description.split_whitespace().next_back()?;
    if description.starts_with("dna") && ["hap", "patch_fix", "patch_novel"].contains(&last_word) {
        return Some(Role::GrcAlt);
    }
    if !is_accession(name.as_bytes()) {
        return None;
    }
    if description.trim() == last_word && is_grc_alt(last_word) {
        return Some(Role::GrcAlt);
    }
    let alt_words = ["alternate locus", "patch of type", "fix patch", "novel patch"];
    if alt_words.iter().any(|words| description.contains(words)) {
        return Some(Role::Alt);
    }
    chromosomes_in(description).find_map(|chromosome| match chromosome {
        "x" => Some(Role::X),
        "y" => Some(Role::Y),
        "mitochondrion" => Some(Role::Mitochondrion),
        _ => None,
    })
}

/// The words between a title's accession and its chromosome.
fn organism_in(title: &str) -> String {
    let words = title.split_whitespace().skip(1).take_while(|it| !it.starts_with("chromosome"));
    Vec::from_iter(words).join(" ")
}

/// The chromosome with which each clause of a title ends, if that is of no mere piece of one.
fn chromosomes_in(title: &str) -> impl Iterator<Item = &str> {
    title.split(',').filter_map(|clause| {
        let words = Vec::from_iter(clause.split([' ', ':']).filter(|word| !word.is_empty()));
        let is_piece = ["scaffold", "unlocalized", "unlocalised", "unplaced"];
        match words[..] {
            _ if words.iter().any(|word| is_piece.contains(word)) => None,
            [.., "chromosome", last] | [.., last @ "mitochondrion"] => Some(last),
            _ => None,
        }
    })
}

/// Whether a name in lower case is like `HSCHR6_MHC_COX_CTG1`, `HG151_NOVEL_TEST` or `MG51_PATCH`. Scaffolds
/// of the primary assembly are like `HSCHR1_CTG1_UNLOCALIZED` or `HSCHRUN_RANDOM_CTG1`, and a reference of
/// two species may call a chromosome `HsChr1`.
fn is_grc_alt(name: &str) -> bool {
    let has = |words: &[&str]| words.iter().any(|word| name.contains(word));
    let starts = |words: [&str; 2]| words.iter().any(|word| name.starts_with(word));
    let is_scaffold = has(&["unlocali", "random"]) || starts(["hschrun", "mmchrun"]);
    starts(["hschr", "mmchr"]) && has(&["_"]) && !is_scaffold
        || starts(["hg", "mg"]) && has(&["_patch", "_novel"])
}

/// Whether a name is like `NC_000023.11`, `CM000685.2` or `gi|568815575|ref|NC_000023.11|`.
fn is_accession(name: &[u8]) -> bool {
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

    /// The role of the first of the contigs that have these titles.
    fn role_of_first(titles: &[&str]) -> Option<Role> {
        let mut noted = Titles::default();
        (0..).zip(titles).for_each(|(number, title)| noted.note(number, title.as_bytes()));
        let names = titles.iter().map(|it| it.split(' ').next().unwrap().as_bytes());
        judge(&Vec::from_iter(names), &noted).0.0.get(&0).copied()
    }

    #[test]
    fn names_tell_chromosomes_and_alt_contigs_from_scaffolds_and_decoys() {
        let cases = [
            (Some(X), &["X", "chrX", "NC_000023.10", "gi|568815575|ref|NC_000023.11|"][..]),
            (Some(Y), &["chry", "CM000686.2", "NC_060948.1", "ChrY_hap2"]),
            (Some(Mitochondrion), &["MT", "chrM", "NC_012920.1"]),
            (Some(Alt), &["chr6_GL000250v2_alt", "chr6_cox_hap2", "HLA-A*01:01", "6_alt"]),
            (Some(Alt), &["CHR_HSCHR6_MHC_COX", "chrX_KI270880v1_alt", "chrna_GL456050_alt"]),
            (Some(Alt), &["CHR_HG107_PATCH", "chr1_KV880763v1_alt"]),
            (None, &["chr7", "chrY_KI270740v1_random", "chrUn_JTFH01000001v1_decoy", "hs37d5"]),
            (None, &["NC_000022.11", "X.1", "HSCHRUN_RANDOM_CTG1", "HG002_chr1"]),
            (None, &["Chr01_hap1", "chr60_hap2", "chr5_fix", "Sp_alt12", "scaffold_3_patch"]),
            (None, &["HsChr1", "chr_HG002_1", "HLA-A"]),
            (Some(GrcAlt), &["HSCHR6_MHC_COX_CTG1", "HG142_HG150_NOVEL_TEST", "HG998_2_PATCH_1"]),
            (Some(Alt), &["HG986_PATCH", "CHR_MG51_PATCH"]),
        ];
        for (role, names) in cases {
            names
                .iter()
                .for_each(|name| assert_eq!(role_of_first(&[name, "chr6"]), role, "{name}"));
        }
    }

    #[test]
    fn the_other_contigs_can_contradict_a_name() {
        let yeast = [
            "NC_001142.9 S288C chromosome X, complete",
            "NC_001141.2 S288C chromosome IX, complete",
        ];
        let cases = [
            (None, &["chrX", "chrIX"][..]),
            (None, &["X", "IX", "XI"]),
            (None, &["ChrX_hap1", "ChrIX_hap1"]),
            (None, &yeast),
            (None, &["chrM", "chrK", "chrL"]),
            (None, &["HLA-A*01:01", "HLA-B*07:02"]),
            (None, &["Chr01_hap2", "Chr01_hap1"]),
            (Some(X), &["X", "I", "II", "III", "IV", "V"]),
            (Some(X), &["chrX", "chr10", "chrIX"]),
            (Some(X), &["chrX", "IX", "X"]),
            (None, &["X", "IX", "chr10", "chrX"]),
            (Some(X), &["NC_000023.11 Homo sapiens chromosome X, GRCh38", yeast[0], yeast[1]]),
            (Some(Y), &["chrY", "chrIX", "chrX"]),
            (Some(Mitochondrion), &["chrM", "chrIX", "chrX"]),
        ];
        for (role, titles) in cases {
            assert_eq!(role_of_first(titles), role, "{titles:?}");
        }
    }

    #[test]
    fn the_titles_of_accessions_tell_too() {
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
            (None, "JAAB01000007.1 Bos taurus unlocalized scaffold of chromosome X, shotgun"),
            (None, "scaffold7 may belong to chromosome X"),
        ];
        for (role, title) in cases {
            assert_eq!(role_of_first(&[title, "other"]), role, "{title}");
        }
    }
}
