//! What a shell's text can tell the watcher about one command in it.
//!
//! Only the text says whether `if` or `||` deals with a pipeline's status. A mark is a pair of redirections
//! that close descriptors which no process has. So it changes nothing for the command, and the watcher sees
//! it in the very process that runs the command. Where that is the shell itself, as for a function, bash
//! afterwards undoes the two in the opposite order.

use std::fmt;

/// Linux gives out no descriptor so high. This one follows each of the others.
pub(crate) const SECOND_DESCRIPTOR: i32 = 2_147_483_600;

/// Puts marks into a text.
pub type Marker = fn(&[u8]) -> Vec<u8>;

/// Displays as the redirections.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    /// What the command is.
    pub role: Role,
    /// What its own text does with its status.
    pub fate: Fate,
    /// Whether a failure also becomes that of its function or file, for the caller to deal with.
    pub is_returned: bool,
}

/// What a marked command is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// A stage of a pipeline that another follows.
    EarlyStage,
    /// The stage whose status is its pipeline's.
    LastStage,
    /// A lone command that may be a function.
    Call,
    /// `eval`, whose text may have no marks.
    Eval,
    /// `source`: the next file that the shell opens is text for it to run.
    Source,
    /// A `return` within a last stage. Under `lastpipe` that leaves the function, and the stage gets no status.
    Return,
}

/// What becomes of a command's status.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fate {
    /// Nothing.
    Dropped,
    /// It may be the answer to a question, as in `a | grep -q x && b`. Nothing deals with an error.
    Asked,
    /// `if`, `while`, `!` or `||` deals with it.
    Tested,
}

impl Mark {
    fn all() -> impl Iterator<Item = (i32, Self)> {
        let fates = [Fate::Dropped, Fate::Asked, Fate::Tested];
        let roles =
            [Role::EarlyStage, Role::LastStage, Role::Call, Role::Eval, Role::Source, Role::Return];
        let pairs = roles.into_iter().flat_map(move |role| fates.map(|fate| (role, fate)));
        let marks = pairs.flat_map(|(role, fate)| {
            [false, true].map(|is_returned| Self { role, fate, is_returned })
        });
        (SECOND_DESCRIPTOR + 1..).zip(marks)
    }

    pub(crate) fn of(descriptor: i32) -> Option<Self> {
        Self::all().find(|it| it.0 == descriptor).map(|it| it.1)
    }
}

impl fmt::Display for Mark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (descriptor, _) = Self::all().find(|it| it.1 == *self).ok_or(fmt::Error)?;
        write!(f, " {descriptor}>&- {SECOND_DESCRIPTOR}>&- ")
    }
}

/// Marks a command whose failure is that of a job in the background. It displays as one such redirection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Background {
    /// Whether `&&` or `||` joins others to it.
    pub is_one_of_several: bool,
    /// Whether the job may end in a test that only chooses what to do, as in `[ -e a ] && b`.
    pub may_say_no: bool,
}

impl Background {
    fn descriptor(self) -> i32 {
        SECOND_DESCRIPTOR + 40 + i32::from(self.is_one_of_several) + 2 * i32::from(self.may_say_no)
    }

    pub(crate) fn of(descriptor: i32) -> Option<Self> {
        let all = [false, true].map(|is_one_of_several| {
            [false, true].map(|may_say_no| Self { is_one_of_several, may_say_no })
        });
        all.into_iter().flatten().find(|it| it.descriptor() == descriptor)
    }
}

impl fmt::Display for Background {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, " {}>&- ", self.descriptor())
    }
}

/// That of a marked command. Only one that has no process of its own is seen to end.
pub(crate) enum Border {
    Start(Role),
    End(Role),
}

/// The marked commands that one process of a shell is within.
#[derive(Clone, Default)]
pub(crate) struct Nesting {
    commands: Vec<(Role, Fate)>,
    /// The descriptor that it has closed last, unless that has completed a pair.
    half: Option<i32>,
    /// Whether the next file that it opens is one to source.
    pub is_sourcing: bool,
}

impl Nesting {
    /// For a process that closes one of the marks' descriptors. Says which command now begins or ends, if any.
    pub fn handle_close(&mut self, descriptor: i32) -> Option<Border> {
        let Some(first) = self.half.take() else {
            self.half = Some(descriptor);
            return None;
        };
        let begun = Mark::of(first);
        self.is_sourcing = begun.is_some_and(|it| it.role == Role::Source);
        let Some(Mark { role, fate, is_returned }) = begun else {
            return self.commands.pop().map(|(role, _)| Border::End(role));
        };
        // Whatever a test calls may ask a question.
        let callers = self.fate().min(if is_returned { Fate::Tested } else { Fate::Asked });
        self.commands.push((role, fate.max(callers)));
        Some(Border::Start(role))
    }

    /// For the shell that runs the command itself.
    pub fn begin_command(&mut self) {
        self.commands = vec![(Role::Call, Fate::Dropped)];
    }

    /// That of the innermost. A script that calls an exported function must check its status itself.
    pub fn fate(&self) -> Fate {
        self.commands.last().map_or(Fate::Tested, |it| it.1)
    }

    /// Whether the innermost is known to be allowed a "no".
    pub fn may_say_no(&self) -> bool {
        self.commands.last().is_some_and(|it| it.1 != Fate::Dropped && it.0 != Role::EarlyStage)
    }

    /// That of a pipeline without marks. An `if` may test it, or may not.
    pub fn fate_of_unmarked(&self) -> Fate {
        match self.commands.last() {
            Some((Role::Call, Fate::Tested)) => Fate::Tested,
            _ => Fate::Asked,
        }
    }
}
