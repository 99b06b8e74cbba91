use std::{
    cell::{Cell, RefCell},
    net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, UNIX_EPOCH},
};

use logstep_io::thread;
use logstep_state::files::Folders;
use logstep_store::{anchor::Anchor, run::Error};

use super::*;
use crate::{assembly::Site, packs, writer::Writer};

const MIB: u64 = 1 << 20;

/// Nothing listens here, so a writer that has not signed out is taken for dead.
const DEAD: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 0);

struct Bench {
    folders: Folders,
    dir: tempfile::TempDir,
    /// The sections of each file, which is named by its number.
    files: Vec<Vec<Body>>,
    epochs: Cell<u64>,
}

struct Epoch<'a> {
    joins: Joins,
    site: Site<'a>,
    answers: Vec<Content>,
}

impl Bench {
    fn new(files: u8, section_bytes: [u64; 2]) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let folders =
            Folders::new(&Anchor::new(dir.path()), &dir.path().join("out"), Arc::default());
        folders.create().unwrap();
        let mut bench = Self { folders, dir, files: Vec::new(), epochs: Cell::new(0) };
        for file in 0..files {
            let sections =
                [0, 1].map(|at| bench.section(2 * file + at, section_bytes[at as usize]));
            bench.files.push(sections.into());
        }
        bench
    }

    fn section(&self, number: u8, bytes: u64) -> Body {
        let (file, text) = (format!("1-0-{number}.section"), vec![number; bytes as usize]);
        self.folders.runs.write_from(file.clone(), 0).unwrap().append(&text).unwrap();
        Body::File(Content { file, offset: 0, sum: Sum::of(&text) })
    }

    fn packed(&self, text: &[u8]) -> Body {
        let pack = self.folders.runs.write_from("0.pack".into(), 0).unwrap();
        let mut writer = Writer::<_, Vec<_>>::new(&pack, 1 << 20);
        writer.push(text).unwrap();
        packs::append_table(&pack, &writer.finish().unwrap()).unwrap()
    }

    fn epoch(&self, launch: u64, nodes: usize) -> Epoch<'_> {
        self.epochs.update(|it| it + 1);
        let staging = self.folders.out.child(&format!("{}-1.staging", self.epochs.get()));
        fs::create_dir(staging.path()).unwrap();
        let bookmarks = || Bookmarks::new(self.dir.path());
        let date = UNIX_EPOCH + Duration::from_secs(self.epochs.get());
        let site = Site {
            folders: &self.folders,
            staging: staging.clone(),
            bookmarks: bookmarks(),
            launch,
            address: DEAD,
        };
        let shop = Workshop {
            is_partial: false,
            staging,
            bookmarks: bookmarks(),
            launch,
            date,
            nodes,
            is_output_small: false,
        };
        let recipe = |(at, bodies): (usize, &Vec<_>)| Recipe::new(at.to_string(), bodies.clone());
        let recipes = self.files.iter().enumerate().map(recipe).collect();
        Epoch { joins: Joins::new(shop, recipes).unwrap(), site, answers: Vec::new() }
    }

    /// The MiB that were read, and those that were written, since the last call.
    fn traffic(&self) -> [u64; 2] {
        let traffic = self.folders.out.traffic();
        [&traffic.read, &traffic.written].map(|bytes| bytes.swap(0, Relaxed) / MIB)
    }

    fn kept(&self) -> Vec<PathBuf> {
        files::leftovers(self.folders.out.path(), files::is_second_name)
    }
}

