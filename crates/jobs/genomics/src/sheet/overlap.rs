//! Finds the cells of a sheet that may name the same file, without looking at storage.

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
    pub fn new(root: &Path, cell: &str) -> Self {
        Self { text: normalized(root, cell.as_ref()).to_string_lossy().into_owned() }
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
    pub fn matcher(self, root: &Path) -> impl Fn(&Path) -> bool {
        let pattern = Pattern::new(&self.text).unwrap_or_default();
        move |path| {
            let path = normalized(root, path);
            path == Path::new(&self.text) || pattern.matches_path_with(&path, options())
        }
    }
}

/// Without `.` or doubled slashes, and relative if it lies below `root`. It touches no storage.
fn normalized(root: &Path, path: &Path) -> PathBuf {
    let root = path.is_absolute().then(|| path::absolute(root.join(".")).ok()).flatten();
    let path = root.and_then(|root| path.strip_prefix(root).ok()).unwrap_or(path);
    path.components().filter(|step| *step != Component::CurDir).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rival_is_found_among_thousands_wherever_their_names_are() {
        for form in ["@/*.fq", "runs/*/@_*.fq", "runs/*/@/*.fq", "runs/L[12]*_@.fq"] {
            let cells = (0..5000).map(|sample| form.replace('@', &format!("s{sample}")));
            let twin = form.replace('@', "s77").replace("[12]", "1").replace('*', "x");
            let globs = Vec::from_iter(cells.chain([twin]).map(|it| Glob::new(Path::new(""), &it)));
            assert_eq!(rivals(&globs), [[77, 5000]], "{form}");
        }
    }
}
