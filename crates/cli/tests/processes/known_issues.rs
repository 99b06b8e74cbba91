//! A test for each of the README's known issues, in a module for each area.
//!
//! Each states the right behaviour, and is expected to fail for the reason that its `should_panic`
//! gives. So once its bug is mended it fails the suite, until it is moved among the other tests.

mod ending;
mod errors;
mod gvcfs;
mod hosts;
mod inputs;
mod links;
mod losses;
mod output;
mod sizes;
mod storage;
mod workflows;
