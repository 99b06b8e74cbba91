//! The part of bash's grammar that commands may use. Whatever it does not know is refused.
//!
//! Only the structure is kept: which commands there are, how they are joined, and where each stands
//! in the text. Bash has checked the text already, so this need not find every mistake.

use std::{mem, ops::Range};

use anyhow::{Result, bail, ensure};

/// A stretch of the text.
pub type Span = Range<usize>;

/// Statements that run in turn.
pub type List = Vec<Statement>;

/// Pipelines that are joined by `&&` and `||`.
pub struct Statement {
    pub span: Span,
    pub pipelines: Vec<Pipeline>,
    pub is_background: bool,
}

/// A lone command is a pipeline of one stage.
pub struct Pipeline {
    /// Without any `time` or `!` in front.
    pub span: Span,
    pub stages: Vec<Command>,
    /// It has a `!` before it, or a `||` somewhere after it.
    pub is_tested: bool,
}

pub struct Command {
    pub span: Span,
    pub kind: Kind,
    pub redirections: Vec<Redirection>,
    /// Those in its words and its redirections, in order.
    pub substitutions: Vec<Substitution>,
    /// Where the `&` stands, if `|&` follows.
    pub stderr_pipe: Option<usize>,
}

pub enum Kind {
    /// Its name and arguments, if it is more than assignments and redirections.
    Simple(Vec<Span>),
    Subshell(List),
    /// Any other compound command.
    Compound(Vec<(Role, List)>),
    Function(Box<Command>),
}

/// What becomes of the status of a list within a compound command.
#[derive(Clone, Copy)]
pub enum Role {
    Condition,
    /// It is the compound command's own.
    Branch,
    /// The next turn may replace it.
    Repeated,
    /// The next branch may.
    FallingThrough,
}

pub struct Redirection {
    pub span: Span,
    pub is_of_stdin: bool,
}

pub struct Substitution {
    pub form: Form,
    /// What is between its brackets.
    pub inside: Span,
    pub body: List,
    pub has_document: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Form {
    /// `$(...)`
    Output,
    Backquoted,
    /// `<(...)`
    Producer,
    /// `>(...)`
    Consumer,
}

/// A whole text.
pub struct Script {
    pub body: List,
    /// The substitutions in its here-documents.
    pub in_documents: Vec<Substitution>,
    /// The names of the functions that it defines.
    pub functions: Vec<String>,
    /// Every word of its simple commands and of its variables' values that has no expansion, unquoted.
    pub plain_words: Vec<String>,
    /// Where it names `BASH_SOURCE` in an expansion.
    pub own_names: Vec<Span>,
}

impl Script {
    pub fn parse(text: &str) -> Result<Self> {
        let mut parser = Parser { text, end: text.len(), ..Parser::default() };
        let body = parser.list()?;
        parser.require(parser.rest().is_empty())?;
        let Parser { in_documents, functions, plain_words, own_names, .. } = parser;
        Ok(Self { body, in_documents, functions, plain_words, own_names })
    }
}

/// A word without its quotes.
pub fn unquoted(word: &str) -> String {
    word.replace(['\'', '"', '\\'], "")
}

const CLOSERS: [&str; 8] = ["then", "elif", "else", "fi", "do", "done", "esac", "}"];
/// Each comes before any that it starts with.
const REDIRECTORS: [&str; 12] =
    ["&>>", "&>", "<<<", "<<-", "<<", "<&", "<>", "<", ">>", ">&", ">|", ">"];

#[derive(Default)]
struct Parser<'a> {
    text: &'a str,
    at: usize,
    /// Short of the text's end within backquotes and here-documents.
    end: usize,
    /// The here-documents that start after this line.
    awaited: Vec<Document>,
    /// How many have been awaited so far.
    documents: usize,
    /// The substitutions of the command that is being read.
    found: Vec<Substitution>,
    in_documents: Vec<Substitution>,
    functions: Vec<String>,
    plain_words: Vec<String>,
    own_names: Vec<Span>,
}

struct Document {
    last_line: String,
    is_indented: bool,
    is_expanded: bool,
}

/// Commands.
impl<'a> Parser<'a> {
    fn list(&mut self) -> Result<List> {
        let mut list = List::new();
        loop {
            self.skip_lines()?;
            if self.rest().is_empty()
                || [")", ";;", ";&"].iter().any(|end| self.rest().starts_with(end))
                || CLOSERS.contains(&self.next_word())
            {
                return Ok(list);
            }
            list.push(self.statement()?);
        }
    }

