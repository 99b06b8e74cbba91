//! One record of a PGEN file: each sample's genotype in the shortest of several forms, and then any phase.
//!
//! A record may list only its differences from the last one that stands alone. plink2 calls that LD compression.
//! The specification is `pgen_spec` in plink2's repository.

use super::difflist;

/// The genotypes. A haploid sample counts as a homozygote.
pub const REFERENCE: u8 = 0;
pub const HETEROZYGOUS: u8 = 1;
pub const ALTERNATE: u8 = 2;
pub const MISSING: u8 = 3;

/// The forms, which are the low bits of a record's type.
const FORM: u8 = 7;
/// Two bits for each sample.
const PLAIN: u8 = 0;
/// A bit for each, which tells the two commonest genotypes apart, and a list of the others.
const ONE_BIT: u8 = 1;
/// A list of differences from the last record that stands alone.
const LIKE_BASE: u8 = 2;
/// The same, with the two alleles exchanged.
const LIKE_INVERTED_BASE: u8 = 3;
/// A list of all but one genotype, which is added to this. It cannot be the heterozygote.
const SPARSE: u8 = 4;

const HAS_PHASE: u8 = 0x10;

/// The most records in a row that lean on one base.
pub const LONGEST_CHAIN: usize = 255;

/// Some records, and their entries in the file's two tables.
pub struct Encoded {
    pub types: Vec<u8>,
    pub lengths: Vec<u8>,
    pub records: Vec<u8>,
    /// The bytes of each length.
    width: usize,
}

/// What the next record may lean on.
#[derive(Default)]
pub struct Chain {
    /// The genotypes of the last record that stands alone, if there is one.
    base: Vec<u8>,
    /// The records since.
    length: usize,
}

/// The bytes of each record's length, among so many `samples`. The longest has four bits for each.
pub fn width_of_length(samples: usize) -> usize {
    difflist::width(samples / 2 + 3)
}

/// Whether a record of this type cannot be read without an earlier one.
pub fn leans(record_type: u8) -> bool {
    matches!(record_type & FORM, LIKE_BASE | LIKE_INVERTED_BASE)
}

/// The end of a record, given the phase of each heterozygote: whether its alternate allele comes first.
pub fn phase_track(phases: &[Option<bool>]) -> Vec<u8> {
    let (order, mut track) = (phases.iter().flatten().map(|&it| u8::from(it)), Vec::new());
    if phases.iter().all(Option::is_none) {
        return track;
    }
    // The first bit says whether the phased ones are listed.
    if phases.iter().all(Option::is_some) {
        difflist::pack(&Vec::from_iter([0].into_iter().chain(order)), 1, &mut track);
    } else {
        let listed = phases.iter().map(|it| u8::from(it.is_some()));
        difflist::pack(&Vec::from_iter([1].into_iter().chain(listed)), 1, &mut track);
        difflist::pack(&Vec::from_iter(order), 1, &mut track);
    }
    track
}

impl Encoded {
    pub fn new(samples: usize) -> Self {
        let (types, lengths, records) = Default::default();
        Self { types, lengths, records, width: width_of_length(samples) }
    }

    pub fn bytes(&self) -> usize {
        self.types.len() + self.lengths.len() + self.records.len()
    }
}

