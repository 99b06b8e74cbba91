//! Compiles `src/reference.c` against the private headers of the htslib that is linked.

use std::{env, path::Path};

fn main() {
    let root = env::var_os("DEP_HTS_ROOT").expect("hts-sys says where it has built htslib");
    let htslib = Path::new(&root).join("htslib");
    cc::Build::new().file("src/reference.c").include(htslib).warnings(false).compile("reference");
    println!("cargo:rerun-if-changed=src/reference.c");
}
