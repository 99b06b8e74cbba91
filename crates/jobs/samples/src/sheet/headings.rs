//! The sheet's first line, which says what each column holds.

use anyhow::{Context, Result, bail};
use csv::{Reader, ReaderBuilder, StringRecord, Trim};

/// A column's place, and its heading.
pub(super) type Column = (usize, &'static str);

/// The columns that are read. Any others are ignored.
const KNOWN: [&str; 16] = [
    "patient", "sample", "lane", "lanes", "library", "platform", "fastq_1", "fastq_2", "bam",
    "cram", "gvcf", "sex", "gender", "status", "evidence", "was",
];

/// Headings are compared by their letters and digits alone, in any case: `Fastq 1` is `fastq_1`.
pub(super) struct Headings {
    /// What lies between the cells of every line.
    pub separator: u8,
    known: Vec<Column>,
    others: Vec<String>,
}

impl Headings {
    /// Reads the first line with a comma, a tab or a semicolon: whichever sets `sample` apart. Gives a reader of
    /// the rest too.
    pub fn read(text: &[u8]) -> Result<(Self, Reader<&[u8]>)> {
        let with = |separator| {
            let mut builder = ReaderBuilder::new();
            let mut reader =
                builder.delimiter(separator).flexible(true).trim(Trim::All).from_reader(text);
            let header = StringRecord::from_byte_record_lossy(reader.byte_headers()?.clone());
            super::refuse_swallowed_rows(&header, 1, separator)?;
            anyhow::Ok((Self::new(&header, separator)?, reader))
        };
        let mut best = with(b',')?;
        for separator in [b'\t', b';'] {
            if best.0.find("sample").is_none() {
                best = with(separator)?;
            }
        }
        best.0.require("sample")?;
        Ok(best)
    }

    fn new(header: &StringRecord, separator: u8) -> Result<Self> {
        let (mut known, mut others) = (Vec::<Column>::new(), Vec::new());
        for (column, text) in header.iter().enumerate() {
            let Some(heading) = KNOWN.into_iter().find(|known| plain(known) == plain(text)) else {
                others.push(text.to_owned());
                continue;
            };
            if let Some((first, _)) = known.iter().find(|(_, earlier)| *earlier == heading) {
                let (first, second) = (first + 1, column + 1);
                bail!("line 1: columns {first} and {second} are both `{heading}`: remove one");
            }
            known.push((column, heading));
        }
        Ok(Self { separator, known, others })
    }

    pub fn find(&self, heading: &str) -> Option<Column> {
        self.known.iter().copied().find(|(_, known)| *known == heading)
    }

    pub fn require(&self, heading: &str) -> Result<Column> {
        self.find(heading).with_context(|| {
            format!(
                "line 1 has no column `{heading}`: it should be patient,sample,lane,fastq_1,fastq_2, \
                 with commas, tabs or semicolons, and with no title above it"
            )
        })
    }

    /// The first ignored heading that contains any of `words`.
    pub fn ignored_with(&self, words: &[&str]) -> Option<&str> {
        let mut others = self.others.iter().map(String::as_str);
        others.find(|text| words.iter().any(|word| plain(text).contains(word)))
    }
}

fn plain(heading: &str) -> String {
    heading.to_lowercase().replace(|letter: char| !letter.is_alphanumeric(), "")
}
