//! Many small requests to storage at once, since each is mostly waiting.

use std::{
    io, iter, panic,
    sync::{
        Mutex,
        atomic::{AtomicUsize, Ordering},
    },
    thread::{self, ScopedJoinHandle},
};

use crate::panics;

const THREADS: usize = 16;

/// Calls `work` on each item, and gives the results in order.
pub fn map<T: Sync, R: Send>(items: &[T], work: impl Fn(&T) -> R + Sync) -> Vec<R> {
    if items.len() < 4 {
        return items.iter().map(work).collect();
    }
    map_on(THREADS, items, work)
}

/// The same on at most `threads` threads. Each takes the next item when it is free.
pub fn map_on<T: Sync, R: Send>(
    threads: usize,
    items: &[T],
    work: impl Fn(&T) -> R + Sync,
) -> Vec<R> {
    let next = AtomicUsize::new(0);
    let take = || {
        let index = next.fetch_add(1, Ordering::Relaxed);
        Some((index, work(items.get(index)?)))
    };
    let shares = each(0..threads.min(items.len()), |_| iter::from_fn(take).collect::<Vec<_>>());
    let mut results: Vec<_> = shares.into_iter().flatten().collect();
    results.sort_by_key(|&(index, _)| index);
    results.into_iter().map(|(_, result)| result).collect()
}

/// Calls `work` on each item in a thread of its own, and gives the results in order. Items for which
/// the system has no thread are done by the caller.
pub fn each<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let items: Vec<_> = items.into_iter().map(|item| Mutex::new(Some(item))).collect();
    let in_engine = panics::is_in_engine();
    let run = |item: &Mutex<Option<T>>| {
        if in_engine {
            panics::enter_engine();
        }
        item.lock().ok().and_then(|mut item| item.take()).map(&work)
    };
    thread::scope(|scope| {
        let start = |item| thread::Builder::new().spawn_scoped(scope, move || run(item));
        let threads: Vec<_> = items.iter().map(start).collect();
        let finish = |(thread, item): (io::Result<ScopedJoinHandle<_>>, _)| match thread {
            Ok(thread) => thread.join().unwrap_or_else(|payload| panic::resume_unwind(payload)),
            Err(_) => run(item),
        };
        threads.into_iter().zip(&items).filter_map(finish).collect()
    })
}
