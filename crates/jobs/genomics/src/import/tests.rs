use std::{collections::BTreeMap, io::BufReader, sync::LazyLock};

use super::*;
use crate::{
    allele::{Allele, Kind},
    evidence::{Changes, Evidence, Locus, Site},
    grid::{WINDOW, window_start},
    haplotype::Event,
    pile::Reference,
};

/// The start of each contig. Position 5 is the anchor of a repeat.
const START: &str = "GTCATGACACACTGGATCCTAGNAT";

/// Contigs `a`, `b` and `c`, of 5,000 bases each.
static REFERENCE: LazyLock<(Genome, Dictionary)> = LazyLock::new(|| {
    let (file, mut rng) = (tempfile::NamedTempFile::new().unwrap(), fastrand::Rng::with_seed(1));
    let rest = String::from_iter(
        (START.len()..5000).map(|_| rng.choice("ACGT".chars().collect::<Vec<_>>()).unwrap()),
    );
    std::fs::write(&file, ["a", "b", "c"].map(|it| format!(">{it}\n{START}{rest}\n")).concat())
        .unwrap();
    crate::index::pack_letters(file.path()).unwrap()
});

const HEADER: &str =
    "##fileformat=VCFv4.2\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\tS\n";

/// A block that is far from all else.
const BLOCK: &str = "c 4000 . N <*> . . END=4010 GT:GQ 0/0:30";

struct Imported(BTreeMap<u32, Evidence>);

fn import_text(text: &[u8]) -> Result<(Header, Imported)> {
    let mut windows = BTreeMap::new();
    let take = |window, bytes: &[u8]| {
        let mut evidence = Evidence::default();
        evidence.decode(bytes)?;
        assert!(windows.insert(window, evidence).is_none(), "window {window} comes twice");
        Ok(())
    };
    let (header, _) = read(
        BufReader::with_capacity(100, text),
        (&REFERENCE.0, &REFERENCE.1),
        (&Crew::default(), 4),
        Spool::new(2000, &std::env::temp_dir()),
        take,
    )?;
    Ok((header, Imported(windows)))
}

fn text_of(records: &[&str]) -> String {
    records.iter().fold(HEADER.to_owned(), |text, it| text + &it.replace(' ', "\t") + "\n")
}

fn import(records: &[&str]) -> Imported {
    import_text(text_of(&[records, &[BLOCK]].concat()).as_bytes()).unwrap().1
}

impl Imported {
    /// Each site that has an alternate allele in its genotype: its position from 1, and those alleles.
    fn carried(&self) -> Vec<String> {
        let mut all = Vec::new();
        for (&window, evidence) in &self.0 {
            for site in evidence.sites.iter().filter(|it| it.stated.unwrap().is_carrier()) {
                let name = |index: usize| match &site.alleles[index].0 {
                    Allele::Reference => "0".into(),
                    Allele::Base(base) => char::from(*base).to_string(),
                    Allele::Deletion(length) => format!("-{length}"),
                    Allele::Insertion(bases) => format!("+{}", String::from_utf8_lossy(bases)),
                };
                let position = window_start(window) + u64::from(site.offset) + 1;
                all.push(format!("{position} {}", site.likeliest().unwrap().map(name).join("/")));
            }
        }
        all
    }

    /// The `GQ` of `0/0` for somebody else's SNP at a position from 1, if it has that genotype.
    fn reference_at(&self, position: u64) -> Option<u8> {
        let (window, offset) = ((position - 1) / WINDOW as u64, (position - 1) % WINDOW as u64);
        let locus = Locus::new(position - 1, Kind::Snp, vec![Allele::Reference], Vec::new());
        let stated = self.0.get(&(window as u32))?.observe(offset as u32, &locus).stated?;
        stated.alleles.filter(|&it| it == [0, 0]).map(|_| stated.quality)
    }

    /// Those of the first window.
    fn sites(&self) -> &[Site] {
        &self.0[&0].sites
    }

