//! Random genotypes, as plink2 reads them.

use std::{fs, process::Command};

use fastrand::Rng;

use super::*;

/// A genotype, and its phase.
type Call = (u8, Option<bool>);

/// Records of every form. Those around each block's start resemble the one before.
fn random_records(samples: usize, count: usize, rng: &mut Rng) -> Vec<Vec<Call>> {
    let mut all = vec![vec![(record::REFERENCE, None); samples]];
    for number in 1..count {
        let (usual, mut calls) = ([rng.u8(..4), rng.u8(..4)], all[number - 1].clone());
        let (is_at_a_start, phased) = ((number + 9) % (BLOCK as usize) < 20, rng.u8(..=2));
        match if is_at_a_start { 4 } else { rng.u8(..5) } {
            _ if number % BLOCK as usize == BLOCK as usize - 10 => {
                calls.iter_mut().for_each(|it| it.0 = rng.u8(..4));
            }
            0 => calls.fill((usual[0], None)),
            1 => calls.iter_mut().for_each(|it| it.0 = usual[rng.usize(..2)]),
            2 => calls.iter_mut().for_each(|it| it.0 = rng.u8(..4)),
            3 => calls.iter_mut().for_each(|it| it.0 = [2, 1, 0, 3][usize::from(it.0)]),
            _ => {}
        }
        for _ in 0..rng.usize(..=if is_at_a_start { 1 } else { samples / 8 }) {
            calls[rng.usize(..samples)].0 = rng.u8(..4);
        }
        for (genotype, phase) in &mut calls {
            *phase =
                (*genotype == record::HETEROZYGOUS && rng.u8(..2) < phased).then(|| rng.bool());
        }
        all.push(calls);
    }
    all
}

/// The file, if a batch ends after so many records.
fn file_of(records: &[Vec<Call>], batch_size: usize) -> Vec<u8> {
    let samples = records[0].len();
    let (mut tape, mut chain, mut batches) = (Tape::new(Vec::new()), Chain::default(), Vec::new());
    for batch in records.chunks(batch_size) {
        let mut encoded = Encoded::new(samples);
        for calls in batch {
            let hets = calls.iter().filter(|it| it.0 == record::HETEROZYGOUS);
            let track = record::phase_track(&Vec::from_iter(hets.map(|it| it.1)));
            chain.encode(calls.iter().map(|it| it.0).collect(), &track, &mut encoded);
        }
        tape.take(&mut b"another file's bytes".to_vec()).unwrap();
        batches.push(Batch::write(&mut encoded, &mut tape).unwrap());
    }
    let parts = tape.into_inner();
    let read = |it: Range<u64>| Ok(parts[it.start as usize..it.end as usize].to_vec());
    let bytes_of = |piece| match piece {
        Piece::Bytes(bytes) => bytes,
        Piece::Stretch(stretch) => read(stretch).unwrap(),
    };
    pieces(&batches, samples, &read).unwrap().into_iter().flat_map(bytes_of).collect()
}

#[test]
fn plink2_validates_and_reads_every_form_however_the_batches_are_cut() {
    // The widths of a sample's number and of a length change between these sizes.
    let sizes = [(1, 50), (48, 131_080), (255, 300), (256, 300), (510, 300), (65_536, 40)];
    for (samples, count) in sizes {
        let records = random_records(samples, count, &mut Rng::with_seed(samples as u64));
        let file = file_of(&records, count);
        assert!([1, 7, 1 << 15].iter().all(|&size| file_of(&records, size) == file));

        let folder = tempfile::tempdir().unwrap();
        let lines = |count, line: fn(usize) -> String| String::from_iter((1..=count).map(line));
        let write = |name, bytes: &[u8]| fs::write(folder.path().join(name), bytes).unwrap();
        let psam = "#IID\n".to_owned() + &lines(samples, |it| format!("s{it}\n"));
        let pvar = lines(count, |it| format!("1\t{it}\t{it}\tA\tC\n"));
        write("it.pgen", &file);
        write("it.psam", psam.as_bytes());
        write("it.pvar", format!("#CHROM\tPOS\tID\tREF\tALT\n{pvar}").as_bytes());
        let words = "--pfile it --validate --export vcf --out it --threads 1 --memory 1000";
        match Command::new("plink2").args(words.split(' ')).current_dir(&folder).output() {
            Ok(ran) => assert!(ran.status.success(), "{samples} samples: {ran:?}"),
            Err(error) => return assert!(std::env::var_os("CI").is_none(), "plink2: {error}"),
        }
        let call_of = |text: &str| match text {
            "0/0" | "0|0" => (record::REFERENCE, None),
            "0/1" => (record::HETEROZYGOUS, None),
            "0|1" | "1|0" => (record::HETEROZYGOUS, Some(text == "1|0")),
            "1/1" | "1|1" => (record::ALTERNATE, None),
            _ => (record::MISSING, None),
        };
        let vcf = fs::read_to_string(folder.path().join("it.vcf")).unwrap();
        let lines = vcf.lines().filter(|line| !line.starts_with('#'));
        let read = lines.map(|line| Vec::from_iter(line.split('\t').skip(9).map(call_of)));
        assert!(read.eq(records), "{samples} samples");
    }
}
