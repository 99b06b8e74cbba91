//! Reads a text by recursive descent.

use std::{collections::BTreeMap, mem};

use super::{
    Command, Kind, List, Pipeline, Place, Quoting, Script, Span, Statement, Substitution, unquoted,
};

/// Bash may read the text here in a way that this does not know.
struct Doubt;

type Result<T> = std::result::Result<T, Doubt>;

/// So that no text can use up the stack.
const MOST_LEVELS: usize = 100;

const CLOSERS: [&str; 8] = ["then", "elif", "else", "fi", "do", "done", "esac", "}"];
/// Each comes before any that it starts with.
const REDIRECTORS: [&str; 12] =
    ["&>>", "&>", "<<<", "<<-", "<<", "<&", "<>", "<", ">>", ">&", ">|", ">"];

#[derive(Default)]
pub struct Parser<'a> {
    text: &'a str,
    at: usize,
    /// Short of the text's end within backquotes and here-documents.
    end: usize,
    /// The here-documents that start after this line.
    awaited: Vec<Document>,
    levels: usize,
    /// The substitutions of the command that is being read.
    found: Vec<Substitution>,
    in_documents: Vec<Substitution>,
    arguments: Vec<Span>,
    names: Vec<Span>,
    braces: BTreeMap<usize, Quoting>,
    /// This is in a sum, a subscript or the like, where quotes have other rules.
    is_in_bracket: bool,
}

struct Document {
    last_line: String,
    is_indented: bool,
    is_expanded: bool,
}

/// Commands.
impl<'a> Parser<'a> {
    pub fn script(text: &'a str) -> Script {
        let (mut parser, mut script) =
            (Self { text, end: text.len(), ..Self::default() }, Script::default());
        while let Ok(statement) = parser.next_statement() {
            script.in_documents.append(&mut parser.in_documents);
            script.arguments.append(&mut parser.arguments);
            script.names.append(&mut parser.names);
            script.braces.append(&mut parser.braces);
            let Some(statement) = statement else {
                script.is_whole = parser.rest().is_empty();
                break;
            };
            script.body.push(statement);
        }
        script
    }

    fn list(&mut self) -> Result<List> {
        self.nested(|parser| std::iter::from_fn(|| parser.next_statement().transpose()).collect())
    }

    fn nested<T>(&mut self, read: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.require(self.levels < MOST_LEVELS)?;
        self.levels += 1;
        read(self).inspect(|_| self.levels -= 1)
    }

    fn next_statement(&mut self) -> Result<Option<Statement>> {
        self.skip_lines()?;
        let has_ended = self.rest().is_empty()
            || [")", ";;", ";&"].iter().any(|end| self.rest().starts_with(end))
            || CLOSERS.contains(&self.next_word());
        (!has_ended).then(|| self.statement()).transpose()
    }

    fn statement(&mut self) -> Result<Statement> {
        let mut pipelines = vec![self.pipeline()?];
        loop {
            if self.take("||") {
                pipelines.iter_mut().for_each(|earlier| earlier.is_tested = true);
            } else if !self.take("&&") {
                break;
            }
            self.skip_lines()?;
            pipelines.push(self.pipeline()?);
        }
        let is_background = self.take("&");
        if !is_background && !self.rest().starts_with(";;") && !self.rest().starts_with(";&") {
            self.take(";");
        }
        Ok(Statement { pipelines, is_background })
    }

    fn pipeline(&mut self) -> Result<Pipeline> {
        let mut is_tested = false;
        loop {
            if self.take_word("!") {
                is_tested = true;
            } else if self.take_word("time") {
                self.take_word("-p");
            } else {
                break;
            }
        }
        let mut stages = Vec::new();
        loop {
            stages.push(self.command()?);
            if self.rest().starts_with("||") || !self.take("|") {
                return Ok(Pipeline { stages, is_tested });
            }
            self.take("&");
            self.skip_lines()?;
        }
    }

    fn command(&mut self) -> Result<Command> {
        let outer = mem::take(&mut self.found);
        let (start, mut redirected, mut words) = (self.at, None, Vec::<Span>::new());
        let compound = self.compound()?;
        let mut end = self.at;
        loop {
            self.skip_blanks();
            let at = self.at;
            if self.redirection()? {
                redirected.get_or_insert(at);
            } else if compound.is_some() || !self.is_at_word() {
                break;
            } else if !(words.is_empty() && self.assignment()?) {
                words.push(self.word()?);
            }
            end = self.at;
        }
        self.require(end > start)?;
        self.arguments.extend_from_slice(&words);
        self.names.extend(words.first().cloned());
        Ok(Command {
            span: start..end,
            before_redirections: redirected.unwrap_or(end),
            kind: compound.unwrap_or(Kind::Simple(words)),
            substitutions: mem::replace(&mut self.found, outer),
        })
    }

