//! Presents each case of `python/tests` as a test of its own, against this build of the program.
//!
//! So one scheduler decides what runs at once, and a failure names its case.

use std::{
    env,
    path::Path,
    process::{Command, ExitCode},
};

use libtest_mimic::{Arguments, Failed, Trial};

const PACKAGE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../python");

fn main() -> ExitCode {
    let arguments = Arguments::from_args();
    let cases = match &arguments.filter {
        // The scheduler starts this program for each case, and collecting them all takes seconds.
        Some(case) if arguments.exact => vec![case.clone()],
        _ if arguments.ignored => Vec::new(),
        _ => all_cases(),
    };
    let trial = |case: String| Trial::test(case.clone(), move || pytest(&[&case]).map(drop));
    libtest_mimic::run(&arguments, cases.into_iter().map(trial).collect()).exit_code()
}

/// Their ids, such as `test_errors.py::test_a_name[parameter]`.
fn all_cases() -> Vec<String> {
    let installer = Command::new(format!("{PACKAGE}/../scripts/test-packages.sh")).status();
    assert!(installer.is_ok_and(|it| it.success()), "scripts/test-packages.sh has failed");
    let listing = pytest(&["--collect-only"])
        .unwrap_or_else(|failure| panic!("{}", failure.message().unwrap_or_default()));
    listing.lines().take_while(|line| !line.is_empty()).map(str::to_owned).collect()
}

/// Runs pytest in the tests' folder, and returns what it prints.
fn pytest(arguments: &[&str]) -> Result<String, Failed> {
    let built = Path::new(env!("CARGO_BIN_EXE_logstep")).parent().ok_or("it is in no folder")?;
    let folder = tempfile::TempDir::with_prefix("pytest-")?;
    // Debian's interpreter is the one that finds Debian's packages.
    let output = Command::new("/usr/bin/python3")
        .args(["-m", "pytest", "--quiet", "-p", "no:cacheprovider", "--rootdir=.", "--basetemp"])
        .arg(folder.path())
        .args(arguments)
        .current_dir(format!("{PACKAGE}/tests"))
        .env("PATH", format!("{}:{}", built.display(), env::var("PATH")?))
        .env("LC_ALL", "C")
        .env("PYTHONPATH", PACKAGE)
        .env("PYTHONDONTWRITEBYTECODE", "1")
        .env("PYTEST_DISABLE_PLUGIN_AUTOLOAD", "1")
        .output()?;
    let [printed, errors] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    if !output.status.success() {
        return Err(format!("{printed}{errors}").into());
    }
    Ok(printed.into_owned())
}
