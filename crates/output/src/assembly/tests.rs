use std::{sync::Arc, time::UNIX_EPOCH};

use logstep_store::{anchor::Anchor, sum::Sum};

use super::*;
use crate::{joining::Recipe, layout::*, named::list_of};

struct Bench {
    folders: Folders,
    staging: Folder,
    dir: tempfile::TempDir,
}

impl Bench {
    fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let folders =
            Folders::new(&Anchor::new(dir.path()), &dir.path().join("out"), Arc::default());
        folders.create().unwrap();
        let staging = folders.out.child("staging");
        fs::create_dir(staging.path()).unwrap();
        Self { folders, staging, dir }
    }

    fn run(&self, op: AssemblyOp) -> Result<Content, Error> {
        let (staging, bookmarks) = (self.staging.clone(), Bookmarks::new(self.dir.path()));
        let (folders, address) = (&self.folders, ([127, 0, 0, 1], 0).into());
        run(op, &Site { folders, staging, bookmarks, launch: 1, address }, &|| Ok(()))
            .map_err(|mut errors| errors.remove(0))
    }
}

fn packed(folders: &Folders, name: &str, bytes: &[u8]) -> Body {
    let pack = folders.runs.write_from(name.into(), 0).unwrap();
    let mut writer = Writer::<_, Vec<_>>::new(&pack, 700_001);
    writer.push(bytes).unwrap();
    crate::packs::append_table(&pack, &writer.finish().unwrap()).unwrap()
}

fn own_file(folders: &Folders, name: &str, bytes: &[u8]) -> Content {
    folders.out.write_from(name.into(), 0).unwrap().append(bytes).unwrap();
    Content { file: name.into(), offset: 0, sum: Sum::of(bytes) }
}

/// Parts of both kinds, in turn.
fn mixed(folders: &Folders, parts: &[Vec<u8>]) -> Vec<Body> {
    let write = |(at, bytes): (usize, &Vec<u8>)| match at % 3 {
        1 => Body::File(own_file(folders, &format!("{at}.part"), bytes)),
        _ => packed(folders, &at.to_string(), bytes),
    };
    parts.iter().enumerate().map(write).collect()
}

/// The operations of a lone node.
fn ops(makings: Vec<Making>) -> Vec<AssemblyOp> {
    let ops = |making| match making {
        Making::Link(name, part) => vec![AssemblyOp::Link { part, name, date: UNIX_EPOCH }],
        Making::Join(recipe) => recipe.copies(1),
    };
    makings.into_iter().flat_map(ops).collect()
}

fn is_damage(result: Result<Content, Error>) -> bool {
    matches!(result, Err(Error::Damaged { .. }))
}

/// At most one stretch of the joined file for each node.
fn copies(
    name: &str,
    parts: &[Body],
    nodes: usize,
    stripe: u64,
    is_thorough: bool,
) -> Vec<AssemblyOp> {
    let stretches = divide(parts.iter().map(Body::bytes).sum(), nodes, stripe);
    super::copies((name, None), parts, stretches, is_thorough)
}

#[test]
fn stretches_written_in_any_order_join_into_the_parts_end_to_end() {
    let bench = Bench::new();
    let mut parts = [3, 0, 5 << 20, 1, 6 << 20].map(|bytes| vec![0; bytes]);
    parts.iter_mut().for_each(|part| fastrand::fill(part));
    let assembly = copies("joined", &mixed(&bench.folders, &parts), 64, 4 << 20, true);
    assert_eq!(assembly.len(), 3);
    let stretches = assembly.into_iter().rev().map(|op| bench.run(op).unwrap()).collect();
    assert_eq!(list_of(stretches).unwrap().0["joined"], Sum::of(&parts.concat()));
    assert!(fs::read(bench.staging.path().join("joined")).unwrap() == parts.concat());
}

#[test]
fn an_empty_joined_file_is_still_made() {
    let bench = Bench::new();
    copies("joined", &[], 4, STRIPE_BYTES, true)
        .into_iter()
        .for_each(|op| drop(bench.run(op).unwrap()));
    assert!(fs::read(bench.staging.path().join("joined")).unwrap().is_empty());
}

#[test]
fn a_damaged_part_gets_into_no_output() {
    let bench = Bench::new();
    let Folders { runs, out, .. } = &bench.folders;
    let packed = [packed(&bench.folders, "0.pack", b"sound")];
    let own = [Body::File(own_file(&bench.folders, "0.part", b"sound"))];
    for (folder, name) in [(runs, "0.pack"), (out, "0.part")] {
        folder.write_from(name.into(), 1).unwrap().append(b"0").unwrap();
    }
    for parts in [&packed, &own] {
        assert!(is_damage(bench.run(copies("joined", parts, 1, STRIPE_BYTES, true).remove(0))));
        assert!(is_damage(bench.run(ops(part_files(parts, 1)).remove(0))));
    }
    fs::write(out.path_of("0.part"), b"sound and more").unwrap();
    assert!(is_damage(bench.run(ops(part_files(&own, 1)).remove(0))));
}

#[test]
fn part_names_sort_in_key_order_however_many_there_are() {
    let parts = vec![Body::File(Content::default()); 100_001];
    let names = part_files(&parts, MOST_PART_FILES)
        .into_iter()
        .map(|(Making::Link(name, _) | Making::Join(Recipe { name, .. }))| name);
    assert!(names.is_sorted());
}

#[test]
fn too_many_parts_are_joined_into_fewer_files_in_order() {
    let bench = Bench::new();
    let parts: Vec<_> = (0..7).map(|at| vec![at]).collect();
    let ops = ops(part_files(&mixed(&bench.folders, &parts), 4));
    let read = |op| fs::read(bench.staging.path().join(bench.run(op).unwrap().file)).unwrap();
    let files: Vec<_> = ops.into_iter().map(read).collect();
    assert_eq!(files, [vec![0], vec![1, 2], vec![3, 4], vec![5, 6]]);
}

#[test]
fn a_part_is_read_again_for_a_second_folder_even_if_its_date_shows_no_write() {
    let bench = Bench::new();
    let part = own_file(&bench.folders, "part", &vec![1; 2 << 20]);
    let link = |name: &str| {
        bench.run(AssemblyOp::Link { part: part.clone(), name: name.into(), date: UNIX_EPOCH })
    };
    link("first").unwrap();
    fs::write(bench.folders.out.path_of("part"), vec![2; 2 << 20]).unwrap();
    bench.folders.out.set_date("part", UNIX_EPOCH);
    assert!(matches!(link("second"), Err(Error::Damaged { .. })));
}
