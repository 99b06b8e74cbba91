//! What the leader has had of an answer that a node keeps through revisions of the view.

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    /// The view has been revised, and the leader has yet to ask again.
    InDoubt,
    Awaited,
    Answered,
}
