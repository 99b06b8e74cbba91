#!/bin/bash
# Records what a release stores, for the tests in crates/cli/tests/processes/upgrades.rs. It needs root.
#
#   scripts/record-release.sh PROGRAM PYTHON_FOLDER ARCHIVE.tar.zst
#
# It refuses a build whose caller version is not listed, so no release goes without one.
# Everything is made in /mnt/project, under a private mount. For each of `call`, `stream` and `python`,
# `done` is a finished job's output, and `half.state` is the state of a job that failed half-way.
set -euo pipefail
if [[ ${1-} != --inside ]]; then
  exec unshare --mount --uts --net "$0" --inside "$(realpath "$1")" "$(realpath "$2")" "$(realpath "$3")"
fi
if "$2" --version | grep -q unlisted; then
  echo "its caller version is unlisted: see crates/cli/tests/processes/caller_version.rs" >&2
  exit 1
fi
mount -t tmpfs tmpfs /mnt
mkdir -p /mnt/release/python /mnt/project/{call,stream,python,python-files}
cp "$2" /mnt/release/logstep
cp -r "$3/logstep" /mnt/release/python
ip link set lo up
# A state folder keeps its host's table of mounts, and this machine's are of no use there.
exec 3>"$4"
cd /
findmnt --raw --noheadings --output TARGET | sed -E '/^\/($|mnt|proc|dev|sys)/d' | sort -r | xargs -r umount --lazy
run() { env -i LC_ALL=C PYTHONDONTWRITEBYTECODE=1 PATH=/mnt/release:/usr/bin:/bin PYTHONPATH=/mnt/release/python "$@"; }
fails() { if run "$@"; then echo "this was to fail: $*" >&2; exit 1; fi; }
few=(--nodes 2 --threads 1)
run logstep --version >/mnt/project/version

# The later tasks of `stream` and Python fail on a host of this name.
hostname unlucky

cd /mnt/project/call
run logstep simulate --output . --patients 3 --genome-size 10000 --depth 12
run logstep index ref.fa
# The last patient gets two lanes, so that it can be half finished.
for mate in 1 2; do
  whole=reads/P0003/00000_R$mate.fq.gz
  gzip -dc $whole | tail -n +801 | gzip -n >reads/P0003/00001_R$mate.fq.gz
  gzip -dc $whole | sed -n 1,800p | gzip -n >first && mv first $whole
done
echo P0003,P0003,00001,reads/P0003/00001_R1.fq.gz,reads/P0003/00001_R2.fq.gz >>samples.csv
call=(logstep call --reference ref.fa --samples samples.csv --cram --gvcf "${few[@]}")
bad=reads/P0003/00001_R2.fq.gz
mv $bad sound && head -c -100 sound >$bad
fails "${call[@]}" --output half --keep-going
# `delivering.state` has delivered the first two patients to `some`. The job `delivered` has put all in `all`.
fails "${call[@]}" --output delivering --deliver some --keep-going
mv sound $bad
run "${call[@]}" --output done
run "${call[@]}" --output delivered --deliver all
# `reusing.state` has reloaded the patients of `done`, and failed on a fourth.
head -c -100 reads/P0001/00000_R2.fq.gz >fourth_R2.fq.gz
cp reads/P0001/00000_R1.fq.gz fourth_R1.fq.gz
(cat samples.csv && echo P0004,P0004,0,fourth_R1.fq.gz,fourth_R2.fq.gz) >four.csv
fails "${call[@]/samples.csv/four.csv}" --reuse done --output reusing --keep-going

# `joined` is made of gVCFs, and `tools` has a command's results.
printf '%s\n' patient,sample,gvcf P0001,P0001,done/samples/P0001.g.vcf.gz P0002,P0002,done/samples/P0002.g.vcf.gz >gvcfs.csv
run logstep call --reference ref.fa --samples gvcfs.csv --output joined --pgen "${few[@]}"
run "${call[@]}" --output tools --reuse done --each 'when=date +%N >{out}/nanoseconds'

