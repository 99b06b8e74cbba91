//! The coordinator's decisions, as `impl Coordinator` blocks grouped by subject. Its public inputs
//! and outputs are in the parent module.

mod repairs;
mod saves;
mod waves;
