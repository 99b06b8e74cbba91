# The whole job, beside 0.1.0

Each stage has its own page, with what each change gains alone. This one has the sums, on 32 cores that ran nothing else. They have AVX2 and no AVX-512.

    bench/genome prepare --megabases 600 --depth 30 --seed 77103 --no-serial --work data
    logstep simulate --output small --patients 1000 --genome-size 100k --depth 30 --seed 77103
    time logstep call --reference DIR/ref.fa --samples DIR/samples.csv --output out [--cram --gvcf]

Wall seconds, and CPU seconds, in three alternating rounds. Both builds used 74314151's index.

| | Commit | First | Second | Third |
| --- | --- | --- | --- | --- |
| One patient, both options | 74314151 | 60.26, 1,700 | 52.47, 1,476 | 50.73, 1,399 |
| | 76127338 | 24.39, 685 | 20.64, 582 | 20.31, 569 |
| One patient, neither | 74314151 | 24.06, 659 | 21.42, 601 | 20.07, 559 |
| | 76127338 | 16.65, 453 | 15.43, 413 | 14.79, 399 |
| 1,000 patients, both | 74314151 | 9.69, 225 | 9.91, 229 | 9.36, 209 |
| | 76127338 | 4.49, 99 | 4.26, 92 | 4.24, 92 |

Each build's files were the same in every round. With both options the patient's SNPs scored alike: 728,029 found, 16,763 missed and 61 extra. Indels went from 2,437 missed and 60 extra to 2,433 and 59.
The input is 8.62 GB, the index 1.70 and the output 2.02. By its report the job read 12.39 GB and wrote 2.41. Its peak of memory fell from 20.4 GB to 14.0.

## What is left

A pair takes 6.8 µs by default and 9.7 with both options. The goals are 5.0 and 8.2 on these cores.

- **Idle cores** are 12% with both options, and 16% without. At e8266b1e, on 400 Mb, the busy cores in each quarter of a second were 1, 4, 11 and 25, then about 30 for 10 s, then 27, 23, 14 and 17 as the map ended,
  31 for 4.5 s, and then 23, 1, 0, 10, 12, 11, 12, 5, 12, 12, 0 and 0. So the last two stages, and the save between them, cost most.
- **Aligning** was then still over a quarter of the default job, and has been tuned since.
- **Large slices are partly inflated twice** if a thread has under about 110 times their size in memory. The whole genome of 3.1 Gb has larger slices, and was not timed.

## Rivals

CPU seconds for 100 Mb at 30x of simulated reads, with AVX2, on four cores of a crowded machine. Each ran once, and not under the same load. Accuracy was not compared.

| | CPU s |
| --- | --- |
| logstep `--cram --gvcf` at ea58e5de, with its index made beforehand | 37 |
| strobealign 0.19.1, which indexes as it starts | 501 |
| then samtools 1.16 `fixmate`, `sort` and `markdup` to CRAM | 160 |
| then `bcftools mpileup` and `call`, without a gVCF | 467 |
| That pipeline in all | 1,128 |

## Wrong guesses

- The stages were first tuned on a crowded machine with AVX-512. There the aligner's first step seemed to halve its time. On the quiet cores it saved a fifth: the two builds had been timed under different loads, and AVX2 gained less.
  Only builds that run side by side, or in turn, can be compared.
- A first count of idle cores from `/proc/stat` gave about 45% during the map. It had left out the column of niced time, in which map threads run.

## The tests on a crowded machine

With five to seven runnable threads for each core, three parts of the suite failed once, none with a wrong answer.

- The emulated NFS hosts ran out of time. They now run after the other parts.
- A test of `--overwrite` counted attempts where it meant tasks, and found 10 for 9. A straggler's second attempt is the likely cause. It now counts tasks.
- `strays::the_job_finishes_while_a_replaced_launch_has_only_its_nodes_awake` gives its strays two seconds for 16 tasks, and they had begun 13. It is unchanged.
