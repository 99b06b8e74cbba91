//! Which files of an output are a sample's, and what its reads were called in the output that is replaced.

use std::{
    collections::{BTreeSet, HashMap},
    path::Path,
};

use anyhow::Result;
use logstep_api::{Succession, parallel};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{FOLDER, Manifest, Section, manifest::Entry, pack, unless_trouble};

/// A rehearsal may have one genome under all its names.
const MOST_FORMERS: usize = 16;

/// What may follow a sample's name in the folder `samples`.
pub const ENDINGS: [&str; 5] = ["cram", "cram.crai", "g.vcf.gz", "g.vcf.gz.tbi", "g.vcf.gz.csi"];

/// See [`Job::places_of_group`](logstep_api::Job::places_of_group).
pub fn places_of(sample: &str) -> Vec<String> {
    let others = [
        format!("samples/{sample}"),
        format!("{FOLDER}/commands/{sample}"),
        format!("{FOLDER}/{}", Section::file_of(sample)),
        Section::outline_of(sample),
    ];
    ENDINGS.map(|end| format!("samples/{sample}.{end}")).into_iter().chain(others).collect()
}

/// See [`Job::succession`](logstep_api::Job::succession).
pub fn succession(old: &Path, new: &Path) -> Result<Succession> {
    let (before, after) = (Manifest::read(old)?, Manifest::read(new)?);
    let (gone, come) = (changed(&before, &after), changed(&after, &before));
    let mut holders = HashMap::<_, Vec<&Entry>>::new();
    for (entry, digests) in gone.iter().zip(parallel::map(&gone, |it| digests_of(it, old, 1))) {
        for digest in digests? {
            let all = holders.entry(digest).or_default();
            all.extend((all.len() < MOST_FORMERS).then_some(entry));
        }
    }
    let names_of = |&entry: &&Entry| {
        let digests = digests_of(entry, new, usize::MAX)?;
        let formers = digests.iter().filter_map(|it| holders.get(it));
        let formers =
            formers.filter(|all| all.iter().all(|it| it.sample != entry.sample)).flatten();
        let names = BTreeSet::from_iter(formers.map(|it| [&entry.sample, &it.sample]));
        Ok(Vec::from_iter(names.into_iter().map(|it| it.map(String::clone))))
    };
    let come = if gone.is_empty() { &[] } else { &come[..] };
    let former_names = parallel::map(come, names_of).into_iter().collect::<Result<Vec<_>>>()?;
    let [old, new] =
        [&before, &after].map(|it| it.samples().iter().map(|it| it.sample.clone()).collect());
    Ok(Succession { old, new, former_names: former_names.concat() })
}

/// The samples of one manifest that the `other` lacks, or has from other files.
fn changed<'a>(one: &'a Manifest, other: &Manifest) -> Vec<&'a Entry> {
    let reads =
        HashMap::<_, _>::from_iter(other.samples().iter().map(|it| (&it.sample, it.receipt.reads)));
    one.samples().iter().filter(|it| reads.get(&it.sample) != Some(&it.receipt.reads)).collect()
}

/// Those of a sample's rows, of its files' names, and of the bytes of so many of its `largest` files.
fn digests_of(
    Entry { paths, receipt, .. }: &Entry,
    output: &Path,
    largest: usize,
) -> Result<Vec<u64>> {
    let contents = unless_trouble(pack::read_contents(&output.join(receipt.name()), receipt))?;
    let mut sums = contents.ok().and_then(|it| it.sums()).unwrap_or_default();
    sums.sort();
    let sums = sums
        .iter()
        .rev()
        .take(largest)
        .map(|(bytes, crc)| xxh3_64_with_seed(crc.as_bytes(), *bytes));
    // Evidence of format 1 names no file.
    let names = (receipt.files() > 0).then_some(receipt.reads.files);
    Ok(sums.chain(names).chain([paths.absolute.files]).collect())
}
