# Second opinions on damage

Code: `crates/protocol/src/coordinator/damage.rs`. Tests: `crates/cli/tests/processes/saved_work.rs`.

## The problem
A node that could not read a saved file reported it as damaged, and the leader discarded it. That is right
for a flipped bit. But a host whose mount is missing, or is of another folder, finds every file missing, and
on its word the job threw away work that all others could read.

## Options
| Option | Outcome |
| --- | --- |
| The leader looks for itself | Not built. The leader's host may be the one with the bad mount. |
| Check each mount once, as its host joins | Not enough. A mount can go bad later, and the report then looks the same. |
| Ask other hosts, as a step of the job | Chosen. |

The file's writer, up to three other hosts and the reporter look again. The reporter is asked since a stale
cache may have misled it. If the others read the file well, the reporter is excluded and named, and nothing
is discarded. It costs nothing until damage is reported.

## A host that is alone
A host whose peers are all gone has nobody to ask. Our first rule made it wait on any missing file. The
simulator then failed seeds in which a file really had been deleted, and the job should have made it again.
The second made it wait only for a missing folder, so it still discarded a file on its own word. Now a
[wrong mount](mounts.md) is never reported as damage, and the wait is gone. Second opinions remain for a
host whose cache or client is at fault.

## A stale view of the output
An NFS client remembers that a name was absent. So a host could learn that the job was complete, fail to see
the output, and advise deleting the state folder. Now it waits for the name, and no message advises that.
Between two Linux clients, on NFS 3 and 4.2, the second host saw the output after 1 s and exited with 0.

## Second opinions on inputs
This is the design of 74314151. [Frozen names](frozen-names.md) have replaced it.

Code: `protocol/src/ballot.rs`, with `engine/src/launch/panel.rs` for plans and `protocol/src/coordinator/planner/inquiry.rs` for
listings. Tests: `crates/cli/tests/processes/views.rs`.

A missing mount looks like an empty folder, so it gives no error to ask about. Every plan and listing is therefore made several times.

| Option | Outcome |
| --- | --- |
| Compare the file system of each folder | Not built. Its id is not the same on all clients of every file system, and jobs open their own files. |
| Two hosts must agree | Not enough. With one host in a hundred bad, one of a thousand sources would often get two. |
| Check the plan beside the first tasks | Only for a launch that had one host. A launch cannot change its plan, so a bad planner would end it for all. |
| **Three hosts that are far apart in the roster, or most of five** | Chosen. Three bad ones that agree can still be drawn. |

A refusal is a vote too. A host that cannot find a file loses a tie, since one that has read it knows more. An error that may pass is no vote.