    /// Reads a compound command or a function, if one starts here.
    fn compound(&mut self) -> Result<Option<Kind>> {
        let (mut parts, first) = (Vec::new(), self.next_word());
        if self.arithmetic("((")? {
            return Ok(Some(Kind::Compound(parts)));
        } else if self.take("(") {
            parts.push((Place::Branch, self.list()?));
            self.expect(")")?;
        } else if self.take_word("{") {
            parts.push((Place::Branch, self.list()?));
            self.expect("}")?;
        } else if self.take_word("[[") {
            while self.next_word() != "]]" {
                self.require(!self.rest().is_empty())?;
                if self.is_at_word() {
                    _ = self.word()?
                } else {
                    self.skip_char()
                }
                self.skip_lines()?;
            }
            self.expect("]]")?;
        } else if self.take_word("if") {
            while parts.is_empty() || self.take_word("elif") {
                parts.push((Place::Condition, self.list()?));
                self.expect("then")?;
                parts.push((Place::Branch, self.list()?));
            }
            if self.take_word("else") {
                parts.push((Place::Branch, self.list()?));
            }
            self.expect("fi")?;
        } else if self.take_word("while") || self.take_word("until") {
            parts = vec![(Place::Condition, self.list()?), self.loop_body()?];
        } else if self.take_word("for") || self.take_word("select") {
            self.loop_head()?;
            parts.push(self.loop_body()?);
        } else if self.take_word("case") {
            parts = self.cases()?;
        } else if self.take_word("function") {
            return self.function().map(Some);
        } else if self.take_word("coproc") {
            if self.rest()[self.next_word().len()..].trim_start().starts_with(['{', '('])
                && self.next_word() != "{"
            {
                self.take_word(self.next_word());
            }
            return Ok(Some(Kind::Function(Box::new(self.nested(Self::command)?))));
        } else {
            let after = self.rest()[first.len()..].trim_start_matches([' ', '\t']);
            let is_function = after.starts_with('(') && !first.contains(['=', '$', '"', '\'', '`']);
            return is_function.then(|| self.function()).transpose();
        }
        Ok(Some(Kind::Compound(parts)))
    }

    fn loop_head(&mut self) -> Result<()> {
        if !self.arithmetic("((")? {
            self.word()?;
            self.skip_lines()?;
            if self.take_word("in") {
                while self.is_at_word() {
                    let word = self.word()?;
                    self.arguments.push(word);
                    self.skip_blanks();
                }
            }
        }
        self.skip_blanks();
        self.take(";");
        self.skip_lines()
    }

    fn loop_body(&mut self) -> Result<(Place, List)> {
        self.expect("do")?;
        let body = self.list()?;
        self.expect("done")?;
        Ok((Place::Loop, body))
    }

    fn cases(&mut self) -> Result<Vec<(Place, List)>> {
        self.word()?;
        self.skip_lines()?;
        self.expect("in")?;
        let mut parts = Vec::new();
        loop {
            self.skip_lines()?;
            if self.next_word() == "esac" {
                return self.expect("esac").map(|()| parts);
            }
            self.take("(");
            while !self.take(")") {
                self.take("|");
                self.skip_blanks();
                self.word()?;
                self.skip_blanks();
            }
            parts.push((Place::Branch, self.list()?));
            _ = self.take(";;&") || self.take(";&") || self.take(";;");
        }
    }

    fn function(&mut self) -> Result<Kind> {
        self.take_word(self.next_word());
        if self.take("(") {
            self.skip_blanks();
            self.expect(")")?;
        }
        self.skip_lines()?;
        Ok(Kind::Function(Box::new(self.nested(Self::command)?)))
    }

    /// Reads a redirection, if one starts here.
    fn redirection(&mut self) -> Result<bool> {
        let rest = self.rest();
        let named = || rest.strip_prefix('{')?.trim_start_matches(is_in_name).strip_prefix('}');
        let after = named().unwrap_or(rest.trim_start_matches(|c: char| c.is_ascii_digit()));
        let descriptor = &rest[..rest.len() - after.len()];
        let is_operator = |operator: &&&str| {
            after.starts_with(**operator) && (descriptor.is_empty() || !operator.starts_with('&'))
        };
        let operator = REDIRECTORS.iter().find(is_operator);
        let Some(&operator) = operator.filter(|_| !starts_process_substitution(after)) else {
            return Ok(false);
        };
        self.note_braces(self.at..self.at + descriptor.len(), Quoting::Bare);
        self.at += descriptor.len() + operator.len();
        self.skip_blanks();
        let word = self.word()?;
        self.arguments.extend(Some(word.clone()).filter(|_| !operator.starts_with("<<")));
        let target = &self.text[word];
        if ["<<", "<<-"].contains(&operator) {
            self.braces.split_off(&(self.at - target.len()));
            self.awaited.push(Document {
                last_line: unquoted(target),
                is_indented: operator == "<<-",
                is_expanded: unquoted(target) == target,
            });
        }
        Ok(true)
    }

