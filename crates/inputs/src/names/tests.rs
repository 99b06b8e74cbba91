use logstep_api::{Context, Emit, Pairs, Part, Plan, Setting, TaskId};

use super::*;

/// A job with one pattern for each list of files, which has searched these folders.
struct Finder(Vec<Vec<String>>, Vec<&'static str>);

impl Job for Finder {
    fn settings(&self) -> Vec<Setting> {
        Vec::new()
    }

    fn plan(&self) -> Result<Plan> {
        Ok(Plan::new(0))
    }

    fn find_inputs(&self, add: &(dyn Fn(Found) -> Result<()> + Sync)) -> Result<()> {
        self.0.iter().enumerate().try_for_each(|(number, files)| {
            add(Found {
                pattern: number.to_string(),
                base: "in".into(),
                files: files.iter().map(PathBuf::from).collect(),
                folders: self.1.iter().map(PathBuf::from).collect(),
            })
        })
    }

    fn map(&self, _: TaskId, _: &mut dyn Emit, _: &Context) -> Result<()> {
        Ok(())
    }

    fn reduce(&self, _: &mut Pairs, _: &mut Part, _: &Context) -> Result<()> {
        Ok(())
    }
}

fn files(folder: &str, count: usize) -> Vec<String> {
    (0..count).map(|number| format!("{folder}/{number:05}")).collect()
}

fn against(frozen: Vec<String>, own: Vec<String>) -> Comparison {
    let (frozen, _) = Frozen::look(&Finder(vec![frozen], vec![]));
    let reader = Reader::in_memory(frozen.bytes).unwrap();
    compare(&Finder(vec![own], vec![]), frozen.digest, Some(&reader)).0
}

#[test]
fn one_file_more_shows_beside_thousands_fewer() {
    let seen = against(files("a", 10_000), files("b", 1));
    assert_eq!((seen.more.to_string(), seen.less.count), ("in/b/00000".into(), 10_000));
    let same = against(files("a", 10_000), files("a", 10_000));
    assert!(same.more.is_empty() && same.less.is_empty() && same.is_whole);
}

#[test]
fn every_folder_has_an_example_or_else_they_are_said_to_be_cut_short() {
    let more = against(vec![], [files("a", 50_000), files("b", 1)].concat()).more;
    assert!(!more.is_cut_short && more.names.iter().any(|it| it.path == "in/b/00000"));
    let many = (0..50_000).map(|folder| format!("{folder}/file")).collect();
    let more = against(vec![], many).more;
    assert!(more.is_cut_short && postcard::to_stdvec(&more).unwrap().len() < 2 * EXAMPLE_BYTES);
}

#[test]
fn a_host_that_cannot_read_the_frozen_names_is_heard_only_if_it_finds_the_same() {
    let digest = Frozen::look(&Finder(vec![files("a", 2)], vec![])).0.digest;
    let is_whole =
        |count| compare(&Finder(vec![files("a", count)], vec![]), digest, None).0.is_whole;
    assert_eq!([1, 2, 3].map(is_whole), [false, true, false]);
}

#[test]
fn a_folder_is_barren_only_if_no_pattern_finds_a_file_below_it() {
    let patterns = vec![files("run1/A", 1), files("run2/B", 1)];
    let searched = vec!["", "run1", "run2", "run3", "run3/A", "run30"];
    let barren = Frozen::look(&Finder(patterns, searched)).0.barren;
    assert_eq!(barren, ["in/run3", "in/run30"].map(PathBuf::from));
}

#[test]
fn a_plan_that_lacks_a_file_which_was_found_is_refused() {
    let (frozen, _) = Frozen::look(&Finder(vec![files("a", 2)], vec![]));
    let inputs = ["./in/a/00000", "in//a/00001"].map(|name| Input::of_all_tasks(name, ""));
    frozen.check_are_among(&inputs).unwrap();
    assert!(frozen.check_are_among(&inputs[..1]).unwrap_err().to_string().contains("in/a/00001"));
}

#[test]
fn any_damage_to_the_stored_names_is_an_error() {
    let bytes = Frozen::look(&Finder(vec![files("a", 3)], vec![])).0.bytes;
    for at in 0..bytes.len() {
        let mut flipped = bytes.clone();
        flipped[at] ^= 0x80;
        for damaged in [flipped, bytes[..at].to_vec()] {
            assert!(Reader::in_memory(damaged).and_then(|it| it.files_of("0")).is_err());
        }
    }
}
