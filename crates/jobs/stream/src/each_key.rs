//! `--reduce-each`: one run of the command for each key.
//!
//! Which keys share a call of the reducer depends on the cluster. So that no command can tell, each is an attempt of its
//! own, with folders that start empty. See `journal/reduce-each.md`.

use std::{ffi::OsStr, os::unix::ffi::OsStrExt, time::Instant};

use anyhow::{Context as _, Result, ensure};
use logstep_api::{Attempt, Context, Pairs, Stint, Values};

use crate::{Sink, lines, shell::Shell};

/// Linux takes a variable of at most 128 KiB, with its name.
const MOST_KEY_BYTES: usize = 127 << 10;
const SHOWN_KEY_BYTES: usize = 200;

/// Runs the `shell` for one key after another, until the call has had its time.
pub fn reduce(shell: &Shell, pairs: &mut Pairs, sink: Sink, cx: &Context) -> Result<()> {
    let began = Instant::now();
    while let Some(values) = pairs.next_key()? {
        let key = values.key();
        let shown = key[..key.len().min(SHOWN_KEY_BYTES)].escape_ascii().to_string();
        ensure!(
            key.len() <= MOST_KEY_BYTES && !key.contains(&0),
            "the key `{shown}` does not fit in $LOGSTEP_KEY, which holds at most {MOST_KEY_BYTES} \
             bytes and no NUL: have the mapper put a tab after a plain key, or use --reduce"
        );
        let key = key.to_vec();
        reduce_one(shell.key(OsStr::from_bytes(&key)), values, sink, cx)
            .with_context(|| format!("at the key `{shown}`"))?;
        // The engine would grant a slow key's time again, taking it for a start that every call needs.
        let is_due = |stint: &&Stint| stint.is_over() || began.elapsed() >= stint.time();
        if let Some(stint) = cx.stint().filter(is_due).filter(|_| key.len() < Stint::KEY_BYTES) {
            stint.end_after(&key);
            break;
        }
    }
    Ok(())
}

fn reduce_one(shell: Shell, mut values: Values, sink: Sink, cx: &Context) -> Result<()> {
    cx.restart_timeout();
    let attempt = Attempt::begin(cx);
    shell.filter(|input| lines::join_values(&mut values, input, cx), sink)?;
    cx.note_progress();
    attempt.create_files()
}
