//! The real machine, where it does more than pass a call on.

use std::{future::pending, net::IpAddr, time::Duration};

use logstep_io::{
    fs::File,
    net::{self},
    task::{self, JoinSet},
    time,
};
use tokio::{net::TcpListener, sync::oneshot};

const PATIENCE: Duration = Duration::from_secs(30);

#[tokio::test]
async fn a_call_comes_from_the_callers_own_address() {
    let listener = TcpListener::bind("127.0.0.2:0").await.unwrap();
    let source = IpAddr::from([127, 0, 0, 3]);
    let _stream = net::connect(source, listener.local_addr().unwrap(), PATIENCE).await.unwrap();
    assert_eq!(listener.accept().await.unwrap().1.ip(), source);
}

#[test]
fn a_file_in_memory_is_mapped_only_once_it_is_sealed() {
    let (file, path) = File::create_in_memory(5).unwrap();
    file.write_all_at(b"index", 0).unwrap();
    assert!(File::open(&path).unwrap().map_sealed().is_err());
    file.seal().unwrap();
    assert_eq!((*File::open(&path).unwrap().map_sealed().unwrap()).as_ref(), b"index");
}

#[test]
fn dropping_a_set_of_tasks_aborts_them() {
    let aborted = task::run_event_loop(async {
        let (alive, ended) = oneshot::channel::<()>();
        drop(JoinSet::from_iter([async move {
            let _alive = alive;
            pending::<()>().await;
        }]));
        time::timeout(PATIENCE, ended).await
    });
    assert!(aborted.unwrap().is_ok());
}
