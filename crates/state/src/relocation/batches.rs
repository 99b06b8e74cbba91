//! The versions by which `stream` keeps small files in their order. They are made from full paths.

use std::collections::HashMap;

use logstep_api::Input;

use super::Relocation;

/// Such an input follows the files of one task. Its version is a hash of their paths.
const LIST: &str = "the list of files in task ";
/// The version of a file within one line ends with this, and the path of the file before.
const AFTER: &str = ", after ";

/// For `old` inputs whose names have followed a move. Gives them the `new` versions where only that differs.
pub fn follow(relocation: &Relocation, old: &mut [Input], new: &[Input]) {
    let places: HashMap<_, _> = new.iter().enumerate().map(|(at, it)| (&it.name, at)).collect();
    for place in 0..old.len() {
        let Some(&new_place) = places.get(&old[place].name) else { continue };
        let (was, is) = (&old[place], &new[new_place]);
        let moved = || {
            let (start, path) = was.version.split_once(AFTER)?;
            Some(format!("{start}{AFTER}{}", relocation.of(path.as_ref())?.display()))
        };
        let is_same_list = || files_of(was, &old[..place]).eq(files_of(is, &new[..new_place]));
        if was.name.starts_with(LIST) && is_same_list() || moved().as_ref() == Some(&is.version) {
            old[place].version.clone_from(&is.version);
        }
    }
}

fn files_of<'a>(list: &Input, before: &'a [Input]) -> impl Iterator<Item = &'a String> {
    before.iter().rev().take_while(|it| it.tasks.contains(&list.tasks.start)).map(|it| &it.name)
}