impl Epoch<'_> {
    /// Does any vetting, and gives the round after it.
    fn next_round(&mut self) -> Option<Vec<AssemblyOp>> {
        let ops = self.joins.advance(mem::take(&mut self.answers)).unwrap()?;
        if !matches!(ops.first(), Some(AssemblyOp::Vet { .. })) {
            return Some(ops);
        }
        ops.into_iter().for_each(|op| drop(assembly::run(op, &self.site, &|| Ok(())).unwrap()));
        self.next_round()
    }

    /// Does at most so many rounds, and says whether that was all.
    fn run(&mut self, rounds: usize) -> Result<bool, Vec<Error>> {
        for _ in 0..rounds {
            let Some(ops) = self.next_round() else { return Ok(true) };
            for op in ops {
                self.answers.push(assembly::run(op, &self.site, &|| Ok(()))?);
            }
        }
        Ok(self.next_round().is_none())
    }

    fn finish(mut self) -> Self {
        assert!(self.run(100).unwrap());
        self
    }

    /// Whether each file has its sum, and the last check need not read it.
    fn is_vouched_for(&self) -> bool {
        self.joins.contents.iter().all(|Content { file, sum, .. }| {
            let path = self.site.staging.path_of(file);
            Sum::of(&fs::read(&path).unwrap()) == *sum
                && self.site.bookmarks.vouch_for(file, *sum, fs::metadata(&path).unwrap().modified)
        })
    }
}

#[test]
fn epochs_too_short_for_a_join_do_it_between_them() {
    let bench = Bench::new(3, [4 * MIB; 2]);
    bench.traffic();
    for _ in 0..5 {
        assert!(!bench.epoch(1, 1).run(1).unwrap());
    }
    let mut last = bench.epoch(1, 1);
    assert!(last.run(1).unwrap() && last.is_vouched_for());
    assert_eq!((last.joins.contents.len(), bench.traffic()), (3, [72, 24]));
}

#[test]
fn nodes_share_the_reading_of_a_part_and_leave_any_damage_for_its_link_to_report() {
    for is_damaged in [false, true] {
        let (bench, text) = (Bench::new(0, [0; 2]), vec![7; (STRIPE_BYTES + MIB) as usize]);
        let (folder, file, sum, date) =
            (&bench.folders.out, "1-0-0.part", Sum::of(&text), UNIX_EPOCH);
        folder.write_from(file.into(), 0).unwrap().append(&text).unwrap();
        folder.write_from(file.into(), 9).unwrap().append(&[7 + u8::from(is_damaged)]).unwrap();
        let mut epoch = bench.epoch(1, 2);
        epoch
            .joins
            .share_reading(&Reading { folder, file, name: "0", sum, date, launch: 1 })
            .unwrap();
        let epoch = epoch.finish();
        assert_eq!(bench.traffic()[0], 65);

        let part = Content { file: file.into(), offset: 0, sum };
        let linked =
            assembly::run(AssemblyOp::Link { part, name: "0".into(), date }, &epoch.site, &|| {
                Ok(())
            });
        assert_eq!((linked.is_err(), bench.traffic()[0] > 0), (is_damaged, is_damaged));
    }
}

#[test]
fn so_do_launches() {
    let bench = Bench::new(3, [4 * MIB; 2]);
    bench.traffic();
    assert!((0..20).any(|launch| bench.epoch(launch, 1).run(1).unwrap()));
    assert_eq!(bench.traffic()[1], 24);
}

#[test]
fn a_node_that_wakes_late_writes_to_no_small_file_of_a_later_epoch() {
    let bench = Bench::new(1, [MIB / 2; 2]);
    let mut paused = bench.epoch(1, 1);
    // The file is whole, but its writer has not closed it.
    paused.next_round().unwrap();
    let held = paused.site.staging.write_from("0".into(), 0).unwrap();
    held.append(&[[0; MIB as usize / 2], [1; MIB as usize / 2]].concat()).unwrap();
    let later = bench.epoch(1, 1).finish();
    held.append(b"late").unwrap();
    let joined = fs::read(later.site.staging.path_of("0")).unwrap();
    assert_eq!(Sum::of(&joined), later.joins.contents[0].sum);
}

#[test]
fn a_file_is_joined_again_once_its_parts_have_changed() {
    let mut bench = Bench::new(2, [MIB; 2]);
    bench.epoch(1, 1).finish();
    bench.files[1][0] = bench.section(9, MIB);
    bench.traffic();
    let later = bench.epoch(1, 1).finish();
    assert!(later.is_vouched_for());
    assert_eq!(fs::read(later.site.staging.path_of("1")).unwrap()[0], 9);
    assert_eq!((bench.traffic(), bench.kept().len()), ([4, 2], 2));
}

