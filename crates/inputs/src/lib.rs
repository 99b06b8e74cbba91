//! What a job reads, and whether that has changed since its saved work read it.
//!
//! The inputs' [`names`] are frozen for each launch, and a [`listing`] cuts them into tasks, which leave
//! [`receipts`]. Every host keeps a copy of the [`shared`] files. What a user's own code opens is in [`used`].

#![cfg_attr(
    not(test),
    warn(clippy::disallowed_macros, clippy::disallowed_methods, clippy::disallowed_types)
)]
#![expect(missing_docs, reason = "public only to the engine's other crates")]

pub mod listing;
pub mod names;
pub mod receipts;
pub mod shared;
pub mod used;
