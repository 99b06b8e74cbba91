//! One member of a gzip file (RFC 1952).

use anyhow::{Context, Result, bail, ensure};
use crc32fast::Hasher;
use libdeflater::Decompressor;

use crate::{
    bookmark::State,
    inflater::{CORRUPT, Inflater, Next, TRUNCATED},
    input::Input,
};

/// One member after another.
pub struct Member {
    inflater: Inflater,
    checksum: Hasher,
    length: u32,
    is_at_first_block: bool,
}

impl Member {
    pub fn new() -> Self {
        let (inflater, checksum) = (Inflater::new(), Hasher::new());
        Self { inflater, checksum, length: 0, is_at_first_block: true }
    }

    /// Reads a header.
    pub fn start(&mut self, input: &mut Input) -> Result<()> {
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
        self.resume(&[], (0, 0));
        self.is_at_first_block = true;
        Ok(())
    }

    /// Goes on from what [`state`](Self::state) gave.
    pub fn resume(&mut self, window: &[u8], sums: (u32, u32)) {
        self.inflater.restart(window.as_chunks().0);
        (self.checksum, self.length) = (Hasher::new_with_initial(sums.0), sums.1);
        self.is_at_first_block = false;
    }

    /// All that it takes to go on from here, if a block other than the first starts here.
    pub fn state(&self, input: &Input) -> Option<State> {
        (self.inflater.next() == Next::Block && !self.is_at_first_block).then(|| State::InMember {
            spare_bits: input.spare_bits(),
            window: self.inflater.window().as_flattened().to_vec(),
            sums: (self.checksum(), self.length),
        })
    }

    /// That of its text so far.
    pub fn checksum(&self) -> u32 {
        self.checksum.clone().finalize()
    }

    /// Whether it has been read to its end, and found whole.
    pub fn has_ended(&self) -> bool {
        self.inflater.next() == Next::Trailer
    }

    /// What was inflated last.
    pub fn text(&self) -> &[u8] {
        self.inflater.text()
    }

    /// Inflates some of the current block.
    pub fn inflate(&mut self, input: &mut Input) -> Result<()> {
        let text = self.inflater.inflate(input)?;
        self.checksum.update(text);
        (self.length, self.is_at_first_block) =
            (self.length.wrapping_add(text.len() as u32), false);
        if self.has_ended() {
            let stated = [take(input)?, take(input)?].map(u32::from_le_bytes);
            let found = [self.checksum(), self.length];
            ensure!(stated == found, "{CORRUPT}: its checksum is wrong");
        }
        Ok(())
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
    let (body, trailer) = block.split_last_chunk::<8>().context(CORRUPT)?;
    let inflated = body.get(18..).and_then(|body| decompressor.deflate_decompress(body, out).ok());
    let bytes = inflated.context(CORRUPT)?;
    // No checksum covers the size. One too large could hide whole blocks, but then this is the wrong trailer.
    let found = [crc32fast::hash(&out[..bytes]), bytes as u32].map(u32::to_le_bytes);
    ensure!(trailer == found.as_flattened(), "{CORRUPT}: a block's checksum or size is wrong");
    input.consume(size);
    Ok(Some(bytes))
}

fn take<const N: usize>(input: &mut Input) -> Result<[u8; N]> {
    input.take()?.context(TRUNCATED)
}
