//! `logstep pin`

use std::{
    fs,
    io::{self, Write as _},
    path::Path,
    process::ExitCode,
};

use anyhow::{Context, Result};
use logstep_engine::job::print_line;
use logstep_genomics::pin::{Pinned, Request};

/// Print a sheet that names each sample's evidence in place of its reads
///
/// Each sample is looked up by its name in the folders of --reuse, and gets one row with the id of
/// its evidence. `logstep call` then needs none of its reads. A sample that no folder has keeps its
/// rows. To pin a renamed sample, give its old name in a column `was`.
#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub struct Args {
    #[command(flatten)]
    request: Request,
}

const EXAMPLE: &str = "Example:
  logstep pin batch1.csv batch2.csv --reuse batch1 --reuse batch2 --without withdrawn.txt >release.csv
  logstep call --reference ref.fa --samples release.csv --output release --reuse batch1 --reuse batch2";

impl Args {
    pub fn run(self) -> Result<ExitCode> {
        let file = fs::read_link("/proc/self/fd/1").ok().filter(|it| it.is_absolute());
        let Pinned { sheet, account } = self.request.run(file.as_deref().and_then(Path::parent))?;
        let mut out = io::stdout().lock();
        out.write_all(&sheet).and_then(|()| out.flush()).context("cannot write the sheet")?;
        print_line(&account);
        Ok(ExitCode::SUCCESS)
    }
}
