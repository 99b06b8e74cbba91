//! Reading files of the output back while the last waves run. The assembly goes on from their bookmarks, and
//! it alone judges a file, so an error here costs only time.

use std::{pin::Pin, sync::Arc};

use logstep_api::{Context, parallel};
use logstep_io::{thread, time::Instant};
use logstep_output::{
    Dates,
    read_back::{Bookmarks, Reading},
};
use logstep_protocol::{message::orders::EarlyReading, saved::files::Content};
use logstep_store::{run::Error, storage::is_local};
use logstep_timing::POLL;

use super::{blocking::blocking, runtime::JobRuntime};

/// Those that a node has started. They are cancelled when this is dropped.
#[derive(Default)]
pub struct EarlyReadings(Vec<(Context, Ended)>);

type Ended = Pin<Box<dyn Future<Output = ()> + Send + Sync>>;

impl EarlyReadings {
    pub fn start(&mut self, files: Vec<EarlyReading>, launch: u64, runtime: Arc<JobRuntime>) {
        let cx = runtime.context();
        let own = cx.clone();
        self.0.push((cx, Box::pin(blocking(move || read(files, launch, &runtime, &own)))));
    }

    /// Returns once each has left its last bookmark.
    pub async fn stop(mut self) {
        self.0.iter().for_each(|(cx, _)| cx.cancel());
        for (_, ended) in &mut self.0 {
            ended.await;
        }
    }
}

impl Drop for EarlyReadings {
    fn drop(&mut self) {
        self.0.iter().for_each(|(cx, _)| cx.cancel());
    }
}

fn read(mut files: Vec<EarlyReading>, launch: u64, runtime: &JobRuntime, cx: &Context) {
    let (folder, budget) = (&runtime.folders.out, runtime.node_state.budget);
    let (began, has_a_server) = (Instant::now(), !is_local(folder.path()));
    let bookmarks = Bookmarks::new(&runtime.node_state.spec.state).shared_by(files.len(), budget);
    files.sort_by_key(|file| file.wait);
    parallel::map_on(budget.threads, &files, |EarlyReading { name, part, wait }| {
        while has_a_server && began.elapsed() < *wait && !cx.is_cancelled() {
            thread::sleep(POLL.first);
        }
        let progress = || if cx.is_cancelled() { Err(Error::Cancelled) } else { Ok(()) };
        let &Content { ref file, sum, .. } = part;
        let date = progress().ok().and_then(|()| Dates::before(&folder.path_of(file)).ok())?.joined;
        bookmarks.read_back(&Reading { folder, file, name, sum, date, launch }, &progress).ok()
    });
}