impl Chain {
    /// Adds the record that has these `genotypes`, and this [`phase_track`].
    pub fn encode(&mut self, genotypes: Vec<u8>, phase_track: &[u8], out: &mut Encoded) {
        let (start, samples, record) = (out.records.len(), genotypes.len(), &mut out.records);
        let counts = [REFERENCE, HETEROZYGOUS, ALTERNATE, MISSING]
            .map(|genotype| count(genotypes.iter().map(|&it| it == genotype)));
        let mut by_count = [REFERENCE, HETEROZYGOUS, ALTERNATE, MISSING];
        by_count.sort_by_key(|&it| std::cmp::Reverse(counts[usize::from(it)]));
        let [commonest, second, ..] = by_count;
        let others = samples - counts[usize::from(commonest)];

        // Each form, its bytes before the list, and the entries of that.
        let mut forms = Vec::new();
        forms.extend((commonest != HETEROZYGOUS).then_some((SPARSE + commonest, 0, others)));
        let rare = others - counts[usize::from(second)];
        // `plink2 --validate` demands this, though the specification does not.
        forms.extend((rare < samples / 16).then_some((ONE_BIT, 1 + samples.div_ceil(8), rare)));
        if !self.base.is_empty() && self.length < LONGEST_CHAIN {
            let pairs = || genotypes.iter().zip(&self.base);
            forms.push((LIKE_BASE, 0, count(pairs().map(|(own, base)| own != base))));
            let inverted = count(pairs().map(|(&own, &base)| invert(own) != base));
            forms.push((LIKE_INVERTED_BASE, 0, inverted));
        }
        let forms = forms.into_iter().filter(|it| it.2 <= difflist::longest(samples));
        let sizes =
            forms.map(|(form, bytes, entries)| (form, bytes + difflist::size(entries, samples)));
        let sizes = [(PLAIN, samples.div_ceil(4))].into_iter().chain(sizes);
        let form = sizes.min_by_key(|&(_, size)| size).map_or(PLAIN, |(form, _)| form);

        match form {
            PLAIN => difflist::pack(&genotypes, 2, record),
            ONE_BIT => {
                let (low, high) = (commonest.min(second), commonest.max(second));
                let bits = Vec::from_iter(genotypes.iter().map(|&it| u8::from(it == high)));
                record.push(4 * low + (high - low));
                difflist::pack(&bits, 1, record);
                difflist::write(&genotypes, &from_bits(&bits, low, high), record);
            }
            LIKE_BASE => difflist::write(&genotypes, &self.base, record),
            LIKE_INVERTED_BASE => {
                let inverted = Vec::from_iter(genotypes.iter().copied().map(invert));
                difflist::write(&inverted, &self.base, record);
            }
            _ => difflist::write(&genotypes, &vec![commonest; samples], record),
        }
        record.extend(phase_track);
        out.lengths.extend(&(record.len() - start).to_le_bytes()[..out.width]);
        out.types.push(if phase_track.is_empty() { form } else { form | HAS_PHASE });
        if leans(form) {
            self.length += 1;
        } else {
            *self = Self { base: genotypes, length: 0 };
        }
    }

    /// The genotypes and the phase track of the next record.
    pub fn decode<'a>(
        &mut self,
        (record_type, mut record): (u8, &'a [u8]),
        samples: usize,
    ) -> Option<(Vec<u8>, &'a [u8])> {
        let form = record_type & FORM;
        let mut genotypes = match form {
            PLAIN => difflist::unpack(&mut record, 2, samples)?,
            ONE_BIT => {
                let (low, step) = record.split_off_first().map(|it| (it / 4, it % 4))?;
                from_bits(&difflist::unpack(&mut record, 1, samples)?, low, low + step)
            }
            LIKE_BASE | LIKE_INVERTED_BASE => {
                Some(self.base.clone()).filter(|it| !it.is_empty())?
            }
            _ => vec![form - SPARSE; samples],
        };
        if form != PLAIN {
            difflist::read(&mut record, &mut genotypes)?;
        }
        if form == LIKE_INVERTED_BASE {
            genotypes.iter_mut().for_each(|it| *it = invert(*it));
        } else if form != LIKE_BASE {
            self.base.clone_from(&genotypes);
        }
        Some((genotypes, record))
    }
}

fn count(all: impl Iterator<Item = bool>) -> usize {
    all.map(u32::from).sum::<u32>() as usize
}

/// Exchanges the homozygotes.
fn invert(genotype: u8) -> u8 {
    genotype ^ (!genotype & 1) << 1
}

fn from_bits(bits: &[u8], low: u8, high: u8) -> Vec<u8> {
    bits.iter().map(|&bit| low + bit * (high - low)).collect()
}
