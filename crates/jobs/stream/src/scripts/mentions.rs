//! What a text in any language mentions, whatever it does with it.

use std::collections::BTreeSet;

/// Stands for any characters in a mention.
pub const WILDCARD: char = '*';

/// Variables that differ from launch to launch, or from host to host, by their nature.
const PASSING_STARTS: [&str; 14] = [
    "LOGSTEP_",
    "SLURM",
    "PBS_",
    "LSB_",
    "SGE_",
    "OMPI_",
    "PMI_",
    "PMIX_",
    "MPI_",
    "CUDA_VISIBLE",
    "SSH_",
    "XDG_",
    "BASH",
    "OMP_",
];
const PASSING_ENDS: [&str; 9] =
    ["JOB", "TMP", "SCRATCH", "GPU", "DEVICES", "CPUS", "NCPUS", "NSLOTS", "THREADS"];
/// These may as well be an organism, a taxon's rank, part of a tree or a temperature.
const DOUBTFUL_ENDS: [&str; 4] = ["HOST", "RANK", "NODE", "TEMP"];
/// Shells set these, as tcsh and zsh do `HOST`, or they serve to find scripts, which are compared
/// themselves.
const PASSING_NAMES: [&str; 8] =
    ["_", "HOST", "PWD", "OLDPWD", "SHLVL", "PATH", "LD_LIBRARY_PATH", "TERM"];

/// A script may name these, though they are new in each login, and no answer depends on them.
const LOGIN_ENDS: [&str; 8] =
    ["DISPLAY", "KRB5CCNAME", "PASSWORD", "PORT", "PS1", "SECRET", "SHLVL", "TOKEN"];
/// A variable's name follows these in Python, Perl, Ruby, R and awk.
const LOOKUPS: [&str; 6] = ["environ[", "environ.get(", "getenv(", "ENV{", "ENV[", "ENVIRON["];
/// Bash takes their operands for sums.
const INTEGER_COMMANDS: [&str; 4] = ["let ", "declare -i ", "local -i ", "typeset -i "];
const COMPARISONS: [&str; 6] = ["-eq", "-ne", "-lt", "-le", "-gt", "-ge"];
/// How the conditions start that make no output.
const WAITS: [&str; 6] = ["[ ", "[[ ", "((", "test ", "grep -q", "mkdir "];

/// The lines of a text that are not just comments.
pub fn code_lines(text: &str) -> impl Iterator<Item = &str> {
    text.lines().map(str::trim).filter(|line| !line.starts_with('#'))
}

/// Each stretch of a line that could be a path. A variable in it becomes a wildcard. Paths to which
/// output is redirected are left out, and so are shared files, which the engine compares.
pub fn paths(line: &str) -> Vec<String> {
    let (mut paths, mut path, mut is_written) = (Vec::new(), String::new(), false);
    let mut chars = line.chars().chain([' ']).peekable();
    while let Some(c) = chars.next() {
        match c {
            '$' => {
                let is_braced = chars.next_if_eq(&'{').is_some();
                let name: String = std::iter::from_fn(|| chars.next_if(is_in_name)).collect();
                is_written |= name == "LOGSTEP_SHARED";
                // In `${X:-default}`, what follows is a path of its own.
                if is_braced && chars.next_if_eq(&'}').is_none() {
                    while chars.next_if(|&c| ":-=+".contains(c)).is_some() {}
                } else {
                    path.push(WILDCARD);
                }
            }
            '"' | '\'' if path.ends_with(WILDCARD) || path.is_empty() => {}
            '*' | '?' => path.push(WILDCARD),
            _ if c.is_alphanumeric() || "/._-+@".contains(c) => path.push(c),
            _ if path.is_empty() => is_written = c == '>' || is_written && c == ' ',
            _ => {
                let path = std::mem::take(&mut path);
                paths.extend((!is_written).then_some(path));
                is_written = c == '>';
            }
        }
    }
    paths
}

/// Whether a name fits a mention that has wildcards.
pub fn fits(name: &str, pattern: &str) -> bool {
    match pattern.split_once(WILDCARD) {
        None => name == pattern,
        Some((start, rest)) => name.strip_prefix(start).is_some_and(|name| {
            let rest = rest.trim_start_matches(WILDCARD);
            let mut places = name.char_indices().map(|(at, _)| at).chain([name.len()]);
            places.any(|at| fits(&name[at..], rest))
        }),
    }
}

