//! CRAM 3.1's codec for names.
//!
//! A name is cut into numbers and the text between them. Each place in a name has a stream of the
//! tokens' kinds, and a stream of data for each kind. htscodecs would also search for a like name to tell
//! each by. That takes most of its time, and gains little once reads are sorted by position.

use anyhow::Result;

use super::{
    columns::Name,
    htscodecs::{ORDER_1, PACKED, STRIPED, rans},
};

/// The streams of each place, by the kind of token.
#[derive(Default)]
pub struct Tokeniser {
    places: Vec<[Vec<u8>; KINDS_WITH_DATA]>,
    packed: Vec<u8>,
}

/// The kinds of token, which also number the streams of a place.
const KIND: u8 = 0;
const TEXT: u8 = 1;
const LETTER: u8 = 2;
const PADDED_NUMBER: u8 = 3;
const WIDTH: u8 = 4;
const SAME_NAME: u8 = 5;
const OTHER_NAME: u8 = 6;
const NUMBER: u8 = 7;
const KINDS_WITH_DATA: usize = 8;
const END: u8 = 12;

const STARTS_PLACE: u8 = 0x80;

/// Readers allow 128. What is left of a name by then is one token.
const MOST_PLACES: usize = 64;

/// So many always fit 32 bits.
const MOST_DIGITS: usize = 9;

impl Tokeniser {
    pub fn encode(&mut self, text: &[u8], names: &[Name], out: &mut Vec<u8>) -> Result<()> {
        let spelt = names.iter().map(|name| &text[name.place()]);
        self.places.resize_with(MOST_PLACES, Default::default);
        self.places.iter_mut().flatten().for_each(Vec::clear);
        let prefix = prefix_of(spelt.clone());
        // A place without a stream of kinds has the first name's token in all names.
        if !prefix.is_empty() {
            self.places[1][usize::from(TEXT)].extend(prefix.iter().chain(&[0]));
        }
        for (index, (name, &Name { repeats, .. })) in spelt.zip(names).enumerate() {
            if repeats > 0 {
                self.token(0, SAME_NAME).extend(repeats.to_le_bytes());
            } else {
                self.token(0, OTHER_NAME).extend(u32::from(index > 0).to_le_bytes());
                self.cut(&name[prefix.len()..], 1 + usize::from(!prefix.is_empty()));
            }
        }

        let uses_arithmetic_coder = false;
        out.extend((text.len() as u32).to_le_bytes());
        out.extend((names.len() as u32).to_le_bytes());
        out.push(uses_arithmetic_coder.into());
        self.write_streams(out)
    }

    /// Adds the tokens of the `rest` of a name, from this `place` on.
    fn cut(&mut self, mut rest: &[u8], mut place: usize) {
        while let Some(first) = rest.first() {
            let digits = rest.iter().take(MOST_DIGITS).take_while(|it| it.is_ascii_digit());
            let (mut length, number) = digits.fold((0, 0), |(count, number), digit| {
                (count + 1, 10 * number + u32::from(digit - b'0'))
            });
            let is_last = place + 2 == MOST_PLACES;
            if length == 0 || is_last {
                let next_number = rest.iter().position(|it| it.is_ascii_digit() && !is_last);
                length = next_number.unwrap_or(rest.len());
                match length {
                    1 => self.token(place, LETTER).push(*first),
                    _ => self.token(place, TEXT).extend(rest[..length].iter().chain(&[0])),
                }
            } else if *first == b'0' {
                self.token(place, PADDED_NUMBER).extend(number.to_le_bytes());
                self.places[place][usize::from(WIDTH)].push(length as u8);
            } else {
                self.token(place, NUMBER).extend(number.to_le_bytes());
            }
            (rest, place) = (&rest[length..], place + 1);
        }
        self.places[place][usize::from(KIND)].push(END);
    }

    /// Adds a token, and gives the stream for its data.
    #[inline(always)]
    fn token(&mut self, place: usize, kind: u8) -> &mut Vec<u8> {
        let streams = &mut self.places[place];
        streams[usize::from(KIND)].push(kind);
        &mut streams[usize::from(kind)]
    }

    fn write_streams(&mut self, out: &mut Vec<u8>) -> Result<()> {
        for streams in &self.places {
            let used = (0..).zip(streams).filter(|(_, stream)| !stream.is_empty());
            for (index, (kind, stream)) in used.enumerate() {
                let order = match kind {
                    TEXT => ORDER_1,
                    KIND | LETTER | WIDTH => PACKED,
                    _ => STRIPED,
                };
                self.packed.clear();
                rans(order, stream, &mut self.packed)?;
                out.push(kind | if index == 0 { STARTS_PLACE } else { 0 });
                write_uint7(self.packed.len(), out);
                out.extend_from_slice(&self.packed);
            }
        }
        Ok(())
    }
}

/// What all `names` start with, less any digits at its end.
fn prefix_of<'a>(mut names: impl Iterator<Item = &'a [u8]>) -> &'a [u8] {
    let mut prefix = names.next().unwrap_or_default();
    for name in names {
        while !name.starts_with(prefix) {
            prefix = &prefix[..prefix.len() - 1];
        }
    }
    &prefix[..prefix.iter().rposition(|it| !it.is_ascii_digit()).map_or(0, |last| last + 1)]
}

/// Seven bits a byte, the highest first.
fn write_uint7(number: usize, out: &mut Vec<u8>) {
    let more = number.max(1).ilog2() / 7;
    out.extend((1..=more).rev().map(|place| (number >> (7 * place)) as u8 | 0x80));
    out.push(number as u8 & 0x7f);
}
