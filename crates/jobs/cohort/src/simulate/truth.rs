//! The true genotypes, as an indexed VCF.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use noodles_core::Position;
use noodles_csi::binning_index::index::header;
use noodles_csi::binning_index::index::reference_sequence::bin::Chunk;

use super::population::{self, Population, Site};
use super::territory::Territory;

/// Writes `path` and its `.tbi`.
pub fn write(path: &Path, territory: &Territory, population: &Population) -> Result<()> {
    write_files(path, territory, population).with_context(|| format!("writing {}", path.display()))
}

fn write_files(path: &Path, territory: &Territory, population: &Population) -> Result<()> {
    let mut vcf = noodles_bgzf::io::Writer::new(File::create(path)?);
    let mut indexer = noodles_tabix::index::Indexer::default();
    indexer.set_header(header::Builder::vcf().build());
    write_header(&mut vcf, territory, population.patients)?;
    for (segment, sites) in territory.segments.iter().zip(&population.sites) {
        let contig = &territory.contigs[segment.contig].name;
        for site in sites {
            let first = Position::try_from(segment.offset + site.allele.position + 1)?;
            let last = Position::try_from(segment.offset + site.allele.end())?;
            let start = vcf.virtual_position();
            write!(vcf, "{contig}\t{first}\t.\t")?;
            vcf.write_all(&alleles_and_genotypes(site, population.patients))?;
            indexer.add_record(contig, first, last, Chunk::new(start, vcf.virtual_position()))?;
        }
    }
    vcf.finish()?;
    Ok(noodles_tabix::fs::write(path.with_added_extension("tbi"), &indexer.build())?)
}

fn write_header(vcf: &mut impl Write, territory: &Territory, patients: u32) -> Result<()> {
    writeln!(vcf, "##fileformat=VCFv4.2\n##source=logstep simulate")?;
    for contig in &territory.contigs {
        writeln!(vcf, "##contig=<ID={},length={}>", contig.name, contig.length)?;
    }
    writeln!(vcf, r#"##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">"#)?;
    let names: Vec<_> = (0..patients).map(population::name).collect();
    writeln!(vcf, "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t{}", names.join("\t"))?;
    Ok(())
}

fn alleles_and_genotypes(site: &Site, patients: u32) -> Vec<u8> {
    let (reference, alternate) = (&site.allele.reference, &site.allele.alternate);
    let mut line = [reference, &b"\t"[..], alternate, b"\t.\tPASS\t.\tGT"].concat();
    for patient in 0..patients {
        line.extend(match (site.is_on(2 * patient), site.is_on(2 * patient + 1)) {
            (false, false) => b"\t0/0",
            (true, true) => b"\t1/1",
            _ => b"\t0/1",
        });
    }
    line.push(b'\n');
    line
}
