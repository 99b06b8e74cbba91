//! What Cargo's manifests and its lock file say of a crate's dependencies.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use toml_edit::{DocumentMut, Item, Table};

use crate::NEUTRAL;

/// The crates that share a lock file.
pub struct Workspace {
    root: PathBuf,
    manifest: DocumentMut,
    lock: DocumentMut,
}

/// A crate whose source is at hand.
pub struct Package {
    pub name: String,
    /// Apart from the neutral ones, and from those of its tests and its build script.
    pub dependencies: Vec<Dependency>,
}

pub enum Dependency {
    /// The crate in this folder.
    Path(PathBuf),
    /// A crate that the source calls `ident`, with all that decides what it does.
    Locked { ident: String, facts: BTreeSet<String> },
}

impl Workspace {
    pub fn around(folder: &Path) -> Result<Self> {
        let root = folder
            .ancestors()
            .find(|folder| folder.join("Cargo.lock").try_exists().unwrap_or(true));
        let root = root.with_context(|| format!("{} has no Cargo.lock", folder.display()))?;
        let (manifest, lock) = (read(&root.join("Cargo.toml"))?, read(&root.join("Cargo.lock"))?);
        Ok(Self { root: root.to_owned(), manifest, lock })
    }

    pub fn files(&self) -> Vec<PathBuf> {
        vec![self.root.join("Cargo.toml"), self.root.join("Cargo.lock")]
    }

    pub fn package(&self, folder: &Path) -> Result<Package> {
        let manifest = read(&folder.join("Cargo.toml"))?;
        let name = manifest.get("package").and_then(|package| text(package, "name"));
        let name = name.with_context(|| format!("{} is no crate", folder.display()))?;
        let targets = entries(manifest.get("target")).map(|(_, target)| target);
        let tables = targets.chain([manifest.as_item()]).map(|it| it.get("dependencies"));
        let mut dependencies = Vec::new();
        for (key, entry) in tables.flat_map(entries) {
            dependencies.extend(self.dependency(name, folder, key, entry)?);
        }
        Ok(Package { name: name.to_owned(), dependencies })
    }

    /// What the line `key = entry` stands for in the manifest of `user`, which lies in `folder`.
    fn dependency(
        &self,
        user: &str,
        folder: &Path,
        key: &str,
        entry: &Item,
    ) -> Result<Option<Dependency>> {
        let inherited = || self.manifest.get("workspace")?.get("dependencies")?.get(key);
        let (folder, declared) = match entry.get("workspace").and_then(|_| inherited()) {
            Some(inherited) => (self.root.as_path(), inherited),
            None => (folder, entry),
        };
        let name = text(declared, "package").unwrap_or(key);
        if NEUTRAL.contains(&name) {
            return Ok(None);
        }
        if let Some(path) = text(declared, "path") {
            return Ok(Some(Dependency::Path(folder.join(path))));
        }
        let features = strings(entry.get("features"));
        let mut facts: BTreeSet<_> = features.map(|it| format!("{name}/{it}")).collect();
        let used = strings(self.locked(user)?.get("dependencies"));
        for reference in used.filter(|reference| reference.split(' ').next() == Some(name)) {
            self.add_versions(reference, &mut facts)?;
        }
        Ok(Some(Dependency::Locked { ident: key.replace('-', "_"), facts }))
    }

    /// Adds the version of a locked crate, and those of all below it.
    fn add_versions(&self, reference: &str, facts: &mut BTreeSet<String>) -> Result<()> {
        let package = self.locked(reference)?;
        let field = |key| package.get(key).and_then(Item::as_str);
        // A crate from a registry has a checksum, whatever the mirror. One from Git has a commit.
        let content = field("checksum").or(field("source"));
        let [name, version, content] =
            [field("name"), field("version"), content].map(Option::unwrap_or_default);
        if NEUTRAL.contains(&name) || !facts.insert(format!("{name} {version} {content}")) {
            return Ok(());
        }
        strings(package.get("dependencies")).try_for_each(|below| self.add_versions(below, facts))
    }

    /// The lock file's entry for `NAME`, or for `NAME VERSION` where a name has several.
    fn locked(&self, reference: &str) -> Result<&Table> {
        let is_meant = |package: &&Table| {
            let mut wanted = ["name", "version"].into_iter().zip(reference.split(' '));
            wanted.all(|(key, word)| package.get(key).and_then(Item::as_str) == Some(word))
        };
        let packages = self.lock.get("package").and_then(Item::as_array_of_tables);
        let found = packages.into_iter().flatten().find(is_meant);
        found.with_context(|| format!("Cargo.lock does not have {reference}"))
    }
}

fn read(path: &Path) -> Result<DocumentMut> {
    let parse = || anyhow::Ok(fs::read_to_string(path)?.parse()?);
    parse().with_context(|| format!("cannot read {}", path.display()))
}

fn text<'a>(table: &'a Item, key: &str) -> Option<&'a str> {
    table.get(key)?.as_str()
}

fn entries(table: Option<&Item>) -> impl Iterator<Item = (&str, &Item)> {
    table.and_then(Item::as_table_like).into_iter().flat_map(|table| table.iter())
}

fn strings(array: Option<&Item>) -> impl Iterator<Item = &str> {
    array.and_then(Item::as_array).into_iter().flatten().filter_map(|value| value.as_str())
}
