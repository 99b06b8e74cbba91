//! The name tokeniser. A name is a row of *tokens*, each told by how it differs from the token in
//! its place in an earlier name. Each place has a stream of kinds, and a stream of data for each kind.

use std::{ops::Range, rc::Rc};

use anyhow::{Context, Result, bail, ensure};

use super::transforms::{self, Coder};
use crate::reader::{
    CORRUPT,
    allowance::Allowance,
    input::{Input, split, split_until},
};

/// The kinds of token, which also number the streams of a place.
const KIND: u8 = 0;
const TEXT: u8 = 1;
const LETTER: u8 = 2;
const PADDED_NUMBER: u8 = 3;
const WIDTH: u8 = 4;
const SAME_NAME: u8 = 5;
const OTHER_NAME: u8 = 6;
const NUMBER: u8 = 7;
const STEP: u8 = 8;
const PADDED_STEP: u8 = 9;
const SAME_TOKEN: u8 = 10;
const NOTHING: u8 = 11;
const END: u8 = 12;

/// The flags of a stream.
const IS_COPY: u8 = 0x40;
const STARTS_PLACE: u8 = 0x80;

const MOST_PLACES: usize = 128;

#[derive(Clone, Copy)]
struct Token {
    /// Where its text is in the output.
    start: u32,
    length: u16,
    /// If it is a number, it has zeros in front up to so many digits.
    width: Option<u8>,
    value: u32,
}

#[derive(Clone, Default)]
struct Name {
    text: Range<u32>,
    /// Among those of all names.
    tokens: Range<usize>,
}

/// The output, and how much of it has been written.
struct Output<'a> {
    bytes: &'a mut [u8],
    end: usize,
}

/// Each name ends with a zero byte.
pub fn decode(mut input: &[u8], out: &mut [u8], allowance: &mut Allowance) -> Result<()> {
    let (_size, count) = (input.u32()?, input.u32()? as usize);
    let coder = if input.byte()? == 0 { Coder::Rans } else { Coder::Arithmetic };
    let streams = read_streams(input, coder, count, allowance)?;
    let mut places: Vec<_> =
        streams.iter().map(|place| place.each_ref().map(|it| &it[..])).collect();
    let (first, places) = places.split_first_mut().context(CORRUPT)?;

    allowance.draw(count * size_of::<Name>())?;
    let (mut names, mut out) = (Vec::<Name>::with_capacity(count), Output { bytes: out, end: 0 });
    let mut tokens = Vec::new();
    for index in 0..count {
        let kind = first[usize::from(KIND)].byte()?;
        ensure!(kind == SAME_NAME || kind == OTHER_NAME, CORRUPT);
        let distance = first[usize::from(kind)].u32()? as usize;
        let earlier = names.get(index.checked_sub(distance).context(CORRUPT)?);
        let name = if kind == SAME_NAME {
            let name = earlier.context(CORRUPT)?.clone();
            out.repeat(name.text.start as usize..name.text.end as usize)?;
            name
        } else {
            let (start, first) = (out.end as u32, tokens.len());
            if tokens.capacity() < first + places.len() {
                let more = first / 2 + places.len();
                allowance.draw(2 * more * size_of::<Token>())?;
                tokens.reserve_exact(more);
            }
            decode_name(
                places,
                earlier.cloned().unwrap_or_default().tokens,
                &mut tokens,
                &mut out,
            )?;
            Name { text: start..out.end as u32, tokens: first..tokens.len() }
        };
        names.push(name);
    }
    ensure!(out.end == out.bytes.len(), CORRUPT);
    Ok(())
}

