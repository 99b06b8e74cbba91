use std::{
    fs,
    os::unix::fs::symlink,
    time::{Duration, UNIX_EPOCH},
};

use logstep_api::FileStamp;
use tempfile::TempDir;

use super::{pattern::DeadLinks, *};

const HEADER: &str = "patient,sample,lane,fastq_1,fastq_2\n";

/// A sheet, with the lanes of all its rows.
#[derive(Debug)]
struct Listed {
    sheet: Sheet,
    lanes: Vec<Lane>,
}

fn list(text: &str, folder: &Path) -> Result<Listed> {
    let (sheet, folders) = (Sheet::parse(text.as_bytes(), folder)?, Folders::new(folder.into()));
    let lanes: Result<Vec<_>> = sheet.row_sets().iter().map(|rows| rows.lanes(&folders)).collect();
    Ok(Listed { lanes: lanes?.concat(), sheet })
}

fn parse(files: &[&str], text: &str) -> Result<Listed> {
    let folder = TempDir::new().unwrap();
    for path in files.iter().map(|file| folder.path().join(file)) {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, "").unwrap();
    }
    list(text, folder.path())
}

fn lanes(Listed { sheet, lanes }: &Listed) -> Vec<String> {
    let describe = |lane: &Lane| {
        let paths: Vec<_> = lane.files.iter().map(|(path, _)| path.to_str().unwrap()).collect();
        format!("{}: {}", sheet.samples[lane.sample as usize], paths.join(" "))
    };
    lanes.iter().map(describe).collect()
}

#[test]
fn a_samples_rows_come_together_in_order_of_first_appearance() {
    let rows = "p,Z,1,d,\nq,A,1,b,c\np,Z,2,a,\n";
    let sheet = parse(&["a", "b", "c", "d"], &format!("{HEADER}{rows}")).unwrap();
    assert_eq!(lanes(&sheet), ["Z: a", "Z: d", "A: b c"]);
}

#[test]
fn a_spreadsheets_export_is_understood() {
    let text = "\u{feff}fastq_2,sex,patient,sample,fastq_1\r\nb,XX,p,S,\"a,1\"\r\n,,,,\r\n";
    assert_eq!(lanes(&parse(&["a,1", "b"], text).unwrap()), ["S: a,1 b"]);
}

#[test]
fn a_sheet_may_have_tabs_or_semicolons_and_a_huge_wrong_file_is_not_read() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let text = "patient,sample,library,Platform,fastq_1,fastq_2,note\np,Zoë,A,dnbseq,a,,\"x,y\"\n";
    let utf_16 = |text: &str| text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    let with_tabs = text.replace(',', "\t");
    let latin_note = [text.trim_end().as_bytes(), b"\xe9"].concat();
    for bytes in
        [text.replace(',', ";").into(), utf_16(&format!("\u{feff}{with_tabs}")), latin_note]
    {
        fs::write(&file, bytes).unwrap();
        let sheet = Sheet::read(file.path()).unwrap();
        assert_eq!((&*sheet.samples[0], sheet.rows[0].first_path()), ("Zoë", Path::new("a")));
        let expected = ReadGroup { lane: "", library: "A", platform: "DNBSEQ", unit: "" };
        assert_eq!(ReadGroup::parse(&sheet.rows[0].lane), expected);
    }
    for (start, error) in [("", "not text"), ("@read\n", "no column"), ("PK\x03\x04", "workbook")] {
        fs::write(&file, start.repeat(9999)).unwrap();
        file.as_file().set_len(1 << 40).unwrap();
        assert!(format!("{:#}", Sheet::read(file.path()).unwrap_err()).contains(error), "{error}");
    }
}

#[test]
fn a_pattern_stands_for_a_lane_for_each_match() {
    let files =
        ["r1/y_1.fq", "r1/y_2.fq", "r2/x_1.fq", "r2/x_2.fq", "r2/.z_1.fq", "r3", "s/x_1.fq"];
    let sheet = parse(&files, &format!("{HEADER}p,S,1,r?/*_1.fq,r?/*_2.fq\n")).unwrap();
    assert_eq!(lanes(&sheet), ["S: r1/y_1.fq r1/y_2.fq", "S: r2/x_1.fq r2/x_2.fq"]);
}

