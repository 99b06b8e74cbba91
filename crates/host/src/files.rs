//! The shared files of the launch that this host is in, or wants to join.

use std::sync::Arc;

use anyhow::Result;
use logstep_collective::view::{HostId, View};
use logstep_inputs::shared::{Loaded, SharedFiles};
use logstep_io::time;
use logstep_net::Endpoint;
use logstep_protocol::message::record::EpochRecord;
use logstep_store::anchor::Anchor;
use logstep_timing::GRACE;
use tokio::sync::watch;

use super::{Workload, detached::detached};

pub(super) struct Files {
    workload: Arc<dyn Workload>,
    state: Anchor,
    me: HostId,
    endpoint: Endpoint,
    copy: Option<Copy>,
}

struct Copy {
    launch: u64,
    files: SharedFiles,
    views: watch::Sender<Arc<View>>,
    loaded: Option<Loaded>,
    has_failed: bool,
}

impl Files {
    pub fn new(workload: Arc<dyn Workload>, state: Anchor, me: HostId, endpoint: Endpoint) -> Self {
        Self { workload, state, me, endpoint, copy: None }
    }

    /// Loads an epoch's files, unless those of its launch are here or on their way.
    pub fn follow(&mut self, opening: &EpochRecord) -> Result<()> {
        let EpochRecord { view, launch, .. } = opening;
        let view = Arc::new(view.clone());
        if let Some(copy) = self.copy.as_ref().filter(|copy| copy.launch == launch.id) {
            copy.views.send_replace(view);
        } else if !launch.shared.is_empty() {
            self.forget();
            let (views, updates) = watch::channel(view);
            let patience = self.workload.options().suspect_after;
            let (state, endpoint) = (&self.state, self.endpoint.clone());
            let files = SharedFiles::load(state, launch, self.me, endpoint, updates, patience)?;
            self.copy =
                Some(Copy { launch: launch.id, files, views, loaded: None, has_failed: false });
        }
        Ok(())
    }

    /// Waits until loading ends. It is cancel safe.
    pub async fn arrival(&mut self) -> Result<()> {
        let Some(copy) = &mut self.copy else { return std::future::pending().await };
        copy.loaded = Some(copy.files.loaded().await.inspect_err(|_| copy.has_failed = true)?);
        Ok(())
    }

    /// How much of the files is here, until they are loaded.
    pub fn loaded_percent(&self) -> Option<u8> {
        let copy = self.copy.as_ref().filter(|copy| copy.loaded.is_none())?;
        Some(copy.files.percent())
    }

    pub fn has_failed(&self) -> bool {
        self.copy.as_ref().is_some_and(|copy| copy.has_failed)
    }

    /// Lets go of the files, so that the next [`Self::follow`] loads them again.
    pub fn forget(&mut self) {
        if let Some(old) = self.copy.take() {
            detached(|| drop(old));
        }
    }

    pub fn loaded(&mut self) -> Option<&mut Loaded> {
        self.copy.as_mut()?.loaded.as_mut()
    }

    /// Removes the files' names from the state folder, if storage answers in time.
    pub async fn close(&mut self) {
        let copy = self.copy.take();
        let _ = time::timeout(GRACE, detached(|| drop(copy))).await;
    }
}
