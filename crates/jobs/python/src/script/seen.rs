//! What the script has seen of a path, in the form that `python/logstep/_script_inputs.py` compares.

use std::path::Path;

use logstep_api::{FileStamp, Receipt, Use, Version};
use serde::Serialize;

/// An absolute path, the question that was asked about it, and the answer. The questions are:
///
/// - `content`, of a file that was read;
/// - `made`, the content that the script has given a file;
/// - `status`: whether it is there, what kind of thing it is, and the size of a file;
/// - `listing`, whose answer has `/` between the entries, and NUL between each name and its kind;
/// - `link`, and those about rights and attributes.
#[derive(Serialize)]
pub struct Seen(String, String, String);

impl Seen {
    fn new(path: &Path, question: &str, answer: String) -> Self {
        Self(path.display().to_string(), question.into(), answer)
    }

    /// The `content` or `made` of a file.
    pub fn of_content(path: &Path, question: &str, version: &Version) -> Option<Self> {
        let Version::File { receipt: Receipt { stamp, sum, .. }, .. } = version else {
            return None;
        };
        let FileStamp { bytes, modified_ns, changed_ns, .. } = stamp;
        let by_dates = || format!("{bytes} bytes of {modified_ns}, changed {changed_ns}");
        Some(Self::new(path, question, sum.map_or_else(by_dates, |sum| format!("{sum:?}"))))
    }

    pub fn in_use(Use { path, version }: &Use) -> Vec<Self> {
        let seen = |question: &str, answer| vec![Self::new(path, question, answer)];
        match version {
            Version::Listing(entries) => {
                let entries =
                    entries.iter().map(|(it, kind)| format!("{}\0{kind:?}", it.display()));
                seen("listing", Vec::from_iter(entries).join("/"))
            }
            Version::File { receipt, is_read } => {
                let mut all = seen("status", format!("{} bytes", receipt.stamp.bytes));
                all.extend(Self::of_content(path, "content", version).filter(|_| *is_read));
                all
            }
            Version::Link(_) | Version::NoLink => seen("link", version.to_string()),
            Version::Answer(question, answer) => seen(&format!("{question:?}"), answer.clone()),
            Version::Absent | Version::Forbidden | Version::Folder | Version::Special => {
                seen("status", version.to_string())
            }
            _ => Vec::new(),
        }
    }
}
