//! Compiles minibwa's `bwt.c` a second time, so that it keeps its prefetches, and leaves its walks to
//! `src/minibwa/walks.rs`.
//!
//! GCC 12 finds that a function which only prefetches has no effect, and deletes the calls to it.
//! That costs minibwa a third of its speed. Flags for `minibwa-sys` would have to come from
//! `.cargo/config.toml`, which `cargo install --git` does not read. The linker meets this copy first,
//! and so never takes the other. A test counts the instructions. See journal/index-building.md.

use std::{env, fs, path::PathBuf};

/// Cargo.toml pins this version.
const PACKAGE: &str = "minibwa-sys-0.2.0";
const SOURCE: &str = "vendor/minibwa/bwt.c";

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-check-cfg=cfg(minibwa_recompiled)");
    let Some(source) = find_source() else {
        println!(
            "cargo::warning=cannot find the sources of {PACKAGE}, so minibwa may be slower than it \
             could be, and a forged index can hang it"
        );
        return;
    };
    println!("cargo::rustc-cfg=minibwa_recompiled");
    // The flags of minibwa-sys.
    let mut build = cc::Build::new();
    build.std("c99").define("NDEBUG", None).flag("-ffp-contract=off").warnings(false);
    if env::var("CARGO_CFG_TARGET_ARCH").is_ok_and(|it| it == "x86_64") {
        build.flag("-msse4.2").flag("-mpopcnt");
    }
    // An empty `asm` counts as an effect with any compiler.
    build.define("__builtin_prefetch(...)", r#"({__asm__("");__builtin_prefetch(__VA_ARGS__);})"#);
    build.define("mb_bwt_sa_batch", "mb_bwt_sa_batch_unbounded");
    build.file(source).link_lib_modifier("+whole-archive").compile("minibwa-prefetching");
}

/// In Cargo's cache of sources, or where `cargo vendor` has put it.
fn find_source() -> Option<PathBuf> {
    let home = env::var_os("CARGO_HOME").map(PathBuf::from);
    let home = home.or_else(|| Some(env::home_dir()?.join(".cargo"))).unwrap_or_default();
    let registries = fs::read_dir(home.join("registry/src")).into_iter().flatten().flatten();
    let vendored = [PACKAGE, "minibwa-sys"].map(|name| PathBuf::from("../../../vendor").join(name));
    let packages = registries.map(|registry| registry.path().join(PACKAGE)).chain(vendored);
    packages.map(|package| package.join(SOURCE)).find(|file| file.exists())
}
