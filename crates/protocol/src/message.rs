//! What the engine's processes tell each other and write down.

pub mod entry;
pub mod handover;
pub mod health;
pub mod heartbeat;
pub mod listing;
pub mod local;
pub mod orders;
pub mod progress;
pub mod record;
pub mod report;
pub mod saved;
pub mod splitters;
pub mod usage;
pub mod waiting;
