use super::qualities::Code;

#[test]
fn any_qualities_come_back_in_any_code_and_binned_ones_are_small() {
    let mut random = fastrand::Rng::with_seed(1);
    let all = Vec::from_iter(b'!'..=b'~');
    let nearly_one = [&[b'F'; 200][..], b":!"].concat();
    for alphabet in
        [&b"F"[..], &nearly_one, b"FFFFFFFFFFFF:,#", b"#(06<BFI", b"#?@ABCDEFGHIJ", &all]
    {
        for length in (0..300).chain([512, 700]) {
            let letters =
                Vec::from_iter((0..length).filter_map(|_| random.choice(alphabet).copied()));
            for code in [Code::default(), Code(*b"F:,#"), Code::fit([&letters[..]].into_iter())] {
                let (mut bytes, mut scores, is_reverse) = (Vec::new(), vec![7], random.bool());
                code.write(&letters, &mut bytes);
                code.read(&bytes, length, is_reverse, &mut scores).unwrap();
                assert_eq!(scores.remove(0), 7);
                if is_reverse {
                    scores.reverse();
                }
                assert_eq!(Vec::from_iter(scores.iter().map(|it| it + b'!')), letters, "{code:?}");
                if alphabet.starts_with(b"F") && code.0[0] == b'F' && length > 100 {
                    assert!(bytes.len() < length / 3);
                }
            }
        }
    }
}