    fn statement(&mut self) -> Result<Statement> {
        let start = self.at;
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
        let span = start..pipelines[pipelines.len() - 1].span.end;
        let is_background = self.take("&");
        if !is_background && !self.rest().starts_with(";;") && !self.rest().starts_with(";&") {
            self.take(";");
        }
        Ok(Statement { span, pipelines, is_background })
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
            let mut stage = self.command()?;
            let goes_on = !self.rest().starts_with("||") && self.take("|");
            stage.stderr_pipe = (goes_on && self.take("&")).then(|| self.at - 1);
            stages.push(stage);
            if !goes_on {
                let span = stages[0].span.start..stages[stages.len() - 1].span.end;
                return Ok(Pipeline { span, stages, is_tested });
            }
            self.skip_lines()?;
        }
    }

    fn command(&mut self) -> Result<Command> {
        let outer = mem::take(&mut self.found);
        let (start, mut redirections, mut words) = (self.at, Vec::new(), Vec::<Span>::new());
        let compound = self.compound()?;
        let mut end = match &compound {
            Some(Kind::Function(body)) => body.span.end,
            _ => self.at,
        };
        loop {
            self.skip_blanks();
            if let Some(redirection) = self.redirection()? {
                redirections.push(redirection);
            } else if compound.is_some() || !self.is_at_word() {
                break;
            } else if !(words.is_empty() && self.assignment()?) {
                words.push(self.word()?);
            }
            end = self.at;
        }
        self.require(end > start)?;
        let texts = words.iter().map(|word| &self.text[word.clone()]);
        self.plain_words.extend(texts.filter(|word| !word.contains(['$', '`'])).map(unquoted));
        Ok(Command {
            span: start..end,
            kind: compound.unwrap_or(Kind::Simple(words)),
            redirections,
            substitutions: mem::replace(&mut self.found, outer),
            stderr_pipe: None,
        })
    }

    /// Reads a compound command or a function, if one starts here.
    fn compound(&mut self) -> Result<Option<Kind>> {
        let (mut parts, first) = (Vec::new(), self.next_word());
        if self.take("((") {
            self.arithmetic()?;
        } else if self.take("(") {
            let body = self.list()?;
            self.expect(")")?;
            return Ok(Some(Kind::Subshell(body)));
        } else if self.take_word("{") {
            parts.push((Role::Branch, self.list()?));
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
                parts.push((Role::Condition, self.list()?));
                self.expect("then")?;
                parts.push((Role::Branch, self.list()?));
            }
            if self.take_word("else") {
                parts.push((Role::Branch, self.list()?));
            }
            self.expect("fi")?;
        } else if self.take_word("while") || self.take_word("until") {
            parts = vec![(Role::Condition, self.list()?), self.loop_body()?];
        } else if self.take_word("for") {
            self.loop_head()?;
            parts.push(self.loop_body()?);
        } else if self.take_word("case") {
            parts = self.cases()?;
        } else if self.take_word("function") {
            return self.function().map(Some);
        } else {
            self.require(!["coproc", "select"].contains(&first))?;
            let after = self.rest()[first.len()..].trim_start_matches([' ', '\t']);
            let is_function = after.starts_with('(') && !first.contains(['=', '$', '"', '\'', '`']);
            return is_function.then(|| self.function()).transpose();
        }
        Ok(Some(Kind::Compound(parts)))
    }

    fn loop_head(&mut self) -> Result<()> {
        if self.take("((") {
            self.arithmetic()?;
        } else {
            self.word()?;
            self.skip_lines()?;
            if self.take_word("in") {
                while self.is_at_word() {
                    self.value()?;
                    self.skip_blanks();
                }
            }
        }
        self.skip_blanks();
        self.take(";");
        self.skip_lines()
    }

    fn loop_body(&mut self) -> Result<(Role, List)> {
        self.expect("do")?;
        let body = self.list()?;
        self.expect("done")?;
        Ok((Role::Repeated, body))
    }

    fn cases(&mut self) -> Result<Vec<(Role, List)>> {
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
            let body = self.list()?;
            let falls_through = self.take(";;&") || self.take(";&");
            self.take(";;");
            parts.push((if falls_through { Role::FallingThrough } else { Role::Branch }, body));
        }
    }

    fn function(&mut self) -> Result<Kind> {
        let name = self.next_word();
        self.functions.push(name.to_owned());
        self.take_word(name);
        if self.take("(") {
            self.skip_blanks();
            self.expect(")")?;
        }
        self.skip_lines()?;
        Ok(Kind::Function(Box::new(self.command()?)))
    }

    fn redirection(&mut self) -> Result<Option<Redirection>> {
        let (start, rest) = (self.at, self.rest());
        let named = || rest.strip_prefix('{')?.trim_start_matches(is_in_name).strip_prefix('}');
        let after = named().unwrap_or(rest.trim_start_matches(|c: char| c.is_ascii_digit()));
        let descriptor = &rest[..rest.len() - after.len()];
        let is_operator = |operator: &&&str| {
            after.starts_with(**operator) && (descriptor.is_empty() || !operator.starts_with('&'))
        };
        let operator = REDIRECTORS.iter().find(is_operator);
        let Some(&operator) = operator.filter(|_| !starts_process_substitution(after)) else {
            return Ok(None);
        };
        self.at += descriptor.len() + operator.len();
        self.skip_blanks();
        let target = &self.text[self.word()?];
        if ["<<", "<<-"].contains(&operator) {
            self.documents += 1;
            self.awaited.push(Document {
                last_line: unquoted(target),
                is_indented: operator == "<<-",
                is_expanded: unquoted(target) == target,
            });
        }
        let is_of_stdin = descriptor == "0" || descriptor.is_empty() && operator.starts_with('<');
        Ok(Some(Redirection { span: start..self.at, is_of_stdin }))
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
        self.value().map(|()| true)
    }

    /// Reads what a variable is given, which may then be run as a command.
    fn value(&mut self) -> Result<()> {
        let value = unquoted(&self.text[self.word()?]);
        let words = value.split(|c| is_separator(c) || c == '=');
        self.plain_words.extend(words.filter(|it| !it.contains(['$', '`'])).map(str::to_owned));
        Ok(())
    }
}

