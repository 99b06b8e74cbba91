//! Has a node's idle threads work on a stream of items, and keeps the results in order.
//!
//! No thread has a part of its own. Each fetches an item and works on it, and whichever finishes the oldest
//! hands on the results that are due. So none has to wake another, until the results pile up.

use std::{
    collections::BTreeMap,
    iter::{Enumerate, Fuse},
    sync::{Condvar, Mutex, MutexGuard, PoisonError},
    thread::{self, Builder},
};

use anyhow::{Result, anyhow};

use crate::crew::Crew;

struct Pipeline<I, W, S, R> {
    items: Mutex<Enumerate<Fuse<I>>>,
    work: W,
    sink: Mutex<S>,
    backlog: Backlog<R>,
    most_waiting: usize,
}

struct Backlog<R> {
    results: Mutex<Results<R>>,
    has_room: Condvar,
}

struct Results<R> {
    waiting: BTreeMap<usize, R>,
    /// The number of the one that the sink is taking, or takes next.
    due: usize,
    has_failed: bool,
}

/// Unless it is forgotten, it stops the other threads, which might wait for this one's result for ever.
struct StopOnFailure<'a, R>(&'a Backlog<R>);

/// Gives `sink` the result of `work` on each item. Helpers come while the `crew` has fewer than so many `threads`.
pub fn run<T, R: Send>(
    crew: &Crew,
    threads: usize,
    items: impl Iterator<Item = Result<T>> + Send,
    work: impl Fn(T) -> Result<R> + Sync,
    sink: impl FnMut(R) -> Result<()> + Send,
) -> Result<()> {
    let results = Mutex::new(Results { waiting: BTreeMap::new(), due: 0, has_failed: false });
    let pipeline = &Pipeline {
        items: Mutex::new(items.fuse().enumerate()),
        work,
        sink: Mutex::new(sink),
        backlog: Backlog { results, has_room: Condvar::new() },
        most_waiting: 3 * threads,
    };
    thread::scope(|scope| {
        let (mut helpers, mut steps) = (Vec::new(), 0);
        while pipeline.step()? {
            // Ever more are called for, so that a small sample starts none.
            for place in (0..4 * steps).map_while(|_| crew.recruit(threads)) {
                let help = move || {
                    let _place = place;
                    while !crew.is_crowded(threads) && pipeline.step()? {}
                    Ok(())
                };
                // If the system has no thread to give, the others do the work.
                helpers.extend(Builder::new().spawn_scoped(scope, help));
            }
            steps += 1;
        }
        helpers
            .into_iter()
            .try_for_each(|it| it.join().map_err(|_| anyhow!("a thread has panicked"))?)
    })
}

impl<T, I, W, S, R> Pipeline<I, W, S, R>
where
    I: Iterator<Item = Result<T>>,
    W: Fn(T) -> Result<R>,
    S: FnMut(R) -> Result<()>,
{
    /// Works on one item, and says whether to go on.
    fn step(&self) -> Result<bool> {
        let guard = StopOnFailure(&self.backlog);
        let next = lock(&self.items).next();
        let goes_on = match next {
            Some((number, item)) => self.hand_on(number, (self.work)(item?)?)?,
            None => false,
        };
        std::mem::forget(guard);
        Ok(goes_on)
    }

    /// Gives false if another thread has failed.
    fn hand_on(&self, number: usize, result: R) -> Result<bool> {
        let Backlog { results: shared, has_room } = &self.backlog;
        let mut results = lock(shared);
        results.waiting.insert(number, result);
        while let due = results.due
            && let Some(result) = results.waiting.remove(&due)
        {
            drop(results);
            lock(&self.sink)(result)?;
            results = lock(shared);
            results.due += 1;
            if results.waiting.len() <= self.most_waiting / 2 {
                has_room.notify_all();
            }
        }
        let is_full = |it: &mut Results<R>| !it.has_failed && it.waiting.len() > self.most_waiting;
        Ok(!has_room
            .wait_while(results, is_full)
            .unwrap_or_else(PoisonError::into_inner)
            .has_failed)
    }
}

impl<R> Drop for StopOnFailure<'_, R> {
    fn drop(&mut self) {
        lock(&self.0.results).has_failed = true;
        self.0.has_room.notify_all();
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use std::{panic::catch_unwind, time::Duration};

    use super::*;

    /// One item is slow, so that the others' results pile up, and then has this `end`.
    fn numbers(end: fn() -> Result<()>) -> Result<Vec<u32>> {
        let work = |number| {
            if number == 300 {
                thread::sleep(Duration::from_millis(20));
                end()?;
            }
            Ok(number)
        };
        let mut all = Vec::new();
        run(&Crew::default(), 8, (0..1000).map(Ok), work, |number| {
            all.push(number);
            Ok(())
        })?;
        Ok(all)
    }

    #[test]
    fn results_keep_their_order() {
        assert_eq!(numbers(|| Ok(())).unwrap(), Vec::from_iter(0..1000));
    }

    #[test]
    fn an_error_or_a_panic_in_any_thread_ends_them_all() {
        assert_eq!(numbers(|| Err(anyhow!("damaged"))).unwrap_err().to_string(), "damaged");
        assert!(!matches!(catch_unwind(|| numbers(|| panic!("a bug"))), Ok(Ok(_))));
    }
}
