//! The leader waits out an outage within its epoch, since a new one would cost every host its links.

use anyhow::{Error, Result};
use logstep_host::messages::ToHost;
use logstep_io::{fs, pulse, thread};
use logstep_state::errors::{lacks_room, may_be_an_outage};
use logstep_store::{log::LogError, storage::is_trouble};
use logstep_timing::{Outages, POLL};

use super::epoch_writer::EpochWriter;

impl EpochWriter {
    /// Repeats a `call` for as long as its errors may be those of an outage that will pass.
    pub fn outlast<T>(&self, mut call: impl FnMut() -> Result<T>) -> Result<T> {
        let mut outages = Outages::default();
        loop {
            match call() {
                Err(error) if self.wait_out(&error, &mut outages) => {}
                result => return result,
            }
        }
    }

    /// Adds an error to the `outages` of some work, and says whether that is to be tried again. If so, it has waited.
    pub fn wait_out(&self, error: &Error, outages: &mut Outages) -> bool {
        let node_state = &self.node_state;
        let is_leading = || node_state.files.epoch() <= self.opening.view.epoch;
        if !may_be_an_outage(error) || !is_leading() {
            return false;
        }
        let is_new = outages.handle_failure(node_state.mapper.started.elapsed());
        if !outages.may_pass() && self.is_log_down(error) {
            // That says nothing of this work. The host waits for the log far longer, and then opens an epoch.
            let epoch = self.opening.view.epoch;
            node_state.uplink.tell_host(ToHost::Renew { epoch, without: Vec::new() });
            *outages = Outages::default();
        } else if !outages.may_pass() {
            return false;
        }
        if is_new {
            let cause = node_state.uplink.describe(error);
            if lacks_room(error) {
                node_state.uplink.tell_host(ToHost::LacksRoom(cause.clone()));
            }
            node_state.uplink.tell_host(ToHost::CannotCommit { cause, may_pass: true });
        } else {
            thread::sleep(POLL.limit);
        }
        // A call that fails has not stalled.
        pulse::beat();
        is_leading()
    }

    fn is_log_down(&self, error: &Error) -> bool {
        let name = format!("log/{}-{:016x}.probe", self.opening.view.epoch, fastrand::u64(..));
        let path = self.node_state.spec.state.join(name);
        let write = || {
            let file = fs::File::create(&path)?;
            let written = file.write_all_at(b"\n", 0).and_then(|()| file.sync_all());
            fs::remove_file(&path).and(written)
        };
        error.downcast_ref().is_some_and(LogError::may_pass)
            || write().is_err_and(|it| is_trouble(&it))
    }
}
