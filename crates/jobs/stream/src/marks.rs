//! Puts the watcher's [`Mark`]s into a text, which say what becomes of each pipeline's status.
//!
//! A last stage that has none, as in the text that `source` takes from a pipe, must succeed. So whatever is
//! not understood here can only make the watcher stricter.

use logstep_watch::{Background, EVALUATED, Fate, Mark, Role};

use crate::{
    endings::Endings,
    syntax::{Command, Kind, List, Place, Script, Span, Statement, Substitution, unquoted},
};

/// These run no pipeline, so a mark would only slow their loops down. `exec` would keep it for good.
#[rustfmt::skip]
const PLAIN_BUILTINS: &[&str] = &[
    ":", "[", "break", "continue", "declare", "echo", "exec", "exit", "export", "false", "getopts", "let",
    "local", "printf", "read", "set", "shift", "test", "true", "unset",
];

/// The same text with marks, for one that another calls. It does just the same, also where nobody watches.
pub fn marked(text: &[u8]) -> Vec<u8> {
    with_marks(text, Fates::OF_CALLEE)
}

/// The same for a command's own text.
pub fn marked_command(text: &str) -> String {
    String::from_utf8_lossy(&with_marks(text.as_bytes(), Fates::OF_COMMAND)).into_owned()
}

fn with_marks(text: &[u8], fates: Fates) -> Vec<u8> {
    // No other character means anything to bash, and the text need not be UTF-8.
    let ascii =
        String::from_iter(text.iter().map(|&it| if it.is_ascii() { it.into() } else { '%' }));
    let mut marks = Vec::new();
    Marker::new(&ascii, 0, &mut marks).script(fates);
    marks.sort_by_key(|(at, _)| *at);
    let (mut all, mut done) = (Vec::new(), 0);
    for (at, mark) in marks {
        let added = match mark {
            Addition::Mark(mark) => mark.to_string(),
            Addition::Code(code) => code,
        };
        all.extend([&text[done..at], added.as_bytes()].concat());
        done = at;
    }
    [&all, &text[done..]].concat()
}

enum Addition {
    Mark(Mark),
    Code(String),
}

struct Marker<'a> {
    text: &'a str,
    /// That of the text, in the one that is being marked.
    offset: usize,
    marks: &'a mut Vec<(usize, Addition)>,
    endings: Endings<'a>,
}

/// What becomes of the statuses in a list, or in a command.
#[derive(Clone, Copy)]
struct Fates {
    last: Fate,
    /// As in a [`Mark`], for the last.
    is_returned: bool,
    others: Fate,
    /// Whether it may run within another marked command.
    has_caller: bool,
    /// How many of those it stands within, in its own function or file.
    last_stages: usize,
}

impl Fates {
    const DROPPED: Self = Self {
        last: Fate::Dropped,
        is_returned: false,
        others: Fate::Dropped,
        has_caller: true,
        last_stages: 0,
    };
    const OF_COMMAND: Self = Self { has_caller: false, ..Self::DROPPED };
    /// Those of a sourced file, or of a function.
    const OF_CALLEE: Self = Self { is_returned: true, ..Self::DROPPED };

    fn mark(self, role: Role) -> Mark {
        Mark { role, fate: self.last, is_returned: self.is_returned }
    }

    /// Those in a command that is not the last.
    fn of_other(self) -> Self {
        Self { last: self.others, is_returned: false, ..self }
    }

    /// The same under a test. That may ask a question deep down, as `[ "$(a | grep b)" ]` does.
    fn under(self, test: Fate) -> Self {
        Self { last: self.last.max(test), others: Fate::Asked, ..self }
    }
}

impl<'a> Marker<'a> {
    fn new(text: &'a str, offset: usize, marks: &'a mut Vec<(usize, Addition)>) -> Self {
        Self { text, offset, marks, endings: Endings::of(text) }
    }

    fn script(&mut self, fates: Fates) {
        let Script { body, is_whole, in_documents, .. } = Script::parse(self.text);
        self.list(&body, if is_whole { fates } else { fates.of_other() });
        in_documents.iter().for_each(|it| self.list(&it.body, Fates::DROPPED));
    }

    fn list(&mut self, list: &List, fates: Fates) {
        for (place, statement) in list.iter().enumerate() {
            let is_last = place + 1 == list.len() && !statement.is_background;
            let fates = match list.get(place + 1) {
                _ if is_last => fates,
                Some(next) if self.takes_last_status(next) => {
                    Fates { is_returned: true, ..fates.of_other() }
                }
                _ => fates.of_other(),
            };
            for (place, pipeline) in statement.pipelines.iter().enumerate() {
                let fates = match pipeline.is_tested {
                    true => fates.under(Fate::Tested),
                    false if place + 1 < statement.pipelines.len() => fates.under(Fate::Asked),
                    false => fates,
                };
                let Some((last, early)) = pipeline.stages.split_last() else { continue };
                if statement.is_background
                    && !pipeline.is_tested
                    && !matches!(last.kind, Kind::Function(_))
                {
                    let mark = Background {
                        is_one_of_several: statement.pipelines.len() > 1,
                        may_say_no: self.endings.may_say_no(statement),
                    };
                    self.add_code(last.before_redirections, mark.to_string());
                }
                for stage in early {
                    self.add(stage, Role::EarlyStage, Fates::DROPPED);
                    self.command(stage, fates.of_other());
                }
                if early.is_empty() {
                    self.command(last, fates);
                } else {
                    self.last_stage(last, fates);
                }
            }
        }
    }

