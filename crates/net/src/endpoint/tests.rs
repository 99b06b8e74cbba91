use logstep_collective::view::{HostId, NodeId};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

use super::*;
use crate::{
    frame::{Cipher, FrameError},
    identity,
};

const SECRET: Secret = Secret::new([7; 32]);
const PATIENCE: Duration = Duration::from_secs(30);

fn bind(me: u64, secret: Secret) -> Endpoint {
    Endpoint::bind(([127, 0, 0, me as u8], 0).into(), me, secret).unwrap()
}

fn label(view_id: u32) -> Label {
    Label { view_id: ViewId(view_id), channel: Channel::Tree, from: 1 }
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
    let recorded = tokio::select! {
        recorded = record => recorded,
        _ = dial => panic!("the proof was not passed on"),
    };
    // By the end of another handshake, the target has seen the recorded connection close.
    join(&caller, &target, label(2)).await;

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
    for _ in 0..=MAX_UNPROVEN {
        silent.push(TcpStream::connect(target.address).await.unwrap());
    }
    join(&bind(1, SECRET), &target, label(1)).await;
    assert!(is_closed(&mut silent[0]).await);
}

/// What a stranger gets by listening on the port of a host that is down.
async fn recorded_hello() -> [u8; 96] {
    let (caller, trap) = (bind(1, SECRET), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let mut hello = [0; 96];
    let record = async { trap.accept().await.unwrap().0.read_exact(&mut hello).await.unwrap() };
    tokio::select! {
        _ = record => hello,
        _ = caller.dial(trap.local_addr().unwrap(), None, label(1), PATIENCE) => panic!("no hello"),
    }
}

/// The connection, if the hello is answered.
async fn replay(hello: &[u8], target: &Endpoint) -> Option<TcpStream> {
    let mut stream = TcpStream::connect(target.address).await.unwrap();
    stream.write_all(hello).await.unwrap();
    stream.read_exact(&mut [0; 96]).await.ok().map(|_| stream)
}

#[tokio::test]
async fn one_replayed_hello_holds_one_connection() {
    let (hello, target) = (recorded_hello().await, bind(2, SECRET));
    let _held = replay(&hello, &target).await.unwrap();
    assert!(replay(&hello, &target).await.is_none());
}

#[tokio::test]
async fn many_replayed_hellos_hold_no_more_than_the_cap_and_lock_nobody_out() {
    let target = bind(2, SECRET);
    let mut held = Vec::new();
    for _ in 0..MAX_UNPROVEN + 20 {
        held.push(replay(&recorded_hello().await, &target).await.unwrap());
    }
    join(&bind(1, SECRET), &target, label(1)).await;
    for stream in &mut held[..20] {
        assert_eq!(timeout(PATIENCE, is_closed(stream)).await.ok(), Some(true));
    }
}

#[tokio::test]
async fn callers_that_displace_each_other_all_get_a_link_that_works() {
    const CALLERS: usize = MAX_UNPROVEN + 100;
    let (caller, target) = (bind(1, SECRET), bind(2, SECRET));
    let mut dials = JoinSet::new();
    for _ in 0..CALLERS {
        let (caller, address) = (caller.clone(), target.address);
        dials.spawn(async move { caller.dial(address, None, label(1), PATIENCE).await.unwrap() });
    }
    let mut links = Vec::new();
    while let Some(link) = dials.join_next().await {
        links.push(link.unwrap());
    }
    assert_eq!(target.lobby.parked().links.len(), CALLERS);
}

#[tokio::test]
async fn links_of_retired_epochs_are_closed() {
    let (caller, target) = (bind(1, SECRET), bind(2, SECRET));
    let dial = async |view_id| caller.dial(target.address, None, label(view_id), PATIENCE).await;
    let (_lasting, mut early) = (dial(0).await.unwrap(), dial(1).await.unwrap());
    target.retire_before(ViewId(3));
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
        for _ in 0..4 {
            let mut message = [0; 96];
            from.read_exact(&mut message).await.unwrap();
            to.write_all(&message).await.unwrap();
            std::mem::swap(&mut from, &mut to);
        }
        (from, to)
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

/// Dials a stranger at the caller's own address, who passes the handshake on to `answerer`. Gives
/// the link, and the stranger's end of it.
async fn dial_a_relay(
    caller: &Endpoint,
    expected: Option<u64>,
    answerer: &Endpoint,
) -> (Result<Link, LinkError>, TcpStream) {
    let relay = TcpListener::bind((caller.address.ip(), 0)).await.unwrap();
    let dial = caller.dial(relay.local_addr().unwrap(), expected, label(1), PATIENCE);
    let pass_on = async {
        let mut near = relay.accept().await.unwrap().0;
        let mut far = TcpStream::connect(answerer.address).await.unwrap();
        let (mut from, mut to, mut message) = (&mut near, &mut far, [0; 96]);
        for _ in 0..4 {
            if from.read_exact(&mut message).await.is_err() {
                break;
            }
            to.write_all(&message).await.unwrap();
            std::mem::swap(&mut from, &mut to);
        }
        near
    };
    tokio::join!(dial, pass_on)
}

#[tokio::test]
async fn a_link_between_hosts_that_share_an_address_takes_no_forged_frame() {
    let node = |host| identity(NodeId { host: HostId(host), serial: 0 });
    let [caller, answerer] =
        [1, 2].map(|host| Endpoint::bind(([127, 0, 0, 1], 0).into(), node(host), SECRET).unwrap());
    for expected in [None, Some(node(2))] {
        let (link, mut stranger) = dial_a_relay(&caller, expected, &answerer).await;
        let mut payload = *b"forged";
        let header = Cipher::unencrypted().seal(&mut payload);
        stranger.write_all(&[&header[..], &payload].concat()).await.unwrap();
        let mut receiver = link.unwrap().split(100).1;
        assert!(matches!(receiver.recv().await, Err(LinkError::Frame(FrameError::Damaged))));
    }
}

#[tokio::test]
async fn a_call_that_is_passed_back_to_the_caller_opens_no_link() {
    let caller = bind(1, SECRET);
    assert!(matches!(dial_a_relay(&caller, None, &caller).await.0, Err(LinkError::Stranger)));
}

#[tokio::test]
async fn a_caller_of_another_version_gets_no_link_and_is_noticed_if_it_has_the_secret() {
    let target = bind(1, Secret::new([1; 32]));
    for (secret, is_noticed) in [([2; 32], false), ([1; 32], true)] {
        let mut stream = TcpStream::connect(target.address).await.unwrap();
        stream.write_all(&handshake::earlier_hello(Secret::new(secret))).await.unwrap();
        stream.read_to_end(&mut Vec::new()).await.unwrap();
        assert_eq!(target.take_other_version(), is_noticed);
    }
}
