//! Slurm's hostlists, such as `lx[15,18,32-33]` and `rack[0-3]_blade[00-41]`.

use std::{collections::BTreeSet, net::SocketAddr};

use anyhow::{Context, Result, bail, ensure};

/// A slip such as `n[1-9999999999]` must not exhaust the memory.
const MOST_HOSTS: usize = 1 << 20;

/// Every entry of a list, in its order and with its padding.
pub fn expand(list: &str) -> Result<Vec<String>> {
    let mut names = Vec::new();
    for item in items(list) {
        names.extend(expand_item(item).with_context(|| format!("bad host list entry `{item}`"))?);
        ensure!(names.len() <= MOST_HOSTS, "the host list has over {MOST_HOSTS} hosts");
    }
    ensure!(!names.is_empty(), "the host list is empty");
    Ok(names)
}

/// A short list of these names, sorted and without repeats, as `sbatch --exclude` takes it.
pub fn compress<'a>(names: impl IntoIterator<Item = &'a str>) -> String {
    let names: BTreeSet<_> = names.into_iter().map(Numbered::from).collect();
    let names: Vec<_> = names.into_iter().collect();
    let families = names.chunk_by(|a, b| a.prefix == b.prefix && !a.digits.is_empty());
    let items = families.map(|family| match family {
        [only] => format!("{}{}", only.prefix, only.digits),
        _ => {
            let ranges = family.chunk_by(Numbered::precedes).map(|run| match run {
                [first, .., last] => format!("{}-{}", first.digits, last.digits),
                _ => run[0].digits.to_owned(),
            });
            format!("{}[{}]", family[0].prefix, ranges.collect::<Vec<_>>().join(","))
        }
    });
    items.collect::<Vec<_>>().join(",")
}

/// Splits at commas and spaces that are outside brackets.
fn items(list: &str) -> impl Iterator<Item = &str> {
    let mut inside = false;
    let separates = move |c: char| {
        inside = c == '[' || inside && c != ']';
        !inside && (c == ',' || c.is_whitespace())
    };
    list.split(separates).filter(|item| !item.is_empty())
}

fn expand_item(item: &str) -> Result<Vec<String>> {
    // The brackets of an IPv6 address hold no range.
    if item.parse::<SocketAddr>().is_ok() {
        return Ok(vec![item.to_owned()]);
    }
    let mut names = vec![String::new()];
    let mut rest = item;
    while let Some((text, after)) = rest.split_once('[') {
        let Some((ranges, after)) = after.split_once(']') else { bail!("a `[` is never closed") };
        let numbers = expand_ranges(ranges)?;
        ensure!(names.len() * numbers.len() <= MOST_HOSTS, "it has over {MOST_HOSTS} hosts");
        names = names
            .iter()
            .flat_map(|name| numbers.iter().map(move |number| format!("{name}{text}{number}")))
            .collect();
        rest = after;
    }
    ensure!(!rest.contains(']'), "a `]` was never opened");
    Ok(names.into_iter().map(|name| name + rest).collect())
}

fn expand_ranges(ranges: &str) -> Result<Vec<String>> {
    let parse =
        |text: &str| text.parse::<u32>().ok().with_context(|| format!("`{text}` is no number"));
    let mut numbers = Vec::new();
    for range in ranges.split(',') {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        let (width, first, last) = (first.len(), parse(first)?, parse(last)?);
        ensure!(first <= last, "the range {range} runs backwards");
        let count = numbers.len() + (last - first) as usize;
        ensure!(count < MOST_HOSTS, "it has over {MOST_HOSTS} hosts");
        numbers.extend((first..=last).map(|number| format!("{number:0width$}")));
    }
    Ok(numbers)
}

/// A name, cut before the number that ends it. The fields' order makes `n9` sort before `n10`.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Numbered<'a> {
    prefix: &'a str,
    width: usize,
    digits: &'a str,
}

impl<'a> From<&'a str> for Numbered<'a> {
    fn from(name: &'a str) -> Self {
        let prefix = name.trim_end_matches(|c: char| c.is_ascii_digit());
        match &name[prefix.len()..] {
            digits if digits.parse::<u32>().is_ok() => Self { prefix, width: digits.len(), digits },
            _ => Self { prefix: name, width: 0, digits: "" },
        }
    }
}

impl Numbered<'_> {
    fn precedes(&self, next: &Self) -> bool {
        let width = self.width;
        self.digits
            .parse::<u64>()
            .is_ok_and(|number| format!("{:0width$}", number + 1) == next.digits)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn expanded(list: &str) -> String {
        expand(list).unwrap().join(" ")
    }

    #[test]
    fn ranges_keep_their_padding_and_order() {
        assert_eq!(expanded("n[098-101],login"), "n098 n099 n100 n101 login");
        assert_eq!(expanded("lx[18,9-10]-ib"), "lx18-ib lx9-ib lx10-ib");
        assert_eq!(expanded("r[0-1]_b[01-02]"), "r0_b01 r0_b02 r1_b01 r1_b02");
    }

    #[test]
    fn addresses_and_ports_pass_through() {
        assert_eq!(expanded("127.0.0.[1-2]:80,[::1]:81"), "127.0.0.1:80 127.0.0.2:80 [::1]:81");
    }

    #[test]
    fn malformed_lists_are_refused() {
        for bad in ["", ",", "n[1", "n1]", "n[]", "n[3-1]", "n[a-b]", "n[0-4000000000]"] {
            assert!(expand(bad).is_err(), "{bad}");
        }
    }

    #[test]
    fn neighbours_are_compressed_into_ranges() {
        let names = ["n10", "login", "n9", "n3", "n9", "gpu07", "n8", "n"];
        assert_eq!(compress(names), "gpu07,login,n,n[3,8-10]");
        assert_eq!(compress([]), "");
    }

    proptest! {
        #[test]
        fn compressing_loses_no_name(names in prop::collection::btree_set("[ab][019]{0,3}", 1..60)) {
            let list = compress(names.iter().map(String::as_str));
            prop_assert_eq!(expand(&list).unwrap().into_iter().collect::<BTreeSet<_>>(), names);
        }
    }
}
