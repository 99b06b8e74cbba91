//! Refusing a URL where a path is expected. `s3://bucket/calls` would otherwise become a folder called `s3:`.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use clap::ArgMatches;

/// Checks every argument of a command that is a path.
pub fn refuse_among(arguments: &ArgMatches) -> Result<()> {
    for id in arguments.ids() {
        let paths = arguments.try_get_many::<PathBuf>(id.as_str()).ok().flatten();
        if let Some(url) = paths.into_iter().flatten().find(|it| is_url(it)) {
            bail!(
                "{} is a URL, and logstep reads and writes only files: give a path that every host has \
                 mounted, and copy to or from there",
                url.display()
            );
        }
    }
    arguments.subcommand().map_or(Ok(()), |(_, arguments)| refuse_among(arguments))
}

/// Whether it starts with a scheme. A program that took it for a path may have dropped the second slash.
fn is_url(path: &Path) -> bool {
    path.to_string_lossy().split_once(":/").is_some_and(|(scheme, rest)| {
        scheme.starts_with(|it: char| it.is_ascii_alphabetic())
            && scheme.chars().all(|it| it.is_ascii_alphanumeric() || "+-.".contains(it))
            && (rest.starts_with('/') || std::fs::metadata(format!("{scheme}:")).is_err())
    })
}