    /// Reads an assignment, if one starts here.
    fn assignment(&mut self) -> Result<bool> {
        let after = self.rest().trim_start_matches(is_in_name);
        let name = self.rest().len() - after.len();
        if name == 0 || !["=", "+=", "["].iter().any(|next| after.starts_with(next)) {
            return Ok(false);
        }
        self.at += name;
        if self.take("[") {
            self.up_to(']', Some('['))?;
            self.require(self.rest().starts_with(['=', '+']))?;
        }
        self.word().map(|_| true)
    }
}

/// Words.
impl<'a> Parser<'a> {
    fn word(&mut self) -> Result<Span> {
        let start = self.at;
        loop {
            let so_far = &self.text[start..self.at];
            if starts_process_substitution(self.rest()) {
                self.at += 2;
                self.substitution(true)?;
                self.expect(")")?;
            } else if so_far.ends_with('=') && self.take("(") {
                self.skip_lines()?;
                while !self.take(")") {
                    let word = self.word()?;
                    self.arguments.push(word);
                    self.skip_lines()?;
                }
            } else if so_far.ends_with(['?', '*', '+', '@', '!']) && self.take("(") {
                self.up_to(')', Some('('))?;
            } else if self.rest().starts_with(|c| !is_separator(c)) {
                self.piece()?;
            } else {
                return self.require(self.at > start).map(|()| start..self.at);
            }
        }
    }

    /// Reads one character, or all of the quotation or expansion that it opens.
    fn piece(&mut self) -> Result<()> {
        let start = self.at;
        if self.take("'") {
            self.at += self.rest().find('\'').unwrap_or(self.rest().len());
            self.note_braces(start..self.at, Quoting::Single);
            self.expect("'")
        } else if self.take("$'") {
            while !self.rest().is_empty() && !self.rest().starts_with('\'') {
                self.character(Quoting::WithEscapes);
            }
            self.expect("'")
        } else if self.take("\"") {
            while !self.rest().is_empty() && !self.rest().starts_with('"') {
                self.quoted_piece(Quoting::Double)?;
            }
            self.expect("\"")
        } else {
            self.quoted_piece(Quoting::Bare)
        }
    }

    /// The same where quotes mean nothing.
    fn quoted_piece(&mut self, quoting: Quoting) -> Result<()> {
        let is_unknown = |start: &&str| self.rest().starts_with(start);
        self.require(!["${ ", "${|", "${\n", "${\t"].iter().any(is_unknown))?;
        if self.arithmetic("$((")? {
            Ok(())
        } else if self.take("$(") {
            self.substitution(false).and_then(|()| self.expect(")"))
        } else if self.take("$[") {
            self.up_to(']', Some('['))
        } else if self.take("${") {
            self.up_to('}', None)
        } else if self.take("`") {
            self.backquoted()
        } else {
            // Whatever were put after these would be escaped, or join the word.
            self.require(!["\\", "\\\n"].contains(&self.rest()))?;
            if !self.take("$$") {
                self.character(quoting);
            }
            Ok(())
        }
    }

    /// Reads one, with any backslash before it.
    fn character(&mut self, quoting: Quoting) {
        let start = self.at;
        let quoting = if self.take("\\") { Quoting::Inert } else { quoting };
        self.skip_char();
        self.note_braces(start..self.at, quoting);
    }

    fn note_braces(&mut self, span: Span, quoting: Quoting) {
        if !self.is_in_bracket {
            let places = self.text[span.clone()].match_indices('{');
            self.braces.extend(places.map(|(at, _)| (span.start + at, quoting)));
        }
    }

    /// Reads past `closer`, and past any pairs of it and `opener` before that.
    fn up_to(&mut self, closer: char, opener: Option<char>) -> Result<()> {
        let outer = mem::replace(&mut self.is_in_bracket, true);
        self.nested(|parser| parser.rest_of_bracket(closer, opener))?;
        self.is_in_bracket = outer;
        Ok(())
    }

    fn rest_of_bracket(&mut self, closer: char, opener: Option<char>) -> Result<()> {
        loop {
            let (start, next) = (self.at, self.rest().chars().next());
            self.require(next.is_some())?;
            self.require(closer != '}' || !starts_process_substitution(self.rest()))?;
            if next == Some(closer) {
                self.skip_char();
                return Ok(());
            }
            self.piece()?;
            if next == opener {
                self.up_to(closer, opener)?;
            }
            // Whether single quotes hide a substitution here depends on what is around them.
            let piece = &self.text[start..self.at];
            self.require(next != Some('\'') || !piece.contains("$(") && !piece.contains('`'))?;
        }
    }

