//! A digest keeps a caller version only if its evidence for a fixed corpus is the same.
//!
//! To list a build, run these tests with `--nocapture`, and add the row that they print to
//! `crates/jobs/genomics/caller-versions.tsv`.

use fastrand::Rng;

use crate::harness::Job;

const VERSIONS: &str = include_str!("../../../jobs/genomics/caller-versions.tsv");

/// A row's version, digest and corpus. The oldest have `-` for that.
fn rows() -> Vec<[&'static str; 3]> {
    let row = |line: &'static str| *Vec::from_iter(line.split('\t')).first_chunk().unwrap();
    VERSIONS.lines().skip(1).map(row).collect()
}

/// An autosome with tandem repeats, copies and unknown bases, and a mitochondrion.
fn reference() -> String {
    let rng = &mut Rng::with_seed(1);
    let bases = |rng: &mut Rng, count| -> String {
        (0..count).map(|_| rng.choice(['A', 'C', 'G', 'T']).unwrap()).collect()
    };
    let (mut autosome, copy) = (String::new(), bases(rng, 400));
    for stretch in 0..200 {
        autosome += &bases(rng, 800);
        autosome += &match stretch % 20 {
            0 => "N".repeat(stretch + 1),
            1..4 => copy.clone() + &bases(rng, 3) + &copy[..stretch],
            unit => bases(rng, 1 + unit % 7).repeat(rng.usize(4..24)),
        };
    }
    format!(">chr1\n{autosome}\n>chrM\n{}\n", bases(rng, 16_569))
}

/// A checksum of all the evidence that this build makes of the corpus.
fn checksum_of_evidence(job: &Job) -> String {
    job.write("ref.fa", reference());
    job.write("targets.bed", "chr1\t5000\t9000\nchr1\t50000\t50300\n");
    job.sh(
        r#"set -e
        logstep simulate --reference ref.fa --output sim --patients 3 --depth 30 --skew 10 --seed 1 >/dev/null
        logstep index ref.fa
        find sim -type f -exec touch -d 2000-01-01T00:00:00Z {} +
        for options in '' --keep-duplicates '--targets targets.bed'; do
            logstep call --reference ref.fa --samples sim/samples.csv --serial --overwrite --output out $options
            grep '"xxh128"' out/evidence/manifest.json >>sums
        done
        call='logstep call --reference ref.fa --serial'
        $call --samples sim/samples.csv --cram --gvcf --output own
        printf 'patient,sample,gvcf\nP0001,P0001,own/samples/P0001.g.vcf.gz\n' >gvcf.csv
        printf 'patient,sample,lane,cram\nP0001,P0001,1,own/samples/P0001.cram\n' >cram.csv
        touch -d 2000-01-01T00:00:00Z own/samples/*
        $call --samples gvcf.csv --output imported
        $call --samples cram.csv --keep-alignments --output kept
        grep -h '"xxh128"' imported/evidence/manifest.json kept/evidence/manifest.json >>sums"#,
    );
    assert_eq!(job.sh("sort -u sums | wc -l").trim(), "11");
    job.sh("sha256sum sums | cut -c -16").trim().to_owned()
}

#[test]
fn a_listed_build_makes_the_evidence_of_its_version_and_any_other_is_a_version_of_its_own() {
    let job = Job::new();
    let [version, digest] = ["caller version", "evidence digest"]
        .map(|name| job.sh(&format!("logstep --version | sed -n 's/^{name} //p'")));
    let (version, digest, corpus) = (version.trim(), digest.trim(), &*checksum_of_evidence(&job));
    let rows = rows();
    if let Some(&row) = rows.iter().find(|row| row[1] == digest) {
        return assert_eq!(row, [version, digest, corpus]);
    }
    assert_eq!(version, format!("unlisted-{digest}"));
    let [last, _, last_corpus] = *rows.last().unwrap();
    let next = last.parse::<u32>().unwrap() + u32::from(corpus != last_corpus);
    println!("{next}\t{digest}\t{corpus}\t{}", env!("CARGO_PKG_VERSION"));
}

#[test]
fn the_version_changes_exactly_when_the_evidence_does() {
    for [[was, _, then], [is, _, now]] in rows().array_windows() {
        let is_alike = then == now && *now != "-";
        assert_eq!(is.parse::<u32>().unwrap(), was.parse::<u32>().unwrap() + u32::from(!is_alike));
    }
}

#[test]
fn the_evidence_does_not_depend_on_how_many_reducers_made_it() {
    let job = Job::new();
    job.write("ref.fa", reference());
    job.sh(r#"set -e
        logstep simulate --reference ref.fa --output sim --patients 1 --depth 60 --seed 1 >/dev/null
        logstep index ref.fa
        call='logstep call --reference ref.fa --samples sim/samples.csv --gvcf'
        $call --serial --output serial
        $call --threads 5 --output out
        # The provenance has the command line.
        diff -r -x provenance.json -x checksums.tsv serial out"#);
}