#[test]
fn a_header_counts_by_its_bytes_and_not_by_its_place() {
    let bench = Bench::new(1, [1; 2]);
    let key = |header: &[u8], place| {
        let bodies =
            vec![(bench.section(place, 1), Some(header)), (bench.files[0][0].clone(), None)];
        Recipe::with_added_bytes("name".into(), bodies).key
    };
    assert!(key(b"a", 5) == key(b"a", 6) && key(b"a", 5) != key(b"b", 5));
}

#[test]
fn nobody_vouches_for_a_kept_file_that_is_damaged_and_the_next_epoch_joins_it_again() {
    let bench = Bench::new(1, [MIB; 2]);
    bench.epoch(1, 1).finish();
    fs::write(&bench.kept()[0], vec![7; 2 << 20]).unwrap();
    let later = bench.epoch(1, 1).finish();
    let (sum, date) = (later.joins.contents[0].sum, later.joins.shop.date);
    assert!(!later.site.bookmarks.vouch_for("0", sum, date));
    assert_eq!(later.joins.unchecked_bytes, 2 * MIB);
    assert!(bench.epoch(1, 1).finish().is_vouched_for());

    fs::write(&bench.kept()[0], "short").unwrap();
    assert!(bench.epoch(1, 1).finish().is_vouched_for());
    assert_eq!(bench.kept().len(), 1);
}

#[test]
fn after_a_withdrawal_only_the_file_that_was_found_damaged_is_joined_again() {
    let bench = Bench::new(3, [MIB; 2]);
    let Epoch { site, joins, .. } = bench.epoch(1, 1).finish();
    files::delete_all(&bench.kept());
    site.bookmarks.remove("1", joins.contents[1].sum);
    fs::rename(site.staging.path(), site.staging.path().with_extension(files::WITHDRAWN)).unwrap();
    bench.traffic();
    assert!(bench.epoch(1, 1).finish().is_vouched_for());
    assert_eq!(bench.traffic(), [4, 2]);
}

#[test]
fn nodes_share_a_section_and_yet_damage_in_it_is_found() {
    let bench = Bench::new(1, [STRIPE_BYTES + MIB, MIB]);
    let Body::File(section) = &bench.files[0][0] else { unreachable!() };
    bench.traffic();
    let mut sound = bench.epoch(1, 2);
    assert!(!sound.run(1).unwrap());
    assert_eq!(bench.traffic(), [65 + 66, 66]);

    fs::remove_file(&bench.kept()[0]).unwrap();
    bench.folders.runs.write_from(section.file.clone(), 5).unwrap().append(b"damage").unwrap();
    let found = bench.epoch(1, 2).run(100);
    assert!(
        matches!(&found.unwrap_err()[..], [Error::Damaged { path, .. }] if path.ends_with(&section.file))
    );
    assert!(bench.kept().is_empty());
}

/// The leader counts them to tell an outage from damage, and makes only so many repairs in an epoch.
#[test]
fn damaged_sections_of_many_rounds_are_reported_together() {
    let bench = Bench::new(4, [4 * MIB; 2]);
    for file in [0, 1, 3] {
        fs::remove_file(bench.folders.runs.path_of(bench.files[file][1].file())).unwrap();
    }
    let (mut epoch, mut errors) = (bench.epoch(1, 1), Vec::new());
    while errors.is_empty() {
        for op in epoch.next_round().unwrap() {
            match assembly::run(op, &epoch.site, &|| Ok(())) {
                Ok(answer) => epoch.answers.push(answer),
                Err(more) => errors.extend(more),
            }
        }
    }
    assert!(errors.iter().all(|it| matches!(it, Error::Damaged { .. })));
    assert_eq!((errors.len(), bench.kept().len()), (3, 1));
}

