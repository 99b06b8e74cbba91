# One implementation, real or simulated

Code: `crates/io`.

## The problem
[The first simulator](first-simulator.md) ran the protocols' state machines inside a hand-written model of the node. Every
wrong answer and hang that [the independent checks](independent-check.md) found lay in the code that the model stood in for:
threads, sockets, files and the last rename. That code had to run under the simulator too, without getting slower or
harder to read.

## The design
Five traits describe a machine: `FileSystem`, `Transport`, `Clock`, `Threads` and `Processes`. One implementation is Linux and
tokio. The other is [the simulator's](simulator.md).

The engine does not name the traits. It calls `logstep_io::fs`, `net`, `time`, `thread`, `task`, `sync` and `process`, which look
like their namesakes in `std` and `tokio`, so most files changed only in their imports. Each of those calls goes to the one
machine that the process has installed. `clippy.toml` forbids the originals in the engine's crates, so new code cannot slip
past the simulator unnoticed.

A real call costs one more indirect jump, beside a system call. Vectored writes, reads into the receiver's own buffers, and
mapped shared files pass through the traits as they were. Locks and channels are those of `std` unless a simulator is installed.
We have not timed this change by itself.

## The options
These were weighed by reasoning. Only the last was built.

| Option | For | Against |
| --- | --- | --- |
| Make the host and the node state machines without I/O | The purest, and the protocols are written so | Their bugs were in the order of blocking calls, which would move to a driver that is again not simulated |
| A type parameter or a handle in every struct | The dependency shows in each signature | Nearly every function touches a file or the time, so it would be in nearly all of them |
| Swap `std` and `tokio` at compile time, as madsim and loom do | No indirect calls | Two builds, of which the tested one is not the shipped one. A job's own code would need the second too |
| Catch system calls, as Shadow and hermit do | No change to the code | Faults could not be aimed at the engine's steps so easily, and a seed would cost real processes |
| **Traits behind look-alike modules, chosen once a process** | One build, and ordinary code | The machine is a global, so a process can simulate only one seed |

## What stays outside
The launcher, which only starts commands through Slurm or `mpirun`. The serial reference run, which should share nothing with
the engine. And the jobs: `stream` and `genomics` use the real machine, and the simulator brings a job of its own.

## What we missed
The first replays differed now and then. The engine read `std::env::args` to tell a rerun from another command, and so hashed
the simulator's own options. The command line now comes from `Processes` too.
