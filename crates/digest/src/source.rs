//! A crate's source files, without their tests.

use std::{collections::BTreeMap, fs, path::Path};

use anyhow::{Context, Result};

/// Adds every file below `folder` to `files`, under its path from there with `prefix` before it.
pub fn read_all(folder: &Path, prefix: &str, files: &mut BTreeMap<String, Vec<u8>>) -> Result<()> {
    let unreadable = |path: &Path| format!("cannot read {}", path.display());
    for entry in fs::read_dir(folder).with_context(|| unreadable(folder))? {
        let entry = entry.with_context(|| unreadable(folder))?;
        let (path, name) = (entry.path(), entry.file_name().display().to_string());
        if matches!(&*name, "tests" | "tests.rs") || is_litter(&name) {
            continue;
        }
        let name = format!("{prefix}/{name}");
        if fs::metadata(&path).with_context(|| unreadable(&path))?.is_dir() {
            read_all(&path, &name, files)?;
        } else {
            let bytes = fs::read(&path).with_context(|| unreadable(&path))?;
            let text = str::from_utf8(&bytes).map(|text| without_tests(text).into_bytes());
            files.insert(name, text.unwrap_or(bytes));
        }
    }
    Ok(())
}

/// Whether `text` has a path that starts with `ident`.
pub fn mentions(text: &[u8], ident: &str) -> bool {
    String::from_utf8_lossy(text).contains(&format!("{ident}::"))
}

/// What editors and `patch` leave beside a file.
fn is_litter(name: &str) -> bool {
    name.starts_with(['.', '#'])
        || ["~", ".bak", ".orig", ".rej"].iter().any(|it| name.ends_with(it))
}

/// Drops each module of tests, as rustfmt lays it out, with the blank line before it. Line ends
/// become `\n`, whatever the checkout has.
fn without_tests(text: &str) -> String {
    let (mut lines, mut kept) = (text.lines().peekable(), Vec::new());
    while let Some(line) = lines.next() {
        let is_module = |next: &&str| line == "#[cfg(test)]" && next.starts_with("mod ");
        let Some(module) = lines.next_if(is_module) else {
            kept.push(line);
            continue;
        };
        if module.ends_with('{') {
            lines.find(|&line| line == "}");
        }
        kept.pop_if(|line| line.is_empty());
    }
    kept.join("\n")
}
