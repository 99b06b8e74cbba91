# An example's order, quoted pedigrees, and a dead link under `verify`

**Found by.** Independent tests of the clients and of the operator's tools.

| Showed | Cause and fix | Test |
| --- | --- | --- |
| The records of `examples/bwa` came in an order that depended on the cores | Each reducer sorted its contigs as the reference has them. It keeps the keys' order | `examples::bwa_and_bcftools_find_the_planted_variants` |
| `--ped` refused a pedigree as R writes it | Quotes were taken for parts of the names | In `study/pedigree.rs` |
| `verify DIR` passed though a sample's folder was a link to nowhere | That was taken for a plain file. It is named | `recovery::verify_names_a_delivered_folder_that_is_a_link_to_nowhere` |

**Cost.** None.
