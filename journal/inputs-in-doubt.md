# Reading the inputs in doubt once

Code: `inputs/receipts/shares`.

## The problem

After a `chmod`, a launch reads the inputs of saved work again. The planner and two witnesses each did so, and when no plan came, host after host began to plan as well. Each slowed the rest.
With storage on which one reading takes 15 s, a job went on after 14 s on one host, and after 88 s on sixteen. In a larger test, nine hosts had read one pair of files 32 times after 420 s, and had printed nothing.

## The options

| Option | Outcome |
| --- | --- |
| Leave it to the nodes' audit after a few seconds, as is done beyond 4 GiB | Not built. What a host finds would depend on its speed, so hosts would disagree on what `--overwrite` discards. And a finished job has no nodes. |
| Only the planner reads | Not built. Work is discarded only on the word of two hosts, and one that takes over would begin again. |
| Keep others from taking over while the planner reads | Not built. A planner whose reads hang would hold up all. |
| **Whoever reviews takes shares, by notes on storage** | Chosen. A host that joins in then helps. |

Only "unchanged" is taken from another host, for the very stamps that this one sees, and only if that host began the share after this command was given. So a change is still found by each host for itself, and a mount that hides edits gains no memory of earlier launches.
A share whose note stands still for ten seconds passes to another host.

## What it comes to

| Sixteen hosts, and 15 s for one reading | Before | Now |
| --- | --- | --- |
| An unfinished job goes on after | 88 s | 14 s, with 0.8 readings of all inputs. One host takes 13 s |
| A finished job is found unchanged after | 60 s | 16 s, with 1.0 readings |

That is one run each. The finished job first took 31 s and two readings: its notes lay in the scratch folder, which the first host to pass the job clears, and another host then takes a second look. They now lie with those of reruns, and stay.

Only hosts that plan or check take shares: three at first, and more as time passes. So the check of a finished job of a petabyte is still slow, and wants `--trust-dates`. A host that is started later reads again what was read before it.