    fn last_stage(&mut self, stage: &Command, fates: Fates) {
        self.add(stage, Role::LastStage, fates);
        self.command(stage, Fates { last_stages: fates.last_stages + 1, ..fates });
        if self.text[stage.span.end..]
            .trim_start_matches([' ', '\t'])
            .starts_with(|it: char| it == '}' || it.is_alphabetic())
        {
            // A word such as `fi` may follow `done`, but not a redirection.
            self.add_code(stage.span.end, ";".into());
        }
    }

    fn prints_functions(&self) -> bool {
        let rests =
            ["declare -f", "typeset -f"].into_iter().flat_map(|it| self.text.split(it).skip(1));
        let mut commands = rests.filter_map(|rest| rest.split([';', ')', '\n']).next());
        commands.any(|it| !it.contains("/dev/null"))
    }

    /// As `return $?` and `status=$?` do.
    fn takes_last_status(&self, statement: &Statement) -> bool {
        let Command { span, kind, .. } = &statement.pipelines[0].stages[0];
        let text = &self.text[span.clone()];
        matches!(kind, Kind::Simple(_))
            && (text == "return" || ["return $?", "=$?"].iter().any(|it| text.ends_with(it)))
    }

    fn command(&mut self, command: &Command, fates: Fates) {
        match &command.kind {
            Kind::Simple(words) => self.simple_command(command, words, fates),
            // It may be handed to another shell, which would take a mark for an argument.
            Kind::Function(_) if self.prints_functions() => {}
            Kind::Function(body) => {
                self.endings.add_function(command, body);
                self.command(body, Fates::OF_CALLEE);
            }
            Kind::Compound(parts) => parts.iter().for_each(|(place, list)| match place {
                Place::Condition => self.list(list, fates.under(Fate::Tested)),
                Place::Branch => self.list(list, fates),
                Place::Loop => self.list(list, fates.of_other()),
            }),
        }
        let only_assigns = matches!(&command.kind, Kind::Simple(words) if words.is_empty());
        for (place, Substitution { is_of_process, body }) in
            command.substitutions.iter().enumerate()
        {
            let gives_status =
                only_assigns && !is_of_process && place + 1 == command.substitutions.len();
            self.list(body, if gives_status { fates } else { fates.of_other() });
        }
    }

    fn simple_command(&mut self, command: &Command, words: &[Span], fates: Fates) {
        let text = self.text;
        let mut words = words.iter().map(|word| (word.start, &text[word.clone()]));
        let Some((start, name)) = words.find(|(_, it)| !["command", "builtin", "-p"].contains(it))
        else {
            return;
        };
        let arguments = Vec::from_iter(words);
        let is_marked = match (name, &arguments[..]) {
            ("eval", &[(at, code)]) | ("trap", &[(at, code), _, ..]) => self.quoted_code(at, code),
            _ => false,
        };
        match &*unquoted(name) {
            "source" | "." => self.add(command, Role::Source, fates),
            "eval" => {
                if !is_marked {
                    self.unknown_code(&arguments);
                }
                self.add(command, Role::Eval, fates);
            }
            "return" => (0..fates.last_stages).for_each(|_| self.add(command, Role::Return, fates)),
            // Nothing looks at its status, so the watcher is not told of that.
            "wait"
                if start == command.span.start
                    && !arguments.is_empty()
                    && fates.last == Fate::Dropped
                    && !fates.is_returned
                    && !text.contains("$?")
                    && !text.contains("${?") =>
            {
                self.add_code(start, "builtin ".into())
            }
            name if PLAIN_BUILTINS.contains(&name) => {}
            // A mark would say nothing new, and keep bash from running a last command in its own place.
            _ if (fates.is_returned || !fates.has_caller) && fates.last == Fate::Dropped => {}
            _ => self.add(command, Role::Call, fates),
        }
    }

    /// Marks a `word` if it is code in quotes, and says so. An expansion could move a mark anywhere, so a word that
    /// has one gets none.
    fn quoted_code(&mut self, at: usize, word: &str) -> bool {
        let Some(quote @ ('\'' | '"')) = word.chars().next() else { return false };
        let ["", text, ""] = Vec::from_iter(word.split(quote))[..] else { return false };
        let is_known = quote == '\'' || !text.contains(['$', '`', '\\']);
        if is_known {
            Marker::new(text, self.offset + at + 1, self.marks).script(Fates::OF_CALLEE);
        }
        is_known
    }

    /// Makes a here-document of the `arguments` of an `eval`, which a second one reads as [`EVALUATED`].
    fn unknown_code(&mut self, arguments: &[(usize, &str)]) {
        let Some((&(start, first), &(at, last))) = arguments.first().zip(arguments.last()) else {
            return;
        };
        let may_have_pipes = self.text[start..at + last.len()]
            .replace(r"\\", "")
            .replace(r"\$", "")
            .contains(['$', '`', '|']);
        // Its quotes would end any that are around it.
        if self.offset == 0 && first != "--" && may_have_pipes {
            // The last redirection makes it fail where `/dev/fd` is missing.
            let reading =
                format!(r#"'{{ eval "$(<{EVALUATED})"; }} 47<<"LOGSTEP_EVAL" 47</dev/fd/47'"#);
            self.add_code(start, format!(r#"{reading}$'\n#'"$?"$'\n' "#));
            self.add_code(at + last.len(), r" $'\nLOGSTEP_EVAL' ".into());
        }
    }

    fn add(&mut self, command: &Command, role: Role, fates: Fates) {
        // A stage's own redirections may fail, and those of `source` open other files.
        let at = if role == Role::Source { command.span.end } else { command.before_redirections };
        self.marks.push((self.offset + at, Addition::Mark(fates.mark(role))));
    }

    fn add_code(&mut self, at: usize, code: String) {
        self.marks.push((self.offset + at, Addition::Code(code)));
    }
}
