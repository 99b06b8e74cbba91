
## In a whole job

On 32 quiet cores of Zen 3, with AVX2 and no AVX-512, 40 million pairs were profiled once at each commit. Inflating fell from 1,045 ns a pair at 091957ff to 630.
With 32 copies of `examples/inflate` side by side, reading a file in order fell from 1,207 to 858 for binned qualities, and from 2,036 to 1,385 for HG002's forty.