    /// Reads a sum, if one starts here. The same brackets may be those of two subshells.
    fn arithmetic(&mut self, opener: &str) -> Result<bool> {
        let (start, found) = (self.at, self.found.len());
        if !self.take(opener) {
            return Ok(false);
        }
        self.up_to(')', Some('('))?;
        let is_sum = self.take(")");
        if !is_sum {
            // Each level that is read twice doubles the time.
            self.require(!self.text[start + opener.len()..self.at].contains("(("))?;
            self.at = start;
            self.found.truncate(found);
        }
        Ok(is_sum)
    }

    fn substitution(&mut self, is_of_process: bool) -> Result<()> {
        let outer = mem::take(&mut self.awaited);
        let is_in_bracket = mem::take(&mut self.is_in_bracket);
        let body = self.list()?;
        self.is_in_bracket = is_in_bracket;
        let unended = mem::replace(&mut self.awaited, outer);
        self.found.push(Substitution { is_of_process, body });
        self.require(unended.is_empty())
    }

    fn backquoted(&mut self) -> Result<()> {
        let start = self.at;
        while !self.rest().is_empty() && !self.rest().starts_with('`') {
            self.take("\\");
            self.skip_char();
        }
        // Backquotes change the meaning of these, so such a text is passed over.
        let odd = [r"\\", r"\$", r"\`", "\\\"", "\\\n", " #", "<<"];
        if !odd.iter().any(|it| self.text[start..self.at].contains(it)) {
            let end = mem::replace(&mut self.end, self.at);
            self.at = start;
            self.substitution(false)?;
            self.require(self.rest().is_empty())?;
            self.end = end;
        }
        self.expect("`")
    }

    fn document(
        &mut self,
        Document { last_line, is_indented, is_expanded }: Document,
    ) -> Result<()> {
        let mut bytes = 0;
        for line in self.rest().split_inclusive('\n') {
            let text = if is_indented { line.trim_start_matches('\t') } else { line };
            let is_continued = is_expanded && self.rest()[..bytes].ends_with("\\\n");
            if text.strip_suffix('\n').unwrap_or(text) != last_line || is_continued {
                bytes += line.len();
                continue;
            }
            let (text_end, first) = (self.at + bytes, self.found.len());
            let end = mem::replace(&mut self.end, text_end);
            while is_expanded && !self.rest().is_empty() {
                self.quoted_piece(Quoting::Double)?;
            }
            self.in_documents.extend(self.found.drain(first..));
            (self.at, self.end) = (text_end + line.len(), end);
            return Ok(());
        }
        Err(Doubt)
    }
}

/// Characters.
impl<'a> Parser<'a> {
    fn rest(&self) -> &'a str {
        &self.text[self.at..self.end]
    }

    /// The text up to the next separator, even one that is quoted.
    fn next_word(&self) -> &'a str {
        self.rest().split(is_separator).next().unwrap_or_default()
    }

    fn is_at_word(&self) -> bool {
        !self.next_word().is_empty() || starts_process_substitution(self.rest())
    }

    fn take(&mut self, text: &str) -> bool {
        let is_there = self.rest().starts_with(text);
        self.at += if is_there { text.len() } else { 0 };
        is_there
    }

    /// Also takes the blanks after it.
    fn take_word(&mut self, word: &str) -> bool {
        let is_there = self.next_word() == word && self.take(word);
        if is_there {
            self.skip_blanks();
        }
        is_there
    }

    fn expect(&mut self, text: &str) -> Result<()> {
        let is_there = self.take(text);
        self.require(is_there)
    }

    fn require(&self, is_understood: bool) -> Result<()> {
        is_understood.then_some(()).ok_or(Doubt)
    }

    fn skip_char(&mut self) {
        self.at += self.rest().chars().next().map_or(0, char::len_utf8);
    }

    /// Also skips a comment.
    fn skip_blanks(&mut self) {
        while self.take(" ") || self.take("\t") || self.take("\\\n") {}
        if self.rest().starts_with('#') {
            let start = self.at;
            self.at += self.rest().find('\n').unwrap_or(self.rest().len());
            self.note_braces(start..self.at, Quoting::Inert);
        }
    }

    /// Also reads the here-documents that follow a line.
    fn skip_lines(&mut self) -> Result<()> {
        self.skip_blanks();
        while self.take("\n") {
            mem::take(&mut self.awaited).into_iter().try_for_each(|it| self.document(it))?;
            self.skip_blanks();
        }
        Ok(())
    }
}

fn is_separator(c: char) -> bool {
    " \t\n;&|()<>".contains(c)
}

fn is_in_name(c: char) -> bool {
    c.is_ascii_alphanumeric() || c == '_'
}

fn starts_process_substitution(text: &str) -> bool {
    text.starts_with("<(") || text.starts_with(">(")
}
