//! The files whose reads had another sample's name in the output that is replaced.

use std::{
    collections::{BTreeMap, HashMap},
    path::Path,
};

use anyhow::Result;
use logstep_api::parallel;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Manifest, manifest::Entry, pack, unless_trouble};

/// A rehearsal may have one genome under all its names.
const MOST_FORMERS: usize = 16;

/// What may follow a sample's name in the folder `samples`.
pub const ENDINGS: [&str; 5] = ["cram", "cram.crai", "g.vcf.gz", "g.vcf.gz.tbi", "g.vcf.gz.csi"];

/// See [`Job::former_files`](logstep_api::Job::former_files).
pub fn former_files(old: &Path, new: &Path) -> Result<Vec<[String; 2]>> {
    let (before, after) = (Manifest::read(old)?, Manifest::read(new)?);
    let (gone, come) = (changed(&before, &after), changed(&after, &before));
    let mut holders = HashMap::<_, Vec<&Entry>>::new();
    for (entry, digests) in gone.iter().zip(parallel::map(&gone, |it| digests_of(it, old, 1))) {
        for digest in digests? {
            let all = holders.entry(digest).or_default();
            all.extend((all.len() < MOST_FORMERS).then_some(entry));
        }
    }
    let files_of = |&entry: &&Entry| {
        let (digests, mut files) = (digests_of(entry, new, usize::MAX)?, Vec::new());
        let formers = digests.iter().filter_map(|it| holders.get(it));
        let formers =
            formers.filter(|all| all.iter().all(|it| it.sample != entry.sample)).flatten();
        for former in BTreeMap::from_iter(formers.map(|it| (&it.sample, *it))).into_values() {
            let both = [entry, former];
            files.push(both.map(|it| it.receipt.name()));
            files.push(both.map(|it| it.receipt.name_of_outline()));
            files.extend(ENDINGS.map(|end| both.map(|it| format!("samples/{}.{end}", it.sample))));
        }
        Ok(files)
    };
    let come = if gone.is_empty() { &[] } else { &come[..] };
    Ok(parallel::map(come, files_of).into_iter().collect::<Result<Vec<_>>>()?.concat())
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
