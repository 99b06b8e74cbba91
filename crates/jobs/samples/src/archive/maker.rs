//! Which build has made a sample's evidence.

use logstep_api::Setting;
use serde::{Deserialize, Serialize};

/// Evidence that comes from a gVCF has this, its caller's name and [`READ_BY`] before its digest.
pub const OF_GVCF: &str = "gvcf:";

/// No caller's name has this in it.
const READ_BY: &str = " read by ";

/// The digest of 4d26361e, the one release that has read gVCFs without recording that.
const FIRST_IMPORTER: &str = "45945bcef3cf59c9";

/// Evidence that was made under `--keep-alignments` has this before its digest.
pub const OF_KEPT: &str = "kept:";

/// The digests of the build that has aligned a sample. They stay with it through any number of reuses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Maker {
    /// That of the code that has aligned and weighed the reads.
    pub evidence: String,
    /// There is none unless the sample's CRAM file is wanted.
    pub cram: Option<String>,
    /// Whether the windows are still as it has coded them in [`format_1`](super::format_1).
    pub has_format_1: bool,
}

impl Maker {
    /// The build with this `digest`, as the reader of a gVCF that the caller `source` has written.
    pub fn of_gvcf(source: &str, digest: &str) -> Self {
        let evidence = format!("{OF_GVCF}{source}{READ_BY}{digest}");
        Self { evidence, cram: None, has_format_1: false }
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

    /// Why its evidence cannot stand for files whose alignments `are_kept` now, or are not.
    pub fn other_alignments(&self, are_kept: bool) -> Option<String> {
        let (then, now) = if are_kept { ("without", "given") } else { ("with", "not given") };
        (self.source().is_none() && self.has_kept_alignments() != are_kept)
            .then(|| format!("it was made {then} --keep-alignments, which is {now} now"))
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
            has_format_1: false,
        }
    }
}
