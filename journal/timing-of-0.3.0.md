# 0.3.0 against d638dbd3

The mix takes 0.74 of the CPU time a pair, and a release 0.80. **The real trio takes 1.12, and 1,000 small patients 1.11.** The `stream` and Python jobs also took more in every round, but within the noise.

Release builds of d638dbd3 and 62e35fa4 (0.3.0) ran in turn, three times each with no warm-up. The machine was virtual, with 32 cores of an AMD EPYC, 128 GiB and ext4, and ran nothing else. Its host was busier in round 2.

## Every run

Ratios are of medians. Bold ones are slower.

| Job | | d638dbd3 | 62e35fa4 | Ratio |
| --- | --- | --- | --- | --- |
| The mix | s | 8.2, 6.9, 6.3 | 5.0, 5.3, 4.9 | 0.72 |
| | core-s | 190.0, 158.9, 148.5 | 108.6, 115.7, 108.1 | 0.68 |
| A release of 32 patients | s | 2.7, 2.7, 2.4 | 2.1, 2.2, 2.1 | 0.78 |
| | core-s | 22.3, 24.3, 22.3 | 17.3, 18.6, 17.8 | 0.80 |
| 1,000 small patients | s | 3.1, 3.6, 3.2 | 3.5, 3.8, 3.4 | **1.09** |
| | core-s | 69.7, 82.2, 74.4 | 82.9, 86.9, 81.4 | **1.11** |
| `stream` | s | 2.8, 3.0, 2.6 | 2.9, 3.1, 2.8 | **1.04** |
| | core-s | 33.8, 36.6, 31.3 | 35.4, 37.4, 35.2 | **1.05** |
| Python | s | 5.2, 6.1, 5.1 | 5.3, 6.3, 6.0 | **1.15** |
| | core-s | 59.3, 72.0, 61.5 | 65.4, 72.8, 68.0 | **1.11** |

| `bench/mix`, less a job's fixed costs | d638dbd3 | 62e35fa4 | Ratio |
| --- | --- | --- | --- |
| The mix: µs a pair (of which aligning) | 16.7 (8.6), 18.3 (9.6), 16.9 (8.9) | 12.5 (4.0), 13.2 (4.2), 12.4 (4.0) | 0.74 |
| Core-hours a genome at 30x, scaled from the mix | 1.71, 1.88, 1.74 | 1.28, 1.36, 1.27 | 0.74 |
| The trio: µs a pair (of which aligning) | 10.0 (2.8), 10.5 (2.9), 10.1 (2.7) | 11.6 (2.7), 11.3 (2.6), 10.5 (2.5) | **1.12** |

- The trio's median lies above d638dbd3's range, and the rise is outside the aligner. The small patients' core-seconds lie just above it. Their seconds, and both figures of `stream` and Python, lie inside it.
- The jobs last 2 to 8 s, and d638dbd3's own runs differ by up to 30%. Its first run of the mix was the first job of all, and its slowest.

## The answers

Each build gave the same figures in all three rounds, and `logstep verify` passed the three genomic jobs' outputs every time.

| | d638dbd3 | 62e35fa4 |
| --- | --- | --- |
| `stream`, and Python: checksums | 9cb8883f, 102cb993 | The same |
| Records: the release, the small patients | 104,058, 733 | 104,054, 732 |
| Records: the mix | 155,532 | **86,679** |
| The mix's recall: SNPs, indels | 99.05%, 98.99% | **98.99%**, 98.99% |

The calls are not the same: the caller's version went from 7 to 8. 0.3.0 calls nothing in long arrays of satellite, which the mix's truth leaves out, and that probably explains the mix's count. The records were only counted, so none of these differences was traced.

## To repeat it

`old` and `new` are checkouts, each built with `cargo build --release --locked --bin logstep`. `DATA` is the folder that [bench/README.md](../bench/README.md) describes. Both builds used the index that d638dbd3 built.

    export REF_PATH=/nonexistent
    mkdir work
    new/bench/mix prepare --data DATA --pairs 8000000 --seed 918273 --work work/mix --binary old/target/release/logstep
    for it in old new; do new/bench/five-jobs prepare work $it; done
    sed 's/list(jobs\[OURS\].check_likeness())/[]/' new/bench/mix >new/bench/mix-timed
    for it in old new old new old new; do
      new/bench/five-jobs run work $it
      python3 new/bench/mix-timed run --data DATA --work work/mix --binary $it/target/release/logstep \
        --repeats 1 --sets mix trio --no-traffic
    done

To save time, the `sed` leaves out the check that the ordinary pairs are like the trio, so this seed has not had it. `bench/five-jobs` draws its cohorts' seeds, so their counts of records will differ.
