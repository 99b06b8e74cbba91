//! For which names a command's own shell may list the working folder.
//!
//! No system call shows the pattern behind a listing. So a listing counts in full, unless the text proves that the shell
//! can expand nothing but patterns that are written out in it.

use std::{
    collections::{BTreeSet, HashSet},
    env,
};

use crate::syntax::{Script, unquoted};

/// These run other text, expand a quoted pattern, or change what a pattern fits.
const UNFORESEEABLE: [&str; 9] =
    ["eval", "source", "trap", "alias", "shopt", "GLOBIGNORE", "BASH_ENV", "mapfile", "compgen"];
/// Their values hold no wildcard that a user has meant as one.
const PLAIN_VARIABLES: [&str; 16] = [
    "?",
    "$",
    "!",
    "#",
    "RANDOM",
    "BASHPID",
    "PWD",
    "HOME",
    "HOSTNAME",
    "TMPDIR",
    "LOGSTEP_OUT",
    "LOGSTEP_TASK",
    "LOGSTEP_INPUT",
    "LOGSTEP_SHARED",
    "LOGSTEP_KEY",
    "SECONDS",
];
const WORKING_FOLDER: [&str; 5] = ["./", "$PWD/", "${PWD}/", "$(pwd)/", "`pwd`/"];
const MOST_ALTERNATIVES: usize = 1000;

/// Those of one command.
pub struct Patterns {
    /// See [`Watching::patterns`](logstep_api::Watching::patterns).
    pub known: Vec<String>,
    /// Whether its shell can list the working folder for no other.
    pub are_all: bool,
    /// The names of its commands that a function could have.
    pub called: BTreeSet<String>,
}

impl Patterns {
    pub fn of(text: &str) -> Self {
        let script = Script::parse(text);
        let words = Vec::from_iter(script.arguments.iter().map(|it| &text[it.clone()]));
        let names = HashSet::<_>::from_iter(text.split(|it| !is_in_name(it)));
        let mut called =
            BTreeSet::from_iter(script.names.iter().map(|it| unquoted(&text[it.clone()])));
        let is_function = |name: &&str| env::var_os(format!("BASH_FUNC_{name}%%")).is_some();
        let has_other_text = UNFORESEEABLE.iter().any(|it| names.contains(it))
            || names.iter().any(is_function)
            || called.contains(".");
        called.retain(|it| !it.is_empty() && it.chars().all(|it| is_in_name(it) || it == '-'));
        let moves = names.contains("cd") || names.contains("pushd");
        let are_all = script.is_whole && !has_other_text;
        let mut patterns = Self { known: Vec::new(), are_all, called };
        for (before, word) in [&""].into_iter().chain(&words).zip(&words) {
            let bare = without_quoted_text(word);
            patterns.are_all &= has_only_plain_variables(&bare, text);
            if has_wildcard(&without_special_variables(&bare)) || *before == "-name" {
                patterns.add(word, moves);
                // A quoted wildcard stands for itself, and a quoted brace has no alternatives.
                patterns.are_all &= !word.contains(['\'', '"', '\\']) || *before == "-name";
            }
        }
        patterns
    }

    /// For a `word` with a wildcard, of a command that `moves` to other folders, or not.
    fn add(&mut self, word: &str, moves: bool) {
        let word = unquoted(word);
        let word = WORKING_FOLDER.iter().find_map(|it| word.strip_prefix(it)).unwrap_or(&word);
        let alternatives = alternatives_of(word);
        self.are_all &= !alternatives.is_empty();
        for path in alternatives {
            let (first, rest) = path.split_at(path.find('/').map_or(path.len(), |it| it + 1));
            let is_written_out = !first.contains(['$', '`', '(', '{', '~']) && first != "/";
            let is_elsewhere = first == "$TMPDIR/" || first.starts_with("$LOGSTEP_");
            let may_lead_back = moves || rest.contains("..") || first.starts_with('.');
            self.are_all &=
                (is_written_out || is_elsewhere) && !(may_lead_back && has_wildcard(rest));
            if is_written_out && has_wildcard(first) {
                self.known.push(widened(first));
            }
        }
    }
}

fn is_in_name(letter: char) -> bool {
    letter.is_ascii_alphanumeric() || letter == '_'
}

fn has_wildcard(text: &str) -> bool {
    text.contains(['*', '?'])
        || text.contains('[') && text.contains(']')
        || ["+(", "@(", "!("].iter().any(|it| text.contains(it))
}

/// What is left is expanded to the names of files. A substitution within quotes has words of its own.
fn without_quoted_text(word: &str) -> String {
    let (mut bare, mut quote, mut letters) = (String::new(), None, word.chars());
    while let Some(letter) = letters.next() {
        match (letter, quote) {
            ('\\', None | Some('"')) => _ = letters.next(),
            ('\'' | '"', None) => quote = Some(letter),
            (_, None) => bare.push(letter),
            _ => quote = quote.filter(|&it| it != letter),
        }
    }
    // So has a whole `<(...)`.
    if word.starts_with(['<', '>']) && word.ends_with(')') { String::new() } else { bare }
}