#[test]
fn epochs_too_short_for_one_file_join_it_and_read_it_between_them() {
    let bench = Bench::new(1, [3 * MIB; 2]);
    bench.traffic();
    let is_done = (0..20).any(|_| {
        let (mut epoch, reads) = (bench.epoch(1, 1), Cell::new(0));
        let progress = || {
            reads.update(|it| it + 1);
            if reads.get() > 3 { Err(Error::Cancelled) } else { Ok(()) }
        };
        while let Some(ops) = epoch.next_round() {
            let answers = ops.into_iter().map(|op| assembly::run(op, &epoch.site, &progress));
            match answers.collect() {
                Ok(answers) if reads.get() <= 3 => epoch.answers = answers,
                _ => return false,
            }
        }
        epoch.is_vouched_for()
    });
    assert!(is_done, "each epoch starts from the first byte");
    assert_eq!((bench.traffic()[1], bench.kept().len()), (6, 1));
}

/// As the VCF is, whose sum is not known beforehand.
#[test]
fn they_also_join_one_of_packed_parts() {
    let (mut bench, text) = (Bench::new(0, [0; 2]), vec![7; 16 << 20]);
    bench.files = vec![vec![bench.packed(&text)]];
    bench.traffic();
    for _ in 0..2 {
        let (mut epoch, calls) = (bench.epoch(1, 1), Cell::new(0));
        let progress =
            || if calls.replace(calls.get() + 1) < 2 { Ok(()) } else { Err(Error::Cancelled) };
        assembly::run(epoch.next_round().unwrap().remove(0), &epoch.site, &progress).unwrap_err();
        assert_eq!(bench.traffic()[1], 4);
    }
    let last = bench.epoch(1, 1).finish();
    assert!(last.is_vouched_for() && last.joins.contents[0].sum == Sum::of(&text));
    assert_eq!(bench.traffic()[1], 8);
}

/// An epoch with its first copies.
fn about_to_copy(bench: &Bench, nodes: usize) -> (Epoch<'_>, Vec<AssemblyOp>) {
    let mut epoch = bench.epoch(1, nodes);
    let copies = epoch.next_round().unwrap();
    (epoch, copies)
}

#[test]
fn a_file_is_joined_though_each_epoch_loses_one_of_its_writers() {
    let bench = Bench::new(1, [2 * STRIPE_BYTES + MIB / 2, MIB / 2]);
    bench.traffic();
    for left in [3, 2, 1] {
        let (epoch, mut copies) = about_to_copy(&bench, 3);
        assert_eq!(copies.len(), left, "it is joined from the first byte");
        assembly::run(copies.remove(0), &epoch.site, &|| Ok(())).unwrap();
    }
    assert!(bench.epoch(1, 3).finish().is_vouched_for());
    assert_eq!(bench.traffic(), [3 * 129 - 1, 129]);
}

#[test]
fn one_of_packed_parts_goes_on_from_the_first_such_loss() {
    let mut bench = Bench::new(0, [0; 2]);
    bench.files = vec![vec![bench.packed(&vec![7; (STRIPE_BYTES + MIB) as usize])]];
    let mut first = bench.epoch(1, 2);
    assembly::run(first.next_round().unwrap().remove(0), &first.site, &|| Ok(())).unwrap();
    assert_eq!(
        bench.epoch(1, 2).next_round().unwrap().len(),
        1,
        "it is joined from the first byte"
    );
}

#[test]
fn a_writer_that_is_lost_leaves_what_it_had_synced() {
    let bench = Bench::new(1, [4 * MIB; 2]);
    let (paused, mut copies) = about_to_copy(&bench, 1);
    bench.traffic();
    let is_over = Cell::new(false);
    let progress = || {
        match bench.folders.out.traffic().written.load(Relaxed) / MIB {
            2 => thread::sleep(logstep_timing::ROUND),
            5 if !is_over.replace(true) => {
                bench.traffic();
                assert!(bench.epoch(1, 1).finish().is_vouched_for());
                assert!(bench.traffic()[1] < 8);
            }
            _ => {}
        }
        Ok(())
    };
    assembly::run(copies.remove(0), &paused.site, &progress).unwrap();
    assert!(is_over.get());
}

