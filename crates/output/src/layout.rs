//! Which files the output has, and from which saved parts each is made.

use logstep_protocol::{
    file_names::is_part,
    saved::files::{AppendedFile, Body, Content, SavedPart},
};

use super::joining::Recipe;

/// The most part files in an output. File systems and `cat part-*` both cope badly with more.
pub const MOST_PART_FILES: usize = 10_000;

/// How a file of the output comes to be.
pub enum Making {
    /// A saved file is given this name.
    Link(String, Content),
    /// It is joined from parts.
    Join(Recipe),
}

impl Making {
    pub fn name_and_size(&self) -> (&str, u64) {
        match self {
            Self::Link(name, part) => (name, part.sum.bytes),
            Self::Join(recipe) => (&recipe.name, recipe.bytes()),
        }
    }
}

/// The bodies of the `parts`, and the files that the job has named.
pub fn of_saved(parts: Vec<SavedPart>, appended: Vec<AppendedFile>) -> (Vec<Body>, Vec<Making>) {
    let (mut bodies, mut makings) = (Vec::new(), Vec::new());
    for mut part in parts {
        bodies.append(&mut part.bodies);
        makings.extend(part.named.into_iter().map(|(name, part)| Making::Link(name, part)));
    }
    makings.extend(appended_files(appended));
    (bodies, makings)
}

/// A file in the output for each part. If that would be over `most` files, some are joined from
/// consecutive parts instead.
pub fn part_files(parts: &[Body], most: usize) -> Vec<Making> {
    let count = parts.len().min(most);
    let file = |at: usize| {
        let name = format!("part-{at:05}");
        match &parts[at * parts.len() / count..(at + 1) * parts.len() / count] {
            [Body::File(part)] => Making::Link(name, part.clone()),
            several => Making::Join(Recipe::new(name, several.to_vec())),
        }
    };
    (0..count).map(file).collect()
}

/// Links each file that one wave has written, and joins each that several have.
pub fn appended_files(mut files: Vec<AppendedFile>) -> Vec<Making> {
    files.sort_by_key(|file| (file.group, file.name.clone()));
    let assemble = |sections: &[AppendedFile]| match sections {
        [AppendedFile { name, content, .. }] if is_part(&content.file) => {
            Making::Link(name.clone(), content.clone())
        }
        _ => {
            let bodies = sections.iter().map(|it| Body::File(it.content.clone())).collect();
            Making::Join(Recipe::new(sections[0].name.clone(), bodies))
        }
    };
    files.chunk_by(|a, b| (a.group, &a.name) == (b.group, &b.name)).map(assemble).collect()
}
