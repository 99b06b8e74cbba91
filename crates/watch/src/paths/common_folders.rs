//! Listings of `/tmp` and its like, of which only some names count. See [`CommonFolder`].

use std::{
    collections::{BTreeSet, HashSet},
    ffi::OsStr,
    mem,
    path::Path,
};

use anyhow::{Context, Result};
use logstep_api::{CommonFolder, Question, Use, Version};
use logstep_io::fs::unreadable;

use super::{Access, Named, Paths};
use crate::folders::{Kind, is_common};

/// The pattern of a program that may go by any name.
const ALL: &str = "*";

/// Why a process lists such a folder.
pub enum Purpose {
    /// A shell does so only for a pattern, which is in the `text` that it runs, or among those that it has `expanded`.
    Pattern {
        text: String,
        expanded: BTreeSet<String>,
    },
    /// Python looks for a module.
    Import,
    Unknown,
}

/// An attempt's listings of one such folder.
pub struct Search {
    patterns: BTreeSet<String>,
    /// As it was before the first.
    first: CommonFolder,
}

impl Paths {
    /// Notes that a process lists a folder, if that is such a one.
    pub fn note_search(&mut self, named: &Named, purpose: impl FnOnce() -> Purpose) -> Result<()> {
        let (Kind::Local, folder) = self.classify(named, Access::List) else { return Ok(()) };
        if !is_common(&folder) {
            return Ok(());
        }
        let mut patterns = match purpose() {
            Purpose::Pattern { text, expanded } => {
                let mut patterns = patterns_in(&text, &folder);
                if !patterns.is_empty() && may_read_a_pattern(&text) {
                    // Each attempt would have another for its own files.
                    let is_covered = |it: &String| patterns.iter().any(|wider| covers(wider, it));
                    patterns
                        .extend(Vec::from_iter(expanded.into_iter().filter(|it| !is_covered(it))));
                }
                patterns
            }
            Purpose::Import => [CommonFolder::MODULES.into()].into(),
            Purpose::Unknown => BTreeSet::new(),
        };
        patterns.extend(patterns.is_empty().then(|| ALL.to_owned()));
        match self.searches.get_mut(&folder) {
            Some(search) => search.patterns.extend(patterns),
            None => {
                let first = CommonFolder::list(&folder).with_context(|| unreadable(&folder))?;
                self.searches.insert(folder, Search { patterns, first });
            }
        }
        Ok(())
    }

    /// What each pattern has found, at first and now.
    pub(super) fn take_searches(&mut self) -> Result<Vec<Use>> {
        let mut uses = Vec::new();
        for (folder, Search { mut patterns, first }) in mem::take(&mut self.searches) {
            let found =
                self.seen.iter().filter(|it| *it.1 != Version::Absent && self.is_local(it.0));
            let used = found.filter_map(|(path, _)| path.strip_prefix(&folder).ok()?.iter().next());
            let used = HashSet::<&OsStr>::from_iter(used);
            // Its pattern may have come from anywhere.
            if used.iter().any(|name| !patterns.iter().any(|it| first.fits(name, it))) {
                patterns.insert(ALL.into());
            }
            let now = CommonFolder::list(&folder).with_context(|| unreadable(&folder))?;
            for pattern in patterns {
                uses.extend([&first, &now].map(|names| {
                    let answer = names.answer(&pattern, &|name| used.contains(name));
                    let version = Version::Answer(Question::Names(pattern.clone()), answer);
                    Use { path: folder.clone(), version: version.into_former() }
                }));
            }
        }
        Ok(uses)
    }
}

/// Those by which a shell's `text` may name things in a `folder`, with a wildcard for whatever the shell fills in. Any
/// pattern in it may come to be applied there. It gives none unless one plainly is.
///
/// Those of `rm` need not count, since the fence lets it delete only the attempt's own names.
fn patterns_in(text: &str, folder: &Path) -> BTreeSet<String> {
    let start = format!("{}/", folder.display());
    let text = without_expressions(text).replace(['"', '\'', '\\'], "");
    let text = text.replace("$?", "$").replace("[@]", "");
    let is_wild = |it: &&str| it.contains(['*', '?']) || it.contains('[') && it.contains(']');
    let (mut patterns, mut is_named) = (BTreeSet::new(), false);
    for (program, word) in words_in(&text) {
        if program == "rm" && word.starts_with('$') && is_wild(&word) {
            is_named |= text.contains(&start) && !may_read_a_pattern(&text);
            continue;
        }
        let Some(name) = word.strip_prefix(&start).and_then(|it| it.split('/').next()) else {
            // The start of a name may come from another word.
            let names = word.split('/').enumerate().filter(|(_, name)| is_wild(name));
            patterns.extend(names.map(|(place, name)| match place {
                0 => with_wildcards(&format!("*{}", name.trim_start_matches('*'))),
                _ => with_wildcards(name),
            }));
            continue;
        };
        is_named |= is_wild(&name) || name.contains('$');
        patterns.insert(with_wildcards(name));
    }
    if is_named { patterns } else { BTreeSet::new() }
}

/// Whether all that fits a `pattern` plainly fits a `wider` one.
fn covers(wider: &str, mut pattern: &str) -> bool {
    let mut pieces = wider.split('*');
    let ends = pieces
        .next()
        .zip(pieces.next_back())
        .filter(|_| !wider.contains(['?', '[']) && !pattern.contains('['));
    let Some(within) = ends.and_then(|(start, end)| pattern.strip_prefix(start)?.strip_suffix(end))
    else {
        return false;
    };
    pattern = within;
    pieces.all(|piece| pattern.split_once(piece).inspect(|it| pattern = it.1).is_some())
}

