use std::{fs::Permissions, os::unix::fs::PermissionsExt};

use std::time::{Duration, SystemTime};

use logstep_align::Genome;
use tempfile::TempDir;

use super::*;

const FASTA: &str = ">one first\nACGTTGCANNacgtRGATTACA\nGGNN\nNN\n>two\nNNTTGACCATGA\n";

fn reference(text: &str) -> (TempDir, PathBuf) {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("ref.fa");
    fs::write(&path, text).unwrap();
    (folder, path)
}

/// Writes the file anew, at a time that is surely not its old one.
fn rewrite(path: &Path, text: &str) {
    fs::write(path, text).unwrap();
    let file = File::options().write(true).open(path).unwrap();
    file.set_modified(SystemTime::now() + Duration::from_secs(60)).unwrap();
}

#[track_caller]
fn assert_refused(result: Result<Manifest>, words: &str) {
    let error = format!("{:#}", result.unwrap_err());
    assert!(error.contains(words) && error.contains("ref.fa"), "{error}");
}

#[test]
fn the_index_gives_back_every_stretch_of_the_reference() {
    let (_folder, path) = reference(FASTA);
    build(&path).unwrap();
    let genome = Genome::open(&path).unwrap();
    let contigs: Vec<_> = genome.contigs().map(|contig| (contig.name, contig.span)).collect();
    assert_eq!(contigs, [(&b"one"[..], 0..28), (&b"two"[..], 28..40)]);

    let (expected, mut bases) = (b"ACGTTGCANNACGTNGATTACAGGNNNNNNTTGACCATGA", Vec::new());
    for (start, end) in (0..=40).flat_map(|end| (0..=end).map(move |start| (start, end))) {
        genome.fetch(start..end, &mut bases);
        assert_eq!(bases, expected[start as usize..end as usize]);
    }
}

#[test]
fn a_copy_of_the_reference_fits_and_an_edit_does_not() {
    let (_folder, path) = reference(FASTA);
    let digest = build(&path).unwrap().digest;
    rewrite(&path, FASTA);
    assert_eq!(check(&path).unwrap().digest, digest);
    rewrite(&path, &FASTA.replace("GATTACA", "GATTAGA"));
    assert_refused(check(&path), "stale");
    assert_ne!(build(&path).unwrap().digest, digest);
    check(&path).unwrap();
}

#[test]
fn an_edit_that_keeps_the_size_and_the_time_gets_a_new_index() {
    let (_folder, path) = reference(FASTA);
    let (digest, time) = (build(&path).unwrap().digest, fs::metadata(&path).unwrap().modified());
    fs::write(&path, FASTA.replace("GATTACA", "NNNNNNN")).unwrap();
    File::options().write(true).open(&path).unwrap().set_modified(time.unwrap()).unwrap();
    assert_ne!(build(&path).unwrap().digest, digest);
}

#[test]
fn a_bgzf_reference_without_its_end_is_refused() {
    let (_folder, path) = reference("");
    let mut packed = noodles_bgzf::io::Writer::new(Vec::new());
    packed.write_all(FASTA.as_bytes()).unwrap();
    let packed = packed.finish().unwrap();
    fs::write(&path, &packed[..packed.len() - 28]).unwrap();
    assert_refused(build(&path), "truncated");
    fs::write(&path, packed).unwrap();
    assert_eq!(build(&path).unwrap().bases, 40);
}

#[test]
fn a_missing_or_short_file_is_refused_by_name() {
    let (_folder, path) = reference(FASTA);
    assert_refused(check(&path), "is missing");
    build(&path).unwrap();
    fs::write(with_suffix(&path, ".mbw"), "MBW").unwrap();
    assert_refused(check(&path), "ref.fa.mbw has 3 bytes");
    fs::remove_file(with_suffix(&path, ".l2b")).unwrap();
    assert_refused(check(&path), "ref.fa.l2b is missing");
}

/// No digest guards an index, since each change to the aligner would then cost a new one.
#[test]
fn an_index_has_the_bytes_of_its_format() {
    let letter = |at: u64| char::from(b"ACGT"[xxh3_64(&at.to_le_bytes()) as usize % 4]);
    let letters: String = (0..20_000).map(|at| letter(at % 15_000)).collect();
    let (_folder, path) = reference(&format!("{FASTA}>three\n{letters}\n"));
    let digest = build(&path).unwrap().digest_of_files();
    assert_eq!((FORMAT, &*digest), (4, "98584ba85de63315"), "the files have changed: raise FORMAT");
}

