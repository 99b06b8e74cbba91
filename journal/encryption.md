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

## A replayed hello
The hello's tag proves nothing, since whoever listens on a dead host's port is sent one. Yet only *silent*
connections counted towards the cap of 256, and one that had sent a hello was held for two minutes. A stranger who
resent one hello used up a host's 4,096 descriptors, and the job failed.

| Option | Outcome |
| --- | --- |
| The answerer speaks first, so that the hello is the proof | Not built. A true caller's hello is usually there when its connection is accepted. With this it never is, so every burst of callers would look like an attack. |
| Refuse a nonce that is already held | Kept, since it makes one hello worth one place. But a listener can collect many. |
| Count a connection until its proof | Not enough alone. The caller took its link for open once it had sent the proof, so displacing a true caller would have broken a shuffle. |
| **That, and a fourth message that says the proof was taken** | Chosen. A caller that gets no welcome dials again. It costs one more packet a link, and the caller one more round trip. |

The kind that is more numerous, silent or challenged, gives way, so idle connections cannot displace a caller that
has sent its hello.
