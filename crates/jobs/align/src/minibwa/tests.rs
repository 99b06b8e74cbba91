use std::{env, ffi::CString, os::unix::ffi::OsStrExt, path::Path, process::Command};

/// Indexes `fasta` with minibwa's own builder, for ours to be compared with.
pub fn build_index(fasta: &Path, prefix: &Path) {
    let [fasta, prefix] =
        [fasta, prefix].map(|path| CString::new(path.as_os_str().as_bytes()).unwrap());
    // SAFETY: Both strings outlive the call.
    assert_eq!(unsafe { minibwa_sys::mb_index_build(fasta.as_ptr(), prefix.as_ptr(), 0, 1) }, 0);
}

/// GCC 12 leaves only two in this function, unless it has the macro of `build.rs`.
#[test]
fn the_compiler_keeps_the_prefetches() {
    // Or the linker would leave it out of the test program.
    std::hint::black_box(minibwa_sys::mb_map_batch as *const ());
    let mut objdump = Command::new("objdump");
    let code = objdump.arg("--disassemble=mb_bwt_smem_batch").arg(env::current_exe().unwrap());
    let code = String::from_utf8(code.output().unwrap().stdout).unwrap();
    let found = code.matches("\tprefetch").count() + code.matches("\tprfm").count();
    assert!(found > 2, "it has only {found} prefetches");
}
