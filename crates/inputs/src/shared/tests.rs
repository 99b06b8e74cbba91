use std::{io::Write, net::Ipv4Addr, process::Command};

use logstep_api::{Checksum, FileStamp};
use logstep_collective::view::{Epoch, Host};
use logstep_net::Secret;
use tempfile::TempDir;

use super::*;

fn share(dir: &TempDir, name: &str, content: &[u8]) -> SharedFile {
    let path = dir.path().join(name);
    fs::write(&path, content).unwrap();
    SharedFile {
        name: name.to_owned(),
        stamp: FileStamp::of(&path).unwrap(),
        path,
        checksum: None,
        copy_crc32: None,
    }
}

fn start(dir: &TempDir, hosts: u64, shared: Vec<SharedFile>) -> Vec<SharedFiles> {
    let launch = Launch { id: 1, shared, ..Launch::default() };
    let bind =
        |me| Endpoint::bind((Ipv4Addr::LOCALHOST, 0).into(), me, Secret::new([1; 32])).unwrap();
    let boards: Vec<_> = (0..hosts).map(|me| (HostId(me), bind(me))).collect();
    let host = |(id, board): &(HostId, Endpoint)| {
        let address = (Ipv4Addr::LOCALHOST, board.port()).into();
        Host {
            id: *id,
            address,
            build: Default::default(),
            mounts: Default::default(),
            umask: Default::default(),
            threads: 1,
            memory_bytes: 0,
            nodes: Vec::new(),
        }
    };
    let view = View::new(Epoch(1), boards.iter().map(host).collect());
    let (_, views) = watch::channel(Arc::new(view));
    // So long that no reader is taken for a straggler, however crowded the machine.
    let patience = Duration::from_secs(3600);
    let load = |(me, board)| {
        SharedFiles::load(&Anchor::new(dir.path()), &launch, me, board, views.clone(), patience)
    };
    boards.into_iter().map(load).collect::<Result<_>>().unwrap()
}

#[tokio::test]
async fn other_processes_open_the_copies_by_name_and_cannot_change_them() {
    let dir = TempDir::new().unwrap();
    let index: Vec<u8> = (0..3_000_000u32).flat_map(u32::to_le_bytes).collect();
    let mut hosts = start(&dir, 3, vec![share(&dir, "empty", b""), share(&dir, "index", &index)]);
    let (mut read_bytes, mut folders) = (0, Vec::new());
    for host in &mut hosts {
        let loaded = host.loaded().await.unwrap();
        read_bytes += loaded.tally.read_bytes;
        let cat = Command::new("cat").args(["empty", "index"]).current_dir(&loaded.dir).output();
        assert!(cat.unwrap().stdout == index);
        let copy = fs::File::options().write(true).open(loaded.dir.join("index"));
        assert!(copy.and_then(|mut copy| copy.write_all(b"x")).is_err());
        folders.push(loaded.dir);
    }
    assert_eq!(read_bytes, index.len() as u64);
    drop(hosts);
    assert!(!folders.iter().any(|folder| folder.exists()));
}

#[tokio::test]
async fn a_file_that_changed_after_planning_is_refused() {
    let dir = TempDir::new().unwrap();
    let planned = share(&dir, "index", b"before");
    share(&dir, "index", b"after");
    let error = start(&dir, 1, vec![planned])[0].loaded().await.unwrap_err().to_string();
    assert!(error.contains("index changed while the job ran"), "{error}");
}

#[tokio::test]
async fn every_host_checks_a_checksum_and_storage_serves_the_file_once() {
    let dir = TempDir::new().unwrap();
    let mut bytes: Vec<u8> = (0..1_500_001u32).flat_map(u32::to_le_bytes).collect();
    let crc32 = Checksum::crc32_of(&share(&dir, "index", &bytes).path).unwrap();
    let load = |bytes: &[u8]| {
        let checksum = Some(Checksum { crc32, remedy: "make it again".into() });
        let index = SharedFile { checksum, ..share(&dir, "index", bytes) };
        start(&dir, 3, vec![share(&dir, "other", b"1"), index])
    };
    let mut read_bytes = 0;
    for host in &mut load(&bytes) {
        read_bytes += host.loaded().await.unwrap().tally.read_bytes;
    }
    assert_eq!(read_bytes, 1 + bytes.len() as u64);
    bytes[5_000_000] ^= 1;
    for host in &mut load(&bytes) {
        let error = host.loaded().await.unwrap_err().to_string();
        assert!(error.contains("index is damaged") && error.contains("make it again"), "{error}");
    }
}

#[tokio::test]
async fn a_file_too_big_for_the_host_is_refused_with_its_size() {
    let dir = TempDir::new().unwrap();
    let mut huge = share(&dir, "index", b"");
    huge.stamp.bytes = 1 << 50;
    let error = start(&dir, 1, vec![huge])[0].loaded().await.unwrap_err().to_string();
    assert!(error.contains("too big") && error.contains("1 PiB"), "{error}");
}

#[test]
fn links_that_are_renewed_do_not_look_old_to_a_cleaner() {
    let dir = TempDir::new().unwrap();
    let links = Links::new(HostId(1), Anchor::new(dir.path()), dir.path().join("links"));
    let names = [("table".to_owned(), PathBuf::from("/dev/null"))];
    let folder = links.make(&names).unwrap();
    let sh =
        |script| Command::new("sh").args(["-c", script]).current_dir(&folder).output().unwrap();
    assert!(sh("touch -h -d 2020-01-01 . table").status.success());
    links.renew(&names);
    assert_eq!(sh("find . -mtime +1; ls -A; readlink table").stdout, b"table\n/dev/null\n");
    links.remove();
}
