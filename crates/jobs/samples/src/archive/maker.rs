//! Which build has made a sample's evidence, and what it has taken for granted.

use logstep_api::Setting;
use serde::{Deserialize, Serialize};

use crate::sheet::Sex;

/// Evidence that comes from a gVCF has this, its caller's name and [`READ_BY`] before its digest.
const OF_GVCF: &str = "gvcf:";

/// No caller's name has this in it.
const READ_BY: &str = " read by ";

/// The digest of 4d26361e, the one release that has read gVCFs without recording that.
const FIRST_IMPORTER: &str = "45945bcef3cf59c9";

/// Evidence that was made under `--keep-alignments` has this before its digest.
pub const OF_KEPT: &str = "kept:";

/// The digests of the build that has aligned a sample. They stay with it through any number of reuses.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Stored", into = "Stored")]
pub struct Maker {
    /// That of the code that has aligned and weighed the reads.
    pub evidence: String,
    /// There is none unless the sample's CRAM file is wanted.
    pub cram: Option<String>,
    /// Whether the windows are still as it has coded them in [`format_1`](super::format_1).
    pub has_format_1: bool,
    /// What it has taken for granted of this sample's files.
    pub premises: Premises,
}

/// What some samples' evidence depends on and others' does not, as only the reading of their files can tell.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Premises {
    /// The size and the checksum of `--input-reference`, if its letters were taken on the user's word.
    pub input_reference: Option<String>,
    /// The sexes for which its plain gVCF would be cut short.
    pub cut_for: Vec<Sex>,
}

/// A maker in the layout that all releases have saved. Any premises are a second line of its first text.
#[derive(Serialize, Deserialize)]
struct Stored(String, Option<String>, bool);

impl Premises {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

impl From<Maker> for Stored {
    fn from(Maker { evidence, cram, has_format_1, premises }: Maker) -> Self {
        let text = match premises.is_empty() {
            true => evidence,
            false => format!("{evidence}\n{}", serde_json::json!(premises)),
        };
        Self(text, cram, has_format_1)
    }
}

impl TryFrom<Stored> for Maker {
    type Error = serde_json::Error;

    fn try_from(Stored(text, cram, has_format_1): Stored) -> serde_json::Result<Self> {
        let (evidence, premises) = text.split_once('\n').unwrap_or((&text, "{}"));
        let premises = serde_json::from_str(premises)?;
        Ok(Self { evidence: evidence.to_owned(), cram, has_format_1, premises })
    }
}

impl Maker {
    /// The build with this `digest`, as the reader of a gVCF that the caller `source` has written.
    pub fn of_gvcf(source: &str, digest: &str) -> Self {
        let evidence = format!("{OF_GVCF}{source}{READ_BY}{digest}");
        Self { evidence, ..Self::default() }
    }

    /// That caller, if the evidence comes from a gVCF.
    pub fn source(&self) -> Option<&str> {
        self.import().map(|(source, _)| source)
    }

    /// That of the code that has made the evidence, whether of reads, of alignments or of a gVCF.
    pub fn digest(&self) -> &str {
        let of_reads = self.evidence.strip_prefix(OF_KEPT).unwrap_or(&self.evidence);
        self.import().map_or(of_reads, |(_, digest)| digest)
    }

    fn import(&self) -> Option<(&str, &str)> {
        let text = self.evidence.strip_prefix(OF_GVCF)?;
        Some(text.rsplit_once(READ_BY).unwrap_or((text, FIRST_IMPORTER)))
    }

    /// Whether it has called from a file's own alignments.
    pub fn has_kept_alignments(&self) -> bool {
        self.evidence.starts_with(OF_KEPT)
    }

    /// The build that has these among its settings.
    pub fn of_settings(settings: &[Setting]) -> Self {
        let digest = |code| {
            let name = Setting::maker(code, "").name;
            settings.iter().find(|it| it.name == name).map(|it| it.value.clone())
        };
        Self {
            evidence: digest("evidence").unwrap_or_default(),
            cram: digest("cram"),
            ..Self::default()
        }
    }
}
