//! How one field of the reads is stored: as bytes in an *external* block, or as bits in the *core* one.

use std::{borrow::Cow, collections::HashMap};

use anyhow::{Context, Result, bail, ensure};

use crate::reader::{
    CORRUPT,
    input::{Input, split, split_until},
};

/// Bytes that are coded one by one may take no room in the file, so their count needs a limit.
const LONGEST_CODED_ARRAY: usize = 1 << 20;

/// Numbers the external blocks that a container's encodings name.
pub type BlockNumbers = HashMap<i32, usize>;

#[derive(Default)]
pub enum Encoding {
    /// It is an error to read a value.
    #[default]
    Missing,
    External(usize),
    Huffman(Huffman),
    /// A length, and that many bytes.
    Counted(Box<[Encoding; 2]>),
    /// Bytes up to a mark.
    Stopped {
        stop: u8,
        block: usize,
    },
    Beta {
        offset: i32,
        bits: u32,
    },
    Subexponential {
        offset: i32,
        bits: u32,
    },
    Gamma {
        offset: i32,
    },
}

/// A canonical code: the length and the symbol of each word, in order.
pub struct Huffman(Vec<(u32, i32)>);

/// What is left of a slice's blocks.
pub struct Streams<'a> {
    core: &'a [u8],
    used_bits: usize,
    external: Vec<&'a [u8]>,
}

impl Encoding {
    pub fn parse(bytes: &mut &[u8], blocks: &mut BlockNumbers) -> Result<Self> {
        Self::parse_nested(bytes, blocks, false)
    }

    fn parse_nested(bytes: &mut &[u8], blocks: &mut BlockNumbers, is_inner: bool) -> Result<Self> {
        let (kind, length) = (bytes.itf8()?, bytes.size()?);
        let mut bytes = split(bytes, length)?;
        let mut number = |id| {
            let next = blocks.len();
            *blocks.entry(id).or_insert(next)
        };
        Ok(match kind {
            0 => Self::Missing,
            1 => Self::External(number(bytes.itf8()?)),
            3 => Self::Huffman(Huffman::parse(bytes)?),
            4 if !is_inner => {
                let mut inner = || Self::parse_nested(&mut bytes, blocks, true);
                Self::Counted(Box::new([inner()?, inner()?]))
            }
            5 => Self::Stopped { stop: bytes.byte()?, block: number(bytes.itf8()?) },
            6 => Self::Beta { offset: bytes.itf8()?, bits: bytes.size()? as u32 },
            7 => Self::Subexponential { offset: bytes.itf8()?, bits: bytes.size()? as u32 },
            9 => Self::Gamma { offset: bytes.itf8()? },
            _ => bail!("it is corrupt, or has an encoding that is not in use any more"),
        })
    }
}

impl Huffman {
    fn parse(mut bytes: &[u8]) -> Result<Self> {
        let symbols = (0..bytes.size()?).map(|_| bytes.itf8()).collect::<Result<Vec<_>>>()?;
        ensure!(bytes.size()? == symbols.len(), CORRUPT);
        let word = |symbol| Ok((bytes.size()? as u32, symbol));
        let mut words = symbols.into_iter().map(word).collect::<Result<Vec<_>>>()?;
        words.sort_unstable();
        ensure!(words.last().is_none_or(|&(length, _)| length < 32), CORRUPT);
        Ok(Self(words))
    }

    fn decode(&self, streams: &mut Streams) -> Result<i32> {
        // `ahead` is how far the bits read so far are past the first of the words that are left.
        let (mut words, mut length, mut ahead) = (&self.0[..], 0, 0);
        while let Some(&(next, _)) = words.first() {
            ahead = ahead << (next - length) | streams.bits(next - length)? as usize;
            length = next;
            let count = words.partition_point(|word| word.0 == length);
            if ahead < count {
                return Ok(words[ahead].1);
            }
            (words, ahead) = (&words[count..], ahead - count);
        }
        bail!(CORRUPT)
    }
}