fn without_special_variables(bare: &str) -> String {
    bare.replace("$$", "").replace("$?", "")
}

/// Whether each expansion in a `bare` word is of such a variable, or of one that only a `for` in the `text` sets. That
/// loop's own words are judged too, and a quoted wildcard among them would be expanded here.
fn has_only_plain_variables(bare: &str, text: &str) -> bool {
    let is_of_loop = |name: &str| {
        let heads = Vec::from_iter(text.split(&format!("for {name} in ")).skip(1));
        let words_of = |rest: &str| rest.split([';', '\n']).next().unwrap_or_default().to_owned();
        let is_used = |before: &str| before.ends_with('$') || before.ends_with("${");
        let mentions = text.match_indices(name).filter(|(at, _)| {
            !text[..*at].ends_with(is_in_name) && !text[at + name.len()..].starts_with(is_in_name)
        });
        !heads.is_empty()
            && !heads.iter().any(|it| words_of(it).contains(['\'', '"', '\\']))
            && mentions.filter(|(at, _)| !is_used(&text[..*at])).count() == heads.len()
    };
    let is_plain = |after: &str| {
        let rest = after.strip_prefix('{').unwrap_or(after);
        let end = rest.find(|it| !is_in_name(it)).unwrap_or(rest.len());
        let name = rest.get(..end.max(1)).unwrap_or_default();
        let is_whole = rest.len() == after.len() || rest[name.len()..].starts_with('}');
        after.starts_with("((")
            || is_whole && (PLAIN_VARIABLES.contains(&name) || end > 0 && is_of_loop(name))
    };
    !bare.contains('`') && bare.replace("$$", "").split('$').skip(1).all(is_plain)
}

/// What `{a,b}` makes of a word, or nothing if that is too much.
fn alternatives_of(word: &str) -> Vec<String> {
    let (mut due, mut done) = (vec![word.to_owned()], Vec::new());
    while let Some(word) = due.pop() {
        let innermost = word.split_once('}').and_then(|(start, end)| {
            let (start, list) = start.rsplit_once('{')?;
            (list.contains(',') && !start.ends_with('$')).then_some((start, list, end))
        });
        match innermost {
            _ if done.len() > MOST_ALTERNATIVES => return Vec::new(),
            Some((start, list, end)) => {
                due.extend(list.rsplit(',').map(|it| format!("{start}{it}{end}")));
            }
            None => done.push(word.clone()),
        }
    }
    done
}

/// A pattern with only `*`, `?` and plain sets, which fits whatever one of bash's does.
fn widened(pattern: &str) -> String {
    let (mut wide, mut rest) = (String::new(), pattern);
    while let Some(letter) = rest.chars().next() {
        let is_plain =
            |set: &str| !set.is_empty() && set.chars().all(|it| is_in_name(it) || it == '-');
        let set = rest.strip_prefix('[').and_then(|it| it.split_once(']'));
        let (piece, taken) = match set {
            Some((set, _)) if is_plain(set) => (&rest[..set.len() + 2], set.len() + 2),
            _ if letter == '[' => ("*", rest.rfind(']').unwrap_or(0) + 1),
            _ => (&rest[..letter.len_utf8()], letter.len_utf8()),
        };
        if !(piece == "*" && wide.ends_with('*')) {
            wide.push_str(piece);
        }
        rest = &rest[taken..];
    }
    wide
}

#[cfg(test)]
mod tests {
    use super::Patterns;

    #[test]
    fn patterns_that_are_written_out_are_all_that_a_shell_expands() {
        let cases = [
            ("cat *.txt; echo $? \"$x\" '*' >$LOGSTEP_OUT/$$", "*.txt"),
            ("for x in ./*.sh; do sh $x; done; cat data/*.bed $TMPDIR/*", "*.sh"),
            ("cat */genes.txt $PWD/a?", "*/ a?"),
            ("set -- *.{bam,c{r,s}am}", "*.bam *.cram *.bam *.csam"),
            ("cat panel[[:digit:]].txt a[1-3]** <b*", "b* panel*.txt a[1-3]*"),
            ("grep -f <(cat *.txt) | awk '{ print $1 * 2 }'", "*.txt"),
        ];
        for (text, expected) in cases {
            let Patterns { known, are_all, .. } = Patterns::of(text);
            assert_eq!((&*known.join(" "), are_all), (expected, true), "{text}");
        }
    }

    #[test]
    fn any_other_way_to_a_pattern_leaves_them_open() {
        let others = [
            "p='*.bam'; echo $p",
            "echo $(cat list)",
            "echo `cat list`",
            "for p in '*.bam'; do echo $p; done",
            "for p in a; do read p; echo $p; done",
            "echo ${TMPDIR:+*}",
            "echo \"$start\"*",
            "echo *.bam{1..3}",
            "echo ../project/*",
            "echo /data/project/*",
            "cd ..; echo project/*",
            "shopt -s nocaseglob",
            ". ./lib.sh",
            "eval \"$text\"",
        ];
        for other in others {
            assert!(!Patterns::of(&format!("echo *.txt; {other}")).are_all, "{other}");
        }
    }
}
