//! The shared files of the launch that this host is in, or wants to join.

use std::sync::Arc;

use anyhow::Result;
use logstep_collective::view::{HostId, View};
use logstep_net::Switchboard;
use tokio::sync::watch;

use super::{
    Work,
    clerk::{LAST_WAIT, detached},
};
use crate::{
    protocol::{local::Loaded, record::Opening},
    shared::SharedFiles,
};

pub(super) struct Files {
    work: Arc<dyn Work>,
    me: HostId,
    switchboard: Switchboard,
    copy: Option<Copy>,
}

struct Copy {
    launch: u64,
    files: SharedFiles,
    views: watch::Sender<Arc<View>>,
    loaded: Option<Loaded>,
}

impl Files {
    pub fn new(work: Arc<dyn Work>, me: HostId, switchboard: Switchboard) -> Self {
        Self { work, me, switchboard, copy: None }
    }

    /// Loads an epoch's files, unless those of its launch are here or on their way.
    pub fn follow(&mut self, opening: &Opening) -> Result<()> {
        let Opening { view, launch, .. } = opening;
        let view = Arc::new(view.clone());
        if let Some(copy) = self.copy.as_ref().filter(|copy| copy.launch == launch.id) {
            copy.views.send_replace(view);
        } else if !launch.shared.is_empty() {
            let old = self.copy.take();
            if old.is_some() {
                detached(|| drop(old));
            }
            let (views, updates) = watch::channel(view);
            let patience = self.work.options().suspect_after;
            let (state, switchboard) = (self.work.state(), self.switchboard.clone());
            let files = SharedFiles::load(state, launch, self.me, switchboard, updates, patience)?;
            self.copy = Some(Copy { launch: launch.id, files, views, loaded: None });
        }
        Ok(())
    }

    /// Returns when loading ends. Cancelling loses nothing.
    pub async fn arrival(&mut self) -> Result<()> {
        let Some(copy) = &mut self.copy else { return std::future::pending().await };
        copy.loaded = Some(copy.files.loaded().await?);
        Ok(())
    }

    pub fn loaded(&mut self) -> Option<&mut Loaded> {
        self.copy.as_mut()?.loaded.as_mut()
    }

    /// Removes the files' names from the state folder, if storage answers in time.
    pub async fn close(&mut self) {
        let copy = self.copy.take();
        let _ = tokio::time::timeout(LAST_WAIT, detached(|| drop(copy))).await;
    }
}
