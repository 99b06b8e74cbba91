use std::{
    net::Ipv4Addr,
    sync::atomic::{AtomicUsize, Ordering},
};

use logstep_collective::view::{Epoch, Host};
use logstep_io::fs::File;
use tokio::task::JoinHandle;

use super::*;
use crate::Secret;

/// Files in memory, and a count of the bytes that they have served.
#[derive(Clone)]
struct Originals(Arc<Vec<Vec<u8>>>, Arc<AtomicUsize>);

impl Originals {
    fn new(sizes: &[usize]) -> Self {
        let file = |&size| {
            let mut bytes = vec![0; size];
            blake3::Hasher::new().update(&size.to_le_bytes()).finalize_xof().fill(&mut bytes);
            bytes
        };
        Self(Arc::new(sizes.iter().map(file).collect()), Arc::default())
    }

    fn served(&self) -> usize {
        self.1.load(Ordering::Relaxed)
    }

    fn check(&self, replica: &Replica) {
        for (original, file) in self.0.iter().zip(replica.files()) {
            let mut copy = vec![0; original.len()];
            file.read_exact_at(&mut copy, 0).unwrap();
            assert!(copy == *original);
        }
    }
}

impl Storage for Originals {
    fn read(&mut self, file: usize, at: u64, buffer: &mut [u8], _: bool) -> io::Result<()> {
        buffer.copy_from_slice(&self.0[file][at as usize..][..buffer.len()]);
        self.1.fetch_add(buffer.len(), Ordering::Relaxed);
        Ok(())
    }
}

struct Cluster {
    originals: Originals,
    endpoints: Vec<Endpoint>,
    views: watch::Sender<Arc<View>>,
}

impl Cluster {
    fn new(hosts: u64, sizes: &[usize]) -> Self {
        let address = (Ipv4Addr::LOCALHOST, 0).into();
        let bind = |me| Endpoint::bind(address, me, Secret::new([7; 32])).unwrap();
        let views = watch::Sender::new(Arc::new(View::new(Epoch(0), Vec::new())));
        Self { originals: Originals::new(sizes), endpoints: (0..hosts).map(bind).collect(), views }
    }

    fn open_epoch(&self, members: impl IntoIterator<Item = usize>) {
        let host = |index: usize| Host {
            id: HostId(index as u64),
            address: (Ipv4Addr::LOCALHOST, self.endpoints[index].port()).into(),
            build: Default::default(),
            mounts: Default::default(),
            umask: Default::default(),
            threads: 1,
            memory_bytes: 0,
            nodes: Vec::new(),
        };
        let epoch = self.views.borrow().epoch.next();
        let hosts = members.into_iter().map(host).collect();
        self.views.send_replace(Arc::new(View::new(epoch, hosts)));
    }

    fn join(&self, index: usize, storage: impl Storage) -> (Allgather, Arc<Replica>) {
        let file = |original: &Vec<u8>| File::create_in_memory(original.len() as u64).unwrap().0;
        let replica = Arc::new(Replica::new(self.originals.0.iter().map(file).collect()).unwrap());
        let peers = Peers {
            endpoint: self.endpoints[index].clone(),
            me: HostId(index as u64),
            launch: 1,
            views: self.views.subscribe(),
            patience: Duration::from_secs(60),
        };
        (Allgather::start(peers, Arc::clone(&replica), storage).unwrap(), replica)
    }

    /// Loads and checks a host's replica, and leaves the host serving.
    fn load(&self, index: usize) -> JoinHandle<(Tally, Arc<Replica>)> {
        let originals = self.originals.clone();
        let (mut allgather, replica) = self.join(index, originals.clone());
        tokio::spawn(async move {
            let tally = allgather.load().await.unwrap();
            originals.check(&replica);
            tokio::spawn(async move { allgather.serve().await });
            (tally, replica)
        })
    }

    async fn load_all(&self, hosts: impl Iterator<Item = usize>) -> Vec<(Tally, Arc<Replica>)> {
        let mut loaded = Vec::new();
        for host in hosts.map(|index| self.load(index)).collect::<Vec<_>>() {
            loaded.push(host.await.unwrap());
        }
        loaded
    }
}

#[tokio::test]
async fn every_host_gets_every_file_and_storage_serves_each_byte_once() {
    let sizes = [0, 1, 20 * CHUNK_BYTES + 5, CHUNK_BYTES, 0, 3_000];
    for hosts in [1, 2, 3, 7] {
        let cluster = Cluster::new(hosts as u64, &sizes);
        cluster.open_epoch(0..hosts);
        let loaded = cluster.load_all(0..hosts).await;
        let read: u64 = loaded.iter().map(|(tally, _)| tally.read_bytes).sum();
        assert_eq!(cluster.originals.served(), sizes.iter().sum());
        assert_eq!(cluster.originals.served() as u64, read);
    }
}

#[tokio::test]
async fn a_host_outside_the_view_pulls_everything_from_peers() {
    let cluster = Cluster::new(4, &[9 * CHUNK_BYTES]);
    cluster.open_epoch(0..3);
    cluster.load_all(0..3).await;
    cluster.load(3).await.unwrap();
    assert_eq!(cluster.originals.served(), 9 * CHUNK_BYTES);
}

#[tokio::test]
async fn the_others_go_on_when_a_dealer_that_never_spoke_is_dropped() {
    let cluster = Cluster::new(4, &[9 * CHUNK_BYTES]);
    cluster.open_epoch(0..4);
    let hosts = [1, 2, 3].map(|index| cluster.load(index));
    cluster.open_epoch(1..4);
    for host in hosts {
        host.await.unwrap();
    }
    assert_eq!(cluster.originals.served(), 9 * CHUNK_BYTES);
}

#[tokio::test]
async fn a_chunk_that_has_rotted_in_a_peer_is_fetched_from_another() {
    let cluster = Cluster::new(3, &[8 * CHUNK_BYTES]);
    cluster.open_epoch(0..2);
    let loaded = cluster.load_all(0..2).await;
    loaded[0].1.files()[0].write_all_at(&vec![0; 8 * CHUNK_BYTES], 0).unwrap();
    cluster.load(2).await.unwrap();
}

#[tokio::test]
async fn an_error_of_storage_ends_the_load() {
    #[derive(Clone)]
    struct Broken;
    impl Storage for Broken {
        fn read(&mut self, _: usize, _: u64, _: &mut [u8], _: bool) -> io::Result<()> {
            Err(io::Error::other("the server is on fire"))
        }
    }
    let cluster = Cluster::new(1, &[5]);
    cluster.open_epoch([0]);
    let error = cluster.join(0, Broken).0.load().await.unwrap_err();
    assert_eq!(error.to_string(), "the server is on fire");
}
