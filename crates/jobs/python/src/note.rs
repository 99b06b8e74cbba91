//! What a step's index needs to know of some consecutive parts.

use anyhow::Result;

use crate::borders::Borders;

pub struct Note {
    pub borders: Borders,
    /// The sum of the records' digests. Each record holds its key, so that identifies the result, however it is cut
    /// into parts.
    pub content: u128,
    /// How many the records hold. Releases up to d638dbd3 did not count them.
    pub pairs: Option<u64>,
}

impl Default for Note {
    fn default() -> Self {
        Self { borders: Borders::default(), content: 0, pairs: Some(0) }
    }
}

impl Note {
    /// Takes the parts that follow.
    pub fn append(&mut self, next: Self) {
        self.borders.append(next.borders);
        self.content = self.content.wrapping_add(next.content);
        self.pairs = self.pairs.zip(next.pairs).map(|(own, more)| own + more);
    }

    pub fn encode(self) -> Result<Vec<u8>> {
        Ok(postcard::to_stdvec(&(self.borders.thinned(), self.content, self.pairs))?)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let ((borders, content), rest) = postcard::take_from_bytes(bytes)?;
        let pairs = if rest.is_empty() { None } else { postcard::from_bytes(rest)? };
        Ok(Self { borders, content, pairs })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_part_of_an_earlier_release_leaves_the_count_unknown() {
        let earlier = postcard::to_stdvec(&(Borders::default(), 7u128)).unwrap();
        let mut whole = Note { pairs: Some(3), ..Note::default() };
        whole.append(Note::decode(&earlier).unwrap());
        let whole = Note::decode(&whole.encode().unwrap()).unwrap();
        assert_eq!((whole.content, whole.pairs), (7, None));
    }
}
