//! The log on a real folder. The simulator tests it against faulty storage.

use std::fs;

use super::{
    envelope::{Envelope, Unreadable},
    *,
};

fn log(dir: &tempfile::TempDir, writer: &str) -> Log {
    Log::open(&dir.path().join("state"), writer)
}

#[test]
fn reading_an_empty_log_creates_nothing() {
    let dir = tempfile::tempdir().unwrap();
    assert_eq!(log(&dir, "a").read(0).unwrap(), None);
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
}

#[test]
fn the_stub_that_glusterfs_shows_of_a_new_record_is_no_damage() {
    use std::os::unix::fs::PermissionsExt;

    let dir = tempfile::tempdir().unwrap();
    let (log, mode) = (log(&dir, "a"), PermissionsExt::from_mode(0o1000));
    fs::create_dir_all(log.path(0).parent().unwrap()).unwrap();
    fs::File::create(log.path(0)).unwrap().set_permissions(mode).unwrap();
    let read = log.read(0);
    assert!(!matches!(read, Err(LogError::Damaged { .. })), "{read:?}");
}

#[test]
fn of_racing_writers_one_wins_and_the_rest_learn_its_record() {
    let dir = tempfile::tempdir().unwrap();
    let outcomes: Vec<_> = std::thread::scope(|scope| {
        let race = |i: u8| {
            let log = log(&dir, &i.to_string());
            scope.spawn(move || log.append(0, &[i]).unwrap())
        };
        let racers: Vec<_> = (0..8).map(race).collect();
        racers.into_iter().map(|racer| racer.join().unwrap()).collect()
    });
    let record = log(&dir, "reader").read(0).unwrap().unwrap();
    for (i, outcome) in outcomes.into_iter().enumerate() {
        let won = record == [i as u8];
        assert_eq!(outcome, if won { Appended::Won } else { Appended::Lost(record.clone()) });
    }
    let names =
        fs::read_dir(dir.path().join("state/log")).unwrap().map(|it| it.unwrap().file_name());
    let mut names = Vec::from_iter(names);
    names.sort();
    assert_eq!(names, [".0000000000-spare", "0000000000"]);
}

#[test]
fn repeating_an_append_wins_again_but_only_for_its_writer() {
    let dir = tempfile::tempdir().unwrap();
    assert_eq!(log(&dir, "a").append(0, b"x").unwrap(), Appended::Won);
    assert_eq!(log(&dir, "a").append(0, b"x").unwrap(), Appended::Won);
    assert_eq!(log(&dir, "a").append(0, b"y").unwrap(), Appended::Lost(b"x".to_vec()));
    assert_eq!(log(&dir, "b").append(0, b"x").unwrap(), Appended::Lost(b"x".to_vec()));
}

#[test]
fn the_length_is_found_from_any_lower_bound() {
    let dir = tempfile::tempdir().unwrap();
    let log = log(&dir, "a");
    for len in 0..12 {
        for at_least in 0..=len {
            assert_eq!(log.len(at_least).unwrap(), len);
        }
        log.append(len, b"x").unwrap();
    }
}

#[test]
fn a_damaged_or_misplaced_record_is_refused_by_name() {
    let dir = tempfile::tempdir().unwrap();
    let log = log(&dir, "a");
    log.append(0, b"first").unwrap();
    fs::copy(log.path(0), log.path(1)).unwrap();
    fs::write(log.path(0), b"").unwrap();
    assert_eq!(log.read(0).unwrap().unwrap(), b"first");
    fs::write(log.path(0).with_file_name(".0000000000-spare"), b"").unwrap();
    for position in 0..2 {
        let error = log.read(position).unwrap_err().to_string();
        assert!(error.contains(&format!("{} is damaged", log.path(position).display())));
    }
}

#[test]
fn a_record_in_another_format_is_refused_with_both_versions() {
    let dir = tempfile::tempdir().unwrap();
    let log = log(&dir, "a");
    log.append(0, b"first").unwrap();
    let old = b"logstep record 1\nwhatever";
    fs::write(log.path(0), [&old[..], &xxhash_rust::xxh3::xxh3_128(old).to_le_bytes()].concat())
        .unwrap();
    let error = log.read(0).unwrap_err().to_string();
    assert!(error.contains("another build") && error.contains("format 1, and this"), "{error}");
}

#[test]
fn every_flipped_bit_and_every_truncation_is_noticed() {
    let envelope = Envelope {
        log: LogId(3),
        position: 7,
        writer: "w".into(),
        attempt: 9,
        record: vec![1, 2, 3],
    };
    let bytes = envelope.encode();
    assert_eq!(Envelope::decode(&bytes), Ok(envelope));
    for bit in 0..bytes.len() * 8 {
        let mut damaged = bytes.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(Envelope::decode(&damaged), Err(Unreadable::Damaged));
        assert_eq!(Envelope::decode(&bytes[..bit / 8]), Err(Unreadable::Damaged));
    }
}

#[test]
fn a_process_that_knows_one_log_neither_writes_nor_reads_the_next_in_its_place() {
    let dir = tempfile::tempdir().unwrap();
    let begin = |id| {
        let log = log(&dir, "writer");
        log.append_or_begin(0, b"opening", LogId(id)).unwrap();
        log
    };
    let old = begin(1);
    fs::remove_dir_all(dir.path().join("state")).unwrap();
    let new = begin(2);
    assert!(matches!(old.append(1, b"late"), Err(LogError::Foreign { .. })));
    assert!(matches!(old.read(0), Err(LogError::Foreign { .. })));
    assert!(matches!(old.check_id(1), Err(LogError::Foreign { .. })));
    assert_eq!(new.append(1, b"own").unwrap(), Appended::Won);
}