/// Whether a shell's `text` takes in data, apart from what `mktemp` prints and from logstep's own start of it.
fn may_read_a_pattern(text: &str) -> bool {
    let text = ["$(mktemp", "$(builtin trap", "builtin read -r -t"]
        .iter()
        .fold(text.to_owned(), |text, it| text.replace(it, ""));
    ["$(", "`", "read", "mapfile", "source ", " . "].iter().any(|it| text.contains(it))
}

/// Each with the first word of its command.
fn words_in(text: &str) -> impl Iterator<Item = (&str, &str)> {
    text.split(|it| ";|&<>()`\n\0".contains(it)).flat_map(|command| {
        let words = command.split(|it: char| it.is_whitespace() || it == '=');
        let opens = |it: &&str| ["{", "do", "then", "else", "trap"].contains(it);
        let program = command.split_whitespace().find(|it| !opens(it)).unwrap_or_default();
        words.map(move |word| (program, word))
    })
}

/// Drops sums, and what `grep` and its like are given first in quotes. A wildcard in those is no pattern of names.
fn without_expressions(mut text: &str) -> String {
    let mut kept = String::new();
    while let Some(next) = text.chars().next() {
        let (taken, instead) = match after_expression(text) {
            Some(rest) if next == '$' => (text.len() - rest.len(), '$'),
            Some(rest) if !kept.ends_with(char::is_alphanumeric) => (text.len() - rest.len(), ':'),
            _ => (next.len_utf8(), next),
        };
        kept.push(instead);
        text = &text[taken..];
    }
    kept
}

/// What follows the one that a `text` starts with, unless that may run a command.
fn after_expression(text: &str) -> Option<&str> {
    let (expression, rest) = match text.strip_prefix("$((") {
        Some(sum) => sum.split_once("))").filter(|it| !it.0.contains(['(', ')']))?,
        None => {
            let mut rest = ["grep ", "sed ", "awk "].iter().find_map(|it| text.strip_prefix(it))?;
            while rest.starts_with('-') {
                rest = rest.trim_start_matches(|it: char| it == '-' || it.is_alphanumeric());
                rest = rest.strip_prefix(' ')?;
            }
            let quote = rest.chars().next().filter(|it| ['"', '\''].contains(it))?;
            rest[1..].split_once(quote).filter(|it| !it.0.starts_with([' ', ';']))?
        }
    };
    (!expression.contains("$(") && !expression.contains('`')).then_some(rest)
}

/// Keeps what comes before the first expansion in a `name`, and after the last if that is plain.
fn with_wildcards(name: &str) -> String {
    const SPECIAL: [char; 5] = ['$', '{', '}', '`', '['];
    let Some((start, rest)) = name.split_once(SPECIAL) else { return name.to_owned() };
    let last = rest.rsplit(SPECIAL).next().unwrap_or_default();
    let ending = last.find('.').filter(|_| !last.contains(']')).map_or("", |dot| &last[dot..]);
    format!("{}*{ending}", start.trim_end_matches('*'))
}

#[test]
fn a_text_gives_patterns_that_fit_all_that_it_may_name() {
    for (text, patterns) in [
        ("cat /tmp/*.fq >/dev/null", &["*.fq"][..]),
        (r#"rm "/tmp/mine$$".*; cat /tmp/table /data/a; [ $? ]"#, &["mine*.*", "table"]),
        ("cat /tmp/in-${N}_{a,b}*.fq $d/*.gz", &["*.gz", "in-*.fq"]),
        ("cat /tmp/$pattern", &["*"]),
        ("P=/tmp/; set -- /tmp/zz* $P*$E", &["", "*", "zz*"]),
        ("p='a*.fq'; echo /tmp/zz* $d$p", &["*a*.fq", "zz*"]),
        ("f=$(mktemp /tmp/my.XXX); trap 'rm -f $f*' EXIT; rm $f.?", &["my.XXX"]),
        (
            "f=$(mktemp /tmp/my.XXX); rm $f* <(echo $d/*.a); echo rm $d/*.b",
            &["*.a", "*.b", "my.XXX"],
        ),
        ("rm $f*", &[]),
        ("f=$(mktemp /tmp/my.XXX); rm $f*; set -- $(cat pattern)", &[]),
        (r#"grep -E "[0-9]*" /tmp/p$$ | sed 's/a*//'; echo $((2*3)); rm /tmp/p$$*"#, &["p*"]),
        (r#"grep "$(echo $d/*.a)" $d/*.b /tmp/zz*"#, &["*.a", "*.b", "zz*"]),
        ("cd /tmp; cat *.fq /tmp/table", &[]),
    ] {
        assert_eq!(Vec::from_iter(patterns_in(text, "/tmp".as_ref())), patterns, "{text}");
    }
}

#[test]
fn a_pattern_covers_only_those_that_find_no_more() {
    assert!(covers("mine*.*", "mine12.*") && covers("*", "a*") && covers("*.fq", "a?*.fq"));
    assert!(
        !covers("mine*", "*.fq")
            && !covers("a?", "a*")
            && !covers("*a*", "[ab]")
            && !covers("a*.*", "a*")
    );
}
