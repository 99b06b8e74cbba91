//! Splits shell text into simple commands, well enough to find the files that they name.
//!
//! It never fails. Whatever it cannot follow becomes words that name no file.

use std::{env, iter::Peekable, mem, str::Chars};

/// The simple commands of a shell text, those within substitutions included.
#[derive(Debug, Default)]
pub struct Commands {
    /// The words of each command, unquoted, with variables and `~` expanded.
    pub words: Vec<Vec<String>>,
    /// The targets of `>` and `>>`, which are not among the words.
    pub written: Vec<String>,
    /// The values of assignments, which are not among them either.
    pub assigned: Vec<String>,
}

impl Commands {
    pub fn of(text: &str) -> Self {
        let mut splitter = Splitter::default();
        splitter.split(&mut text.chars().peekable(), None);
        splitter.found
    }
}

#[derive(Default)]
struct Splitter {
    found: Commands,
    command: Vec<String>,
    word: String,
    word_is_written: bool,
    /// The words that end the here-documents which start after this line.
    document_ends: Vec<String>,
    /// The text's own assignments, latest last.
    variables: Vec<(String, String)>,
}

type Text<'a> = Peekable<Chars<'a>>;

impl Splitter {
    fn split(&mut self, text: &mut Text, closer: Option<char>) {
        let mut in_quotes = false;
        while let Some(c) = text.next() {
            match c {
                '\\' => self.word.extend(text.next().filter(|&c| c != '\n')),
                '"' => in_quotes = !in_quotes,
                _ if Some(c) == closer && !in_quotes => break,
                '`' => self.substitute(text, '`'),
                '$' if text.next_if_eq(&'(').is_some() => self.substitute(text, ')'),
                '$' => self.expand(text),
                _ if in_quotes => self.word.push(c),
                '\'' => self.word.extend(text.by_ref().take_while(|&c| c != '\'')),
                '~' if self.word.is_empty() => self.word = self.value_of("HOME"),
                '#' if self.word.is_empty() => while text.next_if(|&c| c != '\n').is_some() {},
                '(' => self.substitute(text, ')'),
                '>' => {
                    self.end_word();
                    text.next_if(|&c| c == '&' || c == '|');
                    self.word_is_written = true;
                }
                '<' => {
                    self.end_word();
                    self.document_ends.extend(document_end(text));
                }
                ' ' | '\t' => self.end_word(),
                '\n' => {
                    self.end_command();
                    mem::take(&mut self.document_ends)
                        .iter()
                        .for_each(|it| self.document(text, it));
                }
                ';' | '|' | '&' | ')' => self.end_command(),
                _ => self.word.push(c),
            }
        }
        self.end_command();
    }

    /// Takes in a here-document. It may be commands, or prose whose quotes and `>` mean nothing.
    fn document(&mut self, text: &mut Text, end: &str) {
        let rest = String::from_iter(text.clone());
        let lines = Vec::from_iter(rest.split_inclusive('\n'));
        // Without an end, it was a shift in a sum.
        let Some(last) = lines.iter().position(|line| line.trim() == end) else { return };
        let mut inner = Self { variables: self.variables.clone(), ..Self::default() };
        inner.split(&mut lines[..last].concat().chars().peekable(), None);
        self.found.words.extend(inner.found.words);
        lines[..=last].concat().chars().for_each(|_| _ = text.next());
    }

    /// Takes in nested commands, and then goes on with the outer one.
    fn substitute(&mut self, text: &mut Text, closer: char) {
        let outer = (mem::take(&mut self.command), mem::take(&mut self.word));
        self.word_is_written = false;
        self.split(text, Some(closer));
        (self.command, self.word) = outer;
    }

    fn expand(&mut self, text: &mut Text) {
        let is_braced = text.next_if_eq(&'{').is_some();
        let mut name = String::new();
        while let Some(c) = text.next_if(|&c| c.is_ascii_alphanumeric() || c == '_') {
            name.push(c);
        }
        let mut value = self.value_of(&name);
        let mut ahead = text.clone().skip_while(|&c| c == ':');
        if is_braced && matches!(ahead.next(), Some('-' | '=')) {
            while text.next_if(|&c| ":-=".contains(c)).is_some() {}
            let mut default = Self { variables: self.variables.clone(), ..Self::default() };
            default.command.push(":".to_owned());
            default.split(text, Some('}'));
            if value.is_empty() || value == format!("${name}") {
                value =
                    default.found.words.last().and_then(|it| it.get(1)).cloned().unwrap_or(value);
            }
            self.found.words.extend(default.found.words);
        } else {
            text.next_if_eq(&'}');
        }
        self.word += &value;
    }

    fn value_of(&self, name: &str) -> String {
        let own = self.variables.iter().rfind(|(known, _)| known == name);
        let inherited = || env::var(name).ok().filter(|_| !name.starts_with("LOGSTEP_"));
        own.map(|(_, value)| value.clone()).or_else(inherited).unwrap_or(format!("${name}"))
    }

    fn end_word(&mut self) {
        let word = mem::take(&mut self.word);
        if word.is_empty() {
            return;
        }
        match word.split_once('=') {
            _ if mem::take(&mut self.word_is_written) => self.found.written.push(word),
            Some((name, value))
                if !name.contains('/') && self.command.iter().all(|word| declares(word)) =>
            {
                self.found.assigned.push(value.to_owned());
                self.variables.push((name.to_owned(), value.to_owned()));
            }
            _ => self.command.push(word),
        }
    }

    fn end_command(&mut self) {
        self.end_word();
        self.found.words.push(mem::take(&mut self.command));
    }
}

/// Whether an assignment may follow this word.
fn declares(word: &str) -> bool {
    ["export", "readonly", "local", "declare", "typeset", "{", "then", "else", "do"].contains(&word)
        || word.starts_with('-')
}

/// Reads the rest of a redirection that has begun with `<`, if it starts a here-document.
fn document_end(text: &mut Text) -> Option<String> {
    text.next_if_eq(&'<')?;
    if text.next_if_eq(&'<').is_some() {
        return None;
    }
    let word = text.clone().skip_while(|&c| "- \t'\"\\".contains(c));
    let end = String::from_iter(word.take_while(|&c| c.is_alphanumeric() || "_-.".contains(c)));
    Some(end).filter(|it| !it.is_empty())
}
