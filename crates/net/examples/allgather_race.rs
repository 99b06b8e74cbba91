//! One host of a race between allgathers, for `journal/allgather.md`.
//!
//! `allgather_race pull|ring|bruck FILE HOST,HOST,... INDEX START_UNIX_MS` prints its index, its
//! seconds and the digest of its copy, and then serves until it is killed.

use std::{
    env,
    error::Error,
    fs::File,
    io,
    net::SocketAddr,
    os::unix::fs::FileExt,
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use logstep_collective::view::{Epoch, Host, HostId, View};
use logstep_net::{
    Secret, Switchboard,
    allgather::{Allgather, Peers, Replica, Storage, schedule::Schedule},
};
use rustix::fs::{Advice, MemfdFlags, fadvise, memfd_create};
use tokio::sync::watch;

struct Original(File);

impl Storage for Original {
    fn read(&mut self, _: usize, at: u64, buffer: &mut [u8], _: bool) -> io::Result<()> {
        fadvise(&self.0, 0, None, Advice::Random)?;
        for at in (at..at + buffer.len() as u64).step_by(128 << 10) {
            fadvise(&self.0, at, std::num::NonZero::new(128 << 10), Advice::WillNeed)?;
        }
        self.0.read_exact_at(buffer, at)
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = env::args().collect();
    let [_, kind, path, hosts, index, start] = &arguments[..] else { return Err("usage".into()) };
    let (index, start): (usize, u64) = (index.parse()?, start.parse()?);
    let host = |(ip, id): (&str, u64)| {
        let address = SocketAddr::new(ip.parse()?, 7000);
        Ok(Host { id: HostId(id), address, threads: 1, memory_bytes: 0, nodes: Vec::new() })
    };
    let hosts = hosts.split(',').zip(0..).map(host).collect::<Result<Vec<_>, Box<dyn Error>>>()?;
    let me = hosts[index].id;
    let switchboard = Switchboard::bind(hosts[index].address, me.0, Secret([0; 32]))?;
    let (_, views) = watch::channel(Arc::new(View { epoch: Epoch(1), hosts }));
    let peers = Peers { switchboard, me, launch: start, views, patience: Duration::from_secs(100) };

    let original = File::open(path)?;
    fadvise(&original, 0, None, Advice::DontNeed)?;
    let memfd = File::from(memfd_create("race", MemfdFlags::CLOEXEC)?);
    memfd.set_len(original.metadata()?.len())?;
    let replica = Arc::new(Replica::new(vec![memfd])?);

    let start = UNIX_EPOCH + Duration::from_millis(start);
    tokio::time::sleep(start.duration_since(SystemTime::now())?).await;
    let mut allgather = Allgather::start(peers, Arc::clone(&replica), Original(original))?;
    match kind.as_str() {
        "ring" => allgather.load_by(Schedule::Ring, index).await?,
        "bruck" => allgather.load_by(Schedule::Bruck, index).await?,
        _ => _ = allgather.load().await?,
    }
    let seconds = start.elapsed()?.as_secs_f64();
    std::thread::spawn(move || {
        let digest =
            blake3::Hasher::new().update_reader(&replica.files()[0]).map(|it| it.finalize());
        println!("{index} {seconds:.2} {}", digest.expect("memory can be read"));
    });
    if kind == "pull" {
        allgather.serve().await;
    }
    std::future::pending().await
}
