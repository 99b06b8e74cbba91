//! `docs/options.md` says what the program does.

use std::{fs, path::Path, process::Command};

#[test]
fn the_page_of_options_is_the_programs_help() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let mut script = Command::new(root.join("scripts/options-page.sh"));
    let made = script.arg(env!("CARGO_BIN_EXE_logstep")).output().unwrap();
    assert!(made.status.success(), "{}", String::from_utf8_lossy(&made.stderr));
    assert!(
        made.stdout == fs::read(root.join("docs/options.md")).unwrap(),
        "the help has changed: run `scripts/options-page.sh target/debug/logstep >docs/options.md`"
    );
}
