# Crossing the network once

Code: `crates/collective/src/topology/gateways.rs`.

## The problem
A node may have 150 peers. With 250 hosts, one round over all of them is too many, so `auto` took two, and every byte
crossed the network twice. On 128 hosts the fastest radix had been 8x128, which crosses only once.

## The idea
A host has many nodes, and only one of them need know each other host. A block goes to its host's *gateway* for the
destination's host, across, and then home. That is three hops, as before, but only one leaves the host. Both ends pick
their gateway by the distance between the hosts, so they share a socket, and hosts may differ in size. The router did not
change: it is another plan. At 8,000 nodes, a node has 39 peers.

## Measured
One-core machines, the median of three exchanges in one launch. The sizes are what each node sends to each other node.

| Hosts x nodes | Size | `gateways` | Two rounds across | One round across, with more peers |
| --- | --- | --- | --- | --- |
| 125 x 64 | 256 B | **4.8 s** | 8.7 | over the limit |
| 16 x 32 | 256 B | 0.28 | **0.20** | 0.29 |
| 16 x 32 | 8 KiB | 4.2 | 4.0 | **3.3** |
| 16 x 4 | 128 KiB | 0.73 | 0.85 | **0.64** |

It loses where hosts are few, since half the nodes are then no gateway, and the plain round fits anyway. So it is one
candidate of `auto`, under the same cost model. It is left out if it needs over 70 links, since the plans for small
blocks cannot run over its links and need room: 1,000 hosts of 8 still take 8x32x32. Whether that is right there has not
been measured.
