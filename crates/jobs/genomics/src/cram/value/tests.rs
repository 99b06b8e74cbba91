use super::{name::Name, qualities::Code};

#[test]
fn any_name_comes_back_and_a_sequencers_is_a_third_shorter() {
    let (mut random, [mut bytes, mut text]) = (fastrand::Rng::with_seed(1), Default::default());
    for _ in 0..20_000 {
        let mut name = Vec::new();
        for letters in [[b' '..=b'_', 0..=255][random.usize(..2)].clone(), b'0'..=b'?'] {
            let length = random.usize(..255 - name.len()) >> random.u8(..6);
            name.extend((0..length).map(|_| random.u8(letters.clone())));
        }
        let packed = [Name::pack(&name, &mut bytes).0, b"rest"].concat();
        let rest = &mut &packed[..];
        assert_eq!(Name::take(rest).unwrap().unpack(&mut text), name);
        assert_eq!(rest, b"rest");
    }
    assert_eq!(Name::pack(b"A00123:456:HABCDDSXY:1:2345:12345:6789", &mut bytes).0.len(), 26);
}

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