#[test]
fn a_writer_that_wakes_late_changes_no_byte_though_its_part_is_damaged_by_then() {
    for keeps_notes in [true, false] {
        let bench = Bench::new(1, [3 * MIB; 2]);
        let (paused, mut copies) = about_to_copy(&bench, 1);
        let later = bench.epoch(1, 1).finish();
        assert!(later.is_vouched_for());
        let section = bench.files[0][1].file().to_owned();
        bench.folders.runs.write_from(section, MIB + 5).unwrap().append(b"damage").unwrap();
        if !keeps_notes {
            files::delete_all(&[bench.dir.path().join(files::SCRATCH)]);
        }
        assembly::run(copies.remove(0), &paused.site, &|| Ok(())).unwrap_err();
        let joined = fs::read(later.site.staging.path_of("0")).unwrap();
        assert_eq!(Sum::of(&joined), later.joins.contents[0].sum);
    }
}

#[test]
fn a_writer_that_is_paused_in_a_file_and_wakes_late_does_not_move_the_date_of_the_one_that_counts()
{
    for (section_bytes, is_epoch_over) in [(MIB / 4, false), (MIB, false), (MIB, true)] {
        let (bench, port) = (Bench::new(1, [section_bytes; 2]), TcpListener::bind(DEAD).unwrap());
        let (first, copies) = about_to_copy(&bench, 1);
        let (staging, bookmarks) = (first.site.staging.clone(), first.site.bookmarks.clone());
        let paused = Site { staging, bookmarks, address: port.local_addr().unwrap(), ..first.site };
        let (first, last, calls) = (RefCell::new(Some(first)), RefCell::new(None), Cell::new(0));
        let pause_with_the_file_open = || {
            if let Some(mut first) =
                first.borrow_mut().take_if(|_| calls.replace(calls.get() + 1) == 1)
            {
                if is_epoch_over {
                    first = bench.epoch(1, 1);
                } else {
                    first
                        .answers
                        .push(assembly::run(copies[0].clone(), &first.site, &|| Ok(())).unwrap());
                }
                last.replace(Some(first.finish()));
            }
            Ok(())
        };
        assembly::run(copies[0].clone(), &paused, &pause_with_the_file_open).unwrap();
        let Epoch { joins, site, .. } = last.take().unwrap();
        let path = site.staging.path_of("0");
        assert_eq!(Sum::of(&fs::read(&path).unwrap()), joins.contents[0].sum);
        assert_eq!(fs::metadata(path).unwrap().modified, joins.shop.date, "it has been written to");
    }
}

#[test]
fn a_file_gets_fewer_writers_each_time_that_one_falls_silent() {
    let (mut bench, port) = (Bench::new(0, [0; 2]), TcpListener::bind(DEAD).unwrap());
    let Body::Packed { table, .. } = bench.packed(b"") else { unreachable!() };
    bench.files = vec![vec![Body::Packed { table, bytes: 16 * STRIPE_BYTES }]];
    let silent = |path: &Path| Register::of(path).sign_in(port.local_addr().unwrap()).unwrap();
    let (_, copies) = about_to_copy(&bench, 16);
    assert_eq!(copies.len(), 16);
    silent(&bench.kept()[0]);
    assert_eq!(about_to_copy(&bench, 16).1.len(), 4);
}

#[test]
fn a_reader_that_wakes_after_its_folder_has_gone_dates_no_part() {
    let (bench, date) = (Bench::new(0, [0; 2]), UNIX_EPOCH + Duration::from_secs(9));
    let (folder, file, staging) =
        (&bench.folders.out, "1-0-0.part", bench.epoch(1, 1).site.staging);
    folder.write_from(file.into(), 0).unwrap().append(b"text").unwrap();
    let bookmarks = Bookmarks::new(bench.dir.path()).for_folder(staging.path());
    let read = |date| {
        let reading = Reading { folder, file, name: "0", sum: Sum::of(b"text"), date, launch: 1 };
        bookmarks.read_back(&reading, &|| Ok(())).unwrap();
        fs::metadata(folder.path_of(file)).unwrap().modified
    };
    assert_eq!(read(date), date);
    fs::remove_dir(staging.path()).unwrap();
    assert_eq!(read(UNIX_EPOCH), date);
}

