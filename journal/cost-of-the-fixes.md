# What the fixes since 0.2.0 cost in time

0.2.0 (96c0ee4b) and db755a34 ran in turn on 32 quiet cores of an AMD EPYC, after one untimed run each. Both were installed with `pip install .`. Nothing was tuned.

    logstep simulate --output s --patients 4 --genome-size 50M --depth 30 --task-pairs 500000; logstep index s/ref.fa
    logstep call --reference s/ref.fa --samples s/samples.csv --output o [--cram --gvcf]
    seq 1 60000000 | awk '{print "k" int(1000000*rand()^3) "\t" $1}' >lines
    logstep stream --input lines --output o --map 'cut -f1' --reduce 'uniq -c'

The Python job sums 16 million pairs from 400 tasks, by the key `int(100000 * random() ** 3)`.

| Seconds | 0.2.0, wall | db755a34, wall | 0.2.0, CPU | db755a34, CPU |
| --- | --- | --- | --- | --- |
| `call` | 3.31, 3.64, 3.60 | 3.55, 3.59, 3.79 | 77.4, 83.0, 80.9 | 84.6, 85.6, 89.0 |
| With `--cram --gvcf` | 4.94, 4.92, 5.09 | 5.48, 5.29, 5.40 | 124.1, 126.2, 127.4 | 135.1, 134.3, 138.0 |
| `stream` | 2.50, 2.63, 2.65 | 2.58, 2.64, 3.08 | 44.3, 45.5, 44.5 | 51.4, 51.5, 55.3 |
| Python | 3.53, 3.63, 3.55 | 4.02, 3.66, 3.98 | 69.8, 74.4, 72.4 | 74.7, 68.3, 71.6 |

Both passed 133,098 variants, and gave the same sum in Python. Each build had its own draw of `lines`, since `awk` seeds by the clock, so those outputs could not be compared.
On one draw of a tenth the size, both equalled `sort | uniq -c`. The runs are short, so they say nothing of saves, or of a file server.
