//! Where a lane's reads come from.

use std::{collections::HashMap, fmt};

use anyhow::{Result, ensure};
use logstep_cram::StoredGroup;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Format, Library, Row, Sheet};

/// A row's `lane`, `library` and `platform`, any of which may be empty.
///
/// It is stored and compared as text: the lane, and then the others as fields of a SAM header.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReadGroup<'a> {
    /// It names the read group.
    pub lane: &'a str,
    /// It overrides those that a BAM or CRAM file names.
    pub library: &'a str,
    /// One that the SAM specification knows. Any other counts as none.
    pub platform: &'a str,
    /// Only a BAM or CRAM file gives one.
    pub unit: &'a str,
}

/// What sets a read apart from others of its sample.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReadOrigin {
    /// The library that its molecule is from.
    pub library: Library,
    /// Its number among the read groups that BAM and CRAM files add to the sheet's, or 0 for its row's.
    pub extra_group: u32,
}

/// Those of the SAM specification.
const PLATFORMS: [&str; 12] = [
    "CAPILLARY",
    "DNBSEQ",
    "ELEMENT",
    "HELICOS",
    "ILLUMINA",
    "IONTORRENT",
    "LS454",
    "ONT",
    "PACBIO",
    "SINGULAR",
    "SOLID",
    "ULTIMA",
];

impl<'a> ReadGroup<'a> {
    /// From a row's cells.
    pub(super) fn new([lane, library, platform]: [&'a str; 3]) -> Result<Self> {
        ensure!(
            !lane.contains('\t') && !library.contains(char::is_control),
            "its lane or library has a tab or a line break in it"
        );
        Ok(Self { lane, library, platform: known_platform(platform), unit: "" })
    }

    /// The text of a group that is `stored` in a file of this row. What the row says goes first.
    pub fn completed_by(self, stored: &StoredGroup) -> String {
        let unit = if stored.unit.is_empty() { &stored.id } else { &stored.unit };
        let [library, platform, unit] = [&stored.library, &stored.platform, unit].map(|field| {
            String::from_utf8(field.to_vec()).unwrap_or_else(|_| field.escape_ascii().to_string())
        });
        let library = if self.library.is_empty() { &library } else { self.library };
        let platform = if self.platform.is_empty() { &platform } else { self.platform };
        ReadGroup { lane: self.lane, library, platform: known_platform(platform), unit: &unit }
            .to_string()
    }

    /// Reads what it [displays](fmt::Display) as.
    pub fn parse(text: &'a str) -> Self {
        let mut fields = text.split('\t');
        let lane = fields.next().unwrap_or_default();
        let field = |tag| fields.clone().find_map(|it| it.strip_prefix(tag)).unwrap_or_default();
        Self { lane, library: field("LB:"), platform: field("PL:"), unit: field("PU:") }
    }
}

fn known_platform(name: &str) -> &'static str {
    PLATFORMS.into_iter().find(|it| it.eq_ignore_ascii_case(name)).unwrap_or_default()
}

impl fmt::Display for ReadGroup<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.lane)?;
        let fields = [("LB", self.library), ("PL", self.platform), ("PU", self.unit)];
        let mut given = fields.into_iter().filter(|(_, value)| !value.is_empty());
        given.try_for_each(|(tag, value)| write!(f, "\t{tag}:{value}"))
    }
}

impl Sheet {
    /// A hash of which rows of a `sample` have which library, unless that changes no duplicate.
    pub fn digest_of_libraries(&self, sample: u32) -> Option<u64> {
        let rows = self.rows_of(sample);
        let library = |row: &Row| Library::named(ReadGroup::parse(&row.lane).library.as_bytes());
        if rows.iter().all(|row| row.format == Format::Fastq && library(row) == library(&rows[0])) {
            return None;
        }
        // The rows of two runs may differ only in their folders, which a move changes. Their order stays.
        let mut namesakes = HashMap::<_, u64>::new();
        let hashes = rows.iter().filter_map(|row| {
            let file = row.first_path().file_name().unwrap_or_default();
            let earlier = *namesakes.entry(file).and_modify(|count| *count += 1).or_default();
            let seed = earlier << 32 | u64::from(library(row).0);
            library(row).is_named().then(|| xxh3_64_with_seed(file.as_encoded_bytes(), seed))
        });
        hashes.reduce(u64::wrapping_add)
    }
}