fn read_streams(
    mut input: &[u8],
    coder: Coder,
    names: usize,
    allowance: &mut Allowance,
) -> Result<Vec<[Rc<Vec<u8>>; 16]>> {
    let mut places: Vec<[Rc<Vec<u8>>; 16]> = Vec::new();
    while let Some(&flags) = input.split_off_first() {
        let kind = flags & 15;
        if flags & STARTS_PLACE != 0 {
            ensure!(places.len() < MOST_PLACES, CORRUPT);
            let mut place: [Rc<Vec<u8>>; 16] = Default::default();
            // The kinds are left out if all names but the first have the same token as before.
            if kind != KIND {
                allowance.draw(names)?;
                let kinds = (0..names).map(|name| if name == 0 { kind } else { SAME_TOKEN });
                place[usize::from(KIND)] = Rc::new(kinds.collect());
            }
            places.push(place);
        }
        let stream = if flags & IS_COPY != 0 {
            let [place, kind] = input.array()?.map(usize::from);
            places.get(place).and_then(|place| place.get(kind)).context(CORRUPT)?.clone()
        } else {
            let packed_bytes = input.uint7()?;
            let packed = split(&mut input, packed_bytes)?;
            let mut stream = allowance.zeros(transforms::stated_size(packed)?)?;
            transforms::decode(coder, packed, &mut stream, allowance)?;
            Rc::new(stream)
        };
        places.last_mut().context(CORRUPT)?[usize::from(kind)] = stream;
    }
    Ok(places)
}

/// Adds the next name's `tokens`, among which are those of the `earlier` name.
fn decode_name(
    places: &mut [[&[u8]; 16]],
    mut earlier: Range<usize>,
    tokens: &mut Vec<Token>,
    out: &mut Output,
) -> Result<()> {
    for streams in places {
        let kind = streams[usize::from(KIND)].split_off_first().map_or(END, |&kind| kind);
        let data = streams.get_mut(usize::from(kind)).context(CORRUPT)?;
        tokens.push(match (kind, earlier.next().map(|it| tokens[it])) {
            (TEXT, _) => out.text(split_until(data, 0)?)?,
            (LETTER, _) => out.text(split(data, 1)?)?,
            (NOTHING, _) => out.text(b"")?,
            (NUMBER, _) => out.number(data.u32()?, 0)?,
            (PADDED_NUMBER, _) => out.number(data.u32()?, streams[usize::from(WIDTH)].byte()?)?,
            (STEP | PADDED_STEP, Some(Token { value, width: Some(width), .. })) => {
                let width = if kind == STEP { 0 } else { width };
                out.number(value.wrapping_add(data.byte()?.into()), width)?
            }
            (SAME_TOKEN, Some(token @ Token { start, length, .. })) => {
                out.repeat(start as usize..start as usize + usize::from(length))?;
                token
            }
            (END, _) => return out.text(b"\0").map(drop),
            _ => bail!(CORRUPT),
        });
    }
    bail!(CORRUPT)
}

impl Output<'_> {
    fn text(&mut self, text: &[u8]) -> Result<Token> {
        let (start, length) = (self.end as u32, text.len().try_into().ok().context(CORRUPT)?);
        self.bytes[self.end..].get_mut(..text.len()).context(CORRUPT)?.copy_from_slice(text);
        self.end += text.len();
        Ok(Token { start, length, width: None, value: 0 })
    }

    fn number(&mut self, value: u32, width: u8) -> Result<Token> {
        let length = width.max(1 + value.max(1).ilog10() as u8);
        let (start, mut rest) = (self.end as u32, value);
        for digit in
            self.bytes[self.end..].get_mut(..length.into()).context(CORRUPT)?.iter_mut().rev()
        {
            (*digit, rest) = (b'0' + (rest % 10) as u8, rest / 10);
        }
        self.end += usize::from(length);
        Ok(Token { start, length: length.into(), width: Some(width), value })
    }

    /// Writes again what has been written.
    fn repeat(&mut self, written: Range<usize>) -> Result<()> {
        let end = self.end + written.len();
        ensure!(end <= self.bytes.len(), CORRUPT);
        // A fixed size needs no call. What is too much will be overwritten.
        match written.len() <= 16 && self.end + 16 <= self.bytes.len() {
            true => self.bytes.copy_within(written.start..written.start + 16, self.end),
            false => self.bytes.copy_within(written, self.end),
        }
        self.end = end;
        Ok(())
    }
}
