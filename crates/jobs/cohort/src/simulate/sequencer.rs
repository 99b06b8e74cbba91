//! Paired reads as a modern short-read instrument gives them: in no order, with binned qualities
//! that fall along the read, errors as often as the qualities say, and duplicates.

use std::io::Write;
use std::ops::Range;

use fastrand::Rng;

use super::coverage::Coverage;
use super::population::{self, Population};
use super::territory::Territory;
use super::{Options, dice, reverse_complement, substitute};

/// Makes any patient's reads. A pair depends on its number alone, not on the task that holds it.
pub struct Sequencer<'a> {
    territory: &'a Territory,
    population: &'a Population,
    coverage: &'a Coverage,
    read_length: usize,
    seed: u64,
}

impl<'a> Sequencer<'a> {
    pub fn new(
        territory: &'a Territory,
        population: &'a Population,
        coverage: &'a Coverage,
        options: &Options,
    ) -> Self {
        let read_length = options.read_length.into();
        Self { territory, population, coverage, read_length, seed: options.seed }
    }

    /// The FASTQ text of the first and of the second mates.
    pub fn sequence(&self, patient: u32, pairs: Range<u64>) -> [Vec<u8>; 2] {
        let name = population::name(patient);
        let capacity = (pairs.end - pairs.start) as usize * (2 * self.read_length + 32);
        let mut mates = [(); 2].map(|()| Vec::with_capacity(capacity));
        let mut fragment = Vec::new();
        for pair in pairs {
            let rng = &mut dice(self.seed, "pair", [patient.into(), pair]);
            // A duplicate's original may be in any earlier task.
            let molecule = if rng.f64() < DUPLICATE_SHARE { rng.u64(..=pair) } else { pair };
            self.cut(patient, molecule, &mut fragment);
            if rng.f64() < SLIP_SHARE {
                slip(&mut fragment, rng);
            }
            for (mate, text) in (1..).zip(&mut mates) {
                writeln!(text, "@{name}:{pair} {mate}:N:0").expect("a vector takes every write");
                read(&fragment[..self.read_length.min(fragment.len())], mate, rng, text);
                reverse_complement(&mut fragment);
            }
        }
        mates
    }

    /// Fills `fragment` with one molecule of the patient's library.
    fn cut(&self, patient: u32, molecule: u64, fragment: &mut Vec<u8>) {
        let mean_insert = 350.0 + 100.0 * dice(self.seed, "library", [patient.into()]).f64();
        let rng = &mut dice(self.seed, "molecule", [patient.into(), molecule]);
        // The sum of three uniform draws is near enough to normal; here its deviation is 60.
        let spread = 120.0 * (rng.f64() + rng.f64() + rng.f64() - 1.5);
        let insert = ((mean_insert + spread) as usize).max(self.read_length);
        let (segment, middle) = self.territory.locate(self.coverage.draw(rng));
        let (bases, sites) =
            (&self.territory.segments[segment].bases, &self.population.sites[segment]);
        let chromosome = 2 * patient + rng.u32(..2);

        let mut from = middle.saturating_sub(insert / 2).min(bases.len().saturating_sub(insert));
        let end = (from + insert).min(bases.len());
        let first = sites.partition_point(|site| site.allele.end() <= from);
        let within = sites[first..].iter().take_while(|site| site.allele.position < end);
        fragment.clear();
        for allele in within.filter(|site| site.is_on(chromosome)).map(|site| &site.allele) {
            fragment.extend(&bases[from.min(allele.position)..allele.position]);
            fragment.extend(&allele.alternate);
            from = allele.end();
        }
        fragment.extend(&bases[from.min(end)..end]);
        if rng.bool() {
            reverse_complement(fragment);
        }
    }
}

const DUPLICATE_SHARE: f64 = 0.05;

/// The share of pairs in which the polymerase dropped or doubled a base.
const SLIP_SHARE: f64 = 0.004;

/// A Phred score as FASTQ spells it, and its chance of error out of 2^32.
struct Quality(u8, u32);

const GOOD: Quality = Quality(b'!' + 37, 856_958);
const FAIR: Quality = Quality(b'!' + 25, 13_581_879);
const POOR: Quality = Quality(b'!' + 11, 341_161_379);

fn slip(fragment: &mut Vec<u8>, rng: &mut Rng) {
    let at = rng.usize(..fragment.len());
    if rng.bool() {
        fragment.remove(at);
    } else {
        fragment.insert(at, fragment[at]);
    }
}

/// Appends the three lines that follow a read's name.
fn read(template: &[u8], mate: u32, rng: &mut Rng, text: &mut Vec<u8>) {
    let start = text.len();
    text.extend(template);
    text.extend(b"\n+\n");
    text.resize(text.len() + template.len() + 1, b'\n');
    let (bases, qualities) = text[start..].split_at_mut(template.len() + 3);

    // The chance, out of 2^32, that a base is less than good. It triples along the read, is
    // higher for the second mate, and is much higher in a few bad clusters.
    let mut doubt = (u32::MAX / 100) * (2 + mate) * if rng.u8(..20) == 0 { 5 } else { 1 };
    let growth = 2 * doubt / template.len() as u32;
    for (base, score) in bases[..template.len()].iter_mut().zip(qualities) {
        let draw = rng.u64(..);
        let Quality(symbol, error) = match (draw >> 32) as u32 {
            roll if roll >= doubt => GOOD,
            roll if roll >= doubt / 3 => FAIR,
            _ => POOR,
        };
        *score = symbol;
        if (draw as u32) < error {
            *base = substitute(*base, rng);
        }
        doubt += growth;
    }
}
