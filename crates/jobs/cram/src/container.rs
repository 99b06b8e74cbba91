//! The head of a CRAM 3 container, which says how large it is and where its reads lie.

/// What precedes the first container of a file.
pub const FILE_DEFINITION_BYTES: usize = 26;

/// The fields of a container's head that joining and indexing need.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Head {
    /// Of the head itself.
    pub head_bytes: usize,
    /// Of what follows the head.
    pub body_bytes: usize,
    /// -1 for unmapped reads.
    pub contig: i32,
    /// From 1.
    pub start: i32,
    pub span: i32,
    /// A file's header and its end marker are containers without any.
    pub records: i32,
    /// Where the first slice starts in the body.
    pub slice_offset: usize,
}

impl Head {
    /// Gives nothing unless `bytes` start with a whole container.
    pub fn read(bytes: &[u8]) -> Option<Self> {
        let (length, mut rest) = bytes.split_first_chunk()?;
        let mut next = || read_itf8(&mut rest);
        let (contig, start, span, records) = (next()?, next()?, next()?, next()?);
        let _record_counter = skip_ltf8(&mut rest)?;
        let _bases = skip_ltf8(&mut rest)?;
        let _blocks = read_itf8(&mut rest)?;
        let mut slice_offset = None;
        for _ in 0..read_itf8(&mut rest)? {
            slice_offset.get_or_insert(read_itf8(&mut rest)?);
        }
        let _checksum = rest.split_off(..4)?;
        let head = Self {
            head_bytes: bytes.len() - rest.len(),
            body_bytes: u32::from_le_bytes(*length) as usize,
            contig,
            start,
            span,
            records,
            slice_offset: slice_offset.unwrap_or(0).try_into().ok()?,
        };
        (head.slice_offset <= head.body_bytes && head.body_bytes <= rest.len()).then_some(head)
    }

    /// Of the whole container.
    pub fn bytes(&self) -> usize {
        self.head_bytes + self.body_bytes
    }
}

/// The leading ones of the first byte count the bytes that follow. A fifth byte gives four bits.
fn read_itf8(bytes: &mut &[u8]) -> Option<i32> {
    let first = *bytes.split_off_first()?;
    let more = first.leading_ones().min(4) as usize;
    let push = |value: u32, &byte: &u8| value << 8 | u32::from(byte);
    Some(match bytes.split_off(..more)? {
        [high @ .., last] if more == 4 => {
            high.iter().fold(u32::from(first & 15), push) << 4 | u32::from(last & 15)
        }
        rest => rest.iter().fold(u32::from(first & 0x7f >> more), push),
    } as i32)
}

fn skip_ltf8(bytes: &mut &[u8]) -> Option<usize> {
    let more = bytes.split_off_first()?.leading_ones() as usize;
    bytes.split_off(..more).map(<[u8]>::len)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::htslib::Writer;

    #[test]
    fn an_empty_file_is_a_header_and_an_end_marker() {
        let file = Writer::new("@HD\tVN:1.6\n").unwrap().finish().unwrap();
        let header = Head::read(&file[FILE_DEFINITION_BYTES..]).unwrap();
        let marker = &file[FILE_DEFINITION_BYTES + header.bytes()..];
        assert_eq!(marker, crate::END_MARKER);
        let head = Head::read(marker).unwrap();
        // The specification's marker lies at a position that spells "EOF".
        assert_eq!((head.bytes(), head.contig, head.start), (marker.len(), -1, 0x45_4f46));
        assert!((0..marker.len()).all(|cut| Head::read(&marker[..cut]).is_none()));
    }
}
