//! The reader gives what samtools does, and no file makes it panic or pass its limit.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    fmt::Write,
    fs::{self, File},
    ops::Range,
    process::Command,
};

use anyhow::Result;
use fastrand::Rng;
use logstep_cram::{Limits, Reader, Reference, flags};
use md5::{Digest, Md5};
use tempfile::TempDir;

/// Between them, these use every codec and every way to hold a reference.
const FORMATS: &[&str] = &[
    "bam",
    "cram,version=2.1",
    "cram,version=3.0,level=0",
    "cram,version=3.0",
    "cram,version=3.0,use_bzip2,level=9,no_ref",
    "cram,version=3.0,embed_ref,seqs_per_slice=300,slices_per_container=3",
    "cram,version=3.0,lossy_names,multi_seq_per_slice=1,store_md=1",
    "cram,version=3.1,fast",
    "cram,version=3.1",
    "cram,version=3.1,small",
    "cram,version=3.1,archive,use_lzma=0,level=7",
    "cram,version=3.1,use_rans=0,use_arith,use_tok,use_fqz,level=7,seqs_per_slice=500",
];

struct Genome(Vec<Vec<u8>>);

/// A genome, and reads of every shape in `reads.sam`.
struct Sample {
    folder: TempDir,
    genome: Genome,
}

impl Reference for Genome {
    fn find(&self, name: &str, fit: &dyn Fn(u64, [u8; 16]) -> bool) -> Option<usize> {
        let number: usize = name.strip_prefix('c')?.parse().ok()?;
        let letters = self.0.get(number)?;
        fit(letters.len() as u64, Md5::digest(letters).into()).then_some(number)
    }

    fn fetch(&self, contig: usize, start: u64, letters: &mut [u8]) {
        letters.copy_from_slice(&self.0[contig][start as usize..][..letters.len()]);
    }
}

impl Sample {
    fn new(pairs: usize, seed: u64) -> Self {
        let (mut rng, folder) = (Rng::with_seed(seed), TempDir::new().expect("a folder"));
        let mut letter = || if rng.u8(..) == 0 { b"NRY"[rng.usize(..3)] } else { base(&mut rng) };
        let genome = Genome([9000, 3000, 700].map(|n| (0..n).map(|_| letter()).collect()).into());
        let (mut fasta, mut sam) = (String::new(), String::new());
        for (number, letters) in genome.0.iter().enumerate() {
            let _ = writeln!(fasta, ">c{number}\n{}", letters.escape_ascii());
            let _ = writeln!(sam, "@SQ\tSN:c{number}\tLN:{}", letters.len());
        }
        sam += "@RG\tID:one\tSM:s\n@RG\tID:two\tSM:s\n";
        let scores: &[u8] = [&b"#,:F"[..], b"#+-/13579;=?@ABCDEFGHIJ", b"I"][seed as usize % 3];
        for pair in 0..pairs {
            let name = format!("A7:{}:x{:05}:{}", pair / 50, pair * 3, rng.u16(..));
            let group = ["", "\tRG:Z:one", "\tRG:Z:two", "\tRG:Z:unlisted"][rng.usize(..4)];
            let contig = rng.usize(..3).min(rng.usize(..3));
            let letters = &genome.0[contig];
            let start = rng.usize(..letters.len() - 60);
            let starts = [start, start + 50, start];
            let is_mapped = rng.u8(..) > 20;
            for (index, flags) in [99, 147, 355].into_iter().enumerate() {
                let (cigar, bases) = alignment(&letters[starts[index]..], &mut rng);
                let mut score = scores[0];
                let next_score = |_| {
                    score = if rng.u8(..) < 40 { scores[rng.usize(..scores.len())] } else { score };
                    char::from(score)
                };
                let qualities: String = bases.chars().map(next_score).collect();
                let (start, mate) = (starts[index] + 1, starts[1 - index % 2] + 1);
                let place = format!("{flags}\tc{contig}\t{start}\t60\t{cigar}\t=\t{mate}\t0");
                let tags = format!("AS:i:{}\tZB:B:s,1,{pair}\tXA:Z:{cigar}{group}", rng.u16(..));
                let _ = match (index, is_mapped) {
                    (2, true) if pair % 9 == 0 => writeln!(sam, "{name}\t{place}\t*\t*"),
                    (2, _) => Ok(()),
                    (_, true) => writeln!(sam, "{name}\t{place}\t{bases}\t{qualities}\t{tags}"),
                    (_, false) => {
                        let place = format!("{}\t*\t0\t0\t*\t*\t0\t0", [77, 141][index]);
                        writeln!(sam, "{name}\t{place}\t{bases}\t{qualities}{group}")
                    }
                };
            }
        }
        let sample = Self { folder, genome };
        sample.write("ref.fa", fasta.as_bytes());
        sample.write("reads.sam", sam.as_bytes());
        // With the template lengths right, CRAM links mates instead of storing each alone.
        sample
            .sh("samtools fixmate -p reads.sam mated.bam && samtools sort -o sorted.bam mated.bam");
        sample
    }