#[test]
fn a_vetted_part_is_called_damaged_only_if_it_still_is() {
    for is_mended in [false, true] {
        let bench = Bench::new(1, [3 * MIB; 2]);
        let write = |byte| {
            let section = bench.files[0][0].file().to_owned();
            bench.folders.runs.write_from(section, 5).unwrap().append(&[byte]).unwrap();
        };
        write(9);
        about_to_copy(&bench, 1);
        write(if is_mended { 0 } else { 9 });
        let mut last = bench.epoch(1, 1);
        match last.run(100) {
            Ok(is_done) => assert!(is_mended && is_done && last.is_vouched_for()),
            Err(errors) => assert!(!is_mended && matches!(errors[..], [Error::Damaged { .. }])),
        }
    }
}

#[test]
fn a_begun_file_that_is_damaged_meanwhile_is_not_vouched_for() {
    let bench = Bench::new(1, [3 * MIB; 2]);
    let (mut first, reads) = (bench.epoch(1, 1), Cell::new(0));
    let progress =
        || if reads.replace(reads.get() + 1) < 3 { Ok(()) } else { Err(Error::Cancelled) };
    assembly::run(first.next_round().unwrap().remove(0), &first.site, &progress).unwrap_err();
    first.site.staging.write_from("0".into(), 5).unwrap().append(b"damage").unwrap();
    assert_eq!(bench.epoch(1, 1).finish().joins.unchecked_bytes, 6 * MIB);
    assert!(bench.epoch(1, 1).finish().is_vouched_for());
}

#[test]
fn damaged_sections_of_one_nodes_stretch_are_reported_together() {
    let bench = Bench::new(1, [MIB; 2]);
    let sections = bench.files[0].iter().map(|it| bench.folders.runs.path_of(it.file()));
    files::delete_all(&Vec::from_iter(sections));
    let epoch = bench.epoch(1, 1);
    let ops =
        Recipe { is_thorough: true, ..Recipe::new("0".into(), bench.files[0].clone()) }.copies(1);
    let errors = ops.into_iter().filter_map(|op| assembly::run(op, &epoch.site, &|| Ok(())).err());
    assert_eq!(errors.flatten().count(), 2, "they are met one by one");
}

#[test]
fn a_shared_reading_goes_on_from_where_an_early_one_has_ended() {
    for damaged_at in [None, Some(9), Some(7 * MIB)] {
        let (bench, text) = (Bench::new(0, [0; 2]), vec![7; 8 * MIB as usize]);
        let (folder, file, sum) = (&bench.folders.out, "1-0-0.part", Sum::of(&text));
        folder.write_from(file.into(), 0).unwrap().append(&text).unwrap();
        if let Some(at) = damaged_at {
            folder.write_from(file.into(), at).unwrap().append(&[8]).unwrap();
        }
        let reading = Reading { folder, file, name: "0", sum, date: UNIX_EPOCH, launch: 1 };
        let (mut epoch, reads) = (bench.epoch(1, 2), Cell::new(0));
        let stop_after_three = || match reads.replace(reads.get() + 1) {
            ..3 => Ok(()),
            _ => Err(Error::Cancelled),
        };
        epoch.site.bookmarks.read_back(&reading, &stop_after_three).unwrap_err();
        assert_eq!(bench.traffic()[0], 4);

        epoch.joins.share_reading(&reading).unwrap();
        let is_vouched_for = epoch.finish().site.bookmarks.vouch_for("0", sum, UNIX_EPOCH);
        assert_eq!((is_vouched_for, bench.traffic()[0]), (damaged_at.is_none(), 5));
    }
}