/// Words.
impl<'a> Parser<'a> {
    fn word(&mut self) -> Result<Span> {
        let start = self.at;
        loop {
            let so_far = &self.text[start..self.at];
            if starts_process_substitution(self.rest()) {
                let form =
                    if self.rest().starts_with('<') { Form::Producer } else { Form::Consumer };
                self.at += 2;
                self.substitution(form)?;
            } else if so_far.ends_with('=') && self.take("(") {
                self.skip_lines()?;
                while !self.take(")") {
                    self.word()?;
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
        if self.take("'") {
            self.at += self.rest().find('\'').unwrap_or(self.rest().len());
            self.expect("'")
        } else if self.take("$'") {
            while !self.rest().is_empty() && !self.rest().starts_with('\'') {
                self.take("\\");
                self.skip_char();
            }
            self.expect("'")
        } else if self.take("\"") {
            while !self.rest().is_empty() && !self.rest().starts_with('"') {
                self.quoted_piece()?;
            }
            self.expect("\"")
        } else {
            self.quoted_piece()
        }
    }

    /// The same where quotes mean nothing.
    fn quoted_piece(&mut self) -> Result<()> {
        let is_unknown = |start: &&str| self.rest().starts_with(start);
        self.require(!["$[", "${ ", "${|", "${\n", "${\t"].iter().any(is_unknown))?;
        if let Some(name) = self.rest().strip_prefix('$').map(|it| it.trim_start_matches('{'))
            && name.split(|c| !is_in_name(c)).next() == Some("BASH_SOURCE")
        {
            let start = self.end - name.len();
            self.own_names.push(start..start + "BASH_SOURCE".len());
        }
        if self.take("$((") {
            self.arithmetic()
        } else if self.take("$(") {
            self.substitution(Form::Output)
        } else if self.take("${") {
            self.up_to('}', None)
        } else if self.take("`") {
            self.backquoted()
        } else {
            if !self.take("$$") {
                self.take("\\");
                self.skip_char();
            }
            Ok(())
        }
    }

    /// Reads past `closer`, and past any pairs of it and `opener` before that.
    fn up_to(&mut self, closer: char, opener: Option<char>) -> Result<()> {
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

    fn arithmetic(&mut self) -> Result<()> {
        self.up_to(')', Some('('))?;
        ensure!(self.take(")"), "`((` may or may not be arithmetic. For a subshell, write `( (`");
        Ok(())
    }

    fn substitution(&mut self, form: Form) -> Result<()> {
        let (start, outer) = (self.at, mem::take(&mut self.awaited));
        let documents = self.documents;
        let body = self.list()?;
        let has_document = self.documents > documents;
        let unended = mem::replace(&mut self.awaited, outer);
        self.require(unended.is_empty())?;
        self.found.push(Substitution { form, inside: start..self.at, body, has_document });
        if form == Form::Backquoted {
            self.require(self.rest().is_empty())
        } else {
            self.expect(")")
        }
    }

    fn backquoted(&mut self) -> Result<()> {
        let inside = self.rest().split('`').next().unwrap_or_default();
        let is_plain = !inside.ends_with('\\')
            && ![r"\\", r"\$", "\\\"", "\\\n", " #", "<<"].iter().any(|odd| inside.contains(odd));
        ensure!(is_plain, "backquotes change the meaning of what is in them. Write `$(...)`");
        let end = mem::replace(&mut self.end, self.at + inside.len());
        self.substitution(Form::Backquoted)?;
        self.end = end;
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
                self.quoted_piece()?;
            }
            self.in_documents.extend(self.found.drain(first..));
            (self.at, self.end) = (text_end + line.len(), end);
            return Ok(());
        }
        bail!("a here-document has no end. Close it with a line that is just `{last_line}`")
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
        ensure!(
            is_understood,
            "logstep cannot follow it at `{}`. Write that more plainly, or move it to a script",
            self.text[self.at..].chars().take(30).collect::<String>()
        );
        Ok(())
    }

    fn skip_char(&mut self) {
        self.at += self.rest().chars().next().map_or(0, char::len_utf8);
    }

    /// Also skips a comment.
    fn skip_blanks(&mut self) {
        while self.take(" ") || self.take("\t") || self.take("\\\n") {}
        if self.rest().starts_with('#') {
            self.at += self.rest().find('\n').unwrap_or(self.rest().len());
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
