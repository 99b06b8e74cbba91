# Encrypting the links

Code: `crates/net/src/frame.rs` and `endpoint/handshake.rs`.

## The problem
Links proved the job's secret once, and then carried patients' reads in the clear, under a checksum that
anyone could forge.

## Options
| Option | Outcome |
| --- | --- |
| TLS (`rustls`) | Not built. It wants certificates where we have a shared secret, and keeps buffers for each link. The mesh keeps none, so that an idle link costs no memory. |
| Noise (`snow`, NNpsk0) | Not built. Its key exchange takes 143 µs, for each link of each epoch, and a host of 64 nodes on one core has 3,400 links. What that buys is forward secrecy. But the secret lies beside the job's data, so whoever steals it needs no recorded traffic. |
| **AES-256-GCM from `ring`, keyed by the handshake that we had** | Chosen. Both ends had already drawn a nonce each, so two more keyed hashes give a key for each direction. The frame's tag takes the place of its checksum. |

Links between the processes of one host are not encrypted, since their bytes never leave the kernel. The
caller decides that from the two addresses, and says so in its authenticated hello.

Shared files used to go out by `sendfile`, with no copy. Each chunk is now read, encrypted and sent.

## What it costs
`bench/encryption --repeats 5` with de58d40 and, as `--plain`, its parent, on a quiet 32-core machine. Sixteen hosts had two
cores and a loopback address each. The shuffle had 128 nodes, and the campaign 16 patients of 10 Mb at 30x. All VCFs
were the same. The first two columns are medians, and each ratio is taken within one round.

| | Plain | Encrypted | Median ratio | Range of the five rounds |
| --- | --- | --- | --- | --- |
| Campaign, seconds | 4.36 | 4.41 | 1.01 | 0.98 to 1.05 |
| Campaign, CPU seconds | 111.5 | 112.4 | 1.01 | 0.97 to 1.05 |
| Shuffle of 64 B a pair, ms | 3.10 | 3.20 | 1.00 | 0.93 to 1.21 |
| 1 KiB | 4.79 | 5.15 | 1.13 | 0.95 to 1.18 |
| 16 KiB | 43.5 | 44.3 | 1.03 | 0.95 to 1.16 |
| 128 KiB | 265 | 273 | 1.05 | 0.99 to 1.08 |

The goal was under 2% of a campaign. The median meets it, but two rounds of the five do not, and runs this short vary by
more than 2%. The allgather, which lost `sendfile`, was not timed apart.