    fn write(&self, name: &str, bytes: &[u8]) {
        fs::write(self.folder.path().join(name), bytes).expect("a file");
    }

    fn sh(&self, script: &str) -> Vec<u8> {
        let output = Command::new("sh").args(["-c", script]).current_dir(&self.folder).output();
        let output = output.expect("a shell");
        assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
        output.stdout
    }

    /// Makes the file that is read. Made-up names start with its name.
    fn convert(&self, source: &str, format: &str) -> Vec<u8> {
        self.sh(&format!("samtools view -T ref.fa -O {format} {source} | tee logstep"))
    }

    /// Reads the file in stretches of `step` bytes, and gives each read to `take` as a line.
    fn read(&self, step: u64, limits: Limits, mut take: impl FnMut(String)) -> Result<()> {
        let file = File::open(self.folder.path().join("logstep"))?;
        let size = file.metadata()?.len();
        let mut reader = Reader::open(file, size, &self.genome, limits)?;
        let mut start = reader.first();
        for end in (1..=size.div_ceil(step)).map(|count| count * step) {
            let next = reader.skim(start, end)?;
            let stop = reader.read(start, end, |read| {
                let mut letters = Vec::new();
                if read.flags & flags::SECONDARY == 0 && read.bases() < 1000 {
                    read.append_as_sequenced(&mut letters)?;
                }
                let [name, group, letters] =
                    [read.name, read.read_group, &letters].map(String::from_utf8_lossy);
                take(format!("{name} {} {group} {letters}", read.flags & !MATE_FLAGS));
                Ok(true)
            })?;
            assert_eq!(stop, next);
            // Right or wrong, a guess must not disturb what follows.
            reader.guess(end);
            start = next;
        }
        Ok(())
    }
}

const MATE_FLAGS: u16 = flags::MATE_REVERSE | flags::MATE_UNMAPPED;

fn base(rng: &mut Rng) -> u8 {
    b"ACGT"[rng.usize(..4)]
}

/// A CIGAR and its bases, which may hang over the end of the contig.
fn alignment(mut letters: &[u8], rng: &mut Rng) -> (String, String) {
    let shape = ["M", "M", "M", "SM", "HMS", "MIM", "MDM", "MNM", "SMPIMDMH"][rng.usize(..9)];
    let (mut cigar, mut bases) = (String::new(), String::new());
    for operation in shape.chars() {
        let length = if operation == 'M' { 100 / shape.len() } else { rng.usize(1..5) };
        let _ = write!(cigar, "{length}{operation}");
        for _ in 0..length {
            let known = "MDN".contains(operation).then(|| letters.split_off_first()).flatten();
            let letter = match (known, rng.u8(..)) {
                (_, 0) => b"NM"[rng.usize(..2)],
                (Some(&letter), 5..) => letter,
                _ => base(rng),
            };
            bases.extend("MIS".contains(operation).then_some(char::from(letter)));
        }
    }
    (cigar, bases)
}

