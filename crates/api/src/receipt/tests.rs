use std::{
    fs::{self, File},
    time::{Duration, UNIX_EPOCH},
};

use super::*;

/// A file whose date is always put back.
struct Input {
    path: PathBuf,
    _folder: tempfile::TempDir,
}

impl Input {
    fn new(text: &str) -> (Self, Receipt) {
        let folder = tempfile::tempdir().unwrap();
        let input = Self { path: folder.path().join("input"), _folder: folder };
        input.replace(text);
        let receipt = Receipt::of_file(&input.path).unwrap();
        (input, receipt)
    }

    /// The new file has another inode, so its stamp differs however coarse the clock.
    fn replace(&self, text: &str) {
        let draft = self.path.with_extension("draft");
        fs::write(&draft, text).unwrap();
        File::open(&draft).unwrap().set_modified(UNIX_EPOCH + Duration::new(9, 9)).unwrap();
        fs::rename(draft, &self.path).unwrap();
    }

    fn stands(&self, trust: &Trust, receipt: Receipt) -> Option<Receipt> {
        match trust.settle(&self.path, &[receipt]).unwrap() {
            Settled::Stands(receipts) => Some(receipts[0]),
            _ => None,
        }
    }
}

#[test]
fn a_copy_stands_with_its_new_stamp_and_an_edit_does_not() {
    let ((input, receipt), trust) = (Input::new("ACGT"), Trust::default());
    assert_eq!(input.stands(&trust, receipt), Some(receipt));
    input.replace("ACGT");
    File::open(&input.path).unwrap().set_modified(UNIX_EPOCH + Duration::new(9, 0)).unwrap();
    assert_eq!(input.stands(&trust, receipt), Receipt::of_file(&input.path).ok());
    assert_eq!(input.stands(&trust, Receipt::without_sum(receipt.stamp)), None);
    for edit in ["ACGA", "ACGTA", ""] {
        let (input, receipt) = Input::new("ACGT");
        input.replace(edit);
        assert_eq!(input.stands(&trust, receipt), None, "{edit}");
    }
    fs::remove_file(&input.path).unwrap();
    assert_eq!(trust.settle(&input.path, &[receipt]).unwrap(), Settled::Gone);
}

#[test]
fn trusting_dates_holds_only_for_as_long_as_it_is_asked_for() {
    let (input, receipt) = Input::new("ACGT");
    input.replace("ACGA");
    let kept = input.stands(&Trust { dates: true, ..Trust::default() }, receipt).unwrap();
    assert_eq!(input.stands(&Trust::default(), kept), None);
}

#[test]
fn an_assumption_covers_no_later_change() {
    let (input, receipt) = Input::new("ACGT");
    input.replace("ACGTA");
    let by_another_path = input.path.with_file_name(".").join("input");
    let trust = Trust { assumed: vec![by_another_path], ..Trust::default() };
    let kept = input.stands(&trust, receipt).unwrap();
    assert_eq!(input.stands(&Trust::default(), kept), Some(kept));
    input.replace("ACGTT");
    assert_eq!(input.stands(&trust.for_later_changes(), kept), None);
}

#[test]
fn neighbours_of_one_stamp_are_joined() {
    let (stamp, text) = (FileStamp { bytes: 6, ..FileStamp::default() }, b"ACGTAC");
    let of = |stamp, bytes: Range<usize>| Receipt {
        stamp,
        offset: bytes.start as u64,
        sum: Some(Sum::of(&text[bytes])),
    };
    let later = FileStamp { changed_ns: 1, ..stamp };
    let joined = Receipt::joined([of(later, 5..6), of(stamp, 2..5), of(stamp, 0..2)].repeat(2));
    assert_eq!(joined, [of(stamp, 0..5), of(later, 5..6)]);
}

/// A file that is all one hole has no blocks, as on tape, or on a mount that reports none.
#[test]
fn a_file_without_blocks_is_left_unread_only_if_nothing_but_its_change_time_is_new() {
    let ((input, old), trust) = (Input::new(&"A".repeat(1 << 20)), Trust::default());
    File::create(&input.path).unwrap().set_len(1 << 20).unwrap();
    let now = FileStamp::of(&input.path).unwrap();
    let settle = |receipt| trust.settle(&input.path, &[receipt]).unwrap();
    let touched = Receipt { stamp: FileStamp { changed_ns: 1, ..now }, ..old };
    assert_eq!(settle(touched), Settled::Gone);
    assert!(matches!(settle(touched.with_recall()), Settled::Changed(_)));
    for stamp in [FileStamp { modified_ns: 1, ..now }, FileStamp { inode: now.inode + 1, ..now }] {
        assert!(matches!(settle(Receipt { stamp, ..old }), Settled::Changed(_)));
    }
}

/// FUSE shows no change time that can be believed until a file's date has been put back.
#[test]
fn a_stamp_without_a_change_time_vouches_for_no_later_one() {
    let ((input, old), trust) = (Input::new("ACGT"), Trust::default());
    for (text, stands) in [("ACGT", true), ("TTTT", false)] {
        input.replace(text);
        let stamp = FileStamp { changed_ns: 0, ..FileStamp::of(&input.path).unwrap() };
        assert_eq!(input.stands(&trust, Receipt { stamp, ..old }).is_some(), stands);
    }
}
