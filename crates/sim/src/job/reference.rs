//! A job's inputs, and the answer to them, worked out without any of the engine's code.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use logstep_api::{Job, Layout};

use super::spec::{self, HEADER, Item, Pair, Spec, TRAILER, mix};

/// Text by file name. All parts are joined under the name `part-*`.
pub type Output = BTreeMap<String, String>;

/// The files that the job reads.
pub fn inputs(spec: &Spec) -> Vec<(PathBuf, Vec<u8>)> {
    let file = |(path, tasks): (_, std::ops::Range<u64>)| {
        (path, tasks.flat_map(|task| input_word(spec, task).to_le_bytes()).collect())
    };
    let table = |path| {
        let words = (0..spec.shared_bytes).step_by(8);
        (path, words.flat_map(|offset| shared_word(offset).to_le_bytes()).collect())
    };
    spec.input_files().map(file).chain(spec.shared_files().into_iter().map(table)).collect()
}

/// The right output, with 0 for every attempt.
pub fn answer(spec: &Spec) -> Output {
    let mut groups = BTreeMap::<usize, Vec<Pair>>::new();
    for task in 0..spec.tasks {
        let shared = if spec.shared_bytes > 0 { shared_word(spec.shared_offset(task)) } else { 0 };
        let mut pairs: Vec<_> = spec.mapped(task, input_word(spec, task), shared).collect();
        if spec.combines {
            let combine = |(key, items): (_, Vec<_>)| (key, 0, spec::combined(key, &items));
            pairs = by_key(pairs).into_iter().map(combine).collect();
        }
        groups.entry(spec.group_in(0, task)).or_default().extend(pairs);
    }
    let mut keys: Vec<_> = groups.into_values().flat_map(by_key).collect();
    let mut appended = Output::new();
    for stage in 0..spec.stages - 1 {
        for (name, line) in keys.iter().filter_map(|(key, items)| spec.appended(stage, *key, items))
        {
            *appended.entry(name).or_default() += &line;
        }
        let mut groups = BTreeMap::<usize, Vec<Pair>>::new();
        for pair @ (.., item) in keys.iter().flat_map(|(key, items)| spec.chained(*key, items)) {
            groups.entry(spec.group_in(stage + 1, item.task.into())).or_default().push(pair);
        }
        keys = groups.into_values().flat_map(by_key).collect();
    }
    let lines: String = keys.iter().map(|(key, items)| spec::line(*key, items)).collect();
    let main = match &spec.layout {
        Layout::Parts => ("part-*".to_owned(), lines),
        Layout::Joined(name) => (name.clone(), format!("{HEADER}{lines}{TRAILER}")),
    };
    let named = keys.iter().filter_map(|(key, items)| spec.named_output(*key, items));
    named.chain(appended).chain([main, spec::summary(keys.len() as u64)]).collect()
}

/// Puts an output folder in the form of [`answer`]. Gives with it every task and attempt that its
/// values name.
pub fn read(folder: &Path, files: &BTreeMap<PathBuf, Vec<u8>>) -> (Output, Vec<(u64, usize)>) {
    let (mut output, mut marks) = (Output::new(), Vec::new());
    for (path, bytes) in files {
        let name = path.strip_prefix(folder).unwrap_or(path).to_string_lossy();
        let name = if name.starts_with("part-") { "part-*".to_owned() } else { name.into_owned() };
        let text = output.entry(name).or_default();
        for word in String::from_utf8_lossy(bytes).split_inclusive([' ', '\n']) {
            match parse_mark(word.trim_end()) {
                Some((task, attempt)) => {
                    marks.push((task, attempt));
                    *text += &format!("{task}#0{}", &word[word.trim_end().len()..]);
                }
                None => *text += word,
            }
        }
    }
    (output, marks)
}

fn parse_mark(word: &str) -> Option<(u64, usize)> {
    let (task, attempt) = word.split_once('#')?;
    Some((task.parse().ok()?, attempt.parse().ok()?))
}

/// Equal orders stay as they came.
fn by_key(mut pairs: Vec<Pair>) -> BTreeMap<u64, Vec<Item>> {
    pairs.sort_by_key(|&(_, order, _)| order);
    let mut keys = BTreeMap::<_, Vec<_>>::new();
    pairs.into_iter().for_each(|(key, _, item)| keys.entry(key).or_default().push(item));
    keys
}

fn input_word(spec: &Spec, task: u64) -> u64 {
    mix(task, spec.seed)
}

fn shared_word(offset: u64) -> u64 {
    offset.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}
