# The VCF in shards

**The problem.** The VCF of 100,000 genomes is hundreds of terabytes. No index reaches past 256 TiB, and many file systems hold less in one file.

| Option | Verdict |
| --- | --- |
| A shard is one key, whose reducer creates the file | N reducers would do the whole last stage |
| Make the engine cut its ranges of keys at the shards | Cuts could lie only between blocks, whose size follows the cohort's. Every wave's planning would have to know of them |
| Genotype in a stage that appends to files | Only the stage before the last may append, and the samples' own files need that |
| **Write the parts as ever, and join each shard from its stretch of them** | Chosen. The copies that join a file already take any stretch of a part |

A reducer ends its BGZF block where a record is the first of its shard, and notes the offset. Since [`--pgen`](pgen.md), a shard may have many stretches. The VCF's header is itself the first stretch of the parts, so each shard
is that stretch, its own, and the end block. One file is the same code with one shard. Shards are joined a few at a time, and a later epoch keeps those that are whole.

The cuts divide the genome, or the targets, evenly. A deletion belongs to the shard of its `POS`, so a query of the next shard alone does not find it.