#[test]
fn mates_are_paired_by_name_however_they_sort_and_wherever_their_mark_is() {
    let files = ["x_1", "x_2", "x_1_1", "x_1_2", "f/a1", "f/b1", "r/a2", "r/b2", "r/.c2"];
    let sheet = parse(&files, &format!("{HEADER}p,S,1,x*_1,x*_2\np,S,2,f/*,r/*\n")).unwrap();
    assert_eq!(lanes(&sheet), ["S: f/a1 r/a2", "S: f/b1 r/b2", "S: x_1 x_2", "S: x_1_1 x_1_2"]);
    let error = parse(&["f/a1", "f/b1", "r/a2", "r/c2"], &format!("{HEADER}p,S,1,f/*,r/*\n"));
    assert!(format!("{:#}", error.unwrap_err()).ends_with("f/b1 has no mate"));
}

#[test]
fn trimmed_mates_are_paired_and_two_lanes_are_not() {
    let trimmed = ["x_R1_val_1.fq", "x_R2_val_2.fq"];
    for patterns in ["x_R1*,x_R2*", "*_R1*,*_R2*", "*_R1_*,*_R2_*"] {
        let sheet = parse(&trimmed, &format!("{HEADER}p,S,1,{patterns}\n")).unwrap();
        assert_eq!(lanes(&sheet), ["S: x_R1_val_1.fq x_R2_val_2.fq"]);
    }
    for (first, second, patterns) in [
        ("S1_L001_R1_001_val_1.fq", "S1_L001_R2_001_val_2.fq", "*_val_1.fq,*_val_2.fq"),
        ("SRR1_1_val_1.fq", "SRR1_2_val_2.fq", "*_1.fq,*_2.fq"),
        ("a_R1.paired.1.fq", "a_R2.paired.2.fq", "*.paired.1.fq,*.paired.2.fq"),
    ] {
        let sheet = parse(&[first, second], &format!("{HEADER}p,S,1,{patterns}\n")).unwrap();
        assert_eq!(lanes(&sheet), [format!("S: {first} {second}")]);
    }
    let halves = ["L001_R1_001.fq", "L002_R2_001.fq"];
    let error = parse(&halves, &format!("{HEADER}p,S,1,*_R1_*,*_R2_*\n")).unwrap_err();
    assert!(format!("{error:#}").contains("L001_R1_001.fq has no mate"));
}

#[test]
fn a_short_row_or_a_note_of_two_lines_is_refused_only_if_reads_may_be_lost() {
    let files = ["a.fq.gz", "b.fq.gz", "c.fq"];
    let read = |rows| parse(&files, &format!("{},\"my\nnote\"\n{rows}", HEADER.trim()));
    let rows = "p,S,H7.1,a.fq.gz\np,S,2,b.fq.gz,,\"low yield,\nredone\"\np,S,3,c.fq,\n";
    assert_eq!(lanes(&read(rows).unwrap()), ["S: a.fq.gz", "S: b.fq.gz", "S: c.fq"]);
    for (rows, error) in [
        ("p,S,a.fq.gz,b.fq.gz\n", "line 3: it has 4 cells"),
        ("p,S,c.fq,b.fq.gz,\n", "line 3: it has 5 cells"),
        ("p,S,1,a.fq.gz,,\"redone\np,S,2,b.fq.gz\n", "line 3, column 6: the cell runs on"),
        ("p,S,1,a.fq.gz,,\"x\np,S,2,b.fq.gz,,\"y\n", "line 3, column 6: the cell runs on"),
    ] {
        assert!(read(rows).unwrap_err().to_string().contains(error), "{rows}");
    }
}

#[test]
fn a_folder_that_could_not_be_listed_is_tried_again() {
    let folder = TempDir::new().unwrap();
    let (folders, link) = (Folders::new(folder.path().into()), folder.path().join("run"));
    symlink("run", &link).unwrap();
    assert!(folders.expand("r*/*", DeadLinks::Refuse).is_err());
    fs::remove_file(&link).unwrap();
    fs::create_dir_all(link.join("a")).unwrap();
    assert_eq!(folders.expand("r*/*", DeadLinks::Refuse).unwrap(), [Path::new("run/a")]);
}

#[test]
fn a_link_that_leads_nowhere_is_no_empty_folder() {
    let folder = TempDir::new().unwrap();
    let at = |name: &str| folder.path().join(name);
    ["runs/1", "empty"].iter().for_each(|name| fs::create_dir_all(at(name)).unwrap());
    ["runs/1/a", "runs/notes"].iter().for_each(|name| fs::write(at(name), "").unwrap());
    symlink("../empty", at("runs/2")).unwrap();
    let text = format!("{HEADER}p,S,1,runs/*/a,\n");
    assert_eq!(lanes(&list(&text, folder.path()).unwrap()), ["S: runs/1/a"]);

    fs::remove_dir(at("empty")).unwrap();
    let error = format!("{:#}", list(&text, folder.path()).unwrap_err());
    assert!(error.contains("line 2") && error.contains("runs/2 is a link that leads"), "{error}");
    // Reads that `--reuse` does without may well have been deleted from behind a link.
    let sets = Sheet::parse(text.as_bytes(), folder.path()).unwrap().row_sets();
    assert_eq!(RowSet::files_left(&sets, &Folders::new(folder.path().into())).unwrap().len(), 1);
}

