//! Gives a *watcher* to each part of a command whose status the shell would drop.
//!
//! Those are a pipeline's early stages, background jobs and process substitutions. Such a part `a`
//! becomes `( _ls_watch ...; ( a ); exit )`, a shell that waits for `a` and judges its status, as
//! `stages.bash` says. Nothing else changes, not even a line number.

use std::{
    iter::{from_fn, successors},
    ops::Range,
    process::{Command, Stdio},
};

use serde::{Deserialize, Serialize};
use tree_sitter::{Node, Parser, Tree};

/// The least status that is a failure, for a stage and for a command that is in no pipeline.
const ANY_ERROR: u8 = 1;
const ANY_SIGNAL: u8 = 129;

/// A user's command.
#[derive(Serialize, Deserialize)]
pub struct Watched {
    pub given: String,
    /// What bash is to run.
    pub rewritten: String,
    gap: Option<Gap>,
}

/// Why some part has no watcher.
#[derive(Serialize, Deserialize)]
enum Gap {
    Unparsed,
    /// A script that kills its background jobs must find their own processes in `$!`.
    KilledJobs,
}

impl Watched {
    pub fn new(given: &str) -> Self {
        let (rewritten, gap) = match Rewriter::rewrite(given) {
            // The grammar is not bash's own, so bash has the last word.
            Some((text, gap)) if text == given || is_valid(&text) => (text, gap),
            _ => (given.to_owned(), given.contains(['|', '&', '(']).then_some(Gap::Unparsed)),
        };
        Self { given: given.to_owned(), rewritten, gap }
    }

    /// Says which failures would go unseen, if any would.
    pub fn warning(&self, option: &str) -> Option<String> {
        Some(match self.gap.as_ref()? {
            Gap::Unparsed => format!(
                "logstep cannot parse {option}, so it would not have seen a background job, a \
                 `<(...)` or a `>(...)` fail. Simplify the command, or move it to a script that \
                 checks its own stages"
            ),
            Gap::KilledJobs => format!(
                "{option} uses `kill`, so logstep would not have seen the last stage of a \
                 background job fail. Check those that matter with `wait $!`"
            ),
        })
    }
}

struct Rewriter<'a> {
    script: &'a str,
    /// In the order in which those at one offset are to appear.
    openings: Vec<(usize, String)>,
    closings: Vec<(usize, &'static str)>,
    gap: Option<Gap>,
}

impl<'a> Rewriter<'a> {
    fn rewrite(script: &'a str) -> Option<(String, Option<Gap>)> {
        let tree = parse(&without_here_documents(script)?)?;
        if tree.root_node().has_error() {
            return None;
        }
        let mut this = Self { script, openings: Vec::new(), closings: Vec::new(), gap: None };
        descendants(tree.root_node()).try_for_each(|node| this.visit(node))?;
        // Where two parts end together, the inner one, which was visited later, must close first.
        let closings = this.closings.iter().rev().copied();
        let openings = this.openings.iter().map(|(offset, text)| (*offset, text.as_str()));
        let mut insertions: Vec<_> = closings.chain(openings).collect();
        insertions.sort_by_key(|&(offset, _)| offset);
        let mut script = script.to_owned();
        insertions.iter().rev().for_each(|&(offset, text)| script.insert_str(offset, text));
        Some((script, this.gap))
    }

    /// Goes by the operators, because the grammar groups redirections otherwise than bash does.
    fn visit(&mut self, node: Node) -> Option<()> {
        let parent = node.parent().map_or("", |parent| parent.kind());
        match node.kind() {
            "|" | "|&" if parent == "pipeline" => self.visit_pipe(node)?,
            "&" if parent != "binary_expression" => self.visit_background(node)?,
            // One was missed, so its text may have been taken for commands.
            "<<" | "<<-" if parent != "binary_expression" => return None,
            "process_substitution" => {
                // The newline ends any comment or here-document.
                self.openings.push((node.start_byte() + 2, opening(&ANY_ERROR.to_string())));
                self.closings.push((node.end_byte() - 1, "\n); exit )"));
            }
            // The pipeline that ends an `eval` leaves only its last status behind.
            "command"
                if node.child_by_field_name("name").is_some_and(|it| self.text(it) == "eval") =>
            {
                self.closings.push((node.end_byte(), r" $'\n_ls_nothing'"));
            }
            _ => {}
        }
        Some(())
    }

