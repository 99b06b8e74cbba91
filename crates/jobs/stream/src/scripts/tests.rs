use std::fs;

use tempfile::TempDir;

use super::*;

const FILES: [(&str, &str); 10] = [
    ("plain", "cat"),
    ("two words", "cat"),
    ("m.awk", "1"),
    ("outer", "#!/bin/sh\n# sh ./plain\nawk -f m.awk | tee log"),
    ("main.py", "import os, helper\nfrom deep.er import x"),
    ("helper.py", "import main"),
    ("deep/er.py", ""),
    ("log", ""),
    ("table.tsv", ""),
    ("made.sh", ""),
];

#[test]
fn scripts_are_found_and_files_that_are_only_written_are_not() {
    let dir = TempDir::new().unwrap();
    fs::create_dir(dir.path().join("deep")).unwrap();
    FILES.iter().for_each(|(name, text)| fs::write(dir.path().join(name), text).unwrap());
    let python = "deep/er.py,helper.py,main.py";
    for (command, expected) in [
        ("sh plain log", "plain"),
        ("cat|LC_ALL=C timeout 5 ./plain>>log 2>&1", "plain"),
        ("bash -eu -o pipefail 'two words'", "two words"),
        ("s=plain; echo \"$(. \"${s}\")\" | tee -a log made.sh", "plain"),
        ("sh -ec 'perl -w plain table.tsv'", "plain"),
        ("sed -nf plain; grep --file=table.tsv", "plain,table.tsv"),
        ("if true; then ./outer; fi", "m.awk,outer"),
        ("uv run main.py log", python),
        ("python3.11 -u -m helper", python),
        ("python3 -c 'import sys; import main' log", python),
        ("python3 -u \"$LOGSTEP_SHARED/m.py\" log; python3 - log; cp -t . log", ""),
        ("echo cat >made.sh; sh made.sh", ""),
        ("perl -ne print log; sort -o log; cut -f 1 log; sh \"$LOGSTEP_SHARED/plain\"", ""),
    ] {
        let Scripts(found) =
            Scripts::of(&format!("cd {}; {command}", dir.path().display())).unwrap();
        let names = found.iter().map(|script| script.path.strip_prefix(dir.path()).unwrap());
        let names: Vec<_> = names.map(|name| name.to_str().unwrap()).collect();
        assert_eq!(names.join(","), expected, "{command}");
    }
}

#[test]
fn an_attempt_fails_if_its_script_is_edited_before_or_meanwhile_even_if_that_is_undone() {
    let dir = TempDir::new().unwrap();
    let path = dir.path().join("m.sh");
    let write = |text| Ok(fs::write(&path, text)?);
    write("cat").unwrap();
    let scripts = Scripts::of(&format!("sh {}", path.display())).unwrap();
    scripts.guard(|| Ok(())).unwrap();
    assert!(scripts.guard(|| write("tac -b")).unwrap_err().to_string().contains("m.sh changed"));
    assert!(scripts.guard(|| panic!("the edited script ran")).is_err());

    write("cat").unwrap();
    scripts.guard(|| Ok(())).unwrap();
    let touch = || Ok(File::open(&path)?.set_modified(std::time::UNIX_EPOCH)?);
    assert!(scripts.guard(touch).is_err());
}
