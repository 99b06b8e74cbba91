//! Messages between a host and its nodes: a length, then postcard.

use std::{io, sync::Arc};

use serde::{Serialize, de::DeserializeOwned};
use tokio::io::{AsyncRead, AsyncReadExt};

/// Far above the largest message, which is the view of a million nodes.
const MAX_BYTES: u32 = 64 << 20;

/// An encoded message, which many nodes can share.
pub(super) type Frame = Arc<[u8]>;

pub(super) fn encode(message: &impl Serialize) -> Frame {
    let body = postcard::to_stdvec(message).expect("paths are checked to be text when planned");
    [&(body.len() as u32).to_le_bytes()[..], &body].concat().into()
}

pub(super) async fn read<T: DeserializeOwned>(
    pipe: &mut (impl AsyncRead + Unpin),
) -> io::Result<T> {
    let length = pipe.read_u32_le().await?;
    if length > MAX_BYTES {
        return Err(io::Error::other("an oversized message"));
    }
    let mut body = vec![0; length as usize];
    pipe.read_exact(&mut body).await?;
    postcard::from_bytes(&body).map_err(io::Error::other)
}
