//! Small cohorts whose reads are placed by hand, so that the right VCF is known.

use std::{fmt::Write as _, fs, io::Read, ops::Range, path::PathBuf, sync::Arc};

use clap::Parser;
use logstep_engine::{ClusterOptions, JobSpec, serial};
use logstep_genomics::{Caller, Campaign, Options, index};
use tempfile::TempDir;

pub const READ: usize = 100;

/// A position, the number of bases there that go, and what takes their place.
pub type Edit<'a> = (usize, usize, &'a str);

pub struct Cohort {
    folder: TempDir,
    /// All contigs, end to end.
    pub genome: String,
    rows: String,
    lanes: usize,
}

impl Cohort {
    /// A random genome with these sequences written into it, and contigs that end at `ends`.
    pub fn new(ends: &[usize], planted: &[(usize, &str)]) -> Self {
        Self::with_names(&["c0", "c1", "c2"], ends, planted)
    }

    pub fn with_names(names: &[&str], ends: &[usize], planted: &[(usize, &str)]) -> Self {
        let mut rng = fastrand::Rng::with_seed(1);
        let bases = (0..ends[ends.len() - 1]).filter_map(|_| rng.choice(['A', 'C', 'G', 'T']));
        let mut genome: String = bases.collect();
        for &(position, bases) in planted {
            genome.replace_range(position..position + bases.len(), bases);
        }
        let (mut fasta, mut start) = (String::new(), 0);
        for (name, &end) in names.iter().zip(ends) {
            writeln!(fasta, ">{name}\n{}", &genome[start..end]).unwrap();
            start = end;
        }
        let cohort =
            Self { folder: TempDir::new().unwrap(), genome, rows: String::new(), lanes: 0 };
        fs::write(cohort.path("ref.fa"), fasta).unwrap();
        index::build(&cohort.path("ref.fa")).unwrap();
        cohort
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// A base that is not the one at `position`.
    pub fn other_base(&self, position: usize) -> &'static str {
        if self.genome[position..].starts_with('A') { "C" } else { "A" }
    }

    /// The chromosome over `span` with these edits, which ascend.
    pub fn chromosome(&self, span: Range<usize>, edits: &[Edit]) -> String {
        let mut bases = self.genome[span.clone()].to_owned();
        for &(position, removed, added) in edits.iter().rev() {
            bases.replace_range(position - span.start..position - span.start + removed, added);
        }
        bases
    }

    /// Adds a lane of single reads, one from every fifth base of the chromosome, so 20 deep.
    pub fn tile(&mut self, sample: &str, span: Range<usize>, edits: &[Edit]) {
        let chromosome = self.chromosome(span, edits);
        // Lanes start apart, or one chromosome's reads would be duplicates of the other's.
        let starts = (self.lanes % 2 * 2..=chromosome.len() - READ).step_by(5);
        let read = |start: usize| match &chromosome[start..start + READ] {
            bases if (start / 5).is_multiple_of(2) => bases.to_owned(),
            bases => reverse_complement(bases),
        };
        self.add_lane(sample, &[starts.map(read).collect()]);
    }

    /// Adds a lane of pairs, read from both ends of each fragment.
    pub fn sequence(&mut self, sample: &str, fragments: &[&str]) {
        let first = fragments.iter().map(|bases| bases[..READ].to_owned());
        let second = fragments.iter().map(|bases| reverse_complement(&bases[bases.len() - READ..]));
        self.add_lane(sample, &[first.collect(), second.collect()]);
    }

    /// Adds a lane of pairs from random fragments of 150 to 450 bases, so that `bases` are about so deep.
    pub fn shear(&mut self, sample: &str, bases: &str, depth: usize) {
        let fragments = fragments(bases, depth, self.lanes as u64);
        self.sequence(sample, &fragments.iter().map(String::as_str).collect::<Vec<_>>());
    }

    /// The positions of the records that pass, counted from 0, each with the first sample's genotype.
    pub fn passing(&self) -> Vec<(usize, String)> {
        let records = self.call(Caller::Builtin, "").into_iter().filter(|it| it[6] == "PASS");
        records
            .map(|it| (it[1].parse::<usize>().unwrap() - 1, value(&it, 0, "GT").into()))
            .collect()
    }

