use logstep_collective::view::{Epoch, Host, HostId, Node, NodeId};
use logstep_io::net::SocketOptions;
use tokio::task::JoinSet;

use super::*;
use crate::{Secret, identity};

fn meshes(hosts: &[u32], radix: &str, buffer_bytes: usize, patience: Duration) -> Vec<Mesh> {
    let mut endpoints = Vec::new();
    let hosts = (1..).zip(hosts).map(|(number, &nodes)| {
        let (id, address) = (HostId(number.into()), ([127, 0, 0, number], 0).into());
        let nodes = (0..nodes).map(|serial| {
            let me = identity(NodeId { host: id, serial });
            endpoints.push(Endpoint::bind(address, me, Secret::new([1; 32])).unwrap());
            Node { serial, port: endpoints.last().unwrap().port() }
        });
        Host {
            id,
            address,
            build: Default::default(),
            mounts: Default::default(),
            umask: Default::default(),
            threads: 1,
            memory_bytes: 0,
            nodes: nodes.collect(),
        }
    });
    let view = View::new(Epoch(1), hosts.collect());
    let mesh = |(me, endpoint)| {
        let radix = radix.parse().unwrap();
        Mesh::new(endpoint, &view, Rank(me), radix, buffer_bytes, patience).unwrap()
    };
    (0..).zip(endpoints).map(mesh).collect()
}

fn block(origin: u32, destination: u32, number: usize, bytes: usize) -> Vec<u8> {
    vec![(origin * 31 + destination * 7) as u8 ^ number as u8; bytes]
}

/// Sends each node a block of each size, and checks what comes, starting after `delay`.
async fn trade(mesh: &mut Mesh, me: u32, sizes: &[usize], delay: Duration) -> Tally {
    let nodes = mesh.topology().node_count() as u32;
    let ((feed, source), (sink, mut arrivals)) = (mpsc::channel(1), mpsc::channel::<Vec<Block>>(1));
    let send = async move {
        for (number, &size) in sizes.iter().enumerate() {
            for peer in (1..=nodes).map(|step| (me + step) % nodes) {
                let bytes = block(me, peer, number, size);
                feed.send(vec![Block { peer: Rank(peer), bytes }]).await.unwrap();
            }
        }
    };
    let check = async {
        tokio::time::sleep(delay).await;
        let mut counts = vec![0; nodes as usize];
        while let Some(blocks) = arrivals.recv().await {
            for Block { peer, bytes } in blocks {
                let number = counts[peer.index()];
                assert!(bytes == block(peer.0, me, number, sizes[number]));
                counts[peer.index()] += 1;
            }
        }
        assert!(counts.iter().all(|&count| count == sizes.len()));
    };
    let hint = sizes.iter().sum::<usize>() as u64;
    tokio::join!(mesh.exchange(hint, source, sink), send, check).0.unwrap()
}

#[tokio::test]
async fn each_rail_delivers_its_own_blocks_and_any_reports_a_lost_node() {
    async fn trade_on_rails(mesh: &mut Mesh, me: u32, rails: u8) -> Result<u64, BrokenLink> {
        let (mut ends, mut inboxes) = (Vec::new(), Vec::new());
        for rail in 0..rails {
            let ((feed, source), (sink, arrivals)) = (mpsc::channel(1), mpsc::channel(1));
            feed.try_send(vec![Block { peer: Rank(1 - me), bytes: vec![rail; 9] }]).unwrap();
            ends.push((source, sink));
            inboxes.push(arrivals);
        }
        let tally = mesh.exchange_on_rails(9, ends).await?;
        for (rail, mut arrivals) in (0..).zip(inboxes) {
            let block = Block { peer: Rank(1 - me), bytes: vec![rail; 9] };
            assert_eq!(arrivals.recv().await, Some(vec![block]));
        }
        Ok(tally.received.blocks)
    }
    let [mut a, mut b] = meshes(&[1, 1], "auto", 32 << 20, Duration::MAX).try_into().unwrap();
    for rails in [2, 1, 4, 3] {
        let both =
            tokio::try_join!(trade_on_rails(&mut a, 0, rails), trade_on_rails(&mut b, 1, rails));
        assert_eq!(both.unwrap(), (rails.into(), rails.into()));
    }
    b.rails = Rails::new();
    assert_eq!(trade_on_rails(&mut a, 0, 2).await.unwrap_err().peer, Rank(1));
}