    fn changes(&self) -> [u32; 3] {
        let mut sum = Changes::default();
        self.0.values().for_each(|it| sum += it.statement.as_ref().unwrap().changes);
        [sum.split, sum.spanned, sum.unnamed]
    }
}

#[test]
fn each_callers_blocks_tell_the_reference_from_no_data() {
    for (block, expected) in [
        ("<NON_REF> . . END=3000 GT:DP:GQ:MIN_DP:PL 0/0:34:60:28:0,60,900", Some(60)),
        ("<NON_REF> . . END=3000 GT:DP:GQ:MIN_DP:PL 0/0:12:0:9:0,0,200", None),
        ("<NON_REF> . . END=3000 GT:GQ 0/0:40", Some(40)),
        (
            "<NON_REF> . PASS END=3000 GT:AD:DP:GQ:MIN_DP:PL:SPL:ICNT 0:19,0:19:142:15:0,42:0,45:19,0",
            Some(99),
        ),
        ("<NON_REF> . LowGQ END=3000 GT:DP:GQ 0/0:3:4", None),
        ("<NON_REF> . PASS END=3000 GT:AD:DP:SQ:MIN_DP 0/0:6,0:6:9:5", Some(15)),
        ("<*> 0 . END=3000 GT:GQ:MIN_DP:PL 0/0:1:0:0,0,0", None),
        ("<*> 0 . END=3000 GT:GQ:MIN_DP:PL ./.:1:39:2,0,932", None),
        (". . . END=3000;MinDP=12 GT:DP 0/0:12", Some(36)),
        ("<*> 0 . DP=18;END=3000;MIN_DP=16 GQ:DP:MIN_DP 1.5e+06:18:16", Some(99)),
    ] {
        let imported = import(&[&format!("a 2 . T {block}")]);
        let found = [1, 2, 1024, 1025, 3000, 3001].map(|it| imported.reference_at(it));
        assert_eq!(found, [None, expected, expected, expected, expected, None], "{block}");
    }
}

#[test]
fn the_block_that_freebayes_gives_the_next_contigs_name_counts_for_neither() {
    let text = text_of(&[
        "a 1 . G <*> 0 . END=3000 GQ 50",
        "b 3001 . N <*> 0 . END=5000 GQ 50",
        "b 1 . G <*> 0 . END=9 GQ 40",
        "c 10 . . <*> 0 . END=9000 GQ 50",
    ]);
    let text = text.replacen('\n', "\n##source=freeBayes v1.3.6\n", 1);
    let imported = import_text(text.as_bytes()).unwrap().1;
    let found = [3000, 3001, 5009, 8001, 10_010].map(|it| imported.reference_at(it));
    assert_eq!(found, [Some(50), None, Some(40), None, None]);
}

#[test]
fn phase_tells_whether_two_records_have_an_allele_on_both_chromosomes() {
    for (records, carried, lost) in [
        (["2 . TC GG 0|1", "3 . C G 1|0"], "3 G/G", 0),
        (["2 . TC GG 0|1", "3 . C G 0|1"], "3 0/G", 0),
        (["6 . GAC G 0|1", "10 . CAC C 1|0"], "6 -2/-2", 0),
        (["6 . GAC G 0|1", "10 . CAC C 0|1"], "6 0/-2", 1),
        (["6 . GAC G 0|1", "10 . C CAC 0|1"], "6 0/-2", 1),
    ] {
        let records = records.map(|it| it.rsplit_once(' ').unwrap());
        let [one, other] =
            records.map(|(site, genotype)| format!("a {site} . . . GT:PS {genotype}:2"));
        let imported = import(&[&one, &other]);
        assert_eq!(
            (imported.carried().pop().unwrap(), imported.changes()[2]),
            (carried.into(), lost)
        );
    }
}

