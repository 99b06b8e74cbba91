"""Has Hail read the cohort of families.py as it is, and prints what it found as a line of JSON."""

import json

import hail as hl

hl.init(master="local[2]", quiet=True, log="hail.log", spark_conf={"spark.ui.enabled": "false"})
calls = hl.import_vcf("builtin/cohort.vcf.gz", force_bgz=True, reference_genome="GRCh37")
samples = hl.sample_qc(calls).cols().sample_qc.collect()

split = hl.split_multi_hts(calls)
trio = hl.Pedigree.read("trio.fam")
found = {}
for name, rows in ("autosomes", split.filter_rows(split.locus.in_autosome())), ("all", split):
    try:
        de_novo = hl.de_novo(rows, trio, pop_frequency_prior=hl.missing(hl.tfloat64))
        found[name] = de_novo.aggregate(hl.agg.counter(de_novo.confidence))
    except hl.utils.java.HailUserError as error:
        found[name] = str(error).splitlines()[0]
least_call_rate = min(sample.call_rate for sample in samples)
print(json.dumps({"samples": len(samples), "least_call_rate": least_call_rate, "de_novo": found}))
