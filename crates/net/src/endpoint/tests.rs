use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

use super::*;
use crate::frame::FrameError;

const SECRET: Secret = Secret::new([7; 32]);
const PATIENCE: Duration = Duration::from_secs(30);

fn bind(me: u64, secret: Secret) -> Endpoint {
    Endpoint::bind(([127, 0, 0, me as u8], 0).into(), me, secret).unwrap()
}

fn label(epoch: u32) -> Label {
    Label { epoch: Epoch(epoch), channel: Channel::Tree, from: 1 }
}

async fn join(caller: &Endpoint, answerer: &Endpoint, label: Label) -> (Link, Link) {
    let out = caller.dial(answerer.address, None, label, PATIENCE).await.unwrap();
    (out, answerer.accept(label).await)
}

async fn is_closed(stream: &mut (impl AsyncRead + Unpin)) -> bool {
    !matches!(stream.read(&mut [0]).await, Ok(1))
}

#[tokio::test]
async fn frames_arrive_whole_and_in_order() {
    let (out, inbound) = join(&bind(3, SECRET), &bind(2, SECRET), label(1)).await;
    assert_eq!((out.peer(), inbound.peer()), (2, 3));

    let frames = [vec![], vec![1], vec![2; 3 << 20], vec![3; 5000]];
    let (mut sender, mut receiver) = (out.split(4 << 20).0, inbound.split(4 << 20).1);
    let sent = frames.clone();
    tokio::spawn(async move {
        for frame in sent {
            sender.send(&frame).await.unwrap();
        }
    });
    for frame in frames {
        assert_eq!(receiver.recv().await.unwrap(), frame);
    }
    assert!(matches!(receiver.recv().await, Err(LinkError::Closed)));
}

#[tokio::test]
async fn an_oversized_frame_is_refused() {
    let (out, inbound) = join(&bind(1, SECRET), &bind(2, SECRET), label(1)).await;
    out.split(100).0.send(&[0; 100]).await.unwrap();
    let error = inbound.split(99).1.recv().await.unwrap_err();
    assert!(matches!(error, LinkError::Frame(FrameError::Oversized { bytes: 100, limit: 99 })));
}

#[tokio::test]
async fn another_job_and_another_process_are_told_apart() {
    let (ours, theirs, target) = (bind(1, SECRET), bind(1, Secret::new([8; 32])), bind(2, SECRET));
    let dialled = theirs.dial(target.address, None, label(1), PATIENCE).await;
    assert!(matches!(dialled, Err(LinkError::Stranger)));
    let dialled = ours.dial(target.address, Some(3), label(1), PATIENCE).await;
    assert!(matches!(dialled, Err(LinkError::Replaced)));

    join(&ours, &target, label(2)).await;
    assert!(target.lobby.parked().links.is_empty());
}

#[tokio::test]
async fn a_recorded_handshake_opens_no_link() {
    let (caller, target) = (bind(1, SECRET), bind(2, SECRET));
    let tap = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let dial = caller.dial(tap.local_addr().unwrap(), None, label(1), PATIENCE);
    let record = async {
        let mut near = tap.accept().await.unwrap().0;
        let mut far = TcpStream::connect(target.address).await.unwrap();
        let [mut hello, mut answer, mut proof] = [[0; 96]; 3];
        near.read_exact(&mut hello).await.unwrap();
        far.write_all(&hello).await.unwrap();
        far.read_exact(&mut answer).await.unwrap();
        near.write_all(&answer).await.unwrap();
        near.read_exact(&mut proof).await.unwrap();
        [hello, proof].concat()
    };
    let (_, recorded) = tokio::join!(dial, record);

    let mut replay = TcpStream::connect(target.address).await.unwrap();
    replay.write_all(&recorded).await.unwrap();
    replay.read_exact(&mut [0; 96]).await.unwrap();
    assert!(is_closed(&mut replay).await);
    assert!(target.lobby.parked().links.is_empty());
}

#[tokio::test]
async fn noise_and_silence_lock_nobody_out() {
    let target = bind(2, SECRET);
    let mut noisy = TcpStream::connect(target.address).await.unwrap();
    noisy.write_all(&[0xff; 500]).await.unwrap();
    assert!(is_closed(&mut noisy).await);

    let mut silent = Vec::new();
    for _ in 0..=MAX_SILENT {
        silent.push(TcpStream::connect(target.address).await.unwrap());
    }
    join(&bind(1, SECRET), &target, label(1)).await;
    assert!(is_closed(&mut silent[0]).await);
}

#[tokio::test]
async fn links_of_retired_epochs_are_closed() {
    let (caller, target) = (bind(1, SECRET), bind(2, SECRET));
    let dial = async |epoch| caller.dial(target.address, None, label(epoch), PATIENCE).await;
    let (_lasting, mut early) = (dial(0).await.unwrap(), dial(1).await.unwrap());
    target.retire_before(Epoch(3));
    let mut late = dial(2).await.unwrap();
    assert!(is_closed(&mut early.stream).await && is_closed(&mut late.stream).await);
    assert_eq!(target.accept_any(Channel::Tree).await.0, label(0));
}

#[tokio::test]
async fn a_refusal_is_not_a_timeout() {
    let unused = tokio::net::TcpSocket::new_v4().unwrap();
    unused.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let dialled =
        bind(1, SECRET).dial(unused.local_addr().unwrap(), None, label(1), PATIENCE).await;
    assert!(!dialled.unwrap_err().timed_out());
}

#[tokio::test]
async fn an_eavesdropper_between_hosts_reads_nothing_and_a_replay_closes_only_that_link() {
    const READ: &[u8] = b"ACGTACGTACGTACGT";
    let (caller, answerer) = (bind(3, SECRET), bind(2, SECRET));
    let tap = tokio::net::TcpListener::bind("127.0.0.4:0").await.unwrap();
    let dial = caller.dial(tap.local_addr().unwrap(), Some(2), label(1), PATIENCE);
    let relay_handshake = async {
        let mut from = tap.accept().await.unwrap().0;
        let mut to = tokio::net::TcpStream::connect(answerer.address).await.unwrap();
        for _ in 0..3 {
            let mut message = [0; 96];
            from.read_exact(&mut message).await.unwrap();
            to.write_all(&message).await.unwrap();
            std::mem::swap(&mut from, &mut to);
        }
        (to, from)
    };
    let (out, (mut from_caller, mut to_answerer)) = tokio::join!(dial, relay_handshake);
    let mut receiver = answerer.accept(label(1)).await.split(100).1;
    let (other_out, other_in) = join(&caller, &answerer, label(2)).await;

    out.unwrap().split(100).0.send(READ).await.unwrap();
    let mut overheard = [0; crate::frame::HEADER_BYTES + READ.len()];
    from_caller.read_exact(&mut overheard).await.unwrap();
    assert!(!overheard.windows(8).any(|bytes| *bytes == READ[..8]));
    to_answerer.write_all(&overheard.repeat(2)).await.unwrap();
    assert_eq!(receiver.recv().await.unwrap(), READ);
    assert!(matches!(receiver.recv().await, Err(LinkError::Frame(FrameError::Damaged))));

    other_out.split(100).0.send(READ).await.unwrap();
    assert_eq!(other_in.split(100).1.recv().await.unwrap(), READ);
}