    /// The edit that gives `position` another base.
    pub fn snp(&self, position: usize) -> Edit<'static> {
        (position, 1, self.other_base(position))
    }

    /// A sample whose name starts with `man` or `woman` has that sex in the sheet.
    pub fn add_lane(&mut self, sample: &str, files: &[Vec<String>]) {
        self.lanes += 1;
        let sexes = [("man", "XY"), ("woman", "XX")];
        let sex = sexes.iter().find(|(word, _)| sample.starts_with(word)).map_or("NA", |it| it.1);
        write!(self.rows, "{sample},{sex},{sample},{}", self.lanes).unwrap();
        for (mate, reads) in files.iter().enumerate() {
            let (name, mut text) = (format!("{}_{mate}.fq", self.lanes), String::new());
            for (number, bases) in reads.iter().enumerate() {
                writeln!(text, "@{}:{number}\n{bases}\n+\n{}", self.lanes, "F".repeat(bases.len()))
                    .unwrap();
            }
            fs::write(self.path(&name), text).unwrap();
            write!(self.rows, ",{name}").unwrap();
        }
        self.rows.push('\n');
    }

    /// Renames a file of reads, in the sheet too.
    pub fn rename(&mut self, old: &str, new: &str) {
        fs::rename(self.path(old), self.path(new)).unwrap();
        self.rows = self.rows.replace(&format!(",{old}"), &format!(",{new}"));
    }

    /// As [`call_with_phase`](Self::call_with_phase), but each genotype is unphased.
    pub fn call(&self, caller: Caller, options: &str) -> Vec<Vec<String>> {
        let mut records = self.call_with_phase(caller, options);
        for column in records.iter_mut().flat_map(|record| &mut record[9..]) {
            let (genotype, rest) = column.split_once(':').unwrap();
            let mut alleles: Vec<_> = genotype.split('|').collect();
            alleles.sort_unstable_by_key(|allele| (allele.len(), *allele));
            *column = format!("{}:{rest}", alleles.join("/"));
        }
        records
    }

    /// Runs the campaign serially into `out`, and gives the records' fields.
    pub fn call_with_phase(&self, caller: Caller, options: &str) -> Vec<Vec<String>> {
        self.try_call(caller, options).unwrap();
        self.records("out/cohort.vcf.gz")
    }

    /// Runs the campaign serially into `out`.
    pub fn try_call(&self, caller: Caller, options: &str) -> anyhow::Result<()> {
        let sheet = format!("patient,sex,sample,lane,fastq_1,fastq_2\n{}", self.rows);
        self.run(("samples.csv", &sheet), "out", &format!("--caller {caller} {options}"))
    }

    /// Joins the gVCFs of `out` into `joined`.
    pub fn join_gvcfs(&self, options: &str) {
        let row = |row: &str| {
            let [name, sex] = [0, 1].map(|column| row.split(',').nth(column).unwrap());
            format!("{name},{sex},{name},out/samples/{name}.g.vcf.gz\n")
        };
        let mut rows = Vec::from_iter(self.rows.lines().map(row));
        rows.dedup();
        let sheet = format!("patient,sex,sample,gvcf\n{}", rows.concat());
        self.run(("gvcfs.csv", &sheet), "joined", options).unwrap();
    }

    fn run(&self, (sheet, rows): (&str, &str), output: &str, options: &str) -> anyhow::Result<()> {
        #[derive(Parser)]
        struct Command {
            #[command(flatten)]
            campaign: Options,
            #[command(flatten)]
            cluster: ClusterOptions,
        }
        let sheet = self.path(sheet);
        fs::write(&sheet, rows).unwrap();
        let _ = fs::remove_dir_all(self.path(output));
        let words = format!("test --serial {options}");
        let command = Command::parse_from(words.split_whitespace());
        serial::run(&JobSpec {
            begun: std::time::SystemTime::now(),
            job: Arc::new(Campaign::new(self.path("ref.fa"), sheet, command.campaign)),
            output: self.path(output),
            state: self.path(&format!("{output}.state")),
            options: command.cluster,
        })?;
        Ok(())
    }

    /// The text of a compressed file.
    pub fn unzipped(&self, name: &str) -> String {
        let (file, mut text) = (fs::File::open(self.path(name)), String::new());
        flate2::read::MultiGzDecoder::new(file.unwrap()).read_to_string(&mut text).unwrap();
        text
    }

    /// The fields of each record of a VCF.
    pub fn records(&self, name: &str) -> Vec<Vec<String>> {
        let text = self.unzipped(name);
        let records = text.lines().filter(|line| !line.starts_with('#'));
        records.map(|line| line.split('\t').map(str::to_owned).collect()).collect()
    }

    /// Each record as `CHROM POS REF ALT GT...`.
    pub fn genotypes(&self, caller: Caller) -> Vec<String> {
        self.genotypes_with(caller, "")
    }

    pub fn genotypes_with(&self, caller: Caller, options: &str) -> Vec<String> {
        let brief = |fields: Vec<String>| {
            let site = [0, 1, 3, 4].map(|column| fields[column].as_str());
            let genotypes = fields[9..].iter().filter_map(|call| call.split(':').next());
            site.into_iter().chain(genotypes).collect::<Vec<_>>().join(" ")
        };
        self.call(caller, options).into_iter().map(brief).collect()
    }
}

/// Bases that no genome here has.
pub fn random_bases(length: usize, rng: &mut fastrand::Rng) -> String {
    (0..length).filter_map(|_| rng.choice(['A', 'C', 'G', 'T'])).collect()
}

/// The fragments that [`Cohort::shear`] sequences.
pub fn fragments(bases: &str, depth: usize, seed: u64) -> Vec<String> {
    let mut rng = fastrand::Rng::with_seed(seed);
    let fragment = |_| {
        let length = rng.usize(150..450);
        let fragment = &bases[rng.usize(..=bases.len() - length)..][..length];
        if rng.bool() { reverse_complement(fragment) } else { fragment.to_owned() }
    };
    (0..bases.len() * depth / (2 * READ)).map(fragment).collect()
}

/// The value that the sample in this `column` has for a key of FORMAT, or `.` if there is none.
pub fn value<'a>(record: &'a [String], column: usize, key: &str) -> &'a str {
    let mut pairs = record[8].split(':').zip(record[9 + column].split(':'));
    pairs.find(|pair| pair.0 == key).map_or(".", |pair| pair.1)
}

/// The record whose POS is `position`, counted from 0.
#[track_caller]
pub fn record_at(records: &[Vec<String>], position: usize) -> &[String] {
    let found = records.iter().find(|record| record[1] == (position + 1).to_string());
    found.unwrap_or_else(|| panic!("no record at {position}: {records:?}"))
}

pub fn reverse_complement(bases: &str) -> String {
    let complement = |base| char::from(b"TGCA"["ACGT".find(base).unwrap()]);
    bases.chars().rev().map(complement).collect()
}
