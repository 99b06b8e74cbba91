//! Hands out room in the files that a host's nodes write together, and writes their small shares.
//!
//! To open, write and sync costs a file server the same handful of requests for one share as for
//! thirty. So shares wait a little for company, and the longer the more hosts there are.

use std::{
    collections::HashMap,
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use logstep_store::run::open_to_write;
use rustix::io::Errno;
use tokio::{
    sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    time::{Instant, timeout_at},
};

use super::pipe::{self, Frame};
use crate::{
    panics,
    protocol::local::{Favour, Passage, Ticket, ToNode},
};

/// A share waits this long for each host, so all together sync at most 500 times a second.
const WAIT_A_HOST: Duration = Duration::from_millis(2);
const LONGEST_WAIT: Duration = Duration::from_secs(1);

pub(super) struct Scribe {
    /// The end of each file.
    ends: HashMap<PathBuf, u64>,
    company: Company,
    shares: UnboundedSender<(Share, Company)>,
}

/// Where the answer to a favour goes.
pub(super) struct Asker {
    pub ticket: Ticket,
    pub outbox: UnboundedSender<Frame>,
}

/// How many shares are worth waiting for, and for how long.
#[derive(Clone, Copy, Default)]
struct Company {
    shares: usize,
    wait: Duration,
}

struct Share {
    path: PathBuf,
    passages: Vec<Passage>,
    asker: Asker,
}

impl Scribe {
    pub fn start() -> Self {
        let (shares, queue) = unbounded_channel();
        tokio::spawn(serve(queue));
        Self { ends: HashMap::new(), company: Company::default(), shares }
    }

    /// An epoch of so many hosts has opened, with so many nodes on this one.
    pub fn enter(&mut self, hosts: usize, nodes: usize) {
        let wait = (WAIT_A_HOST * hosts as u32).min(LONGEST_WAIT);
        self.company = Company { shares: nodes, wait };
    }

    pub fn handle(&mut self, path: PathBuf, favour: Favour, asker: Asker) {
        match favour {
            Favour::Reserve(bytes) => {
                let end = self.ends.entry(path).or_default();
                asker.answer(Ok(*end));
                *end = end.saturating_add(bytes);
            }
            Favour::Write(passages) => {
                let _ = self.shares.send((Share { path, passages, asker }, self.company));
            }
        }
    }
}

impl Asker {
    fn answer(&self, answer: Result<u64, i32>) {
        let _ = self.outbox.send(pipe::encode(&ToNode::Answer { ticket: self.ticket, answer }));
    }
}

async fn serve(mut queue: UnboundedReceiver<(Share, Company)>) {
    while let Some((first, company)) = queue.recv().await {
        let (mut shares, due) = (vec![first], Instant::now() + company.wait);
        while shares.len() < company.shares
            && let Ok(Some((share, _))) = timeout_at(due, queue.recv()).await
        {
            shares.push(share);
        }
        while let Some(path) = shares.first().map(|share| share.path.clone()) {
            let shares: Vec<_> = shares.extract_if(.., |share| share.path == path).collect();
            // A thread each time, so that a file which hangs holds up no other.
            thread::spawn(move || {
                panics::enter_engine();
                let code = |error: io::Error| Errno::from_io_error(&error).unwrap_or(Errno::IO);
                let answer = write(&path, &shares).map_err(|error| code(error).raw_os_error());
                shares.iter().for_each(|share| share.asker.answer(answer.map(|()| 0)));
            });
        }
    }
}

fn write(path: &Path, shares: &[Share]) -> io::Result<()> {
    let mut passages: Vec<_> = shares.iter().flat_map(|share| &share.passages).collect();
    passages.sort_by_key(|passage| passage.offset);
    let file = open_to_write(path)?;
    for row in passages.chunk_by(|one, next| one.offset + one.bytes.len() as u64 == next.offset) {
        let bytes: Vec<_> = row.iter().map(|passage| &passage.bytes[..]).collect();
        file.write_all_at(&bytes.concat(), row[0].offset)?;
    }
    file.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Has some nodes ask at once, and gives the answers.
    async fn ask(path: &Path, favours: Vec<Favour>) -> Vec<Result<u64, i32>> {
        let (mut scribe, (outbox, mut frames)) = (Scribe::start(), unbounded_channel());
        scribe.enter(1000, favours.len());
        for favour in favours {
            scribe.handle(path.into(), favour, Asker { ticket: Ticket(0), outbox: outbox.clone() });
        }
        drop(outbox);
        let mut answers = Vec::new();
        while let Some(frame) = frames.recv().await {
            if let Ok(ToNode::Answer { answer, .. }) = pipe::read(&mut &frame[..]).await {
                answers.push(answer);
            }
        }
        answers
    }

    fn share(offset: u64, text: &str) -> Favour {
        Favour::Write(vec![Passage { offset, bytes: text.into() }])
    }

    #[tokio::test]
    async fn shares_land_in_their_places_and_leave_the_gaps_alone() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "....kept").unwrap();
        let answers = ask(file.path(), vec![share(8, "ef"), share(2, "cd"), share(0, "ab")]).await;
        assert_eq!(answers, [Ok(0); 3]);
        assert_eq!(std::fs::read_to_string(&file).unwrap(), "abcdkeptef");
    }

    #[tokio::test]
    async fn every_node_hears_of_a_failure() {
        let answers = ask("/dev/full".as_ref(), vec![share(0, "a"), share(1, "b")]).await;
        assert_eq!(answers, [Err(Errno::NOSPC.raw_os_error()); 2]);
    }
}