impl<'a> Streams<'a> {
    /// A block that the slice lacks is empty.
    pub fn new(
        core: &'a [u8],
        numbers: &BlockNumbers,
        blocks: impl Iterator<Item = (i32, &'a [u8])>,
    ) -> Self {
        let mut external = vec![&[][..]; numbers.len()];
        for (id, bytes) in blocks {
            if let Some(&number) = numbers.get(&id) {
                external[number] = bytes;
            }
        }
        Self { core, used_bits: 0, external }
    }

    /// Most integers are constants, or take one byte.
    #[inline(always)]
    pub fn integer(&mut self, encoding: &Encoding) -> Result<i32> {
        match *encoding {
            Encoding::External(block) if let [small @ ..128, rest @ ..] = self.external[block] => {
                self.external[block] = rest;
                Ok((*small).into())
            }
            Encoding::Huffman(Huffman(ref words)) if let [(0, constant)] = words[..] => {
                Ok(constant)
            }
            _ => self.any_integer(encoding),
        }
    }

    fn any_integer(&mut self, encoding: &Encoding) -> Result<i32> {
        let (value, offset) = match *encoding {
            Encoding::External(block) => return self.external[block].itf8(),
            Encoding::Huffman(ref code) => return code.decode(self),
            Encoding::Beta { offset, bits } => (self.bits(bits)?, offset),
            Encoding::Subexponential { offset, bits } => match self.run_of(1)? {
                0 => (self.bits(bits)?, offset),
                ones => (self.bits_after_a_one(bits + ones - 1)?, offset),
            },
            Encoding::Gamma { offset } => {
                let zeros = self.run_of(0)?;
                (self.bits_after_a_one(zeros)?, offset)
            }
            Encoding::Missing | Encoding::Counted(_) | Encoding::Stopped { .. } => bail!(CORRUPT),
        };
        Ok((value as i32).wrapping_sub(offset))
    }

    /// An integer that may not be negative.
    #[inline(always)]
    pub fn size(&mut self, encoding: &Encoding) -> Result<usize> {
        usize::try_from(self.integer(encoding)?).ok().context(CORRUPT)
    }

    pub fn byte(&mut self, encoding: &Encoding) -> Result<u8> {
        match *encoding {
            Encoding::External(block) => self.external[block].byte(),
            _ => Ok(self.integer(encoding)? as u8),
        }
    }

    /// Reads as many single bytes as `out` holds.
    pub fn fill(&mut self, encoding: &Encoding, out: &mut [u8]) -> Result<()> {
        if let Encoding::External(block) = *encoding {
            return self.external[block].fill(out);
        }
        for byte in out {
            *byte = self.byte(encoding)?;
        }
        Ok(())
    }

    /// Reads a value that is a string of bytes.
    pub fn bytes(&mut self, encoding: &Encoding) -> Result<Cow<'a, [u8]>> {
        let (length, values) = match encoding {
            &Encoding::Stopped { stop, block } => {
                return Ok(split_until(&mut self.external[block], stop)?.into());
            }
            Encoding::Counted(parts) => (self.size(&parts[0])?, &parts[1]),
            single => (1, single),
        };
        if let Encoding::External(block) = *values {
            return Ok(split(&mut self.external[block], length)?.into());
        }
        ensure!(length <= LONGEST_CODED_ARRAY, CORRUPT);
        let mut bytes = vec![0; length];
        self.fill(values, &mut bytes)?;
        Ok(bytes.into())
    }

    /// The highest comes first.
    fn bits(&mut self, count: u32) -> Result<u32> {
        ensure!(count <= 32, CORRUPT);
        let mut value = 0;
        for _ in 0..count {
            let byte = self.core.get(self.used_bits / 8).context(CORRUPT)?;
            value = value << 1 | u32::from(byte >> (7 - self.used_bits % 8) & 1);
            self.used_bits += 1;
        }
        Ok(value)
    }

    fn bits_after_a_one(&mut self, count: u32) -> Result<u32> {
        Ok(1u32.checked_shl(count).context(CORRUPT)? | self.bits(count)?)
    }

    /// Counts the bits that equal `bit`, and takes the one after them too.
    fn run_of(&mut self, bit: u32) -> Result<u32> {
        for count in 0..=32 {
            if self.bits(1)? != bit {
                return Ok(count);
            }
        }
        bail!(CORRUPT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// samtools writes none of these, but older writers did.
    #[test]
    fn the_codes_of_the_core_block_are_the_specification_s() {
        let decode = |mut encoding: &[u8], bits: &str| {
            let encoding = Encoding::parse(&mut encoding, &mut HashMap::new()).unwrap();
            let padded = format!("{:0<64}", bits.replace(' ', ""));
            let core = u64::from_str_radix(&padded, 2).unwrap().to_be_bytes();
            let mut streams = Streams::new(&core, &HashMap::new(), [].into_iter());
            bits.split(' ').map(|_| streams.integer(&encoding).unwrap()).collect::<Vec<_>>()
        };
        let huffman = [3, 14, 6, 15, 14, 13, 12, 11, 10, 6, 4, 4, 3, 3, 3, 1];
        assert_eq!(decode(&huffman, "1111 0 100 101 110 1110"), [15, 10, 11, 12, 13, 14]);
        assert_eq!(decode(&[6, 2, 1, 3], "000 101"), [-1, 4]);
        assert_eq!(decode(&[7, 2, 0, 1], "00 01 100 11001 1110010"), [0, 1, 2, 5, 10]);
        assert_eq!(decode(&[9, 1, 0], "1 010 011 00100"), [1, 2, 3, 4]);
    }
}
