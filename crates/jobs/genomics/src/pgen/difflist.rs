//! PGEN's *difflist*: the samples whose genotypes differ from what a record's type makes the reader expect.
//!
//! It has its length, the first sample of each group of 64, the bytes of each group's gaps but the last's,
//! all genotypes, and then the gaps from each other sample to the one before.

const GROUP: usize = 64;

/// The most entries that plink2 accepts among so many `samples`.
pub fn longest(samples: usize) -> usize {
    samples / 8
}

/// About the bytes of one with so many `entries`.
pub fn size(entries: usize, samples: usize) -> usize {
    let gap = if samples > 64 * entries { 2 } else { 1 };
    let groups = entries.div_ceil(GROUP);
    1 + groups * width(samples) + entries.div_ceil(4) + (entries - groups) * gap
}

/// The bytes that it takes to write numbers up to `most`.
pub fn width(most: usize) -> usize {
    most.max(1).ilog2() as usize / 8 + 1
}

/// Lists the `genotypes` that are not as `expected`.
pub fn write(genotypes: &[u8], expected: &[u8], out: &mut Vec<u8>) {
    let mut samples = Vec::new();
    let chunks = genotypes.chunks(GROUP).zip(expected.chunks(GROUP));
    // Most chunks are equal, which one comparison shows.
    for (first, (own, expected)) in (0..).step_by(GROUP).zip(chunks).filter(|(_, (a, b))| a != b) {
        samples.extend((0..own.len()).filter(|&it| own[it] != expected[it]).map(|it| first + it));
    }
    write_varint(samples.len(), out);
    let (mut gaps, mut sizes) = (Vec::new(), Vec::new());
    for group in samples.chunks(GROUP) {
        out.extend(&group[0].to_le_bytes()[..width(genotypes.len())]);
        let before = gaps.len();
        group.array_windows().for_each(|[earlier, later]| write_varint(later - earlier, &mut gaps));
        sizes.push((gaps.len() - before).saturating_sub(GROUP - 1) as u8);
    }
    sizes.pop();
    out.extend(sizes);
    pack(&Vec::from_iter(samples.iter().map(|&it| genotypes[it])), 2, out);
    out.extend(gaps);
}

/// Takes one off `bytes`, and gives its samples their `genotypes`.
pub fn read(bytes: &mut &[u8], genotypes: &mut [u8]) -> Option<()> {
    let entries = read_varint(bytes)?;
    let (groups, width) = (entries.div_ceil(GROUP), width(genotypes.len()));
    let firsts = bytes.split_off(..groups * width)?;
    bytes.split_off(..groups.saturating_sub(1))?;
    let listed = unpack(bytes, 2, entries)?;
    for (first, group) in firsts.chunks(width).zip(listed.chunks(GROUP)) {
        let mut sample = little_endian(first);
        for (index, &genotype) in group.iter().enumerate() {
            sample += if index > 0 { read_varint(bytes)? } else { 0 };
            *genotypes.get_mut(sample)? = genotype;
        }
    }
    Some(())
}

/// Appends `values` of one or two `bits`, from the lowest bit of each byte up.
pub fn pack(values: &[u8], bits: usize, out: &mut Vec<u8>) {
    let byte = |values: &[u8]| values.iter().rfold(0, |byte, value| byte << bits | value);
    out.extend(values.chunks(8 / bits).map(byte));
}

/// Takes so many values, as [`pack`] has written them, off `bytes`.
pub fn unpack(bytes: &mut &[u8], bits: usize, count: usize) -> Option<Vec<u8>> {
    let packed = bytes.split_off(..(count * bits).div_ceil(8))?;
    let value = |index: usize| packed[index * bits / 8] >> (index * bits % 8) & ((1 << bits) - 1);
    Some((0..count).map(value).collect())
}

pub fn little_endian(bytes: &[u8]) -> usize {
    bytes.iter().rfold(0, |number, &byte| number << 8 | usize::from(byte))
}

/// postcard's integers are the varints that PGEN has.
fn write_varint(number: usize, out: &mut Vec<u8>) {
    let mut room = [0; 10];
    out.extend_from_slice(postcard::to_slice(&number, &mut room).expect("any varint fits"));
}

fn read_varint(bytes: &mut &[u8]) -> Option<usize> {
    let number;
    (number, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    Some(number)
}
