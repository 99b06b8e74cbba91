use fastrand::Rng;
use logstep_align::Simd;

use super::{
    columns::Name,
    gzip,
    rans::{Order, Rans},
};
use crate::reader::cram::codecs::rans::decode_4x8;

#[test]
fn any_blocks_come_back_from_rans_and_are_the_same_on_any_processor_and_beside_any_others() {
    let mut rng = Rng::with_seed(1);
    let processors = Simd::available().into_iter().chain([Simd::detect()]);
    let mut coders = Vec::from_iter(processors.map(Rans::new));
    for _ in 0..150 {
        let (usual, rarity, longest) = (rng.u8(..), 1 << rng.u8(..14), 64 << rng.u8(..13));
        let others = ..=u8::MAX >> rng.u8(..8);
        let blocks: [Vec<u8>; 6] = std::array::from_fn(|_| {
            (0..rng.usize(32..longest))
                .map(|_| if rng.u32(..rarity) == 0 { rng.u8(others) } else { usual })
                .collect()
        });
        let orders: [_; 6] = std::array::from_fn(|_| [Order::Zero, Order::One][rng.usize(..2)]);
        // Each coder has the blocks in another order, and so beside other ones.
        let pack = |coder: &mut Rans<usize>| {
            let (mut tags, mut all) = (Vec::from_iter(0..blocks.len()), Vec::new());
            rng.shuffle(&mut tags);
            for tag in tags {
                all.extend(coder.push(tag, orders[tag], blocks[tag].clone()));
            }
            all.extend(std::iter::from_fn(|| coder.pop()));
            all.sort_by_key(|it| it.tag);
            Vec::from_iter(all.into_iter().map(|it| it.packed))
        };
        let packed = Vec::from_iter(coders.iter_mut().map(pack));
        assert!(packed.iter().all(|it| *it == packed[0] && it.len() == blocks.len()));
        for (block, packed) in blocks.iter().zip(&packed[0]) {
            let mut unpacked = vec![0; block.len()];
            decode_4x8(packed, &mut unpacked).unwrap();
            assert!(unpacked == *block);
        }
    }
}

#[test]
fn any_text_comes_back_from_gzip_as_names_or_as_tags() {
    let mut rng = Rng::with_seed(1);
    for _ in 0..100 {
        let (prefix, longest) = ("A0:".repeat(rng.usize(..40) >> rng.u8(..6)), 1 << rng.u8(..8));
        let (mut text, mut names) = (Vec::new(), Vec::<Name>::new());
        for index in 0..1 + (rng.u32(..8000) >> rng.u8(..12)) {
            let (start, repeats) =
                (text.len() as u32, if rng.bool() { rng.u32(..=index) } else { 0 });
            if let Some(&Name { start, length, .. }) = names.get((index - repeats) as usize) {
                text.extend_from_within(start as usize..(start + length) as usize);
            } else {
                text.extend(prefix.bytes());
                text.extend((0..rng.usize(1..=longest)).filter_map(|_| rng.choice(b"01:~")));
                text.extend(prefix.bytes().take(8));
            }
            names.push(Name { start, length: text.len() as u32 - start, repeats });
            text.push(0);
        }
        let [mut as_names, mut as_tags] = Default::default();
        gzip::names(Simd::detect(), &text, &names, &mut as_names);
        gzip::tags(Simd::detect(), &text, 3, &mut as_tags);
        for packed in [as_names, as_tags] {
            let mut unpacked = vec![0; text.len()];
            libdeflater::Decompressor::new().gzip_decompress(&packed, &mut unpacked).unwrap();
            assert!(unpacked == text);
        }
    }
}

#[test]
fn words_that_all_names_have_cost_little_wherever_they_stand() {
    let size = |[middle, end]: [&str; 2]| {
        let (mut rng, mut text, mut names) = (Rng::with_seed(1), Vec::new(), Vec::new());
        for _ in 0..1000 {
            let name = format!("read{}{middle}{}{end}\0", rng.u16(..), rng.u16(..));
            names.push(Name {
                start: text.len() as u32,
                length: name.len() as u32 - 1,
                repeats: 0,
            });
            text.extend(name.bytes());
        }
        let mut packed = Vec::new();
        gzip::names(Simd::detect(), &text, &names, &mut packed);
        gzip::improve(&text, &names, &mut packed);
        packed.len()
    };
    let plain = size([":", ""]);
    assert!(size([":", "#GATCAGCT"]) < plain * 3 / 2);
    assert!(size(["_of_the_first_library_", ""]) < plain * 3 / 2);
}
