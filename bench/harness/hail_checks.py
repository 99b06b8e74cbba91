"""Has Hail read the cohort of families.py as it is, and prints what it found as a line of JSON."""

import json
import shutil
from glob import glob

import hail as hl

hl.init(master="local[2]", quiet=True, log="hail.log", spark_conf={"spark.ui.enabled": "false"})
calls = hl.import_vcf("builtin/cohort.vcf.gz", force_bgz=True, reference_genome="GRCh37")
samples = hl.sample_qc(calls).cols().sample_qc.collect()
found = {"samples": len(samples), "least_call_rate": min(sample.call_rate for sample in samples)}

split, trio = hl.split_multi_hts(calls), hl.Pedigree.read("trio.fam")
for name, rows in ("autosomes", split.filter_rows(split.locus.in_autosome())), ("all", split):
    try:
        de_novo = hl.de_novo(rows, trio, pop_frequency_prior=hl.missing(hl.tfloat64))
        found[f"de_novo in {name}"] = de_novo.aggregate(hl.agg.counter(de_novo.confidence))
    except hl.utils.java.HailUserError as error:
        found[f"de_novo in {name}"] = str(error).splitlines()[0]

# Hail's own joint caller, which is made for GATK's gVCFs.
shutil.rmtree("combined.vds", ignore_errors=True)
hl.vds.new_combiner(
    output_path="combined.vds",
    temp_path="hail-temp",
    gvcf_paths=glob("builtin/samples/*.g.vcf.gz"),
    intervals=[hl.eval(hl.parse_locus_interval("[20:1-500000]"))],
    reference_genome="GRCh37",
    force=True,
).run()
dense = hl.vds.to_dense_mt(hl.vds.read_vds("combined.vds"))
theirs = dense.annotate_entries(copies=dense.LGT.n_alt_alleles()).entries().key_by("locus", "s")
ours = calls.filter_rows(calls.locus.in_autosome() & (hl.len(calls.filters) == 0)).entries()
same = theirs[ours.locus, ours.s].copies == ours.GT.n_alt_alleles()
found["genotypes as from the combined gVCFs"] = ours.aggregate(hl.agg.fraction(same))
print(json.dumps(found))
