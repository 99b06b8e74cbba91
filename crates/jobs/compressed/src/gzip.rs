//! One member of a gzip file (RFC 1952).

use anyhow::{Context, Result, anyhow, bail, ensure};
use crc32fast::Hasher;
use libdeflater::Decompressor;

use crate::{
    bookmark::State,
    input::Input,
    zlib::{Inflater, Progress, Stop},
};

const TRUNCATED: &str = "it is truncated: the gzip data ends too soon";
const CORRUPT: &str = "the gzip data is corrupt";

/// A member whose header has been read.
pub struct Member {
    inflater: Inflater,
    checksum: Hasher,
    length: u32,
    last_byte: u8,
    stop: Stop,
}

impl Member {
    /// Reads a header.
    pub fn start(input: &mut Input) -> Result<Self> {
        const HEADER_CHECKSUM: u8 = 2;
        const EXTRA: u8 = 4;
        const NAME: u8 = 8;
        const COMMENT: u8 = 16;
        let known = input.peek(2)?.iter().zip([0x1f, 0x8b]).all(|(&is, magic)| is == magic);
        ensure!(known, "{CORRUPT}: something else follows it");
        let [_, _, 8, flags @ 0..32, ..] = take::<10>(input)? else {
            bail!("{CORRUPT}: a header is malformed")
        };
        if flags & EXTRA != 0 {
            for _ in 0..u16::from_le_bytes(take(input)?) {
                take::<1>(input)?;
            }
        }
        for text in [NAME, COMMENT] {
            while flags & text != 0 && take(input)? != [0] {}
        }
        if flags & HEADER_CHECKSUM != 0 {
            take::<2>(input)?;
        }
        Ok(Self { stop: Stop::InBlock, ..Self::resume((0, 0), &[], (0, 0))? })
    }

    /// Goes on from what [`state`](Self::state) gave.
    pub fn resume(spare_bits: (u8, u8), window: &[u8], sums: (u32, u32)) -> Result<Self> {
        Ok(Self {
            inflater: Inflater::new(spare_bits, window)?,
            checksum: Hasher::new_with_initial(sums.0),
            length: sums.1,
            last_byte: spare_bits.1,
            stop: Stop::BeforeBlock(spare_bits.0),
        })
    }

    /// All that it takes to go on from here, if a block other than the first starts here.
    pub fn state(&self) -> Option<State> {
        let Stop::BeforeBlock(bits) = self.stop else { return None };
        Some(State::InMember {
            spare_bits: State::spare_bits(bits, self.last_byte),
            window: self.inflater.window(),
            sums: (self.checksum.clone().finalize(), self.length),
        })
    }

    /// Whether it has been read to its end, and found whole.
    pub fn has_ended(&self) -> bool {
        self.stop == Stop::End
    }

    /// Inflates some of the current block, and says how much text that gave.
    pub fn inflate(&mut self, input: &mut Input, out: &mut [u8]) -> Result<usize> {
        let bytes = input.peek(1)?;
        let Progress { read, written, stop } =
            self.inflater.inflate(bytes, out).map_err(|error| anyhow!("{CORRUPT} ({error})"))?;
        ensure!(!bytes.is_empty() || written > 0 || stop == Stop::End, TRUNCATED);
        self.last_byte = bytes[..read].last().copied().unwrap_or(self.last_byte);
        input.consume(read);
        self.checksum.update(&out[..written]);
        self.length = self.length.wrapping_add(written as u32);
        if stop == Stop::End {
            let stated = [take(input)?, take(input)?].map(u32::from_le_bytes);
            let found = [self.checksum.clone().finalize(), self.length];
            ensure!(stated == found, "{CORRUPT}: its checksum is wrong");
        }
        self.stop = stop;
        Ok(written)
    }
}

/// If a BGZF block comes next, inflates it at once, which is quicker, and says how much text it had.
pub fn inflate_bgzf(
    input: &mut Input,
    decompressor: &mut Decompressor,
    out: &mut [u8],
) -> Result<Option<usize>> {
    let &[0x1f, 0x8b, 8, 4, _, _, _, _, _, _, 6, 0, b'B', b'C', 2, 0, low, high, ..] =
        input.peek(18)?
    else {
        return Ok(None);
    };
    let size = usize::from(u16::from_le_bytes([low, high])) + 1;
    let block = input.peek(size)?.get(..size).context(TRUNCATED)?;
    let bytes = decompressor.gzip_decompress(block, out).ok().context(CORRUPT)?;
    // No checksum covers the size. One too large could hide whole blocks, so the block must end
    // with the trailer of this very text.
    let trailer = [crc32fast::hash(&out[..bytes]), bytes as u32].map(u32::to_le_bytes);
    ensure!(block.ends_with(trailer.as_flattened()), "{CORRUPT}: a block's size is wrong");
    input.consume(size);
    Ok(Some(bytes))
}

fn take<const N: usize>(input: &mut Input) -> Result<[u8; N]> {
    input.take()?.context(TRUNCATED)
}
