//! The `logstep` command. Each subcommand is one file in `command/`: its `Args`, and their `run`.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod command {
    pub mod bench;
    pub mod call;
    pub mod completions;
    pub mod demo;
    pub mod index;
    pub mod logs;
    pub mod pin;
    pub mod python_folder;
    pub mod python_host;
    pub mod python_script;
    pub mod python_step;
    pub mod score;
    pub mod simulate;
    pub mod status;
    pub mod stream;
    pub mod undo;
    pub mod verify;
}
mod urls;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use logstep_engine::job::print_line;
use logstep_genomics::digests;

#[global_allocator]
static ALLOCATOR: logstep_engine::Allocator = logstep_engine::Allocator;

/// MapReduce for clusters without local disks.
///
/// Run the same command on every host, or under srun or mpirun. Run it again to resume.
#[derive(Parser)]
#[command(name = "logstep", version = version(), max_term_width = 100, after_help = EXIT_STATUS)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    Demo(command::demo::Args),
    Call(Box<command::call::Args>),
    Pin(command::pin::Args),
    Stream(command::stream::Args),
    Status(command::status::Args),
    Logs(command::logs::Args),
    Undo(command::undo::Args),
    Verify(command::verify::Args),
    Simulate(command::simulate::Args),
    Index(command::index::Args),
    Score(command::score::Args),
    Bench(command::bench::Args),
    PythonFolder(command::python_folder::Args),
    PythonHost(command::python_host::Args),
    PythonScript(command::python_script::Args),
    PythonStep(command::python_step::Args),
    Completions(command::completions::Args),
}

const EXIT_STATUS: &str = "\
Exit status:
  0      the output is committed
  75     stopped on request, with the work saved
  other  the cause is on stderr";

/// The hosts of one launch must agree on these digests of their code.
fn version() -> String {
    let digests = [
        ("evidence", digests::EVIDENCE),
        ("joint", digests::JOINT),
        ("cram", digests::CRAM),
        ("stream", logstep_stream::DIGEST),
        ("python", logstep_python::DIGEST),
    ];
    let lines = digests.map(|(code, digest)| format!("\n{code} digest {digest}"));
    let caller = digests::CallerVersion::this();
    format!("{}\ncaller version {caller}{}", env!("CARGO_PKG_VERSION"), lines.concat())
}

fn main() -> ExitCode {
    logstep_io::process::keep_exit_statuses();
    let arguments = Cli::command().get_matches();
    let Cli { command } = Cli::from_arg_matches(&arguments).unwrap_or_else(|error| error.exit());
    let outcome = urls::refuse_among(&arguments).and_then(|()| match command {
        Command::Demo(args) => args.run(),
        Command::Call(args) => args.run(),
        Command::Pin(args) => args.run(),
        Command::Stream(args) => args.run(),
        Command::Status(args) => args.run(),
        Command::Logs(args) => args.run(),
        Command::Undo(args) => args.run(),
        Command::Verify(args) => args.run(),
        Command::Simulate(args) => args.run(),
        Command::Index(args) => args.run(),
        Command::Score(args) => args.run(),
        Command::Bench(args) => args.run(),
        Command::PythonFolder(args) => args.run(),
        Command::PythonHost(args) => args.run(),
        Command::PythonScript(args) => args.run(),
        Command::PythonStep(args) => args.run(),
        Command::Completions(args) => args.run(),
    });
    outcome.unwrap_or_else(|error| {
        print_line(&format!("logstep: {error:#}"));
        ExitCode::FAILURE
    })
}
