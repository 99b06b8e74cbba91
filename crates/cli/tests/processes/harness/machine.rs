//! What a test needs of the machine.

use std::{
    cell::Cell,
    env,
    io::{Write, stderr},
    process::Command,
    thread,
};

use rustix::thread::{UnshareFlags, unshare_unsafe};

/// Runs its arguments where nothing but the current folder can be written to. It needs root.
pub const DISKLESS: [&str; 6] = ["unshare", "--mount", "sh", "-c", READ_ONLY, "sh"];
const READ_ONLY: &str = r#"mount --bind . . && cd "$PWD" &&
    for dir in / /tmp /var/tmp /dev/shm /run; do
        mount -o remount,bind,ro "$(findmnt -no TARGET -T $dir | head -n 1)" || exit
    done && exec "$@""#;

/// Gives this thread, and all that it starts from now on, mounts and a loopback network of its own.
/// Hosts compare their tables of mounts, so a mount that came or went with another test would
/// change what they do. Whoever may not do this may not mount anything either.
pub fn set_apart() {
    thread_local!(static IS_APART: Cell<bool> = const { Cell::new(false) });
    if IS_APART.replace(true) {
        return;
    }
    #[expect(unsafe_code)]
    // SAFETY: The threads go on sharing their file descriptors.
    if unsafe { unshare_unsafe(UnshareFlags::NEWNS | UnshareFlags::NEWNET) }.is_ok() {
        let script = "mount --make-rprivate / && ip link set lo up";
        assert!(Command::new("/bin/sh").args(["-c", script]).status().unwrap().success());
    }
}

/// Has this thread start its processes on another machine from now on, which cannot reach the earlier ones.
pub fn move_out_of_reach() {
    #[expect(unsafe_code)]
    // SAFETY: The threads go on sharing their file descriptors.
    unsafe { unshare_unsafe(UnshareFlags::NEWNET) }.unwrap();
    assert!(Command::new("/bin/sh").args(["-c", "ip link set lo up"]).status().unwrap().success());
}

pub fn cores() -> usize {
    thread::available_parallelism().unwrap().get()
}

/// Whether a test that needs root can run. In CI it has to.
pub fn have_root() -> bool {
    let root = rustix::process::geteuid().is_root();
    assert!(root || env::var_os("CI").is_none(), "CI must run the tests as root");
    root || skip("it needs root")
}

/// Says that the test does not run, and returns false.
pub fn skip(reason: &str) -> bool {
    // `eprintln` would be captured, and never shown for a test that passes.
    let test = thread::current().name().unwrap_or_default().to_owned();
    let _ = writeln!(stderr(), "\n*** SKIPPED {test}: {reason} ***");
    false
}

#[test]
fn a_mount_or_a_port_of_one_test_is_none_of_anothers() {
    use super::Job;

    if !have_root() {
        return;
    }
    let job = Job::new();
    let look = || job.sh("findmnt --raw --output TARGET; ss -Htln");
    job.sh("mkdir point");
    let before = look();
    let other = || {
        Job::new().sh(&format!("mount -t tmpfs none '{}'", job.path("point").display()));
        std::net::TcpListener::bind("127.0.0.1:0").unwrap()
    };
    let _listener = thread::scope(|scope| scope.spawn(other).join().unwrap());
    assert_eq!(look(), before);
}
