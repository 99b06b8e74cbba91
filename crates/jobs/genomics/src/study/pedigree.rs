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
    for number in 1u64.. {
        let mut line = Vec::new();
        if file.by_ref().take(HEAD_OF_LINE).read_until(b'\n', &mut line)? == 0 {
            break;
        }
        let text = String::from_utf8_lossy(&line);
        ensure!(!text.trim().contains('\r'), "its lines end in a bare CR: save it with LF or CRLF");
        match columns(&text)[..] {
            // The header of one of PLINK 2's `.psam` files, whose columns lie elsewhere.
            ["#IID", ..] | ["#FID", "IID", "SID", _] => bail!(
                "its columns must be a family, a person, a father and a mother: convert it with \
                 `plink2 --psam FILE --make-just-fam`"
            ),
            _ if text.trim().is_empty() || text.trim().starts_with('#') => {}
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

/// The first four. Between tabs, a name may have spaces. R puts each in quotes.
fn columns(line: &str) -> Vec<&str> {
    let columns = match Vec::from_iter(line.split('\t').take(4).map(str::trim)) {
        columns if columns.len() == 4 && !columns[1].is_empty() => columns,
        _ => line.split_whitespace().take(4).collect(),
    };
    let unquoted = columns
        .into_iter()
        .map(|it| it.strip_prefix('"').and_then(|it| it.strip_suffix('"')).unwrap_or(it));
    unquoted.collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sheet::Sex;

    #[test]
    fn names_may_have_spaces_between_tabs_and_nobody_is_left_out_in_silence() {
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
        };
        let mut samples = Vec::from_iter(["kid", "dad", "mum"].into_iter().enumerate().map(sample));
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
