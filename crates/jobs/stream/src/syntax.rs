//! Bash's grammar, as far as it takes to find the commands in a text. It gives up where it is in doubt.
//!
//! Only the structure is kept: which commands there are, how they are joined, and where each stands
//! in the text. It need not find mistakes, since bash will.

mod parser;

use std::{collections::BTreeMap, ops::Range};

use self::parser::Parser;

/// A stretch of the text.
pub type Span = Range<usize>;

/// Statements that run in turn.
pub type List = Vec<Statement>;

/// Pipelines that are joined by `&&` and `||`.
pub struct Statement {
    pub pipelines: Vec<Pipeline>,
    pub is_background: bool,
}

/// A lone command is a pipeline of one stage.
pub struct Pipeline {
    pub stages: Vec<Command>,
    /// It has a `!` before it, or a `||` somewhere after it.
    pub is_tested: bool,
}

pub struct Command {
    pub span: Span,
    /// Where a further redirection would come before its own.
    pub before_redirections: usize,
    pub kind: Kind,
    /// Those in its words and its redirections, in order.
    pub substitutions: Vec<Substitution>,
}

pub enum Kind {
    /// Its name and arguments, if it is more than assignments and redirections.
    Simple(Vec<Span>),
    Compound(Vec<(Place, List)>),
    /// A function's definition, or a coprocess.
    Function(Box<Command>),
}

/// Where a list stands in a compound command.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Place {
    Condition,
    Branch,
    /// The next round may replace its status.
    Loop,
}

pub struct Substitution {
    /// It is `<(...)` or `>(...)`.
    pub is_of_process: bool,
    pub body: List,
}

/// What bash makes of the text around a character.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Quoting {
    Bare,
    Single,
    /// `$'...'`.
    WithEscapes,
    /// Also a here-document in which variables are expanded.
    Double,
    /// It is in a comment, or after a backslash.
    Inert,
}

/// A whole text, up to the first statement that is not understood.
#[derive(Default)]
pub struct Script {
    pub body: List,
    /// Whether that is all of it.
    pub is_whole: bool,
    /// The substitutions in its here-documents.
    pub in_documents: Vec<Substitution>,
    /// The words that bash expands to the names of files, if they have wildcards.
    pub arguments: Vec<Span>,
    /// Those of them that name a command.
    pub names: Vec<Span>,
    /// The place of each `{` for which a variable could stand as text. So none is listed in a sum, in `${...}`, or in a
    /// here-document whose end is quoted.
    pub braces: BTreeMap<usize, Quoting>,
}

impl Script {
    pub fn parse(text: &str) -> Self {
        Parser::script(text)
    }
}

/// A word without its quotes.
pub fn unquoted(word: &str) -> String {
    word.replace(['\'', '"', '\\'], "")
}
