//! The coordinator's decisions, by subject. Its inputs and outputs are in the parent module, and
//! the parts that it decides with are this module's siblings.

mod repairs;
mod saves;
mod waves;
