//! Makes sure that all reads of a file are one sample's. Its header may list others', as after `samtools view -r`.

use std::collections::HashMap;

use anyhow::{Result, ensure};
use logstep_cram::Reader;

/// Holds each read against the first of the file that has a sample. So all slices' tasks agree.
#[derive(Default)]
pub struct OneSample {
    /// That of each read group that names one. It is empty if all name the same.
    by_group: HashMap<Box<[u8]>, Box<[u8]>>,
    first: Option<Box<[u8]>>,
}

/// Each task looks at no more than about so many reads for the first sample.
const MOST_SOUGHT: usize = 1 << 20;

impl OneSample {
    pub fn of(reader: &mut Reader) -> Result<Self> {
        let groups = || reader.read_groups().iter().filter(|it| !it.sample.is_empty());
        if groups().zip(groups().skip(1)).all(|(one, next)| one.sample == next.sample) {
            return Ok(Self::default());
        }
        let by_group = HashMap::from_iter(groups().map(|it| (it.id.clone(), it.sample.clone())));
        let (mut first, mut seen) = (None, 0);
        reader.read(reader.first(), u64::MAX, |read| {
            first = first.take().or_else(|| by_group.get(read.read_group).cloned());
            seen += 1;
            Ok(first.is_none() && seen < MOST_SOUGHT)
        })?;
        Ok(Self { by_group, first })
    }

    /// Whether the read group of this `id` is another sample's.
    pub fn is_foreign(&self, id: &[u8]) -> bool {
        self.by_group.get(id).is_some_and(|sample| Some(sample) != self.first.as_ref())
    }

    /// Takes a read of the group that has this `id`.
    pub fn check(&self, id: &[u8]) -> Result<()> {
        ensure!(
            !self.is_foreign(id),
            "its reads are of several samples ({}, {}): divide it with `samtools split`",
            self.first.as_deref().unwrap_or(b"one without a name").escape_ascii(),
            self.by_group[id].escape_ascii()
        );
        Ok(())
    }
}