#[test]
fn a_row_names_fastq_files_or_a_bam_or_a_cram() {
    let sheet = Sheet::parse(b"patient,sample,cram,bam\np,S,a,\np,S,,b\n", Path::new("")).unwrap();
    assert!(sheet.rows.iter().all(|row| row.format == Format::Bam && row.files.len() == 1));
    for (row, error) in [
        ("a,,b", "column 5 (bam): the row has a file under fastq_1 already"),
        (",a,b", "column 4 (fastq_2): the row has a file under bam already"),
        ("a.bam,,", "belongs in a column `bam`"),
    ] {
        let text = format!("patient,sample,fastq_1,fastq_2,bam\np,S,{row}");
        let found = Sheet::parse(text.as_bytes(), Path::new("")).unwrap_err().to_string();
        assert!(found.contains(error), "{found}");
    }
}

#[test]
fn each_mistake_is_refused_with_its_line_and_column() {
    let cases = [
        ("p,S,1,a_1,gone", "line 2, column 5 (fastq_2): cannot read"),
        ("p,S,1,a_1,\n#q,T,1,b_1,", "line 3, column 1: a sheet has no comments"),
        ("p,,1,a_1,", "line 2, column 2 (sample): it is empty"),
        ("p,S,1,a_1,\n\n\np,S,2", "line 5, column 4 (fastq_1): it is empty"),
        ("p,S,1,a_1,a_2,x", "line 2, column 6: it has no heading"),
        ("p,S\tT,1,a_1,", "line 2, column 2 (sample): a VCF cannot name"),
        (
            "p,S,1,a_1,\nq,S,1,b_1,",
            "line 3, column 1 (patient): line 2 gives sample S to patient p",
        ),
        ("p,S,1,a_1,\np,S,2,./a_1,", "line 3, column 4 (fastq_1): ./a_1 is listed twice"),
        (
            "p,S,1,*_1,\nq,T,1,./b_1,",
            "line 2, column 4 (fastq_1): b_1 is listed twice, here and on line 3",
        ),
        (
            "p,S,1,c*,\nq,T,1,?_2,",
            "line 2, column 4 (fastq_1): c_2 is listed twice, here and on line 3",
        ),
        ("p,S,1,a_?,a*", "line 2, column 5 (fastq_2): a_1 is listed twice"),
        ("p,S,1,z*,", "line 2, column 4 (fastq_1): no file matches"),
        ("p,S,1,*_1,*_2", "line 2, column 5 (fastq_2): 2 files for the 3 of fastq_1: b_1 has no"),
        (
            "p,S,1,[ab]_1,[ac]_2",
            "line 2, column 5 (fastq_2): 2 files for the 2 of fastq_1: b_1 has",
        ),
        (
            "p,S,1,[bd]_1,[cd]_2",
            "line 2, column 5 (fastq_2): 1 files for the 1 of fastq_1: b_1 has",
        ),
        ("p,S,1,**/a_1,", "line 2, column 4 (fastq_1): `**` does not search"),
        ("p,S,a_1,a_2", "line 2: it has 4 cells for the 5 headings"),
        ("p,S,\"1,a_1,\np,S,2,b_1,", "line 2, column 3: the cell runs on"),
        ("", "line 2: the sheet lists no files"),
    ];
    for (rows, expected) in cases {
        let error = parse(&["a_1", "a_2", "b_1", "c_1", "c_2"], &format!("{HEADER}{rows}\n"));
        let error = format!("{:#}", error.unwrap_err());
        assert!(error.starts_with(expected), "{error}");
    }
    let error = parse(&[], "patient,sample,lane,fastq_1,reads_2\n").unwrap_err();
    assert!(error.to_string().starts_with("line 1 has no column `fastq_2`"));
}

