//! What earlier releases passed over in a sheet or a reference, and what changes a sample's work today.

use logstep_api::{Input, Novelty};

use crate::{sheet::ReadGroup, study::Study};

/// Those of a `study`, which may keep reads off some `second_copies`.
pub fn of(study: &Study, second_copies: Option<&Input>) -> Vec<Novelty> {
    // Only `--cram` gives a sample its lanes.
    let groups = || study.samples.iter().flat_map(|it| &it.lanes).map(|it| ReadGroup::parse(it));
    let column = |name: &str, outdates_output| Novelty {
        cause: format!("the sheet's column `{name}`"),
        remedy: "give that column another heading",
        outdates_output,
        input: None,
    };
    let changes_duplicates = study.samples.iter().any(|it| it.libraries.is_some());
    let has_libraries = changes_duplicates || groups().any(|it| !it.library.is_empty());
    let second_copies = second_copies.map(|input| Novelty {
        cause: "the reference's ALT contigs that no .alt file lists, or its unmasked Y, and lost variants there".into(),
        remedy: "finish the job with that release",
        outdates_output: false,
        input: Some(input.clone()),
    });
    let all = [
        has_libraries.then(|| column("library", changes_duplicates)),
        groups().any(|it| !it.platform.is_empty()).then(|| column("platform", false)),
        second_copies,
    ];
    all.into_iter().flatten().collect()
}
