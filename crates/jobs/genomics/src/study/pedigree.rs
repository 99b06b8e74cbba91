//! PLINK's pedigrees: a family, a person, a father and a mother on each line, and then whatever else.

use std::{
    collections::{BTreeSet, HashMap},
    io::{BufRead, Read},
    path::Path,
};

use anyhow::{Result, bail, ensure};

use super::Sample;
use crate::text;

/// The four names fit in so many bytes. A `.ped` file may have megabytes of genotypes after them.
const HEAD_OF_LINE: u64 = 4096;

/// What stands for a parent who is not known.
const NOBODY: [&str; 5] = ["0", "", ".", "-9", "NA"];

/// What the fifth cell may be, in lower case.
const SEXES: [&str; 15] =
    ["", "0", "1", "2", "-9", ".", "na", "m", "f", "u", "male", "female", "other", "unknown", "?"];

/// A warning gives so many names.
const NAMED: usize = 5;

/// Gives the `samples` their parents. A person is named as a patient of the sheet, or else as a sample.
/// Returns a warning of those whom only the pedigree has, and one of those whom only the sheet has.
pub fn read(path: &Path, samples: &mut [Sample]) -> Result<Vec<String>> {
    let by_sample = samples.iter().map(|it| (it.name.clone(), it.person));
    let by_patient = samples.iter().map(|it| (it.patient.clone(), it.person));
    let patients: HashMap<_, _> = by_sample.chain(by_patient).collect();
    let (mut named, mut strangers) = (BTreeSet::new(), BTreeSet::new());
    let mut find = |name: &str| {
        let person = patients.get(name).copied();
        named.extend(person);
        strangers.extend(person.is_none().then(|| name.to_owned()));
        person
    };

    let (mut file, mut parents) = (text::open(path)?, HashMap::<_, Vec<usize>>::new());
    // An editor may have dropped the tabs before a line's empty last cells. That takes a line to show it.
    let (mut has_tabs, mut first_short) = (false, None);
    for number in 1u64.. {
        let mut line = Vec::new();
        if file.by_ref().take(HEAD_OF_LINE).read_until(b'\n', &mut line)? == 0 {
            break;
        }
        let text = String::from_utf8_lossy(&line);
        ensure!(!text.trim().contains('\r'), "its lines end in a bare CR: save it with LF or CRLF");
        let mut cells = columns(&text, has_tabs);
        has_tabs |= text.trim_end().split('\t').nth(3).is_some();
        if (2..4).contains(&cells.len()) && text.contains('\t') && !text.trim().starts_with('#') {
            first_short = first_short.or(Some(number).filter(|_| !text.trim().is_empty()));
            cells.resize(4, "");
        }
        match cells[..] {
            // The header of one of PLINK 2's `.psam` files, whose columns lie elsewhere.
            ["#IID", ..] | ["#FID", "IID", "SID", _] => bail!(
                "its columns must be a family, a person, a father and a mother: convert it with \
                 `plink2 --psam FILE --make-just-fam`"
            ),
            _ if text.trim().is_empty() || text.trim().starts_with('#') => {}
            [_, "", _, _] => bail!("line {number} has no person: its second cell is empty"),
            [_, person, father, mother] => {
                let known = [father, mother].into_iter().filter(|name| !NOBODY.contains(name));
                let known = known.filter_map(&mut find).collect();
                if find(person).is_some_and(|it| parents.insert(it, known).is_some()) {
                    bail!("line {number} has the patient of {person} again: give each one line");
                }
            }
            _ => bail!("line {number} must have a family, a person, a father and a mother"),
        }
        if !line.ends_with(b"\n") {
            file.skip_until(b'\n')?;
        }
    }
    if let Some(number) = first_short.filter(|_| !has_tabs) {
        bail!("line {number} must have a family, a person, a father and a mother");
    }
    ensure!(!parents.is_empty(), "its second column names no patient or sample of the sheet");
    for sample in &mut *samples {
        sample.parents = parents.get(&sample.person).cloned().unwrap_or_default();
    }
    let unnamed = samples.iter().filter(|it| !named.contains(&it.person));
    let doubts = [
        ("names people whom the sheet lacks", strangers),
        ("lacks samples of the sheet", unnamed.map(|it| it.name.clone()).collect()),
    ];
    let warning = |(doubt, names): (&str, BTreeSet<String>)| {
        let (path, examples) = (path.display(), Vec::from_iter(names.iter().take(NAMED)));
        format!("{path} {doubt}, so they are not checked ({} in all): {examples:?}", names.len())
    };
    Ok(doubts.into_iter().filter(|(_, names)| !names.is_empty()).map(warning).collect())
}

