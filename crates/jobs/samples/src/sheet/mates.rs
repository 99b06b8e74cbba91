//! Pairs the files of two patterns by the text that the wildcards stand for.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail};

/// A file, and what its pattern's wildcards have matched.
struct Match {
    text: Vec<char>,
    path: PathBuf,
}

/// Pairs what two `patterns` have `found`, in the order of the first's paths.
///
/// The wildcards may take in the mark of the mate too, as in `forward/*` and `reverse/*`. So the
/// texts of two mates need not be the same, if those of all pairs differ in the same way.
pub fn pair(patterns: [&str; 2], found: [Vec<PathBuf>; 2]) -> Result<Vec<Vec<PathBuf>>> {
    let steps = patterns.map(Step::all);
    let [firsts, seconds] = found;
    let [firsts, seconds] = [matches(&steps[0], firsts), matches(&steps[1], seconds)];
    let differences = || firsts.iter().zip(&seconds).map(|(a, b)| difference(&a.text, &b.text));
    let [one, two] = patterns.map(|pattern| Path::new(pattern).file_name());
    let has_one_wildcard = |steps: &Vec<Step>| steps.iter().filter(|it| it.is_wild()).count() == 1;
    // Where the patterns have a mark already, a number that differs is that of a lane, unless it is
    // a second mark, as in Trim Galore's `x_R1_001_val_1.fq`.
    let is_marked_twice =
        firsts.iter().zip(&seconds).all(|(a, b)| differ_in_a_mark(&a.text, &b.text));
    let may_be_mark = |difference: &[&[char]; 2]| {
        let is_number = difference.concat().iter().all(char::is_ascii_digit);
        one == two || is_marked_twice || !(is_number || steps.iter().all(has_one_wildcard))
    };
    let usual = differences().next().filter(may_be_mark).unwrap_or_default();

    let paired = differences().take_while(|&difference| difference == usual).count();
    let unpaired = [&firsts, &seconds].into_iter().filter_map(|files| files.get(paired));
    if let Some(orphan) = unpaired.min_by_key(|file| &file.text) {
        let (ones, twos, orphan) = (firsts.len(), seconds.len(), orphan.path.display());
        bail!("{twos} files for the {ones} of fastq_1: {orphan} has no mate");
    }
    let pairs =
        firsts.into_iter().zip(seconds).map(|(first, second)| vec![first.path, second.path]);
    let mut pairs: Vec<_> = pairs.collect();
    pairs.sort_unstable();
    Ok(pairs)
}

/// In the order of their texts.
fn matches(steps: &[Step], paths: Vec<PathBuf>) -> Vec<Match> {
    let matched = |path: PathBuf| {
        let letters: Vec<_> = path.to_string_lossy().chars().collect();
        let text: String = wild_text(steps, &letters).into_iter().flatten().collect();
        // Trim Galore marks each mate a second time, as in `x_R2_val_2.fq`.
        Match { text: text.replace("val_2", "val_1").chars().collect(), path }
    };
    let mut matches: Vec<_> = paths.into_iter().map(matched).collect();
    matches.sort_by(|a, b| a.text.cmp(&b.text));
    matches
}

/// Whether they differ only in that one has the word `1` or `R1` where the other has `2` or `R2`.
fn differ_in_a_mark(a: &[char], b: &[char]) -> bool {
    let start = a.iter().zip(b).take_while(|(a, b)| a == b).count();
    let is_separator = |letter: &char| "_.-".contains(*letter);
    difference(a, b) == [['1'], ['2']]
        && a.get(start + 1).is_none_or(is_separator)
        && matches!(&a[..start], [.., before, 'R' | 'r'] | [.., before] if is_separator(before))
}

/// What is left of two texts without their common start and end.
fn difference<'t>(a: &'t [char], b: &'t [char]) -> [&'t [char]; 2] {
    let start = a.iter().zip(b).take_while(|(a, b)| a == b).count();
    let (a, b) = (&a[start..], &b[start..]);
    let end = a.iter().rev().zip(b.iter().rev()).take_while(|(a, b)| a == b).count();
    [&a[..a.len() - end], &b[..b.len() - end]]
}

/// One piece of a pattern.
#[derive(Clone, Copy)]
enum Step {
    Letter(char),
    /// `?`, or a class in brackets.
    AnyLetter,
    Star,
}

impl Step {
    fn all(pattern: &str) -> Vec<Self> {
        let tidy: PathBuf = Path::new(pattern).iter().collect();
        let (mut steps, tidy) = (Vec::new(), tidy.to_string_lossy());
        let mut letters = tidy.chars();
        while let Some(letter) = letters.next() {
            steps.push(match letter {
                '*' => Self::Star,
                '?' => Self::AnyLetter,
                '[' => {
                    // A bracket that comes first is a member.
                    let first = letters.next().unwrap_or(letter);
                    let others = letters.by_ref().take_while(|&it| it != ']').count();
                    if others == 0 { Self::Letter(first) } else { Self::AnyLetter }
                }
                letter => Self::Letter(letter),
            });
        }
        steps
    }

    fn is_wild(self) -> bool {
        !matches!(self, Self::Letter(_))
    }
}

/// The `letters` that the wildcards among `steps` take, if the steps fit them.
fn wild_text(steps: &[Step], letters: &[char]) -> Option<Vec<char>> {
    let Some((&step, later)) = steps.split_first() else {
        return letters.is_empty().then(Vec::new);
    };
    let take = |count| {
        let (taken, rest) = letters.split_at_checked(count)?;
        wild_text(later, rest).map(|text| [taken, &text].concat())
    };
    match step {
        Step::Letter(letter) => wild_text(later, letters.strip_prefix(&[letter])?),
        Step::AnyLetter => take(1),
        Step::Star => (0..=letters.iter().take_while(|&&it| it != '/').count()).find_map(take),
    }
}
