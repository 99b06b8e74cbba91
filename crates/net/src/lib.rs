//! Authenticated links, and the collectives driven over them.
