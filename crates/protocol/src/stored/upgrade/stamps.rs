//! Format 9 had no receipts. It told a file's version by its size, its date and a few excerpts, and kept
//! change times apart. All but the excerpts now make a stamp, which saved work is held to.

use std::time::UNIX_EPOCH;

use ciborium::Value;

use super::{field, set};

/// Moves an item's change times into the stamps of its files.
pub(super) fn of_item(item: &mut Value) -> Option<()> {
    let times = field(item, "changed_ns")?.as_array()?.clone();
    for (file, time) in field(item, "files")?.as_array_mut()?.iter_mut().zip(times) {
        set(file.as_array_mut()?.last_mut()?, "changed_ns", time);
    }
    Some(())
}

/// Takes the date and the excerpts out of the version of each input that now has receipts.
pub(super) fn of_inputs(dependencies: &mut Value) -> Option<()> {
    let (identities, mut stamps) = (field(dependencies, "identities")?.as_map()?.clone(), vec![]);
    let identities: std::collections::HashMap<_, _> =
        identities.iter().filter_map(|(name, it)| name.as_text().zip(it.as_array())).collect();
    let mut all_excerpts = Vec::new();
    for input in field(dependencies, "inputs")?.as_array_mut()? {
        if let Some(excerpts) = excerpts_in(field(input, "version")?.as_text()?) {
            all_excerpts.push((field(input, "name")?.clone(), excerpts.into()));
        }
        let Some((version, modified_ns)) = split(field(input, "version")?.as_text()?) else {
            continue;
        };
        let (name, mut stamp) = (field(input, "name")?.clone(), Value::Map(Vec::new()));
        set(&mut stamp, "bytes", field(input, "bytes")?.clone());
        set(&mut stamp, "modified_ns", modified_ns.into());
        let identity = identities.get(name.as_text()?).into_iter().copied().flatten();
        for (part, value) in ["inode", "changed_ns"].into_iter().zip(identity) {
            set(&mut stamp, part, value.clone());
        }
        // The plan itself has the checksum of all of some files.
        stamps.extend((!version.contains(", with checksum ")).then_some((name, stamp)));
        set(input, "version", version.into());
    }
    set(dependencies, "stamps", Value::Map(stamps));
    set(dependencies, "excerpts", Value::Map(all_excerpts));
    Some(())
}

fn excerpts_in(version: &str) -> Option<u32> {
    u32::from_str_radix(version.split_once(", with excerpts ")?.1.get(..8)?, 16).ok()
}

/// The version and the date in `N bytes, modified DATE, with excerpts X`, and any more that follows.
fn split(version: &str) -> Option<(String, i64)> {
    let (size, rest) = version.split_once(", modified ")?;
    let (date, rest) = rest.split_at(rest.find(", with ")?);
    let rest = match rest.strip_prefix(", with excerpts ") {
        Some(excerpts) => excerpts.get(8..)?,
        None => rest,
    };
    let since_1970 = humantime::parse_rfc3339(date).ok()?.duration_since(UNIX_EPOCH).ok()?;
    Some((format!("{size}{rest}"), since_1970.as_nanos().try_into().ok()?))
}
