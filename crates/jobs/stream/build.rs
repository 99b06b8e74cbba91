//! Makes the digest of this job's code.

fn main() -> anyhow::Result<()> {
    logstep_digest::Code::of_this_crate()?.export("DIGEST", &[]);
    Ok(())
}
