# An inflater of our own

**The problem.** Reads compress to short copies. A usual inflater then spends its time waiting: for one look-up to say where the next starts, and to learn whether a literal or a copy comes next.

**The design.** A Huffman code synchronises itself, so four lanes decode at even distances within one block, and a lane's tokens count from where the one before it meets them (`inflater/tokens.rs`).
A second step turns the tokens into text, with a literal as just another copy (`inflater/window.rs`). Neither branches on the kind of a token.

## In a whole job

On 32 quiet cores of Zen 3, with AVX2 and no AVX-512, 40 million pairs were profiled once at each commit. Inflating fell from 1,045 ns a pair at 091957ff to 630.
With 32 copies of `examples/inflate` side by side, reading a file in order fell from 1,207 to 858 for binned qualities, and from 2,036 to 1,385 for HG002's forty.

## What did not pay

Nanoseconds for two reads, in order. The four builds ran once, at the same time on one core.

| | HG002, `gzip -6` | `gzip -1` | Binned qualities |
| --- | --- | --- | --- |
| As it is | 757 | 899 | 518 |
| Lanes that overlap by 32 tokens, not 16 | 750 | 901 | 510 |
| Lanes twice as long, which would waste more at the end of each short block | 737 | 896 | 498 |
| A table of 12 bits, not 11 | 800 | 966 | 529 |
