//! What the script has seen of a path, in the form that `python/logstep/_script_inputs.py` compares.

use std::{collections::HashMap, path::Path};

use logstep_api::{FileStamp, Receipt, Use, Version};
use serde::Serialize;

/// An absolute path, the question that was asked about it, and the answer. The questions are:
///
/// - `content`, of a file that was read;
/// - `left`, the content that the script has then given that file;
/// - `made`, the same for any file that it has written, or nothing if that is not whole;
/// - `status`: whether it is there, what kind of thing it is, and the size of a file;
/// - `listing`, whose answer has `/` between the entries, and NUL between each name and its kind;
/// - `link`, and those about rights and attributes.
#[derive(Serialize)]
pub struct Seen(String, String, String);

/// Of a path that `is_own`, only a listing counts, and what was read before the script changed it.
pub fn in_uses(uses: impl Iterator<Item = Use>, is_own: impl Fn(&Path) -> bool) -> Vec<Seen> {
    let (mut seen, mut earlier_contents) = (Vec::new(), HashMap::new());
    for Use { path, version } in uses {
        let mut note = |question: &str, answer| {
            seen.push(Seen(path.display().to_string(), question.into(), answer));
        };
        match version {
            Version::Listing(entries) => {
                let entries =
                    entries.iter().map(|(it, kind)| format!("{}\0{kind:?}", it.display()));
                note("listing", Vec::from_iter(entries).join("/"));
            }
            // Such a file comes as it was left, and before that as it was found if it was read first.
            Version::File { receipt, is_read: true } if is_own(&path) => {
                if let Some(found) = earlier_contents.insert(path.clone(), content(receipt)) {
                    note("content", found);
                }
                note("left", content(receipt));
            }
            Version::Made { content: whole, .. } => {
                note("made", whole.map(content).unwrap_or_default());
            }
            Version::Updated | Version::Former(_) | Version::ReadBack(_) => {}
            _ if is_own(&path) => {}
            Version::File { receipt, is_read } => {
                note("status", format!("{} bytes", receipt.stamp.bytes));
                if is_read {
                    note("content", content(receipt));
                }
            }
            Version::Link(_) | Version::NoLink => note("link", version.to_string()),
            Version::Answer(question, answer) => note(&format!("{question:?}"), answer),
            Version::Absent | Version::Forbidden | Version::Folder | Version::Special => {
                note("status", version.to_string());
            }
        }
    }
    seen
}

fn content(Receipt { stamp, sum, .. }: Receipt) -> String {
    let FileStamp { bytes, modified_ns, changed_ns, .. } = stamp;
    let by_dates = || format!("{bytes} bytes of {modified_ns}, changed {changed_ns}");
    sum.map_or_else(by_dates, |sum| format!("{sum:?}"))
}