#[test]
fn alleles_are_taken_apart_moved_left_and_counted() {
    for (record, carried, changes) in [
        ("3 . C T,<*> 14 PASS . GT:PL 0/1:14,0,25,990,990,990", &["3 0/T"][..], [0, 0, 0]),
        ("3 . c t . . . GT 1", &["3 T/T"], [0, 0, 0]),
        ("3 . C T 3 LowQual . GT 0/1", &[], [0, 0, 0]),
        ("10 . CAC C . . . GT 0/1", &["6 0/-2"], [0, 0, 0]),
        ("7 . ACACACT ACACACACT,ACACT . . . GT 1/2", &["6 +AC/-2"], [0, 0, 0]),
        ("2 . TCAT GCAA . . . GT 0/1", &["2 0/G", "5 0/A"], [1, 0, 0]),
        ("3 . CAT G,CGT . . . GT 1/2", &["2 0/-2", "4 0/G", "5 0/G"], [1, 0, 0]),
        ("8 . CACA CG . . . GT 1/1", &["6 -2/-2", "11 G/G"], [1, 0, 0]),
        ("1 . GT T . . . GT 0/1", &["1 0/T", "1 0/-1"], [1, 0, 0]),
        ("3 . C *,T,<NON_REF> . . . GT 1/2", &["3 0/T"], [0, 1, 0]),
        ("3 . C T,<NON_REF> . . . GT 1/2", &["3 0/T"], [0, 0, 1]),
        ("3 . C <DEL> . . END=9 GT 0/1", &[], [0, 0, 1]),
        ("3 . C CNA . . . GT 0/1", &[], [0, 0, 1]),
    ] {
        let imported = import(&[&format!("a {record}")]);
        assert_eq!(imported.carried(), carried, "{record}");
        assert_eq!(imported.changes(), changes, "{record}");
    }
}

#[test]
fn the_atoms_of_any_allele_make_its_haplotype() {
    let (mut rng, mut letters) = (fastrand::Rng::with_seed(2), Vec::new());
    REFERENCE.0.fetch(5000..5100, &mut letters);
    letters[22] = b'A';
    for _ in 0..5000 {
        let start = if rng.bool() { rng.usize(..12) } else { rng.usize(30..80) };
        let end = start + rng.usize(1..8);
        let alternate = Vec::from_iter((0..rng.usize(1..8)).map(|_| *rng.choice(b"ACAG").unwrap()));
        let mut around = Reference::default();
        around.load(&REFERENCE.0, 5000 + start as u64, -(start as i32)..(end - start) as i32);
        let events = atoms::events((&letters[start..end], &alternate), &around);
        let haplotype = [&letters[..start], &alternate, &letters[end..]].concat();
        let place = |it: Event| (start.strict_add_signed(it.position as isize), it.allele);
        let events = Vec::from_iter(events.unwrap().into_iter().map(place));
        assert_eq!(changed(&letters, &events), haplotype, "{events:?}");
        for is_own in [false, true] {
            let (alleles, genome) = ((&letters[start..end], &*alternate), (&REFERENCE.0, 5000));
            let atoms = atoms::of(alleles, 5000 + start as u64, genome, is_own).unwrap();
            let atoms = atoms.into_iter().map(|it| (it.position as usize - 5000, it.allele));
            let atoms = Vec::from_iter(atoms);
            assert_eq!(changed(&letters, &atoms), haplotype, "{events:?} gave {atoms:?}");
        }
    }
}

#[test]
fn a_deletion_is_not_moved_over_a_snp_of_its_own_haplotype() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, ">a\nAACACGAGCCTCTT\n").unwrap();
    let genome = crate::index::pack_letters(file.path()).unwrap().0;
    let atoms = atoms::of((b"AGCCTC", b"AGAGGAA"), 6, (&genome, 0), false).unwrap();
    let atoms = Vec::from_iter(atoms.into_iter().map(|it| (it.position as usize, it.allele)));
    assert_eq!(changed(b"AACACGAGCCTCTT", &atoms), b"AACACGAGAGGAATT", "{atoms:?}");
}

