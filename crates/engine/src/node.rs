//! A node: one process that maps, shuffles and reduces.
//!
//! Its event loop only ticks and routes. All calls into the job and all calls to storage are on
//! other threads, so a node that is busy or whose storage has stalled still answers.
//!
//! What it has made outlives epochs ([`mapper`], [`holdings`]). What it is doing with others does
//! not ([`member`], [`steps`], [`leader`]): a new epoch simply drops it.

mod collector;
mod feed;
mod holdings;
mod inbox;
mod leader;
mod mapper;
mod member;
mod outbox;
mod pack;
mod parcel;
mod parking;
mod reducer;
mod site;
mod steps;
mod workshop;

use std::{
    future::{Future, pending},
    pin::Pin,
    sync::Arc,
};

use site::Site;
use workshop::Workshop;

use crate::{Assignment, host::Berth, protocol::local::ToNode};

/// Works for its host until the host falls silent.
pub async fn run(assignment: Assignment, berth: Berth) {
    let Berth { welcome, switchboard, mut from_host, to_host } = berth;
    let site = Arc::new(Site::new(assignment, &welcome, to_host));
    let mut epoch: Pin<Box<dyn Future<Output = ()>>> = Box::pin(pending());
    loop {
        let message = tokio::select! {
            biased;
            message = from_host.recv() => message,
            () = &mut epoch => None,
        };
        match message {
            Some(ToNode::Epoch { opening, position }) => {
                switchboard.retire_before(opening.view.epoch);
                epoch = Box::pin(member::take_part(
                    site.clone(),
                    switchboard.clone(),
                    opening,
                    position,
                ));
            }
            Some(ToNode::Loaded(loaded)) => Workshop::open_in_background(site.clone(), loaded),
            Some(ToNode::Stop) => site.request_stop(),
            Some(ToNode::Answer { ticket, answer }) => site.favours.handle_answer(ticket, answer),
            None => return,
        }
    }
}
