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