/// What SNPs and indels at their places make of the `letters`. An indel's anchor may be deleted by another.
fn changed(letters: &[u8], atoms: &[(usize, Allele)]) -> Vec<u8> {
    let mut made = Vec::from_iter(letters.iter().map(|&it| (Some(it), Vec::new())));
    for (place, allele) in atoms {
        made[*place].1.extend(allele.inserted());
        if let Allele::Base(base) = allele {
            made[*place].0 = Some(*base);
        }
    }
    for (place, allele) in atoms {
        made[place + 1..][..allele.deleted()].iter_mut().for_each(|it| it.0 = None);
    }
    made.into_iter().flat_map(|(base, inserted)| base.into_iter().chain(inserted)).collect()
}

#[test]
fn records_of_one_place_make_one_genotype() {
    for (alleles, carried, lost) in [
        (&["T 0/1", "G 0/1"][..], "3 T/G", 0),
        (&["T 0/1", "T 0/1"], "3 0/T", 1),
        (&["G 0/0", "T 1/1"], "3 T/T", 0),
        (&["T 0/1", "G ./."], "3 0/T", 0),
        (&["T 0/1", "G 0/1", "A 0/1"], "3 T/G", 1),
    ] {
        let records = Vec::from_iter(
            alleles.iter().map(|it| format!("a 3 . C {}", it.replace(' ', " . . . GT "))),
        );
        let imported = import(&Vec::from_iter(records.iter().map(String::as_str)));
        assert_eq!((imported.carried(), imported.changes()[2]), (vec![carried.to_owned()], lost));
    }
}

#[test]
fn a_sample_has_the_reference_within_a_deletion_only_if_a_chromosome_has() {
    for (fields, within) in [
        (". . GT:GQ 0/1:50", Some(20)),
        (". . GT:GQ 1/1:50", None),
        ("RefCall . GT:GQ 0/0:9", Some(9)),
    ] {
        let imported =
            import(&[&format!("a 3 . CAT C . {fields}"), "a 3 . C . . . END=9 GT:GQ 0/0:20"]);
        assert_eq!(
            [4, 5, 6].map(|it| imported.reference_at(it)),
            [within, within, Some(20)],
            "{fields}"
        );
    }
}

#[test]
fn a_blocks_len_takes_the_place_of_its_end_and_other_samples_lines_say_nothing() {
    let imported = import(&[
        "a 2 . T <*> . . END=3000 GT:GQ:LEN 0/0:40:9",
        "a 3 . C T,<*> . . . GT:GQ:LEN ./.:.:.",
        "a 5 . T <*> . . END=50 GT:GQ:LEN .",
        "a 20 . N <*> . . . GT:GQ:LEN 0/0:50:2000",
    ]);
    assert_eq!(
        [3, 5, 10, 11, 2019, 2020].map(|it| imported.reference_at(it)),
        [Some(40), Some(40), Some(40), None, Some(50), None]
    );
}

#[test]
fn local_alleles_say_what_their_global_fields_do() {
    let global =
        import(&["a 3 . C G,T,<*> . . . GT:AD:PL 0/2:15,0,14,0:40,90,90,0,90,30,90,90,90,90"]);
    for local in ["2:15,14:40,0,30", "3,2:15,0,14:40,90,90,0,90,30"] {
        let imported = import(&[&format!("a 3 . C G,T,<*> . . . GT:LAA:LAD:LPL 0/2:{local}")]);
        let [ours, theirs] = [&imported, &global].map(|it| {
            let locus =
                Locus::new(2, Kind::Snp, vec![Allele::Reference, Allele::Base(b'T')], vec![]);
            let seen = it.0[&0].observe(2, &locus);
            (seen.alleles, seen.stated, seen.likelihoods[..3].to_vec())
        });
        assert_eq!(ours, theirs, "{local}");
        assert_eq!(ours.2, [40, 0, 30]);
    }
}

