//! Each end proves that it knows the secret, on a challenge that the other has just drawn.
//!
//! ```text
//! caller    hello   magic, nonce, identity, label, patience    tag(hello)
//! answerer  answer  nonce, identity                            tag(hello, answer)
//! caller    proof                                              tag(hello, answer)
//! answerer  welcome                                            tag(hello, answer)
//! ```
//!
//! Each tag is keyed by the secret and names its step, so none can be reflected as another. The
//! first could be replayed and proves nothing, but it lets strangers be turned away at once. Until
//! the proof has come, the connection may be displaced by newer ones. The welcome tells the caller
//! that it was not.
//!
//! The link's two keys are hashed from the secret and both messages, so each link has new ones. There
//! is no key exchange for forward secrecy: whoever can read the secret can read the job's data too.

use std::{io, path::Path, time::Duration};

use logstep_io::{net::Stream, process::random_bytes};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::Secret;
use crate::{Label, Link, LinkError, frame::Cipher};

/// Its last byte is the version of every protocol that runs over links. Raise it with each release that
/// changes a message. The hello and its tag must stay as they are, so that versions know each other.
const MAGIC: [u8; 8] = *b"logstep\x08";
/// Every message is a padded body and a tag, so that a peer has no say in how much is read.
const BODY_BYTES: usize = 64;

pub(super) type Nonce = [u8; 16];

/// Who this end is, and how it proves it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Credentials {
    pub me: u64,
    pub secret: Secret,
    pub origin: Option<Origin>,
}

/// What lets two hosts of one command tell that they have found different secrets at the same path.
///
/// That path is all that they share and a stranger may lack. So it is never sent, and keys the answer to a challenge.
#[derive(Clone, Copy, Debug)]
pub struct Origin {
    key: Secret,
    seat: u32,
}

impl Origin {
    /// For the host in this `seat` of the roster, which has read its secret at `path`.
    pub fn new(path: &Path, seat: u32) -> Self {
        let key = blake3::derive_key("logstep origin", path.as_os_str().as_encoded_bytes());
        Self { key: Secret(key), seat }
    }
}

/// The caller's first message.
#[derive(Serialize, Deserialize)]
pub(super) struct Hello {
    magic: [u8; 8],
    pub nonce: Nonce,
    pub caller: u64,
    pub label: Label,
    patience_ms: u32,
    is_within_host: bool,
}

impl Hello {
    pub fn patience(&self) -> Duration {
        Duration::from_millis(self.patience_ms.into())
    }
}

/// The caller's whole part. `None` if the right peer answered, and then hung up.
pub(super) async fn call(
    mut stream: Stream,
    Credentials { me, secret, origin }: Credentials,
    expected: Option<u64>,
    label: Label,
    patience: Duration,
    is_within_host: bool,
) -> Result<Option<Link>, LinkError> {
    let patience_ms = patience.as_millis().try_into().unwrap_or(u32::MAX);
    let hello = encode(&Hello {
        magic: MAGIC,
        nonce: random_bytes()?,
        caller: me,
        label,
        patience_ms,
        is_within_host,
    })?;
    write(&mut stream, &hello, secret.tag(Step::Hello, &hello, &[])).await?;

    let (answer, tag) = read(&mut stream).await?;
    if tag != secret.tag(Step::Answer, &hello, &answer) {
        return Err(
            match origin.is_some_and(|it| tag == it.key.tag(Step::Answer, &hello, &answer)) {
                true => LinkError::Namesake { seat: decode(&answer)? },
                false => LinkError::Stranger,
            },
        );
    }
    let Answer { answerer, .. } = decode(&answer)?;
    if expected.is_some_and(|expected| expected != answerer) {
        return Err(LinkError::Replaced);
    }
    // Someone has passed the call back to this end, which would take its own word for another's.
    if expected.is_none() && answerer == me {
        return Err(LinkError::Stranger);
    }
    let welcome = async {
        write(&mut stream, &BLANK, secret.tag(Step::Proof, &hello, &answer)).await?;
        read(&mut stream).await
    };
    let (_, tag) = match welcome.await {
        Err(LinkError::Closed) => return Ok(None),
        welcome => welcome?,
    };
    if tag != secret.tag(Step::Welcome, &hello, &answer) {
        return Err(LinkError::Stranger);
    }
    let [sending, receiving] = secret.ciphers(&hello, &answer, is_within_host);
    Ok(Some(Link { stream, peer: answerer, sending, receiving }))
}

