//! Rewrites the few forms of pipeline whose stages the traps in `stages.bash` would not see.
//!
//! The traps run before a simple command, and at the exit of a shell that has run one. So each of
//! these forms gets one more simple command, which changes neither its output nor its status.

use tree_sitter::{Node, Parser};

/// Gives the script as it is if it has no such form, or cannot be parsed.
pub fn expose(script: &str) -> String {
    let mut parser = Parser::new();
    let tree = parser.set_language(&tree_sitter_bash::LANGUAGE.into()).ok();
    let tree = tree.and_then(|()| parser.parse(script, None));
    let mut nodes: Vec<_> = tree.iter().map(|tree| tree.root_node()).collect();
    nodes.retain(|root| !root.has_error());
    let mut insertions = Vec::new();
    while let Some(node) = nodes.pop() {
        insertions.extend(insertions_for(node, script));
        nodes.extend(node.children(&mut node.walk()));
    }
    // Where two nodes end together, the inner one's insertion must come first.
    insertions.reverse();
    insertions.sort_by_key(|&(offset, _)| offset);
    let mut script = script.to_owned();
    insertions.iter().rev().for_each(|&(offset, text)| script.insert_str(offset, text));
    script
}

fn insertions_for(node: Node, script: &str) -> Vec<(usize, &'static str)> {
    let name = node.child_by_field_name("name").and_then(|name| script.get(name.byte_range()));
    // A script that kills its background jobs must find its own processes in `$!`.
    let is_background =
        node.next_sibling().is_some_and(|next| next.kind() == "&") && !script.contains("kill ");
    match node.kind() {
        // The pipeline that ends an `eval` leaves only its last status behind.
        "command" if name == Some("eval") => vec![(node.end_byte(), r" $'\n_ls_nothing'")],
        // Nobody waits for a background pipeline's early stages, unless it has a shell of its own.
        _ if is_background && has(node, "pipeline") && !has(node, "heredoc_redirect") => {
            vec![(node.start_byte(), "{ _ls_nothing && :; "), (node.end_byte(), "; }")]
        }
        // The shell drops the status of `<(a)`, so make `a` the first stage of a pipeline.
        "process_substitution" if node.child(0).is_some_and(|open| open.kind() == "<(") => vec![
            (node.start_byte() + 2, " _ls_nothing && :; { _ls_nothing && :; "),
            (node.end_byte() - 1, "\n} | cat"),
        ],
        // In `( (a) | (b) )` the outer subshell runs no simple command.
        "subshell" | "command_substitution" | "process_substitution" if has(node, "pipeline") => {
            node.child(0).iter().map(|open| (open.end_byte(), " _ls_nothing && :; ")).collect()
        }
        _ => Vec::new(),
    }
}

fn has(node: Node, kind: &str) -> bool {
    node.kind() == kind || node.children(&mut node.walk()).any(|child| has(child, kind))
}