#[test]
fn a_record_that_fails_for_its_sample_or_is_polyploid_costs_only_itself() {
    for (record, lost) in [
        ("T . PASS . GT:FT 0/1:LowDepth", 0),
        ("<*> . PASS END=3 GT:GQ:FT 0/0:9:LowDepth", 0),
        ("T . Conflict . GT 0/0/0/1", 0),
        ("T,G . PASS . GT 0/1/2", 1),
        ("<*> . PASS END=3 GT:GQ 0/0/0:9", 1),
    ] {
        let imported = import(&[&format!("a 3 . C {record}"), "a 4 . A T . . . GT:FT 0/1:PASS"]);
        assert_eq!(imported.carried(), ["4 0/T"], "{record}");
        assert_eq!((imported.reference_at(3), imported.changes()[2]), (None, lost), "{record}");
    }
}

#[test]
fn phase_is_kept_in_every_form() {
    for (keys, samples, is_one_set) in [
        ("GT:PGT:PID", ["0/1:0|1:3_C_T", "0/1:1|0:3_C_T"], true),
        ("GT:PGT:PID", ["0/1:0|1:3_C_T", "0/1:1|0:4_A_T"], false),
        ("GT", ["0|1", "1|0"], true),
        ("GT:PS", ["0|1:PATMAT", "1|0:PATMAT"], true),
        ("GT:PS", ["0|1:one", "1|0:other"], false),
        ("GT:PS", ["0|1:2000000000", "1|0:2000000000"], true),
        ("GT:PS:PGT:PID", ["0|1:1:1|0:3_C_T", "1|0:1:0|1:9_A_T"], true),
    ] {
        let imported = import(&[
            &format!("a 3 . C T . . . {keys} {}", samples[0]),
            &format!("a 4 . A T . . . {keys} {}", samples[1]),
        ]);
        let [one, other] = [0, 1].map(|it| imported.sites()[it].phase.unwrap());
        assert_eq!([one.alleles, other.alleles], [[0, 1], [1, 0]], "{samples:?}");
        assert_eq!(one.set == other.set + 1, is_one_set, "{samples:?}");
    }
}

#[test]
fn a_homozygote_stays_one_under_a_deletion_that_may_lie_elsewhere_or_has_few_reads() {
    let carried = |deletion, snp| import(&[deletion, snp]).carried().pop().unwrap();
    assert_eq!(carried("a 6 . GAC G . . . GT 0/1", "a 7 . A T . . . GT 1/1"), "7 T/T");
    assert_eq!(carried("a 2 . TCAT T . . . GT 0/1", "a 4 . A G . . . GT 1/1"), "4 0/G");
    assert_eq!(carried("a 2 . TCAT T . . . GT:AD 0/1:980,20", "a 4 . A G . . . GT 1/1"), "4 G/G");
}

#[test]
fn a_homozygote_stays_one_under_a_deletion_if_it_has_the_reads_of_two_chromosomes() {
    for (deletion, snp, carried) in [
        ("6,7", "0,32", "4 G/G"),
        ("15,15", "0,29", "4 G/G"),
        ("15,15", "0,18", "4 0/G"),
        ("6,20", "0,15", "4 0/G"),
        ("20,6", "0,25", "4 0/G"),
    ] {
        let imported = import(&[
            &format!("a 2 . TCAT T . . . GT:AD 0/1:{deletion}"),
            &format!("a 4 . A G . . . GT:AD 1/1:{snp}"),
        ]);
        assert_eq!(imported.carried().pop().unwrap(), carried, "{deletion} and {snp}");
    }
}

#[test]
fn a_homozygous_indel_stays_one_if_its_repeat_reaches_out_of_the_deletion() {
    for (indel, carried) in [
        ("10 . C CAC", "6 +AC/+AC"),
        ("10 . CAC C", "6 -2/-2"),
        ("6 . G GTT", "6 0/+TT"),
        ("5 . TG T", "5 0/-1"),
    ] {
        let imported = import(&["a 3 . CATGAC C . . . GT 0/1", &format!("a {indel} . . . GT 1/1")]);
        assert_eq!(imported.carried().pop().unwrap(), carried, "{indel}");
    }
}

