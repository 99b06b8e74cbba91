//! Finds every file that some texts name, without understanding them.
//!
//! Each stretch of a text that could be a file's name is taken for one, whatever the language and
//! whatever the text does with it. A file is named if each step of its path is, from a folder that is
//! known. So `D=data; cat $D/t` and `join("data", "t")` both name `data/t`, and so do many texts that
//! never read it. That does no harm to a file that stays as it is, or that varies while the job runs.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    env,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use anyhow::Result;

use super::{
    mentions::code_lines,
    search::{leads_to_system, unless_forbidden},
};
use crate::look;

const SHARED: &str = "$LOGSTEP_SHARED";
/// The endings of modules, and what a line has that loads one.
const MODULES: [(&str, &[&str]); 4] = [
    ("pm", &["use ", "require ", "-M"]),
    ("py", &["import "]),
    ("rb", &["require"]),
    ("js", &["require"]),
];

/// What some texts may mean by a file or a folder.
#[derive(Default)]
pub struct Names {
    /// Single steps of paths.
    steps: BTreeSet<String>,
    /// Paths that lead out of the known folders, by starting with `/` or `..`.
    ways_out: BTreeSet<PathBuf>,
    /// Where code leads from its own folder. No other text's ways out are tried from there.
    from_code: BTreeSet<PathBuf>,
}

impl Names {
    pub fn add_text(&mut self, text: &str) {
        let is_quote = |c| "\"'`".contains(c);
        let ends_word = |c: char| c.is_whitespace() || is_quote(c) || "<>|;&(){}=,".contains(c);
        for line in code_lines(text).map(without_targets) {
            // A name may have blanks or odd characters, or be glued to them, so all cuts are tried.
            let cuts = line.split(is_quote).chain(line.split(ends_word));
            cuts.chain(line.split(|c| !is_plain(c))).for_each(|path| self.add_path(path));
            // Modules are named without their ending.
            for (ending, signs) in MODULES {
                if signs.iter().any(|sign| line.contains(sign)) {
                    let names = line.split(|c| !is_plain(c) || "./".contains(c));
                    let names = names.map(|name| name.trim_start_matches("-M"));
                    self.steps.extend(names.flat_map(|it| [it.into(), format!("{it}.{ending}")]));
                    self.steps.remove("");
                }
            }
        }
    }

    /// Adds where a module's text leads from the `folder` that it is in.
    pub fn add_module_in(&mut self, folder: &Path, text: &str) {
        let mut own = Self::default();
        own.add_text(text);
        self.from_code.insert(folder.to_owned());
        self.from_code.extend(own.ways_out.iter().map(|way| folder.join(way)));
    }

    /// Code in a project's `bin` or `lib` can reach the rest of that without any `..` in its text.
    pub fn add_folder_above(&mut self, folder: &Path) {
        self.from_code.insert(folder.join(".."));
    }

    pub fn add_path(&mut self, path: &str) {
        if path.starts_with(SHARED) {
            return;
        }
        // As in `${T:-table}`, `@table`, `"< table"` and `-ftable`.
        let bare = path.trim_start_matches(['-', '+', '@', '<', ' ']);
        let glued = path.strip_prefix('-').and_then(|rest| rest.get(1..));
        for path in [path, bare].into_iter().chain(glued) {
            let steps = path.split('/').filter(|step| !["", ".", ".."].contains(step));
            self.steps.extend(steps.map(str::to_owned));
            let way_out = match (path.strip_prefix("~/"), path.find("..")) {
                (Some(rest), _) => env::var_os("HOME").map(|home| Path::new(&home).join(rest)),
                // What comes before may be left of an expression, as in `$(dirname "$0")/../table`.
                (None, up) => up.map(|at| path[at..].into()),
            };
            let absolute =
                Some(Path::new(path)).filter(|it| it.has_root() && it.parent().is_some());
            self.ways_out.extend(way_out.into_iter().chain(absolute.map(Path::to_owned)));
        }
    }

    /// The regular files that they lead to from the `folders`, or within the `libraries`. One may
    /// come by several paths. No step leads to what is `installed`.
    pub fn files(
        &self,
        folders: &[PathBuf],
        libraries: &[PathBuf],
        installed: &BTreeSet<PathBuf>,
    ) -> Result<Vec<PathBuf>> {
        let outside = folders.iter().flat_map(|it| self.ways_out.iter().map(|way| it.join(way)));
        let mut paths = VecDeque::from_iter(folders.iter().chain(libraries).cloned());
        paths.extend(BTreeSet::from_iter(outside.chain(self.from_code.iter().cloned())));
        let (mut files, mut entered) = (Vec::new(), BTreeSet::new());
        while let Some(path) = paths.pop_front() {
            // The empty path is the working folder.
            let reached = Path::new(".").join(&path);
            let Some(found) = unless_forbidden(look::metadata(&reached))?.flatten() else {
                continue;
            };
            if found.is_file() {
                files.push(path);
            } else if found.is_dir()
                && !leads_to_system(&reached)?
                && entered.insert(entry_of(&reached)?)
            {
                let entries = look::entries_among(&path, &self.steps)?;
                paths.extend(entries.into_iter().filter(|it| !installed.contains(it)));
            }
        }
        Ok(files)
    }

    /// Where the `PATH` has each that is a program's.
    pub fn programs(&self) -> Result<BTreeMap<String, PathBuf>> {
        let mut programs = BTreeMap::new();
        for folder in env::var_os("PATH").iter().flat_map(env::split_paths) {
            for path in look::entries_among(&folder, &self.steps)? {
                let found = unless_forbidden(look::metadata(&path))?.flatten();
                if found.is_some_and(|it| it.is_file() && it.permissions().mode() & 0o111 != 0) {
                    let name = path.file_name().unwrap_or_default().display().to_string();
                    programs.entry(name).or_insert(path);
                }
            }
        }
        Ok(programs)
    }
}

/// A path with all but its last step resolved. A link differs from its target, since it may have
/// another at the next launch.
pub fn entry_of(path: &Path) -> Result<PathBuf> {
    let path = Path::new(".").join(path);
    let (folder, name) = path.parent().zip(path.file_name()).unwrap_or((&path, "".as_ref()));
    Ok(unless_forbidden(look::canonical(folder))?.flatten().unwrap_or(folder.into()).join(name))
}

/// A line without the paths after `>`, which read nothing, and those of shared files, which the engine
/// compares. The same file may still be named elsewhere.
fn without_targets(line: &str) -> String {
    let is_in_target = |c| is_plain(c) || "${}".contains(c);
    let (mut kept, mut rest) = (String::new(), line);
    while let Some(c) = rest.chars().next() {
        if let Some(after) = rest.strip_prefix(SHARED) {
            rest = after.trim_start_matches('"').trim_start_matches(is_in_target);
            continue;
        }
        rest = &rest[c.len_utf8()..];
        // `=>` and `->` write nothing, and `<>` reads too.
        if c == '>' && !kept.ends_with(['=', '-', '<']) {
            // A quote with a blank after it closes a string, as in `grep '>' genome.fa`.
            let target = rest.trim_start_matches(' ').trim_start_matches(['"', '\'']);
            rest = target.trim_start_matches(is_in_target);
        }
        kept.push(c);
    }
    kept
}

fn is_plain(c: char) -> bool {
    c.is_alphanumeric() || "/._-+@".contains(c)
}
