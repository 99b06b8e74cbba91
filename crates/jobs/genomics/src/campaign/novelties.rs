//! What release 0.1.0 passed over in a sheet or a reference, and what changes a sample's work today.

use logstep_api::Novelty;

use crate::{sheet::ReadGroup, study::Study};

/// Those of a `study`, which `has_second_copies` if it keeps reads off any.
pub fn of(study: &Study, has_second_copies: bool) -> Vec<Novelty> {
    // Only `--cram` gives a sample its lanes.
    let groups = || study.samples.iter().flat_map(|it| &it.lanes).map(|it| ReadGroup::parse(it));
    let column = |name: &str, outdates_output| Novelty {
        cause: format!("the sheet's column `{name}`"),
        remedy: "give that column another heading",
        outdates_output,
    };
    let changes_duplicates = study.samples.iter().any(|it| it.libraries.is_some());
    let has_libraries = changes_duplicates || groups().any(|it| !it.library.is_empty());
    let second_copies = Novelty {
        cause: "the reference's ALT contigs that no .alt file lists, or its unmasked Y, and lost variants there".into(),
        remedy: "finish the job with 0.1.0",
        outdates_output: false,
    };
    let all = [
        has_libraries.then(|| column("library", changes_duplicates)),
        groups().any(|it| !it.platform.is_empty()).then(|| column("platform", false)),
        has_second_copies.then_some(second_copies),
    ];
    all.into_iter().flatten().collect()
}
