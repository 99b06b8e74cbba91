//! Which reducers have gone wrong by chance.
//!
//! The engine names a reducer by where its range of keys starts, and a call into the job is not told
//! that. So a call counts for a reducer if it had the first of the job's keys from there on.

use std::cell::RefCell;

use logstep_protocol::shape::prefix;

use super::{Spec, attempts::BAD_AFTER, reference, spec::Item};

/// How much of a key the engine's messages show.
const SHOWN_BYTES: usize = 40;

/// A key as the engine sorts and shows it.
type Key = Vec<u8>;

/// The job's keys in each stage, in order.
#[derive(Default)]
pub struct Keys(Vec<Vec<Key>>);

thread_local! {
    /// The stage and the known keys of each call that has gone wrong.
    static SPOILT: RefCell<Vec<(u8, Vec<Key>)>> = RefCell::default();
}

impl Keys {
    pub fn of(spec: &Spec) -> Self {
        let of_stage = |(keys, stage): (Vec<(u64, Vec<Item>)>, u8)| {
            keys.iter().map(|(key, items)| shown(spec, stage, *key, items[0])).collect()
        };
        Self(reference::stages(spec).into_iter().zip(0..).map(of_stage).collect())
    }
}

/// Takes in that a call goes wrong. Each of its keys comes with one of its values.
pub(super) fn note_mishap(spec: &Spec, stage: u8, keys: impl IntoIterator<Item = (u64, Item)>) {
    let keys = keys.into_iter().map(|(key, item)| shown(spec, stage, key, item)).collect();
    SPOILT.with_borrow_mut(|spoilt| spoilt.push((stage, keys)));
}

/// Whether the reducer that a failure's cause names has gone wrong as often as a bad one must.
pub fn names_an_unlucky_one(cause: &str, keys: &Keys) -> bool {
    let Some(from) = start_named_in(cause) else { return false };
    // The cause does not tell the stage.
    keys.0.iter().zip(0..).any(|(keys, stage)| {
        let first = keys.iter().find(|&key| *key >= from);
        let is_its_call = |(its_stage, had): &&(u8, Vec<Key>)| {
            *its_stage == stage && first.map_or(had.is_empty(), |first| had.contains(first))
        };
        SPOILT.with_borrow(|spoilt| spoilt.iter().filter(is_its_call).count() >= BAD_AFTER)
    })
}

fn shown(spec: &Spec, stage: u8, key: u64, item: Item) -> Key {
    let mut bytes = Vec::new();
    if stage == 0 && spec.stages > 1 && spec.groups.len() > 1 {
        let group = spec.groups.partition_point(|&first| first <= item.task.into()) - 1;
        bytes.extend(prefix(group as u64));
    }
    bytes.extend(spec.encode_key(key));
    bytes.truncate(SHOWN_BYTES);
    bytes
}

/// The key in `the reducer of the keys from "\x00\x07"`.
fn start_named_in(cause: &str) -> Option<Key> {
    let (_, mut rest) = cause.split_once("the reducer of the keys from \"")?;
    let mut key = Key::new();
    while !rest.starts_with('"') {
        let strip = |byte: u8| Some((byte, rest.strip_prefix(&byte.escape_ascii().to_string())?));
        let (byte, after) = (0..=u8::MAX).find_map(strip)?;
        key.push(byte);
        rest = after;
    }
    Some(key)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mishaps_count_only_for_the_reducer_that_had_them() {
        let keys = Keys(vec![vec![vec![0, 1], vec![0, b'"'], vec![0, 99]]; 2]);
        let spoil = |stage, key| SPOILT.with_borrow_mut(|it| it.push((stage, vec![vec![0, key]])));
        let is_unlucky = |from: &[u8]| {
            let cause = format!("the reducer of the keys from \"{}\" failed", from.escape_ascii());
            names_an_unlucky_one(&cause, &keys)
        };
        for (stage, key) in [(0, 1), (0, 99), (1, b'"'), (0, b'"'), (0, b'"'), (0, b'"')] {
            spoil(stage, key);
        }
        assert!(!is_unlucky(b"") && !is_unlucky(b"\0\""));
        spoil(0, b'"');
        assert!(is_unlucky(b"\0\"") && is_unlucky(&[0, 2]));
        assert!(!is_unlucky(b"") && !is_unlucky(&[0, 99]));
    }
}
