//! What the engine's processes tell each other and write down.

pub mod cuts;
pub mod junction;
pub mod local;
pub mod orders;
pub mod progress;
pub mod pulse;
pub mod record;
pub mod report;
pub mod saved;
pub mod usage;
pub mod waiting;