#[test]
fn what_is_not_a_reference_is_refused() {
    let cases = [
        ("", "it is empty"),
        ("@read\nACGT\n", "does not start with"),
        (">a\nAC\n>a\nGT\n", "line 3: a second contig"),
        (">a\n>b\nAC\n", "contig a is empty"),
        (">a,b\nAC\n", "a VCF cannot name"),
        (">a\rAC\r", "bare CRs"),
        ("BZh91AY&SY", "it is in bzip2 format"),
        (">a\nAC-GT\n", "line 2 is not all letters"),
    ];
    for (text, words) in cases {
        assert_refused(build(&reference(text).1), words);
    }
}

#[test]
fn an_editors_marks_and_spaces_change_nothing() {
    let edited = format!("\u{feff}{} \n", FASTA.replace('\n', " \t\r\n"));
    let [plain, edited] = [FASTA, &edited].map(|text| build(&reference(text).1).unwrap());
    assert_eq!(plain.digest_of_files(), edited.digest_of_files());
}

#[test]
fn a_line_may_be_long_but_a_huge_wrong_file_is_not_read() {
    let (_folder, path) = reference(&format!(">a\r\n{}\r\n", "N".repeat((1 << 20) - 1)));
    assert_eq!(fasta::load(&path).unwrap().0.lengths(), [(1 << 20) - 1]);
    for start in ["", ">", ">a\nACGT"] {
        fs::write(&path, start).unwrap();
        File::options().write(true).open(&path).unwrap().set_len(1 << 40).unwrap();
        assert_refused(build(&path), "is not a usable FASTA file");
    }
}

#[test]
fn nobody_else_can_reach_the_folder_in_which_an_index_is_built() {
    let (folder, path) = reference(FASTA);
    let mut modes = Vec::new();
    build_with(&path, IndexKind::Fast, &mut |_| {
        let entries =
            fs::read_dir(folder.path()).unwrap().map(|it| it.unwrap().metadata().unwrap());
        modes.extend(entries.filter(|it| it.is_dir()).map(|it| it.permissions().mode() & 0o777));
    })
    .unwrap();
    modes.dedup();
    assert_eq!(modes, [0o700]);
}

#[test]
fn another_programs_file_is_not_replaced() {
    let (_folder, path) = reference(FASTA);
    for file in files(&path, IndexKind::Fast) {
        fs::write(&file, "mine").unwrap();
        assert_refused(build_with(&path, IndexKind::Lean, &mut |_| ()), "is in the way");
        assert_eq!(fs::read(&file).unwrap(), b"mine");
        fs::remove_file(file).unwrap();
    }
}

#[test]
fn files_that_the_user_has_closed_stay_closed() {
    let (_folder, path) = reference(FASTA);
    build(&path).unwrap();
    let all = [files(&path, IndexKind::Fast), vec![with_suffix(&path, MANIFEST)]].concat();
    all.iter().for_each(|it| fs::set_permissions(it, Permissions::from_mode(0o600)).unwrap());
    rewrite(&path, &FASTA.replace("GATTACA", "GATTATTACA"));
    build(&path).unwrap();
    assert!(all.iter().all(|it| fs::metadata(it).unwrap().permissions().mode() & 0o077 == 0));
}

#[test]
fn an_edit_that_keeps_the_size_and_the_date_is_noticed() {
    let (_folder, path) = reference(FASTA);
    build(&path).unwrap();
    let (before, masked) = (FileStamp::of(&path).unwrap(), FASTA.replace("GATTACA", "NNNNNNN"));
    while FileStamp::of(&path).unwrap().changed_ns == before.changed_ns {
        fs::write(&path, &masked).unwrap();
    }
    File::options().write(true).open(&path).unwrap().set_modified(before.modified()).unwrap();
    assert_refused(check(&path), "stale");
}

#[test]
fn a_new_stamp_leaves_the_manifest_as_open_as_it_was() {
    let (_folder, path) = reference(FASTA);
    let (before, manifest) = (build(&path).unwrap(), with_suffix(&path, MANIFEST));
    fs::set_permissions(&manifest, Permissions::from_mode(0o666)).unwrap();
    rewrite(&path, FASTA);
    build(&path).unwrap();
    assert_ne!(check(&path).unwrap(), before);
    assert_eq!(fs::metadata(manifest).unwrap().permissions().mode() & 0o777, 0o666);
}
