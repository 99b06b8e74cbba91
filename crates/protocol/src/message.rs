//! What the engine's processes tell each other and write down.

pub mod answer;
pub mod errand;
pub mod evidence;
pub mod handover;
pub mod health;
pub mod orders;
pub mod record;
pub mod report;
pub mod splitters;
pub mod team;
pub mod usage;
