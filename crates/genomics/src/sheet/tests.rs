use tempfile::TempDir;

use super::*;

const HEADER: &str = "patient,sample,lane,fastq_1,fastq_2\n";

fn parse(files: &[&str], text: &str) -> Result<Sheet> {
    let folder = TempDir::new().unwrap();
    for path in files.iter().map(|file| folder.path().join(file)) {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, "").unwrap();
    }
    Sheet::parse(text.as_bytes(), folder.path())
}

fn lanes(sheet: &Sheet) -> Vec<String> {
    let describe = |lane: &Lane| {
        let paths: Vec<_> = lane.files.iter().map(|(path, _)| path.to_str().unwrap()).collect();
        format!("{}: {}", sheet.samples[lane.sample as usize], paths.join(" "))
    };
    sheet.lanes.iter().map(describe).collect()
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
fn a_pattern_stands_for_a_lane_for_each_match() {
    let files =
        ["r1/y_1.fq", "r1/y_2.fq", "r2/x_1.fq", "r2/x_2.fq", "r2/.z_1.fq", "r3", "s/x_1.fq"];
    let sheet = parse(&files, &format!("{HEADER}p,S,1,r?/*_1.fq,r?/*_2.fq\n")).unwrap();
    assert_eq!(lanes(&sheet), ["S: r1/y_1.fq r1/y_2.fq", "S: r2/x_1.fq r2/x_2.fq"]);
}

#[test]
fn each_mistake_is_refused_with_its_line_and_column() {
    let cases = [
        ("p,S,1,a_1,gone", "line 2, column 5 (fastq_2): cannot read"),
        ("p,,1,a_1,", "line 2, column 2 (sample): it is empty"),
        ("p,S,1,a_1,\n\n\np,S,2", "line 5, column 4 (fastq_1): it is empty"),
        ("p,S,1,a_1,a_2,x", "line 2, column 6: it has no heading"),
        ("p,S\tT,1,a_1,", "line 2, column 2 (sample): a VCF cannot name"),
        (
            "p,S,1,a_1,\nq,S,1,b_1,",
            "line 3, column 1 (patient): line 2 gives sample S to patient p",
        ),
        ("p,S,1,a_1,\np,S,2,./a_1,", "line 3, column 4 (fastq_1): ./a_1 is listed twice"),
        ("p,S,1,z*,", "line 2, column 4 (fastq_1): no file matches"),
        ("p,S,1,*_1,*_2", "line 2, column 5 (fastq_2): 2 files for the 3 of fastq_1: b_1 has no"),
        ("", "line 2: the sheet lists no files"),
    ];
    for (rows, expected) in cases {
        let error = parse(&["a_1", "a_2", "b_1", "c_1", "c_2"], &format!("{HEADER}{rows}\n"));
        let error = format!("{:#}", error.unwrap_err());
        assert!(error.starts_with(expected), "{error}");
    }
    let error = parse(&[], "patient,sample,lane,fastq_1,fastq2\n").unwrap_err();
    assert!(error.to_string().starts_with("line 1 has no column `fastq_2`"));
}