/// Many old files, no two alike. Gives the sheet.
fn many_files(folder: &Path) -> String {
    let mut sheet = HEADER.to_owned();
    for number in 0..1001 {
        let name = format!("{}/{number}", number % 7);
        fs::create_dir_all(folder.join(&name).parent().unwrap()).unwrap();
        let file = fs::File::create(folder.join(&name)).unwrap();
        file.set_len(number as u64 + 1).unwrap();
        file.set_modified(UNIX_EPOCH + Duration::from_secs(number as u64)).unwrap();
        sheet += &format!("p,S{},1,{name},\n", number % 3);
    }
    sheet
}

#[test]
fn a_long_sheet_has_the_stamps_that_opening_each_file_gives() {
    let folder = TempDir::new().unwrap();
    let at = |name| folder.path().join(name);
    let text = many_files(folder.path()) + "p,T,1,0/link,0/new\np,T,2,lone,\n";
    symlink("../1/8", at("0/link")).unwrap();
    fs::write(at("0/new"), "new").unwrap();
    fs::write(at("lone"), "").unwrap();
    let sheet = list(&text, folder.path()).unwrap();
    let files: Vec<_> = sheet.lanes.iter().flat_map(|lane| &lane.files).collect();
    assert_eq!(files.len(), 1004);
    for (path, stamp) in files {
        assert_eq!(*stamp, FileStamp::of(&folder.path().join(path)).unwrap(), "{path:?}");
    }
}

#[test]
fn a_long_sheet_names_its_missing_file() {
    let folder = TempDir::new().unwrap();
    let text = many_files(folder.path());
    fs::remove_file(folder.path().join("3/500")).unwrap();
    let error = format!("{:#}", list(&text, folder.path()).unwrap_err());
    assert!(error.starts_with("line 502, column 4 (fastq_1): cannot read"), "{error}");
    assert!(error.contains("3/500"), "{error}");
}

#[test]
fn one_row_is_enough_to_give_a_samples_sex() {
    let text = "patient,sample,fastq_1,fastq_2,sex\np,A,a,,NA\nq,B,b,,XX\np,A,c,,XY\nr,C,d,,\n";
    let sheet = parse(&["a", "b", "c", "d"], text).unwrap();
    assert_eq!(sheet.sheet.sexes, [Sex::Male, Sex::Female, Sex::Unknown]);
}

#[test]
fn a_tumour_and_a_doubtful_sex_are_refused() {
    let cases = [
        ("p,S,a,,XX,0\np,T,b,,XX,1", "line 3, column 6 (status): status 1 marks T as a tumour"),
        ("p,S,a,,XX,normal", "line 2, column 6 (status): the status must be 0"),
        ("p,S,a,,male,0", "line 2, column 5 (sex): the sex must be XX, XY or NA"),
        ("p,S,a,,XX,0\np,S,b,,XY,0", "line 3, column 5 (sex): line 2 says that S is XX, not XY"),
    ];
    for (rows, expected) in cases {
        let text = format!("patient,sample,fastq_1,fastq_2,sex,status\n{rows}");
        let error = format!("{:#}", parse(&["a", "b"], &text).unwrap_err());
        assert!(error.starts_with(expected), "{error}");
    }
}

#[test]
fn gender_is_read_as_sex_and_headings_may_be_in_any_case() {
    let text = "Patient,SAMPLE,Lane,fastq1,Fastq 2,Gender\np,A,L1,a,,XY\nq,B,L2,b,,xx\n";
    let sheet = parse(&["a", "b"], text).unwrap().sheet;
    assert_eq!((sheet.sexes, sheet.warning), (vec![Sex::Male, Sex::Female], None));
    assert_eq!(sheet.rows[0].lane, "L1");
}

#[test]
fn a_sex_that_is_not_understood_is_never_ignored_in_silence() {
    let outcome = |headings: &str, cells: &str| {
        let text = format!("patient,sample,fastq_1,fastq_2,{headings}\np,S,a,,{cells}");
        parse(&["a"], &text).map_or_else(|error| Some(error.to_string()), |it| it.sheet.warning)
    };
    let cases = [
        ("gender", "male", "\"male\" at line 2, column 5 (gender) of the sheet is ignored"),
        ("Reported sex", "XY", "the column `Reported sex` of the sheet is ignored"),
        ("sex,gender", "XX,XY", "line 2, column 6 (gender): line 2 says that S is XX, not XY"),
        ("sex,Sex", "NA,XY", "line 1: columns 5 and 6 are both `sex`"),
    ];
    for (headings, cells, expected) in cases {
        let message = outcome(headings, cells).unwrap();
        assert!(message.starts_with(expected), "{message}");
    }
    assert_eq!(outcome("sex,gender", "XY,woman"), None);
}
