//! The modules that `build.rs` leaves out of the evidence's digest have no say in the evidence.

#[expect(dead_code, reason = "only its lists are wanted")]
#[path = "../build.rs"]
mod build;

use std::path::Path;

use logstep_digest::{Code, is_in_module};

/// Files that hold code of every stage. Each names the later stages' modules only in its code for those.
const OF_ALL_STAGES: [&str; 1] = ["qc.rs"];

#[test]
fn no_code_of_the_evidence_uses_the_later_stages() {
    let code = Code::of(Path::new(env!("CARGO_MANIFEST_DIR"))).expect("the source is at hand");
    for module in [build::JOINT, build::CRAM, build::INDEXER].concat() {
        assert!(code.files().any(|(file, _)| is_in_module(file, module)), "{module} is gone");
    }
    let names = build::JOINT.iter().filter_map(|it| it.strip_prefix("logstep-genomics/src/"));
    let paths: Vec<_> = names.map(|name| format!("{}::", name.replace('/', "::"))).collect();
    for (file, text) in code.files() {
        let is_joint = build::JOINT.iter().any(|module| is_in_module(file, module));
        if is_joint || OF_ALL_STAGES.iter().any(|it| file.ends_with(it)) {
            continue;
        }
        let text = String::from_utf8_lossy(text);
        for line in text.lines().filter(|line| !line.trim_start().starts_with("//")) {
            assert!(
                !paths.iter().any(|path| line.contains(path)),
                "{file} has `{line}`. If it runs only after the first stage, list it in build.rs. \
                 Otherwise move what it uses out of the modules that are listed there"
            );
        }
    }
}