# Two unfinished jobs have failed on a third gVCF. `reading.state` has read the others, and `reusing.state` has their evidence.
mkdir ../gvcfs && cd ../gvcfs
cp ../call/ref.fa ../call/done/samples/*.g.vcf.gz .
{ echo patient,sample,gvcf && for it in P000{1,2,3}; do echo $it,$it,$it.g.vcf.gz; done; } >samples.csv
head -n 3 samples.csv >batch.csv
run logstep call --reference ref.fa --samples batch.csv --output batch "${few[@]}"
mv P0003.g.vcf.gz sound && head -c 1000 sound >P0003.g.vcf.gz
fails logstep call --reference ref.fa --samples samples.csv --output reading --keep-going "${few[@]}"
fails logstep call --reference ref.fa --samples samples.csv --output reusing --reuse batch --keep-going "${few[@]}"
mv sound P0003.g.vcf.gz

# A sample whose evidence is large enough to have an outline. Its reads and the index would only fill the archive.
mkdir ../large && cd ../large
run logstep simulate --output . --patients 1 --genome-size 3M
run logstep index ref.fa
run logstep call --reference ref.fa --samples samples.csv --output done "${few[@]}"
# `linking.state` has left that evidence in place, and failed on a second sample.
sed '1s/$/,lane,fastq_1,fastq_2/; 2,$s/$/,,,/' done/samples.csv >linking.csv
echo z,NA,z,,,1,z.fq, >>linking.csv && printf '@a\nACGT\n+\nII\n' >z.fq
fails logstep call --reference ref.fa --samples linking.csv --reuse done --output linking --keep-going "${few[@]}"
find . -mindepth 1 -maxdepth 1 ! -name ref.fa ! -name done ! -name 'linking.*' -exec rm -r {} +

# An unfinished campaign whose reference has an ALT contig, as Ensembl names them.
mkdir ../alt && cd ../alt
run logstep simulate --output . --patients 2 --genome-size 10000 --depth 2
{ echo '>HSCHR6_MHC_COX_CTG1 dna:scaffold HAP' && sed -n 2,20p ref.fa; } >copy && cat copy >>ref.fa
run logstep index --no-fast-path ref.fa
bad=reads/P0002/00000_R2.fq.gz
mv $bad sound && head -c -100 sound >$bad
fails logstep call --reference ref.fa --samples samples.csv "${few[@]}" --output half --keep-going
mv sound $bad

cd ../stream
seq 1000 | awk '{ print $1 % 7 "\t" $1 }' >input
cat >map.sh <<'END'
[ "$LOGSTEP_TASK" -lt 6 ] || [ "$(uname -n)" != unlucky ] || exit 1
sed 's/^/key/'
END
stream=(logstep stream --input input --task-lines 100 --map 'sh map.sh' --reduce 'cut -f1 | uniq -c' "${few[@]}")
fails "${stream[@]}" --output half --keep-going
# The tasks of `listing.state` have looked for a pattern in /tmp.
fails "${stream[@]/sh map.sh/ls /tmp/*.staged >/dev/null 2>\&1; sh map.sh}" --output listing --keep-going

cd ../python
cat >job.py <<'END'
import os
import sys

import logstep


def spread(number):
    yield number % 7, number


def square(pair):
    if pair[0] >= 4 and os.uname().nodename == "unlucky":
        raise RuntimeError("an unlucky host")
    yield pair[0] % 2, pair[1] ** 2


def total(key, values):
    return sum(values)


with logstep.Job(sys.argv[1], nodes=2, threads=1, keep_going=True) as job:
    sums = job.run(range(100), map=spread, reduce=total)
    print(list(job.run(sums, map=square, reduce=total)))
END
fails /usr/bin/python3 job.py half

# Its tasks name files. It has only an unfinished job.
cd ../python-files
for number in 1 2 3; do echo $number >file$number; done
cat >job.py <<'END'
import os

import logstep


def read(path):
    if path == "file3" and os.uname().nodename == "unlucky":
        raise RuntimeError("an unlucky host")
    with open(path) as file:
        yield path, int(file.read())


with logstep.Job("half", threads=1, keep_going=True) as job:
    print(sum(number for _, number in job.run(["file1", "file2", "file3"], map=read)))
END
fails /usr/bin/python3 job.py

hostname lucky
cd ../python
run /usr/bin/python3 job.py done >expected
cd ../stream
run "${stream[@]}" --output done

tar --create --zstd --format=pax --sort=name --numeric-owner --file - --directory /mnt/project . >&3
