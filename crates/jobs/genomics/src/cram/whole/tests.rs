use super::*;

/// Checks that `read` gives back what `write` wrote, and that it survives damage. Gives the size.
fn round_trip(
    expected: &[u8],
    write: impl FnOnce(&mut Writer),
    read: impl Fn(&mut Reader, &mut Vec<u8>) -> Result<()>,
) -> usize {
    let (mut bytes, mut found) = (Vec::new(), Vec::new());
    let mut out = Writer::new(&mut bytes);
    write(&mut out);
    out.finish();
    read(&mut Reader::new(&bytes), &mut found).unwrap();
    assert_eq!(found.escape_ascii().to_string(), expected.escape_ascii().to_string());
    for bit in 0..8 * bytes.len() {
        let mut damaged = bytes.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        let _ = read(&mut Reader::new(&damaged), &mut found);
    }
    bytes.len()
}

fn draw(random: &mut fastrand::Rng, letters: &[u8], length: usize) -> Vec<u8> {
    (0..length).map(|_| letters[random.usize(..letters.len())]).collect()
}

#[test]
fn any_name_comes_back() {
    let check =
        |text: &[u8]| round_trip(&[text, b"\0"].concat(), |out| name::write(text, out), name::read);
    assert_eq!(check(b"A00217:77:HFJWFDSXX:2:1101:10004:10019"), 24);
    let mut random = fastrand::Rng::with_seed(1);
    for length in 0..60 {
        check(&draw(&mut random, b"000019::Az_\xff", length));
        check(&draw(&mut random, b"09", length));
    }
}

#[test]
fn any_qualities_come_back() {
    let mut random = fastrand::Rng::with_seed(1);
    let all: Vec<_> = (1..=255).collect();
    for letters in [&b"F"[..], b"FFFFFFFFFF:", b"FFFFFF:,#", b"#(06<BFI", b"#?@ABCDEFGHIJ", &all] {
        for length in (0..40).chain([150, 700]) {
            let text = draw(&mut random, letters, length);
            let read = |bits: &mut Reader, found: &mut _| qualities::read(bits, length, found);
            round_trip(&text, |out| qualities::write(&text, out), read);
        }
    }
}

#[test]
fn any_bases_come_back_and_matches_take_no_room() {
    use Operation::{Deletion, Insertion, Match};
    let mut random = fastrand::Rng::with_seed(1);
    let reference = draw(&mut random, b"ACGTACGTN", 35);
    let check = |text: &[u8], hit: Option<&Hit>| {
        let write = |out: &mut Writer| bases::write(text, hit, &reference, &mut Vec::new(), out);
        round_trip(text, write, |bits, found| bases::read(bits, text.len(), hit, &reference, found))
    };
    let cigar = &[Match(10), Insertion(3), Match(5), Deletion(4), Match(16)];
    let hit =
        Hit { start: 0, end: 35, clipped: [2, 4], reverse: false, proper: true, quality: 9, cigar };
    for hit in [None, Some(hit), Some(Hit { reverse: true, ..hit })] {
        check(&draw(&mut random, b"ACGTACGTNUR.", 40), hit.as_ref());
    }
    assert_eq!(check(&reference, Some(&Hit { clipped: [0; 2], cigar: &[Match(35)], ..hit })), 1);
}