    fn visit_pipe(&mut self, pipe: Node) -> Option<()> {
        let is_same_pipeline = |it: &Node| matches!(it.kind(), "pipeline" | "redirected_statement");
        let whole = successors(pipe.parent(), Node::parent).take_while(is_same_pipeline).last()?;
        let stage = *last_pipeline(pipe.prev_sibling()?).last()?;
        // These ask about the shell that started the pipeline, and would get the watcher's answer.
        let text = self.text(stage);
        if text.split(' ').next() == Some("jobs") || text.contains("PIPESTATUS") {
            return Some(());
        }
        let stages = last_pipeline(whole);
        let number = 1 + stages.iter().position(|it| *it == stage)?;
        let arguments = format!("{ANY_ERROR} {number} {}", stages.len());
        self.watch(stage.start_byte(), pipe.start_byte(), &arguments);
        if pipe.kind() == "|&" {
            // It must still come straight after the stage's own redirections.
            self.closings.push((pipe.start_byte(), " 2>&1"));
        }
        Some(())
    }

    fn visit_background(&mut self, ampersand: Node) -> Option<()> {
        let pipeline = last_pipeline(ampersand.prev_sibling()?);
        let (last, stages) = (pipeline.last()?, pipeline.len());
        let is_redirected = self.script[last.end_byte()..ampersand.start_byte()].contains('>');
        if self.mentions(&["kill", "pkill", "killall"]) {
            self.gap = Some(Gap::KilledJobs);
        } else if stages > 1 {
            let arguments = format!("{ANY_ERROR} {stages} {stages}");
            self.watch(last.start_byte(), ampersand.start_byte(), &arguments);
        } else if !is_redirected || self.mentions(&["wait"]) {
            // Otherwise it is a daemon, and a watcher would hold the command's output open for ever.
            self.watch(last.start_byte(), ampersand.start_byte(), &ANY_SIGNAL.to_string());
        }
        Some(())
    }

    fn watch(&mut self, start: usize, end: usize, arguments: &str) {
        self.openings.push((start, opening(arguments)));
        self.closings.push((end, " ); exit ) "));
    }

    fn text(&self, node: Node) -> &'a str {
        &self.script[node.byte_range()]
    }

    fn mentions(&self, words: &[&str]) -> bool {
        self.script.split(|c: char| !c.is_alphanumeric()).any(|word| words.contains(&word))
    }
}

/// `&& :` keeps the status that `_ls_watch` passes on from ending a script that has `set -e`.
fn opening(arguments: &str) -> String {
    format!(" ( _ls_watch {arguments} && :; ( ")
}

/// The commands of the pipeline that ends a statement, without their redirections.
fn last_pipeline(statement: Node) -> Vec<Node> {
    let mut cursor = statement.walk();
    let parts = statement.named_children(&mut cursor).filter(|it| it.kind() != "comment");
    match (statement.kind(), statement.child_by_field_name("body")) {
        ("pipeline", _) => parts.flat_map(last_pipeline).collect(),
        ("list" | "negated_command", _) => parts.last().map(last_pipeline).unwrap_or_default(),
        ("redirected_statement", Some(body)) => last_pipeline(body),
        _ => vec![statement],
    }
}

/// Turns each `<<END` into `< END`, and blanks its text, so that all else keeps its offset. The
/// grammar finds here-documents, but makes nonsense of the rest of their first line.
fn without_here_documents(script: &str) -> Option<String> {
    let (tree, mut blanked) = (parse(script)?, script.to_owned());
    let mut blank =
        |bytes: Range<usize>| blanked.replace_range(bytes.clone(), &" ".repeat(bytes.len()));
    for document in descendants(tree.root_node()).filter(|it| it.kind() == "heredoc_redirect") {
        let part = |kinds: &[&str]| {
            document.children(&mut document.walk()).find(|it| kinds.contains(&it.kind()))
        };
        let (operator, text) = (part(&["<<", "<<-"])?, part(&["heredoc_body"])?);
        let first_line = &script[operator.end_byte()..text.start_byte()];
        if document.has_error() && first_line.trim_end().contains('\n') {
            return None;
        }
        blank(operator.start_byte() + 1..operator.end_byte());
        blank(text.start_byte()..part(&["heredoc_end"])?.end_byte());
    }
    Some(blanked)
}

fn parse(script: &str) -> Option<Tree> {
    let mut parser = Parser::new();
    parser.set_language(&tree_sitter_bash::LANGUAGE.into()).ok()?;
    parser.parse(script, None)
}

/// Each node comes before those within it.
fn descendants(root: Node) -> impl Iterator<Item = Node> {
    let mut nodes = vec![root];
    from_fn(move || nodes.pop().inspect(|node| nodes.extend(node.children(&mut node.walk()))))
}

fn is_valid(script: &str) -> bool {
    let mut bash = Command::new("bash");
    bash.args(["-O", "extglob", "-n", "-c", script]).stdin(Stdio::null()).stderr(Stdio::null());
    bash.status().is_ok_and(|status| status.success())
}