/// The first four. Between tabs, a name may have spaces and a cell may be empty. R puts each in quotes.
/// Earlier lines tell whether the file `has_tabs` between its cells.
fn columns(line: &str, has_tabs: bool) -> Vec<&str> {
    fn unquoted(cell: &str) -> &str {
        cell.strip_prefix('"').and_then(|it| it.strip_suffix('"')).unwrap_or(cell)
    }
    let cells = Vec::from_iter(line.split('\t').map(|it| unquoted(it.trim())));
    let filled = Vec::from_iter(cells.iter().copied().filter(|it| !it.is_empty()));
    let has_sex =
        |cells: &[&str]| cells.get(4).is_none_or(|it| SEXES.contains(&&*it.to_lowercase()));
    // Several tabs in a row may only line the columns up. A parent is then where the sex should be.
    let is_lined_up = filled.len() >= 4
        && has_sex(&filled)
        && (!has_sex(&cells) || cells[1].is_empty() && filled.len() == 6);
    let mut columns = match cells.len() {
        4.. if is_lined_up => filled,
        4.. => cells,
        2.. if has_tabs => cells,
        _ => line.split_whitespace().map(unquoted).collect(),
    };
    columns.truncate(4);
    columns
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sheet::Sex;

    fn trio() -> Vec<Sample> {
        let sample = |(person, name): (usize, &str)| Sample {
            name: name.into(),
            patient: name.into(),
            person,
            parents: Vec::new(),
            sex: Sex::Unknown,
            paths: Default::default(),
            libraries: None,
            lanes: Vec::new(),
            cram_version: Default::default(),
            pin: None,
            has_fastq: false,
        };
        ["kid", "dad", "mum"].into_iter().enumerate().map(sample).collect()
    }

    /// The columns of the parents that a pedigree of this `text` gives to `kid`.
    fn parents_of_kid(text: &str) -> Result<Vec<usize>> {
        let (mut samples, file) = (trio(), tempfile::NamedTempFile::new()?);
        std::fs::write(&file, text)?;
        read(file.path(), &mut samples)?;
        Ok(samples.swap_remove(0).parents)
    }

    #[test]
    fn an_empty_cell_between_tabs_shifts_no_column() {
        for (text, parents) in [
            ("\tkid\tdad\tmum\t1\t-9\n", &[1, 2][..]),
            ("f\tkid\t\tmum\t1\t-9\n", &[2]),
            ("f\tkid\tdad\t\t\t\r\n\t\t\t\r\n", &[1]),
            ("f\tkid\t\t\t2\n", &[]),
            ("f\tkid\tdad\nf\tdad\nf\tmum\t0\t0\n", &[1]),
            ("de Wit\tmum\t0\t0\nde Wit\tkid\tdad\n", &[1]),
            ("f\tkid\t\tdad\tmum\t1\t-9\n", &[1, 2]),
            ("f\t\tkid\tdad\t0\t1\t-9\n", &[1]),
            ("f kid\tdad mum\n", &[1, 2]),
        ] {
            assert_eq!(parents_of_kid(text).unwrap(), parents, "{text:?}");
        }
        for (text, why) in [
            ("f\tmum\t0\t0\t2\t-9\nf\t\tkid\tmum\t1\t-9\n", "line 2 has no person"),
            ("dad\tkid\tmum\n", "line 1 must have a family"),
        ] {
            assert!(parents_of_kid(text).unwrap_err().to_string().contains(why), "{text:?}");
        }
    }

    #[test]
    fn names_may_have_spaces_between_tabs_and_nobody_is_left_out_in_silence() {
        let mut samples = trio();
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "de Wit\tkid\tdad\tmum\t1\r\nde Wit\tmum\t\t0\t2\r\n").unwrap();
        assert_eq!(read(file.path(), &mut samples).unwrap(), [""; 0]);
        assert_eq!(samples[0].parents, [1, 2]);

        std::fs::write(&file, r#""f" "kid" "0" "mum" 1"#).unwrap();
        read(file.path(), &mut samples).unwrap();
        assert_eq!(samples[0].parents, [2]);

        std::fs::write(&file, "#FID\tIID\tPAT\tMAT\nf\tkid\tdad\tmum\n").unwrap();
        read(file.path(), &mut samples).unwrap();
        assert_eq!(samples[0].parents, [1, 2]);
        for psam in ["#IID PAT MAT SEX\nkid dad mum 1", "#FID IID SID PAT MAT\nf kid a dad mum"] {
            std::fs::write(&file, psam).unwrap();
            let refusal = read(file.path(), &mut samples).unwrap_err().to_string();
            assert!(refusal.contains("--make-just-fam"), "{refusal}");
        }

        std::fs::write(&file, "f kid Dad mum\n").unwrap();
        let warnings = read(file.path(), &mut samples).unwrap();
        assert!(warnings[0].contains("\"Dad\"") && warnings[1].contains("\"dad\""), "{warnings:?}");
    }
}