/// The first half of the answerer's part. `None` if the caller is of this job, but of another version.
pub(super) async fn hear(
    stream: &mut Stream,
    ours: Credentials,
) -> Result<Option<Hello>, LinkError> {
    let (hello, tag) = read(stream).await?;
    if !hello.starts_with(&MAGIC[..MAGIC.len() - 1]) {
        return Err(LinkError::Stranger);
    }
    if tag != ours.secret.tag(Step::Hello, &hello, &[]) {
        // This is another job's process. An answer without the secret's tag tells it so. If the connection
        // were just closed, it would dial again.
        let Origin { key, seat } = ours.origin.unwrap_or(Origin { key: Secret([0; 32]), seat: 0 });
        let answer = encode(&seat)?;
        write(stream, &answer, key.tag(Step::Answer, &hello, &answer)).await?;
        return Err(LinkError::Stranger);
    }
    hello.starts_with(&MAGIC).then(|| decode(&hello)).transpose()
}

/// The second half of the answerer's part.
pub(super) async fn challenge(
    mut stream: Stream,
    Credentials { me, secret, .. }: Credentials,
    hello: &Hello,
) -> Result<Link, LinkError> {
    let Hello { caller, is_within_host, .. } = *hello;
    let (hello, answer) =
        (encode(hello)?, encode(&Answer { nonce: random_bytes()?, answerer: me })?);
    write(&mut stream, &answer, secret.tag(Step::Answer, &hello, &answer)).await?;
    let (_, tag) = read(&mut stream).await?;
    if tag != secret.tag(Step::Proof, &hello, &answer) {
        return Err(LinkError::Stranger);
    }
    write(&mut stream, &BLANK, secret.tag(Step::Welcome, &hello, &answer)).await?;
    let [receiving, sending] = secret.ciphers(&hello, &answer, is_within_host);
    Ok(Link { stream, peer: caller, sending, receiving })
}

#[derive(Serialize, Deserialize)]
struct Answer {
    nonce: Nonce,
    answerer: u64,
}

enum Step {
    Hello,
    Answer,
    Proof,
    Welcome,
    /// The tags of this step and the next are never sent. They are the link's two keys.
    CallerSends,
    AnswererSends,
}

type Body = [u8; BODY_BYTES];

const BLANK: Body = [0; BODY_BYTES];

impl Secret {
    /// For what the caller sends, and for what the answerer does.
    fn ciphers(&self, hello: &Body, answer: &Body, is_within_host: bool) -> [Cipher; 2] {
        [Step::CallerSends, Step::AnswererSends].map(|step| match is_within_host {
            true => Cipher::unencrypted(),
            false => Cipher::new(self.tag(step, hello, answer).as_bytes()),
        })
    }

    /// Comparing two of these takes constant time.
    fn tag(&self, step: Step, hello: &Body, answer: &[u8]) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(&[step as u8]).update(hello).update(answer).finalize()
    }
}

fn encode(message: &impl Serialize) -> io::Result<Body> {
    let mut body = BLANK;
    postcard::to_slice(message, &mut body).map_err(io::Error::other)?;
    Ok(body)
}

fn decode<T: DeserializeOwned>(body: &Body) -> Result<T, LinkError> {
    postcard::from_bytes(body).map_err(|_| LinkError::Protocol("an unreadable handshake"))
}

async fn write(stream: &mut Stream, body: &Body, tag: blake3::Hash) -> Result<(), LinkError> {
    stream.write_all(&[&body[..], tag.as_bytes()].concat()).await.map_err(hung_up)
}

async fn read(stream: &mut Stream) -> Result<(Body, blake3::Hash), LinkError> {
    let mut message = [0; BODY_BYTES + blake3::OUT_LEN];
    stream.read_exact(&mut message).await.map_err(hung_up)?;
    let tag = std::array::from_fn(|at| message[BODY_BYTES + at]);
    Ok((std::array::from_fn(|at| message[at]), blake3::Hash::from_bytes(tag)))
}

fn hung_up(error: io::Error) -> LinkError {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    match error.kind() {
        UnexpectedEof | ConnectionReset | BrokenPipe => LinkError::Closed,
        _ => error.into(),
    }
}

/// The first message of a caller that has the `secret`, and speaks an earlier version.
#[cfg(test)]
pub(super) fn earlier_hello(secret: Secret) -> Vec<u8> {
    let mut hello = BLANK;
    hello[..MAGIC.len()].copy_from_slice(b"logstep\x04");
    [&hello[..], secret.tag(Step::Hello, &hello, &[]).as_bytes()].concat()
}