#[tokio::test]
async fn exchanges_in_a_row_deliver_every_block() {
    for (hosts, radix, buffer_bytes) in [
        (&[1][..], "auto", 4 << 20),
        (&[2], "auto", 4 << 20),
        (&[3, 4, 1, 3, 3], "3x2", 40 << 10),
        (&[7], "2", 4 << 20),
        (&[2, 3], "direct", 4 << 20),
        (&[19], "auto", 64 << 20),
    ] {
        let mut nodes = JoinSet::new();
        for (me, mut mesh) in (0..).zip(meshes(hosts, radix, buffer_bytes, Duration::MAX)) {
            nodes.spawn(async move {
                let mut tallies = Vec::new();
                for sizes in [&[16][..], &[], &[MAX_BLOCK_BYTES, 1, 65_536], &[1000]] {
                    tallies.push(trade(&mut mesh, me, sizes, Duration::ZERO).await);
                }
                (mesh, tallies)
            });
        }
        let nodes = nodes.join_all().await;
        let tallies = || nodes.iter().flat_map(|(_, tallies)| tallies);
        let sent: Audit = tallies().map(|tally| tally.sent).sum();
        assert_eq!(sent, tallies().map(|tally| tally.received).sum());
    }
}

#[tokio::test]
async fn frames_survive_short_writes_and_short_reads() {
    let mut nodes = JoinSet::new();
    for (me, mut mesh) in (0..).zip(meshes(&[3], "2", 4 << 20, Duration::MAX)) {
        nodes.spawn(async move {
            while let Some((peer, link)) = mesh.first.dialer.next().await.unwrap() {
                link.stream
                    .configure(SocketOptions {
                        buffer_bytes: Some(4096),
                        ..SocketOptions::default()
                    })
                    .unwrap();
                mesh.first.sockets.insert(peer, link);
            }
            for _ in 0..2 {
                trade(&mut mesh, me, &[MAX_BLOCK_BYTES, 5, 70_000], Duration::ZERO).await;
            }
            mesh
        });
    }
    nodes.join_all().await;
}

#[tokio::test]
async fn a_late_node_and_a_slow_sink_outlast_the_patience() {
    const PATIENCE: Duration = Duration::from_millis(700);
    let mut nodes = JoinSet::new();
    for (me, mut mesh) in (0..).zip(meshes(&[3], "direct", 64 << 20, PATIENCE)) {
        nodes.spawn(async move {
            mesh.connect().await.unwrap();
            tokio::time::sleep(if me == 0 { 2 * PATIENCE } else { Duration::ZERO }).await;
            let delay = if me == 1 { 2 * PATIENCE } else { Duration::ZERO };
            trade(&mut mesh, me, &[65_536; 64], delay).await;
            mesh
        });
    }
    nodes.join_all().await;
}

#[tokio::test]
async fn a_lost_neighbour_is_named() {
    let [mut survivor, mut lost] = meshes(&[2], "auto", 4 << 20, Duration::MAX).try_into().unwrap();
    tokio::try_join!(survivor.connect(), lost.connect()).unwrap();
    drop(lost);
    let ((_feed, source), (sink, _arrivals)) = (mpsc::channel(1), mpsc::channel(1));
    let failure = survivor.exchange(0, source, sink).await.unwrap_err();
    assert_eq!((failure.peer, failure.error.timed_out()), (Rank(1), false));
}

#[tokio::test]
async fn a_link_that_breaks_after_the_last_frame_has_been_sent_is_noticed() {
    let mut meshes = meshes(&[1, 1], "direct", 1 << 20, Duration::from_millis(200));
    let (mut second, mut first) = (meshes.pop().unwrap(), meshes.pop().unwrap());
    tokio::join!(
        trade(&mut first, 0, &[9], Duration::ZERO),
        trade(&mut second, 1, &[9], Duration::ZERO)
    );
    assert!(tokio::time::timeout(Duration::from_millis(150), first.watch()).await.is_err());
    drop(second);
    let broken = tokio::time::timeout(Duration::from_secs(60), first.watch()).await;
    assert_eq!(broken.expect("it is never noticed").peer, Rank(1));
}