#[test]
fn faint_deletions_take_no_chromosome_away() {
    let imported = import(&[
        "a 13 . TGGAT T . . . GT:GQ:AD 0/1:50:980,20",
        "a 14 . G A . . . GT:GQ:AD 1:50:0,980",
        "a 15 . GATCC G . . . GT:GQ:AD 0/1:50:980,20",
    ]);
    assert_eq!(imported.carried(), ["12 0/-4", "14 A/A", "15 0/-4"]);
    assert_eq!(imported.reference_at(16), Some(50));
}

#[test]
fn an_indel_in_a_repeat_after_an_n_has_one_place() {
    for record in ["23 . N NAT", "24 . A ATA", "25 . T TAT"] {
        assert_eq!(import(&[&format!("a {record} . . . GT 0/1")]).carried(), ["23 0/+AT"]);
    }
}

#[test]
fn deletions_that_their_phase_puts_on_one_chromosome_leave_the_other() {
    for (second, within) in [("0|1", Some(50)), ("1|0", None)] {
        let imported = import(&[
            "a 13 . TGGAT T . . . GT:GQ:PS 0|1:50:13",
            &format!("a 15 . GATCC G . . . GT:GQ:PS {second}:50:13"),
        ]);
        assert_eq!([14, 16, 19].map(|it| imported.reference_at(it)), [Some(50), within, Some(50)]);
    }
}

#[test]
fn a_deletion_is_ruled_out_only_as_surely_as_its_bases_are_seen() {
    // Contig b starts at 5,000, so a window ends at its position 120, and another at 1,144.
    for anchor in (110..130).chain(1130..1150) {
        let imported = import(&[
            &format!("b 1 . N <*> . . END={} GT:GQ 0/0:60", anchor + 2),
            &format!("b {} . N <*> . . END={} GT:GQ 0/0:20", anchor + 3, anchor + 5),
            &format!("b {} . N <*> . . END=5000 GT:GQ 0/0:60", anchor + 7),
        ]);
        let position = 4999 + anchor;
        let stated = [2, 3, 5, 6, 40].map(|length| {
            let alleles = vec![Allele::Reference, Allele::Deletion(length)];
            let locus = Locus::in_genome(&REFERENCE.0, position, Kind::Indel, alleles);
            let evidence = &imported.0[&((position / WINDOW as u64) as u32)];
            let stated = evidence.observe((position % WINDOW as u64) as u32, &locus).stated?;
            stated.alleles.map(|_| stated.quality)
        });
        assert_eq!(stated, [Some(60), Some(20), Some(20), None, None], "{anchor}");
    }
}

#[test]
fn a_withheld_record_counts_only_for_its_own_sample() {
    let held = "0:C|T,<NON_REF>|0/1|9,9,0|90,0,90,99,99,99|4,5,5,4";
    for (fields, sites) in [(held, 1), ("40:.", 0), ("0:.", 0), ("0", 0)] {
        let block =
            format!("a 3 . C <NON_REF> . . END=3;CONTESTED=2,9 GT:DP:GQ:HELD 0/0:18:{fields}");
        let text = text_of(&[&block]).replacen('\n', "\n##source=logstep call --gvcf\n", 1);
        let evidence = &import_text(text.as_bytes()).unwrap().1.0[&0];
        assert_eq!([evidence.sites.len(), evidence.contested.len()], [sites; 2]);
    }
}

#[test]
fn an_allele_that_is_too_long_to_align_keeps_its_gap() {
    let mut letters = Vec::new();
    REFERENCE.0.fetch(100..3100, &mut letters);
    let other = ["A", "C", "G"]
        .into_iter()
        .find(|it| ![1, 2999].map(|at| letters[at]).contains(&it.as_bytes()[0]));
    let (old, anchor) = (String::from_utf8_lossy(&letters), char::from(letters[0]));
    let imported = import(&[&format!("a 101 . {old} {anchor}{} . . . GT 0/1", other.unwrap())]);
    let carried = imported.carried();
    assert!(carried.len() == 2 && carried[0].ends_with("0/-2998"), "{carried:?}");
}

