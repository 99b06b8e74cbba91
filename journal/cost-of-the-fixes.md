# What the fixes since 0.2.0 cost in time

0.2.0 (96c0ee4b) and ef5da6bd ran in turn on 32 quiet cores of an AMD EPYC, after one untimed run each. Both were installed with `pip install .`. Nothing was tuned.

    logstep simulate --output s --patients 4 --genome-size 50M --depth 30 --task-pairs 500000; logstep index s/ref.fa
    logstep call --reference s/ref.fa --samples s/samples.csv --output o [--cram --gvcf]
    seq 1 60000000 | awk 'BEGIN {srand(1)} {print "k" int(1000000*rand()^3) "\t" $1}' >lines
    logstep stream --input lines --output o --map 'cut -f1' --reduce 'uniq -c'

The Python job sums 16 million pairs from 400 tasks, by the key `int(100000 * random() ** 3)`.

| Seconds | 0.2.0, wall | ef5da6bd, wall | 0.2.0, CPU | ef5da6bd, CPU | CPU, by medians |
| --- | --- | --- | --- | --- | --- |
| `call` | 3.92, 4.15, 3.89 | 4.21, 4.32, 4.34 | 89.8, 91.2, 90.3 | 97.9, 98.2, 96.9 | +8% |
| With `--cram --gvcf` | 6.00, 5.68, 6.18 | 6.49, 6.64, 6.80 | 147.0, 142.5, 144.3 | 153.4, 152.6, 151.0 | +6% |
| `stream` | 3.07, 3.05, 2.86 | 3.32, 3.04, 3.32 | 50.8, 50.7, 49.8 | 60.8, 59.2, 61.3 | +20% |
| Python | 3.27, 3.23, 3.05 | 3.50, 3.51, 3.39 | 57.8, 57.6, 54.8 | 56.7, 56.9, 53.4 | -2% |

Wall time rose by 8% to 11%. In every run both builds passed 133,097 variants, and gave the same bytes in `stream` and the same sum in Python.
The runs are short, so they say nothing of saves, or of a file server. At db755a34 the last column was +6%, +7%, +16% and 0.

`bench/many-hosts --hosts 1000 --every 10` at ef5da6bd met 11 faults, and took 116 s from its first epoch, in one run on a disk. Every file equalled the serial run's, and no host was excluded. Just before 0.2.0 it took 115 s.