/// The modules and packages that a line of Python imports, or may import from.
pub fn imports(line: &str) -> Vec<&str> {
    let mut names = Vec::new();
    for statement in line.split([';', ':', '\'', '"']) {
        let words = statement.split([' ', '\t', ',', '(', ')']).filter(|word| !word.is_empty());
        let words: Vec<_> = words.collect();
        let modules = match &words[..] {
            ["from", from, modules @ ..] if from.trim_matches('.').is_empty() => modules,
            ["from", from, ..] => std::slice::from_ref(from),
            ["import", modules @ ..] => modules,
            _ => &[],
        };
        names.extend(modules.iter().flat_map(|it| it.split('.').find(|part| !part.is_empty())));
    }
    names
}

/// The files that a line of Perl loads from the folders for modules.
pub fn perl_modules(line: &str) -> impl Iterator<Item = String> {
    let mut files = Vec::new();
    for (verb, rest) in line.split(';').filter_map(|it| it.trim_start().split_once(' ')) {
        let rest = rest.trim_start();
        let is_name = |word: &&str| word.starts_with(char::is_alphabetic);
        let file_of = |name: &str| format!("{}.pm", name.replace("::", "/"));
        let mut words = rest.split(|c| !is_in_name(&c) && c != ':');
        match (verb, words.next().filter(is_name)) {
            ("use", Some("parent" | "base")) => files.extend(words.filter(is_name).map(file_of)),
            ("use" | "require", Some(name)) => files.push(file_of(name)),
            ("require" | "do", None) => {
                let is_perl = |file: &&str| file.ends_with(".pl") || file.ends_with(".pm");
                let file = rest.split(['"', '\'']).nth(1).filter(is_name).filter(is_perl);
                files.extend(file.map(str::to_owned));
            }
            _ => {}
        }
    }
    files.into_iter()
}

/// The variables that a shell text names, and that should be the same in every launch.
pub fn variables(text: &str) -> BTreeSet<String> {
    let after_dollars = code_lines(text).flat_map(|line| line.split('$').skip(1));
    let names = after_dollars.filter_map(|rest| {
        rest.trim_start_matches(['{', '#', '!']).split(|c| !is_in_name(&c)).next()
    });
    let sums = code_lines(text).flat_map(arithmetic).flat_map(outside_substitutions);
    let in_sums = sums.flat_map(|it| it.split(|c| !is_in_name(&c)));
    let is_name = |word: &str| word.starts_with(|c: char| !c.is_ascii_digit());
    names.chain(in_sums).filter(|it| is_name(it) && !is_passing(it)).map(str::to_owned).collect()
}

/// The variables that a script reads, other than to log them.
pub fn variables_of_script(text: &str, is_shell: bool) -> BTreeSet<String> {
    let only_logs = |statement: &&str| {
        let target = statement.rsplit_once('>').map_or("", |(_, target)| target.trim());
        let prints = ["echo ", "printf "].iter().any(|it| statement.trim_start().starts_with(it));
        prints
            && (target == "&2" || target.to_lowercase().trim_matches(['"', '}']).ends_with("log"))
    };
    let statements = code_lines(text).flat_map(|line| line.split(';'));
    let text = Vec::from_iter(statements.filter(|it| !only_logs(it))).join("\n");
    let looked_up =
        LOOKUPS.iter().flat_map(|lookup| text.split(lookup).skip(1)).filter_map(|rest| {
            rest.trim_start_matches(['"', '\'', '\\', ' ']).split(|c| !is_in_name(&c)).next()
        });
    let mut names = if is_shell { variables(&text) } else { BTreeSet::new() };
    names.extend(looked_up.filter(|it| !it.is_empty() && !is_passing(it)).map(str::to_owned));
    names.retain(|name| !name.rsplit('_').next().is_some_and(|end| LOGIN_ENDS.contains(&end)));
    names
}

/// Whether a value has the looks of the name of an inherited variable that is not bound to differ.
pub fn may_be_variable(value: &str) -> bool {
    value.starts_with(|c: char| c.is_ascii_uppercase())
        && value.chars().all(|c| is_in_name(&c) && !c.is_ascii_lowercase())
        && !is_passing(value)
}