#[test]
fn overlapping_blocks_give_the_least_quality_in_any_order_of_contigs() {
    let mut rng = fastrand::Rng::with_seed(3);
    for _ in 0..30 {
        let (mut contigs, mut records, mut least) = ([0, 1, 2], Vec::new(), vec![None; 15_000]);
        rng.shuffle(&mut contigs);
        for contig in contigs {
            let mut furthest = 0;
            while furthest < 4900 {
                let start =
                    (furthest + rng.usize(..150)).saturating_sub(rng.usize(..100)).min(4999);
                let most = if rng.u8(..20) == 0 { 3000 } else { 60 };
                let (end, quality) = ((start + rng.usize(1..most)).min(5000), rng.u8(..4));
                let name = ["a", "b", "c"][contig];
                records
                    .push(format!("{name} {} . N . . . END={end} GT:GQ 0/0:{quality}", start + 1));
                for own in &mut least[5000 * contig..][start..end] {
                    *own = Some(own.map_or(quality, |it: u8| it.min(quality)));
                }
                furthest = furthest.max(start);
            }
        }
        let text = text_of(&Vec::from_iter(records.iter().map(String::as_str)));
        let imported = import_text(text.as_bytes()).unwrap().1;
        for (position, expected) in (1..).zip(least) {
            assert_eq!(
                imported.reference_at(position),
                expected.filter(|&it| it > 0),
                "{position}"
            );
        }
    }
}

#[test]
fn a_file_of_many_batches_loses_no_line_and_numbers_them_all() {
    let block = |it: usize| {
        let (contig, position) = (["a", "b", "c"][it / 5000], it % 5000 + 1);
        format!(
            "{contig} {position} . N <*> . . END={position};{:x<99} GT:GQ 0/0:{}",
            "",
            it % 90 + 1
        )
    };
    let records = Vec::from_iter((0..15_000).map(block));
    let text = text_of(&Vec::from_iter(records.iter().map(String::as_str)));
    let imported = import_text(text.as_bytes()).unwrap().1;
    assert!((0..15_000).all(|it| imported.reference_at(it + 1) == Some((it % 90 + 1) as u8)));
    let refusal = import_text(text.replace("c\t4000\t", "c\tx\t").as_bytes()).err().unwrap();
    assert_eq!(format!("{refusal:#}"), "line 14002: its POS is no position");
}

#[test]
fn the_header_names_the_source() {
    let gatk = "##GATKCommandLine=<ID=HaplotypeCaller,CommandLine=\"HaplotypeCaller -ERC GVCF\",Version=\"4.5.0.0\">\n";
    for (lines, source) in [
        (gatk, "GATK 4.5.0.0"),
        (
            &format!("##source=ReblockGVCF\n##source=HaplotypeCaller\n{gatk}"),
            "GATK 4.5.0.0 reblocked",
        ),
        (
            "##DRAGENCommandLine=<ID=dragen,Version=\"SW: 05.021.604.3.7.8, HW: 05\">\n",
            "DRAGEN 05.021.604.3.7.8",
        ),
        ("##bcftools_viewVersion=1.2\n##DeepVariant_version=1.6.1\t<b>\n", "DeepVariant 1.6.1"),
        ("##bcftools_callVersion=1.16+htslib-1.16\n", "bcftools 1.16"),
        ("", "an unknown caller"),
    ] {
        let text =
            format!("\u{feff}{}", text_of(&[BLOCK]).replacen('\n', &format!("\n{lines}"), 1));
        assert_eq!(import_text(text.replace('\n', "\r\n").as_bytes()).unwrap().0.source, source);
    }
}

