//! Views that all simulated hosts share. Thousands of copies of a large one would fill the machine.

use std::{cell::RefCell, ops::Deref, sync::Arc};

use logstep_collective::{
    membership::Opening,
    view::{Host, View},
};
use serde::Serialize;

#[derive(Clone, Debug, Serialize)]
pub(crate) struct SharedView(Arc<View>);

thread_local!(static LAST_MADE: RefCell<Option<SharedView>> = const { RefCell::new(None) });

impl Opening for SharedView {
    fn with_hosts(&self, hosts: Vec<Host>) -> Self {
        let view = View { hosts, excluded: self.excluded.clone(), ..*self.0 };
        if view.hosts.is_empty() {
            return view.into();
        }
        LAST_MADE.with_borrow_mut(|last| {
            last.take_if(|it| *it.0 != view);
            last.get_or_insert_with(|| view.into()).clone()
        })
    }
}

impl From<View> for SharedView {
    fn from(view: View) -> Self {
        Self(Arc::new(view))
    }
}

impl AsRef<View> for SharedView {
    fn as_ref(&self) -> &View {
        &self.0
    }
}

impl Deref for SharedView {
    type Target = View;

    fn deref(&self) -> &View {
        &self.0
    }
}
