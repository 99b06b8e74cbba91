//! What a SAM header says about contigs, read groups, samples, libraries and programs.

use std::borrow::Cow;

use anyhow::{Context, Result};

use super::Limits;

/// Enough for a message.
const MOST_SHOWN_BYTES: usize = 256;

/// One `@SQ` line.
pub struct Contig<'a> {
    /// `SN`.
    pub name: &'a [u8],
    /// `LN`.
    pub length: u32,
    /// In hexadecimal.
    pub md5: Option<&'a [u8]>,
}

impl Contig<'_> {
    /// Whether its line states this MD5, or none.
    pub fn may_have_md5(&self, md5: [u8; 16]) -> bool {
        self.md5.is_none_or(|stated| {
            let stated = str::from_utf8(stated).map(|digits| u128::from_str_radix(digits, 16));
            stated == Ok(Ok(u128::from_be_bytes(md5)))
        })
    }

    /// For a message.
    pub fn shown_name(&self) -> Cow<'_, str> {
        shown(self.name)
    }
}

pub fn contigs(header: &[u8]) -> impl Iterator<Item = Result<Contig<'_>>> {
    let contig = |line| {
        let length = str::from_utf8(field(line, b"LN:")?).ok()?.parse().ok()?;
        Some(Contig { name: field(line, b"SN:")?, length, md5: field(line, b"M5:") })
    };
    lines(header, b"@SQ\t").map(move |line| {
        contig(line).with_context(|| format!("its header has the line `{}`", shown(line)))
    })
}

/// The names of the read groups, in order.
pub fn read_groups(header: &[u8]) -> impl Iterator<Item = &[u8]> {
    lines(header, b"@RG\t").map(|line| field(line, b"ID:").unwrap_or_default())
}

/// What the read groups say of the reads' origin.
pub struct Origins {
    pub history: History,
    pub read_groups: Vec<StoredGroup>,
    pub programs: Vec<Box<[u8]>>,
}

/// What the `@PG` lines say.
#[derive(Clone, Copy, Default)]
pub struct History {
    /// Whether logstep has written the reads.
    pub has_logstep: bool,
    /// Whether they have since been no more than copied or sorted.
    pub is_aligned_by_logstep: bool,
    /// Whether a program has clipped the primers of amplicons.
    pub has_primer_trimmer: bool,
}

/// The fields of an `@RG` line. Those that it lacks are empty.
#[derive(Clone, Default)]
pub struct StoredGroup {
    /// `ID`, by which reads name it.
    pub id: Box<[u8]>,
    /// `SM`.
    pub sample: Box<[u8]>,
    /// `LB`.
    pub library: Box<[u8]>,
    /// `PL`.
    pub platform: Box<[u8]>,
    /// `PU`.
    pub unit: Box<[u8]>,
}

impl Origins {
    pub fn of(header: &[u8], limits: Limits) -> Result<Self> {
        let tags = [b"ID:", b"SM:", b"LB:", b"PL:", b"PU:"];
        let fields = |line| tags.map(|tag| field(line, tag).unwrap_or_default());
        let groups = || lines(header, b"@RG\t").map(fields);
        let programs = || lines(header, b"@PG\t");
        limits.keep(groups().flatten().chain(programs()).map(|text| text.len() + 48).sum())?;
        let group = |fields: [&[u8]; 5]| {
            let [id, sample, library, platform, unit] = fields.map(Box::from);
            StoredGroup { id, sample, library, platform, unit }
        };
        let (read_groups, programs) =
            (groups().map(group).collect(), programs().map(Box::from).collect());
        Ok(Self { history: History::of(header), read_groups, programs })
    }
}

impl History {
    fn of(header: &[u8]) -> Self {
        let (mut history, mut is_only_copied) = (Self::default(), true);
        for line in lines(header, b"@PG\t") {
            let name = field(line, b"PN:").or(field(line, b"ID:")).unwrap_or_default();
            let mut words = field(line, b"CL:").unwrap_or_default().split(|&byte| byte == b' ');
            match (&name.to_ascii_lowercase()[..], words.nth(1).unwrap_or_default()) {
                (b"logstep", _) => history.has_logstep = true,
                (b"samtools", b"view" | b"sort" | b"collate" | b"reheader") => {}
                (name, step) => {
                    is_only_copied = false;
                    history.has_primer_trimmer |= step == b"ampliconclip"
                        || TRIMMERS.iter().any(|trimmer| name.starts_with(trimmer));
                }
            }
        }
        Self { is_aligned_by_logstep: history.has_logstep && is_only_copied, ..history }
    }
}

/// How the names start of the programs that do nothing but trim primers.
const TRIMMERS: [&[u8]; 4] = [b"ivar", b"primerclip", b"bamclipper", b"align_trim"];

/// The start of some text, for a message.
pub fn shown(text: &[u8]) -> Cow<'_, str> {
    String::from_utf8_lossy(&text[..text.len().min(MOST_SHOWN_BYTES)])
}

fn lines<'a>(header: &'a [u8], kind: &[u8]) -> impl Iterator<Item = &'a [u8]> {
    let lines = header.split(|byte| b"\n\r\0".contains(byte));
    lines.filter(move |line| line.starts_with(kind))
}

fn field<'a>(line: &'a [u8], tag: &[u8]) -> Option<&'a [u8]> {
    line.split(|&byte| byte == b'\t').find_map(|field| field.strip_prefix(tag))
}