#[test]
fn a_bad_file_is_refused_with_its_cause() {
    let with_line = |line: &str| text_of(&[BLOCK]).replacen('\n', &format!("\n{line}\n"), 1);
    for (text, cause) in [
        (String::new(), "truncated"),
        ("@read\nACGT\n".into(), "no gVCF"),
        ("BCF\x02\x02".into(), "BCF format"),
        ("##fileformat=VCFv4.2\n".into(), "truncated"),
        (text_of(&[BLOCK]).trim_end().into(), "truncated: line 3"),
        (text_of(&[BLOCK]).replace("\tS\n", "\tS\tT\n"), "2 samples"),
        (text_of(&[BLOCK]).replace("\tFORMAT\tS\n", "\n"), "no sample"),
        (
            text_of(&["a 3 . C T . PASS . GT 0/1", "a 4 . AT . . PASS . GT 0/0"]),
            "no reference blocks",
        ),
        (with_line("##contig=<ID=b,length=5001>"), "5001 bases"),
        (with_line("##contig=<ID=b,length=5000,md5=00ff>"), "another MD5"),
        (text_of(&["chra 3 . C T . . . GT 0/1"]), "no contig chra"),
        (text_of(&["a 3 . G T . . . GT 0/1"]), "line 3: its REF has G where the reference has C"),
        (text_of(&["a 4000 . N . . . END=5001 GT 0/0"]), "has 5000 bases"),
        (text_of(&[BLOCK, "c 3 . C T . . . GT 0/1"]), "out of order"),
        (
            text_of(&["a 3 . C T . . . GT 0/1", BLOCK, "a 9 . N . . . . GT 0"]),
            "a comes a second time",
        ),
        (text_of(&["a 3 . C T . . . GT 0/2"]), "ALT lacks"),
        (text_of(&["a 3 . C T . . . GT 0/1/1"]), "more than two"),
        (text_of(&["a 3 . C <*> . . END=9 GT:DP 0/0/0/0:9"]), "more than two"),
        (
            text_of(&["a 1 . G <*> . . END=2 GT:DP ./.:30", "a 3 . C T . . . GT:AD ./.:9,9"]),
            "hardly any genotypes",
        ),
        (
            text_of(&[&["a 3 . C T . . . GT:AD ./.:9,9"; 10][..], &[BLOCK; 11]].concat()),
            "hardly any",
        ),
        (text_of(&["a 3 . C T . . . GT:LAA 0/1:2"]), "LAA has an allele"),
        (text_of(&["a 3 . C <*> . . . GT:LEN 0/0:x"]), "LEN is no length"),
        (text_of(&["a 3 . C T,<*> . . . PL 9,0,9,9,9,9"]), "no GT"),
        (text_of(&["a 3 . C T . . . GT"]), "9 columns"),
        (text_of(&[&"a".repeat(5 << 20)]), "longer than"),
    ] {
        let refusal = format!("{:#}", import_text(text.as_bytes()).err().unwrap());
        assert!(refusal.contains(cause), "no {cause:?} in: {refusal}");
    }
}

#[test]
fn no_damage_makes_it_panic() {
    let sound = text_of(&[
        "a 1 . G <NON_REF> . . END=2 GT:DP:GQ 0/0:30:60",
        "a 3 . CAT G,CGTT,*,<NON_REF> 50 . . GT:AD:DP:GQ:PL:PS 1|2:1,9,9,0,0:19:40:90,9,9,9,0,9,9,9,9,9,9,9,9,9,9:3",
        "b 4999 . NN N . . . GT:GL 1:-9.5,0",
    ]);
    let mut rng = fastrand::Rng::with_seed(4);
    for _ in 0..20_000 {
        let mut text = sound.clone().into_bytes();
        for _ in 0..rng.usize(1..4) {
            let place = rng.usize(HEADER.len()..text.len());
            let new = rng
                .choice(["", "0", "1", "9", "4294967295", ".", ",", "/", "*", "A", "N", "-", "e"])
                .unwrap();
            drop(text.splice(place..place + rng.usize(..2), new.bytes()));
        }
        _ = import_text(&text);
    }
}
