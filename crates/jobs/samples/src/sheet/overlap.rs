//! Finds the cells of a sheet that may name the same file. Of storage, it looks only at the sheet's folder.

use std::path::{self, Component, Path, PathBuf};

use glob::Pattern;

use super::pattern::{WILDCARDS, is_pattern, options};

/// A path or a pattern, in a form in which it can be compared with others.
#[derive(PartialEq, Eq, Hash)]
pub struct Glob {
    text: String,
}

/// Pairs of places among the `globs`, of which the first is a pattern. Any two that may overlap are such a
/// pair, one way round or both.
///
/// Of two that overlap, one starts as the other does before its wildcard, so it is enough to compare neighbours
/// in sorted order. But with `runs/*/NAME_*` everybody is a neighbour. The same holds from any later step on,
/// and backwards, so the order is taken that leaves the fewest.
pub fn rivals(globs: &[Glob]) -> Vec<[usize; 2]> {
    const FEW_NEIGHBOURS: usize = 16;
    let steps = globs.iter().map(|glob| glob.text.split('/').count()).max().unwrap_or(0);
    let (mut best, mut fewest) = (Vec::new(), usize::MAX);
    for step in (0..steps).map(Some).chain([None]) {
        let mut sorted = Vec::from_iter(globs.iter().map(|glob| glob.key(step)).zip(0..));
        sorted.sort_unstable();
        let count = neighbours(&sorted, globs).map(|(_, near)| near.len()).sum();
        if count < fewest {
            (best, fewest) = (sorted, count);
        }
        if fewest <= FEW_NEIGHBOURS * globs.len() {
            break;
        }
    }
    let pairs =
        neighbours(&best, globs).flat_map(|(own, near)| near.iter().map(move |it| [own, it.1]));
    pairs.filter(|&[own, other]| own != other && globs[own].may_overlap(&globs[other])).collect()
}

/// A glob's [key](Glob::key), and its place.
type Keyed = (String, usize);

/// Each pattern's place, and the keys that start as its own does before any wildcard.
fn neighbours<'a>(
    sorted: &'a [Keyed],
    globs: &[Glob],
) -> impl Iterator<Item = (usize, &'a [Keyed])> {
    sorted.iter().filter(|(_, place)| is_pattern(&globs[*place].text)).map(move |(key, place)| {
        let stem = key.split(['*', '?', '[', ']']).next().unwrap_or_default();
        let later = &sorted[sorted.partition_point(|(other, _)| other.as_str() < stem)..];
        (*place, &later[..later.partition_point(|(other, _)| other.starts_with(stem))])
    })
}

impl Glob {
    /// For the text of a cell, in a sheet whose relative paths start from `root`.
    pub fn new(root: &Root, cell: &str) -> Self {
        Self { text: root.relative(cell.as_ref()).to_string_lossy().into_owned() }
    }

    /// Its text from a `step` on, or else backwards.
    fn key(&self, step: Option<usize>) -> String {
        match step {
            Some(step) => self.text.splitn(step + 1, '/').last().unwrap_or_default().to_owned(),
            None => self.text.chars().rev().collect(),
        }
    }

    /// False if no path can match both, going by how each of their steps starts and ends.
    fn may_overlap(&self, other: &Self) -> bool {
        let head = |step: &str| step.find(WILDCARDS).unwrap_or(step.len());
        let tail = |step: &str| step.len() - step.rfind(['*', '?', ']']).map_or(0, |at| at + 1);
        let agree = |(a, b): (&str, &str)| match a.contains(WILDCARDS) || b.contains(WILDCARDS) {
            false => a == b,
            true if a == ".." || b == ".." => false,
            true => {
                let same = |(x, y): (u8, u8)| x == y;
                a.bytes().zip(b.bytes()).take(head(a).min(head(b))).all(same)
                    && a.bytes().rev().zip(b.bytes().rev()).take(tail(a).min(tail(b))).all(same)
            }
        };
        let [ours, theirs] = [self, other].map(|glob| glob.text.split('/'));
        ours.clone().count() == theirs.clone().count() && ours.zip(theirs).all(agree)
    }

    /// Tells the paths that it stands for.
    pub fn matcher(self, root: &Root) -> impl Fn(&Path) -> bool {
        let pattern = Pattern::new(&self.text).unwrap_or_default();
        move |path| {
            let path = root.relative(path);
            path == Path::new(&self.text) || pattern.matches_path_with(&path, options())
        }
    }
}

/// The folder that a sheet's relative paths start from.
pub struct Root {
    absolute: Option<PathBuf>,
    /// Without links, and so what `..` starts from. Where that is unknown, fewer paths are seen to be alike.
    real: Option<PathBuf>,
}

impl Root {
    pub fn new(folder: &Path) -> Self {
        let folder = folder.join(".");
        Self { absolute: path::absolute(&folder).ok(), real: folder.canonicalize().ok() }
    }

    /// The shortest way from here to `path`, as far as that is known without following its links.
    fn relative(&self, path: &Path) -> PathBuf {
        let path = self.absolute.as_ref().and_then(|it| path.strip_prefix(it).ok()).unwrap_or(path);
        let steps = path.components().filter(|step| *step != Component::CurDir);
        let Some(real) = &self.real else { return steps.collect() };
        let mut full = real.clone();
        for step in steps {
            match step {
                Component::ParentDir if real.starts_with(&full) => _ = full.pop(),
                _ => full.push(step),
            }
        }
        let shared = real.iter().zip(&full).take_while(|(a, b)| a == b).count();
        let up = real.iter().skip(shared).map(|_| Component::ParentDir);
        up.chain(full.components().skip(shared)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_is_the_same_from_above_the_sheet_or_from_the_top() {
        let top = tempfile::TempDir::new().unwrap();
        let top = top.path().canonicalize().unwrap();
        std::fs::create_dir(top.join("sheets")).unwrap();
        let root = Root::new(&top.join("sheets"));
        let are_alike = |one: &str, other: &str| Glob::new(&root, one) == Glob::new(&root, other);
        assert!(are_alike("../reads/a.fq", &format!("{}/reads//a.fq", top.display())));
        assert!(are_alike("./a.fq", "../sheets/a.fq"));
        assert!(!are_alike("a.fq", "link/../a.fq") && !are_alike("a.fq", "../a.fq"));
    }

    #[test]
    fn a_rival_is_found_among_thousands_wherever_their_names_are() {
        let root = Root::new(Path::new(""));
        for form in ["@/*.fq", "runs/*/@_*.fq", "runs/*/@/*.fq", "runs/L[12]*_@.fq"] {
            let cells = (0..5000).map(|sample| form.replace('@', &format!("s{sample}")));
            let twin = form.replace('@', "s77").replace("[12]", "1").replace('*', "x");
            let globs = Vec::from_iter(cells.chain([twin]).map(|it| Glob::new(&root, &it)));
            assert_eq!(rivals(&globs), [[77, 5000]], "{form}");
        }
    }
}
