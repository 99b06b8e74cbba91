use std::fs;

use super::Code;

const FILES: &[(&str, &str)] = &[
    (
        "Cargo.toml",
        "[workspace.dependencies]\nhelper.path = 'helper'\nlogstep-api.path = 'api'\nmaths = '1'\n",
    ),
    (
        "Cargo.lock",
        "[[package]]\nname = 'job'\ndependencies = ['anyhow', 'dice', 'maths', 'printer']
         [[package]]\nname = 'anyhow'\nversion = '1.1'
         [[package]]\nname = 'dice'\nversion = '1.2'
         [[package]]\nname = 'maths'\nversion = '1.3'\ndependencies = ['anyhow', 'tables 1.4']
         [[package]]\nname = 'tables'\nversion = '0.9'
         [[package]]\nname = 'tables'\nversion = '1.4'\nchecksum = 'abc'
         [[package]]\nname = 'printer'\nversion = '1.5'",
    ),
    (
        "job/Cargo.toml",
        "[package]\nname = 'job'\nversion = '0.1'
         [dependencies]\nanyhow = '1'\nhelper.workspace = true\nlogstep-api.workspace = true
         maths = { workspace = true, features = ['exact'] }\nprinter = '1'
         [dev-dependencies]\ndice = '1'",
    ),
    (
        "job/src/lib.rs",
        "fn map() {}\n\n#[cfg(test)]\nmod tests {\n    fn a() {\n    }\n}\n// End\n",
    ),
    ("job/src/last.rs", "use printer::print;\n"),
    ("helper/Cargo.toml", "package.name = 'helper'"),
    ("helper/src/lib.rs", "fn help() {}\n"),
    ("api/src/lib.rs", "trait Job {}\n"),
];

/// The digests without the last step and with it, in a new folder and after one edit.
fn digests((edited, from, to): (&str, &str, &str)) -> [String; 2] {
    let root = tempfile::tempdir().unwrap();
    for &(name, text) in [(edited, "")].iter().chain(FILES) {
        let path = root.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, text).unwrap();
    }
    let text = fs::read_to_string(root.path().join(edited)).unwrap();
    assert!(text.contains(from));
    fs::write(root.path().join(edited), text.replace(from, to)).unwrap();
    let code = Code::of(&root.path().join("job")).unwrap();
    [code.digest(&["job/src/last"]), code.digest(&[])]
}

#[track_caller]
fn assert_changes(expected: [bool; 2], edits: &[(&str, &str, &str)]) {
    let before = digests(("README", "", ""));
    for &edit in edits {
        let after = digests(edit);
        assert_eq!([0, 1].map(|which| before[which] != after[which]), expected, "{edit:?}");
    }
}

#[test]
fn source_files_and_locked_versions_count_without_being_listed() {
    let edits = [
        ("job/src/lib.rs", "map", "nap"),
        ("job/src/lib.rs", "End", "After the tests"),
        ("job/src/new/table.txt", "", "1"),
        ("job/src/lastly.rs", "", "1"),
        ("helper/src/lib.rs", "help", "hinder"),
        ("job/Cargo.toml", "exact", "fast"),
        ("Cargo.lock", "1.3", "2.3"),
        ("Cargo.lock", "abc", "abd"),
    ];
    assert_changes([true, true], &edits);
}

#[test]
fn a_module_that_is_left_out_takes_its_folder_and_its_dependencies_along() {
    let edits = [
        ("job/src/last.rs", "print;", "sprint;"),
        ("job/src/last/new.rs", "", "1"),
        ("Cargo.lock", "1.5", "2.5"),
    ];
    assert_changes([false, true], &edits);
}

#[test]
fn the_engine_the_tests_and_the_checkout_do_not_count() {
    let edits = [
        ("api/src/lib.rs", "Job", "Work"),
        ("job/src/lib.rs", "fn a", "fn b"),
        ("job/src/lib.rs", "\n", "\r\n"),
        ("job/src/last.rs", "\n", "\n\n#[cfg(test)]\nmod tests;\n"),
        ("job/src/last/tests.rs", "", "1"),
        ("job/src/lib.rs.orig", "", "1"),
        ("job/Cargo.toml", "0.1", "0.2"),
        ("Cargo.lock", "1.1", "2.1"),
        ("Cargo.lock", "1.2", "2.2"),
        ("Cargo.lock", "0.9", "0.10"),
    ];
    assert_changes([false, false], &edits);
}
