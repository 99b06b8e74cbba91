//! No error of storage is dropped on the way to a deletion or a record.
//!
//! This reads the code that decides those. A call of the file system whose error is dropped must be in one of the functions
//! that are listed here, each of which has been read for what a failure then costs.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
};

const CRATES: [&str; 4] = ["output", "state", "planning", "jobs/samples"];

/// The ways to drop an error.
const DROPS: [&str; 6] = [
    ".ok()",
    ".is_ok()",
    ".is_ok_and(",
    ".unwrap_or(true)",
    ".unwrap_or(false)",
    ").unwrap_or_default()",
];

/// What shows a statement to call the file system.
const CALLS: [&str; 6] =
    ["fs::", "files::list", "patiently(", "::read", "staging.open(", "sync_dir("];

/// What shows that it drops something else, and has passed real errors on.
const PASSES_ON: [&str; 3] = ["?.", "?)", "file_name()"];

/// A cache or a short cut. After a failure the work is done the long way.
const SHORT_CUTS: &[&str] = &[
    "output/assembly::recover",
    "output/begun::start",
    "output/begun::take_over",
    "output/delivery/parcel::mark_of",
    "output/delivery/twins::share",
    "output/discarded::take",
    "output/inspection::verify_copy",
    "output/joining::adopt",
    "output/joining::date",
    "output/joining::find_withdrawn",
    "output/linked::link",
    "output/linked::list_of",
    "output/read_back::resume",
    "output/takeover::find",
    "planning/rerun::await_verdict",
    "planning/rerun::is_fresh",
    "planning/rerun::look_again_for",
    "planning/rerun::sign",
    "planning/rerun::take_ticking_turn",
    "state/groups::read",
    "state/last_check::progress",
];

/// A clean-up. After a failure something is left that could have gone.
const CLEAN_UPS: &[&str] =
    &["output/replaced::delete", "state/cleanup::remove_stagings", "state/files::leftovers"];

/// An early look, or one for the words of a message. Any decision makes its own call.
const MET_AGAIN: &[&str] = &[
    "jobs/samples/archive/losses::of_all_but",
    "jobs/samples/pin/lookup::reads_in",
    "jobs/samples/sheet/pattern::matches",
    "output/inspection::verify_since",
    "output/replacement::check_output_is_free",
    "planning/deliveries/destination::has_folder_apart",
    "planning/mounts::real",
    "state/waiting::read",
];

/// A failure counts as the answer that refuses, or that keeps what there is.
const ON_THE_SAFE_SIDE: &[&str] = &[
    "jobs/samples/pin/lookup::move_of",
    "output/assembly::link",
    "output/inspection::compare_names",
    "planning/earlier_run::is_another_command",
    "state/machine::own",
    "state/ownership::shut_others_out",
    "state/relocation::seal_of",
];

fn sources_in(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    let sources = |path: PathBuf| if path.is_dir() { sources_in(&path) } else { vec![path] };
    let is_test = |path: &PathBuf| path.file_stem().unwrap() == "tests";
    entries.filter(|it| !is_test(it)).flat_map(sources).collect()
}

/// The functions of some `code` that drop an error of the file system.
fn functions_that_drop(code: &str) -> BTreeSet<&str> {
    let code = code.split("#[cfg(test)]\nmod tests {").next().unwrap();
    let function_at = |(at, _): (usize, &str)| {
        let before = &code[..at];
        let start = [";\n", "{\n", "}\n"].map(|it| before.rfind(it)).into_iter().max()??;
        let call = CALLS.iter().filter_map(|it| before[start..].rfind(it)).max()?;
        let is_dropped = !PASSES_ON.iter().any(|it| code[start + call..=at].contains(it));
        before.rsplit_once("fn ")?.1.split(['(', '<']).next().filter(|_| is_dropped)
    };
    DROPS.iter().flat_map(|it| code.match_indices(it)).filter_map(function_at).collect()
}

#[test]
fn only_the_listed_functions_drop_an_error_of_storage() {
    let (crates, mut found) = (Path::new(env!("CARGO_MANIFEST_DIR")).join(".."), BTreeSet::new());
    for name in CRATES {
        let folder = crates.join(name).join("src");
        for path in sources_in(&folder) {
            let module = path.strip_prefix(&folder).unwrap().with_extension("");
            let code = fs::read_to_string(&path).unwrap();
            let in_full = |function| format!("{name}/{}::{function}", module.display());
            found.extend(functions_that_drop(&code).into_iter().map(in_full));
        }
    }
    let listed = [SHORT_CUTS, CLEAN_UPS, MET_AGAIN, ON_THE_SAFE_SIDE].concat();
    found.retain(|it| !listed.contains(&it.as_str()));
    assert!(
        found.is_empty(),
        "pass the error on, or say here why it may be dropped, in {found:#?}"
    );
}

#[test]
fn the_lint_tells_a_dropped_error_from_an_absent_file() {
    let code = "fn drops() {\n    fs::read(path).unwrap_or_default();\n}\n\
        fn passes() {\n    if_present(fs::read(path))?.unwrap_or_default();\n    text.parse().ok()\n}\n";
    assert_eq!(functions_that_drop(code), BTreeSet::from(["drops"]));
}