/// A line of SAM as [`Sample::read`] would give it.
fn as_sequenced(line: &str) -> String {
    let fields: Vec<_> = line.split('\t').collect();
    let flags = fields[1].parse::<u16>().expect("flags") & !MATE_FLAGS;
    let group = fields[11..].iter().find_map(|tag| tag.strip_prefix("RG:Z:")).unwrap_or("");
    let complement = |base| "ACGTNMKRY".find(base).map(|at| char::from(b"TGCANKMYR"[at]));
    let letters = match (fields[9], fields[10]) {
        _ if flags & flags::SECONDARY != 0 => String::new(),
        (bases, scores) if flags & flags::REVERSE == 0 => format!("{bases}{scores}"),
        (bases, scores) => {
            bases.chars().rev().filter_map(complement).chain(scores.chars().rev()).collect()
        }
    };
    format!("{} {flags} {group} {letters}", fields[0])
}

/// Numbers the made-up names of some lines as they first come, so only which reads share one counts.
fn renumberer() -> impl FnMut(String) -> String {
    let mut numbers = std::collections::HashMap::new();
    move |line| match line.split_once(' ') {
        Some((name, rest)) if name.starts_with("logstep:") => {
            let next = numbers.len();
            format!("logstep:{} {rest}", numbers.entry(name.to_owned()).or_insert(next))
        }
        _ => line,
    }
}

fn limits(most_bytes: usize) -> Limits<'static> {
    Limits { usual_bytes: most_bytes, most_bytes, take_turn: &|| Box::new(()) }
}

#[test]
fn every_format_gives_the_reads_that_samtools_does() {
    for (pairs, seed) in [(3000, 0), (3000, 1), (300, 2), (1, 3)] {
        let sample = Sample::new(pairs, seed);
        for (format, source) in
            FORMATS.iter().flat_map(|it| [(it, "sorted.bam"), (it, "mated.bam")])
        {
            if format.contains("embed_ref") && source != "sorted.bam" {
                continue;
            }
            sample.convert(source, format);
            let expected = sample.sh("samtools view -T ref.fa logstep");
            let expected = str::from_utf8(&expected).unwrap().lines().map(as_sequenced);
            let (mut expected, mut renumber) = (expected.map(renumberer()), renumberer());
            let case = format!("{format} of {source}, seed {seed}");
            let take = |line| assert_eq!(Some(renumber(line)), expected.next(), "{case}");
            sample.read(30_000, limits(64 << 20), take).expect(&case);
            assert_eq!(expected.next(), None, "{case}");
        }
    }
}

#[test]
fn a_large_slice_waits_for_its_turn_and_a_larger_one_is_refused() {
    let (sample, turns) = (Sample::new(3000, 0), Cell::new(0));
    sample.convert("sorted.bam", "cram");
    let take_turn = || Box::new(turns.replace(turns.get() + 1)) as _;
    let read = |usual_bytes, most_bytes| {
        sample.read(1 << 30, Limits { usual_bytes, most_bytes, take_turn: &take_turn }, drop)
    };
    read(8 << 20, 8 << 20).unwrap();
    assert_eq!(turns.get(), 0);
    read(200 << 10, 8 << 20).unwrap();
    assert!(turns.get() > 0);
    assert!(read(200 << 10, 200 << 10).unwrap_err().to_string().contains("raise --memory"));
}