/// A shell text without its loops that only test and sleep. What those read decides when it ends, not how.
pub fn without_waits(text: &str) -> String {
    let (mut kept, mut rest) = (String::new(), text);
    while let Some((before, after)) = rest.split_once("sleep ") {
        let ends = after
            .split_once([';', '\n'])
            .is_some_and(|(_, it)| it.trim_start().starts_with("done"));
        let head = before.trim_end().strip_suffix("do").filter(|_| ends).unwrap_or_default();
        let only_waits = |start: &usize| {
            let conditions = head[start + "until ".len()..].split([';', '\n', '&', '|']);
            let mut conditions = conditions.map(|it| it.trim_start_matches([' ', '\t', '!']));
            conditions.all(|it| it.is_empty() || WAITS.iter().any(|wait| it.starts_with(wait)))
        };
        let start = head.rfind("until ").max(head.rfind("while ")).filter(only_waits);
        kept.extend([&before[..start.unwrap_or(before.len())], "sleep "]);
        rest = after;
    }
    kept + rest
}

/// The stretches of a line in which a variable needs no `$`.
fn arithmetic(line: &str) -> impl Iterator<Item = &str> {
    let after = move |start| line.match_indices(start).map(|(at, it)| &line[at + it.len()..]);
    let sums = line.match_indices("((").map(|(start, _)| parenthesis(&line[start..]));
    let assignments = INTEGER_COMMANDS.into_iter().flat_map(after);
    let assignments = assignments.filter_map(|rest| rest.split([';', '&', '|']).next());
    // As in `${list[K]}` and `${text:K}`, but not `${text:-K}`.
    let indexes = after("${").filter_map(|rest| {
        let inside = rest.split('}').next()?.trim_start_matches(['#', '!']);
        let index = inside.trim_start_matches(|c| is_in_name(&c));
        let is_offset =
            index.strip_prefix(':').is_some_and(|it| !it.starts_with(['-', '=', '+', '?']));
        if is_offset { Some(index) } else { index.strip_prefix('[')?.split(']').next() }
    });
    let tests = after("[[ ").filter_map(|rest| rest.split("]]").next());
    let operands = tests.flat_map(outside_substitutions).flat_map(|test| {
        let pairs = test.split_whitespace().zip(test.split_whitespace().skip(1));
        let either_way = pairs.flat_map(|(left, right)| [(left, right), (right, left)]);
        either_way.filter(|(other, _)| COMPARISONS.contains(other)).map(|(_, operand)| operand)
    });
    sums.chain(assignments).chain(indexes).chain(operands)
}

/// The stretches of a sum that are no `$(...)`. A sum within one is found on its own.
fn outside_substitutions(mut sum: &str) -> Vec<&str> {
    let mut stretches = Vec::new();
    while let Some(dollar) = sum.find("$(") {
        stretches.push(&sum[..dollar]);
        let rest = &sum[dollar + 1..];
        sum = &rest[parenthesis(rest).len()..];
    }
    stretches.push(sum);
    stretches
}

/// A text that starts with `(`, up to where that is closed.
fn parenthesis(text: &str) -> &str {
    let mut depth = 0;
    let closes = |c| {
        depth += i32::from(c == '(') - i32::from(c == ')');
        depth == 0
    };
    text.split(closes).next().unwrap_or_default()
}

/// `TMPDIR`, `HOSTNAME` and `LOCAL_RANK` are, but not `TEMP` or `HOST_GENOME`. A doubtful one is
/// compared, since a refusal is seen, and a mixed answer is not.
pub fn is_passing(name: &str) -> bool {
    let stem = ["DIR", "NAME", "ID"].iter().find_map(|end| name.strip_suffix(end));
    let mut words = stem.unwrap_or(name).trim_end_matches('_').rsplit('_');
    let last = words.next().unwrap_or_default();
    let is_qualified =
        stem.is_some() || matches!(words.next(), Some("MY" | "LOCAL" | "NODE" | "WORLD"));
    PASSING_NAMES.contains(&name)
        || PASSING_STARTS.iter().any(|start| name.starts_with(start))
        || PASSING_ENDS.contains(&last)
        || DOUBTFUL_ENDS.contains(&last) && is_qualified
}

fn is_in_name(c: &char) -> bool {
    c.is_ascii_alphanumeric() || *c == '_'
}
