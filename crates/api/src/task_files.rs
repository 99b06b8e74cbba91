//! The two folders in which an attempt may write, and how the files in one of them reach the output.
//!
//! A reducer's files become [named outputs](Context::create_output). Those of any earlier call travel
//! as pairs, under keys that the job never sees, to a reducer that does the same. So they count if and only if
//! the attempt's other pairs do. See `journal/tasks-files.md`.

mod folders;
mod pairs;

use std::sync::Arc;

use anyhow::Result;

pub use self::{
    folders::{TaskFolders, remove_abandoned_folders},
    pairs::{chain_past_files, reduce_past_files},
};
use crate::{Context, Emit, TaskId};

/// The folder of the output in which tasks' files appear.
pub const FILES: &str = "files";

/// One attempt at a map task with its combiner, or at a call of `chain` or `reduce`. Its folders are deleted
/// when this is dropped. Jobs need this only for their own tests.
#[must_use]
pub struct Attempt<'a>(&'a Context);

/// What a [`Context`] knows of its attempt.
#[derive(Default)]
pub(crate) enum Stand {
    #[default]
    NoAttempt,
    WithoutFolders,
    With(Arc<TaskFolders>),
}

impl<'a> Attempt<'a> {
    /// From now on, the call has [folders](Context::out_dir).
    pub fn begin(cx: &'a Context) -> Self {
        *cx.stand().lock() = Stand::WithoutFolders;
        Self(cx)
    }

    /// Ends one that has succeeded, and sends its files on their way as pairs.
    pub fn emit_files(self, task: Option<TaskId>, out: &mut dyn Emit) -> Result<()> {
        self.folders().map_or(Ok(()), |folders| {
            folders.take_files(self.0, |file| pairs::emit(file, task, out))
        })
    }

    /// Ends one that has succeeded, and adds its files to the output. Its context must allow that.
    pub fn create_files(self) -> Result<()> {
        self.folders().map_or(Ok(()), |folders| folders.publish(FILES, self.0))
    }

    fn folders(&self) -> Option<Arc<TaskFolders>> {
        match &*self.0.stand().lock() {
            Stand::With(folders) => Some(folders.clone()),
            _ => None,
        }
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        let stand = std::mem::take(&mut *self.0.stand().lock());
        if let Stand::With(folders) = stand {
            folders.discard();
        }
    }
}
