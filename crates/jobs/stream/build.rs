//! Makes the digest of this job's code, and the library that its commands' shells load.

use std::{env, path::Path};

fn main() -> anyhow::Result<()> {
    logstep_digest::Code::of_this_crate()?.export("DIGEST", &[]);
    let library = Path::new(&env::var("OUT_DIR")?).join("reaper.so");
    let mut compiler = cc::Build::new().debug(false).try_get_compiler()?.to_command();
    compiler.args(["-O2", "-shared", "-fPIC", "src/reaper.c", "-o"]).arg(library);
    anyhow::ensure!(compiler.status()?.success(), "cannot compile src/reaper.c");
    Ok(())
}