/// Damage that the checksums do not show, as a faulty writer or an attacker would leave.
#[test]
fn no_forged_file_causes_a_panic_or_passes_the_limit() {
    const LIMIT: usize = 8 << 20;
    let rounds = std::env::var("LOGSTEP_FUZZ").map_or(1, |scale| scale.parse().unwrap()) * 300;
    let (sample, mut rng) = (Sample::new(150, 1), Rng::with_seed(0));
    for format in FORMATS {
        let mut sound = sample.convert("sorted.bam", format);
        if *format == "bam" {
            sound = sample.sh("gzip -dc <logstep");
        }
        let checked =
            if format.contains("version=3") { checked_ranges(&sound) } else { Vec::new() };
        let mut refusals = 0;
        for _ in 0..rounds {
            let mut file = sound.clone();
            let range = rng.choice(&checked).cloned().unwrap_or(0..file.len());
            for _ in 0..rng.usize(1..4) {
                // Sizes and tables come first.
                let reach = range.len().min(8 << rng.usize(..16));
                let byte = &mut file[range.start + rng.usize(..reach)];
                *byte = [0, 0x7f, 0xf0, 0xff, byte.wrapping_add(1), rng.u8(..)][rng.usize(..6)];
            }
            if !checked.is_empty() {
                let checksum = crc32fast::hash(&file[range.clone()]);
                file[range.end..][..4].copy_from_slice(&checksum.to_le_bytes());
            }
            sample.write("logstep", &if *format == "bam" { bgzf(&file) } else { file });
            HELD.set((0, 0));
            refusals += usize::from(sample.read(1 << 30, limits(LIMIT), drop).is_err());
            let (_, peak) = HELD.get();
            assert!(peak <= LIMIT as isize + (2 << 20), "{format} held {peak} bytes");
        }
        assert!(0 < refusals && refusals < rounds, "{format}: {refusals} refusals");
    }
}

/// The heads and the blocks of a CRAM 3. Each has its checksum after it.
fn checked_ranges(file: &[u8]) -> Vec<Range<usize>> {
    // Right for the numbers under 2^28, and for the size of the others in ITF-8.
    let number = |at: &mut usize| {
        let more = file[*at].leading_ones().min(4) as usize;
        let high = usize::from(file[*at] & 0x7f >> more);
        *at += 1 + more;
        file[*at - more..*at].iter().fold(high, |value, &byte| value << 8 | usize::from(byte))
    };
    let (mut ranges, mut at) = (Vec::new(), 26);
    while at < file.len() {
        let start = at;
        let body = u32::from_le_bytes(*file[at..].first_chunk().expect("a size")) as usize;
        at += 4;
        let [.., slices] = [(); 8].map(|()| number(&mut at));
        (0..slices).for_each(|_| _ = number(&mut at));
        ranges.push(start..at);
        at += 4;
        let end = at + body;
        while at < end {
            let start = at;
            at += 2;
            let [_id, bytes, _size] = [(); 3].map(|()| number(&mut at));
            ranges.push(start..at + bytes);
            at += bytes + 4;
        }
    }
    ranges
}

fn bgzf(bytes: &[u8]) -> Vec<u8> {
    let mut file = Vec::new();
    for piece in bytes.chunks(60_000).chain([&[][..]]) {
        let length = piece.len() as u16;
        let stored = [&[1][..], &length.to_le_bytes(), &(!length).to_le_bytes(), piece].concat();
        let deflated = if piece.is_empty() { vec![3, 0] } else { stored };
        file.extend(b"\x1f\x8b\x08\x04\0\0\0\0\0\xff\x06\0BC\x02\0");
        file.extend((deflated.len() as u16 + 25).to_le_bytes());
        file.extend(deflated);
        file.extend([crc32fast::hash(piece), length.into()].map(u32::to_le_bytes).as_flattened());
    }
    file
}

thread_local! {
    /// The bytes that this thread has allocated, now and at the most.
    static HELD: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

fn count(bytes: isize) {
    let (now, peak) = HELD.get();
    HELD.set((now + bytes, peak.max(now + bytes)));
}

#[expect(unsafe_code)]
// SAFETY: Each call is passed on to the system's allocator as it is.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        // SAFETY: As above.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        // SAFETY: As above.
        unsafe { System.dealloc(pointer, layout) }
    }
}
