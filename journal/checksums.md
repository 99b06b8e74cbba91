# One checksum for a file

## The problem
After R1 and R2 of a small sample were swapped, `--deliver --overwrite` kept the old CRAM file in its folder, and exited 0. The two files were compared by the CRC-32 in their manifests.
Any bytes followed by their own CRC leave that CRC's register in a state that depends only on their length. Every block and container header of a CRAM file ends with its CRC-32, so the file's told only the blocks' sizes.
It still caught random damage, which is all that the tests had tried.

## The choice

| Option | Outcome |
| --- | --- |
| Compare the folders' `checksums.tsv`, and leave the manifest | `--reuse` would still take a CRAM file that had been swapped for another. |
| Put a CRC-64 in the manifest | Two places would have one fact. Samples that 0.1.0 saved have a CRC-32 for each section, so both kinds would stay in the code. |
| **The manifest has no checksum of a CRAM file** | Chosen. Every output, 0.1.0's too, has the CRC-64/NVME of each file in `checksums.tsv`. It saves one pass of CRC-32 over every CRAM file. |

The list counts only if it has the manifest's own sum, so evidence cannot be paired with another output's CRAM files. The price is that `--reuse --cram` now needs the list.

Saved work names a reused sample by its evidence's hash, and finds its CRAM file again by the files that both were made from. The checksums only break a tie, so what 0.1.0 saved needs no conversion.

Two builds write different headers, so their CRAM files cannot be compared. Such folders were equal if they had the same evidence and the same set of inputs, which missed the same swap. They must now have the same rows, and the same content in the order of the paths.

## Lanes that share a version
The independent check then found a like fault without a CRC. A lane's version is a hash of its name, size and date, so `run1/R1.fq` and `run2/R1.fq` from one archive may share it. Either's content passed for both, and swapping their `lane` cells changed no digest.
Putting the path in the version would have left all old evidence as it was. So files that share a version are recognised only at their own paths and for the same rows. Otherwise their sample is aligned again.

The digest of a sample's libraries had each row by its file's name, so it missed a library that had moved from `run1/*_R1.fq` to `run2/*_R1.fq`. Namesakes are now numbered.

## Every other checksum
A CRC is blind only where the data has a CRC of *the same polynomial*, in binary, of bytes that it covers too.

| Checksum | Over | Can two valid files share it, beyond chance? |
| --- | --- | --- |
| CRC-64/NVME: parts, read-back, `checksums.tsv`, links | CRAM, BGZF, evidence, pickles | No. Those hold CRC-32s or xxHash. Evidence has CRC-64s, but of the inputs. |
| CRC-64/NVME: receipts, and files that users' code reads | FASTQ, gzip, zstd, xz, BAM, CRAM, anything | No for those. xz has another polynomial. Yes for a format whose blocks end with their CRC-64/NVME, if an edit keeps their sizes. |
| CRC-64/NVME: the seal, and a delivered folder's mark | `checksums.tsv`, which ends with its own | No. That is in hexadecimal. |
| xxHash: runs, blocks, the log, manifests, evidence | Anything | No. It is not linear. |
| CRC-32: the index's files | Tables and text | No. They hold no CRC. |
| CRC-32: 0.1.0's excerpts of a lane | Its first, middle and last 4 KiB | **Yes**, for a tiny CRAM file, or gzip that stores its text. They vouched for a lane that kept its size and date, and now do so for neither. Evidence also has an xxHash of each 4 MiB. |
| CRC-32: frames, the allgather's chunks, copies of shared files, the shuffle's audit, a Python result's records | Anything | Yes, but these only look for damage on the way, and choose between no versions. A flipped bit, a hole or a cut breaks the inner CRC, and so shows. |
