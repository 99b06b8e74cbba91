//! `logstep stream`

use std::{num::NonZeroU64, path::PathBuf, process::ExitCode};

use anyhow::Result;
use logstep_api::size::parse_task_size;
use logstep_engine::options::ClusterOptions;
use logstep_stream::{Options, Stream, TaskSize};

/// Run shell commands as mapper, combiner and reducer
///
/// The mapper writes `key<TAB>value` lines; with no tab, the line is the key. The reducer gets
/// them with the keys in byte order and, if there is no combiner, each key's values in input order.
/// A command that is left out is the identity.
///
/// The mapper runs once for each task, and the reducer once for each range of keys. So you get the
/// answer of one long pipeline only if the mapper treats each line alone, and the reducer each key
/// alone. `--reduce 'wc -l'` gives a count for each part, not a total. A CSV header is a line like
/// any other: only the first task of its file sees it, and `--map 'tail -n +2'` drops a line of every
/// task. Drop it by its content, as in `--map "sed '/^id,name$/d'"`.
///
/// Commands are run by bash, as written. An attempt fails if its command exits with anything but 0, if a
/// stage of a pipeline in it does before the next has had enough, or if any of its processes crashes or
/// is signalled from outside. Only then is its stderr shown. `if` and `||` excuse a last stage.
/// grep exits with 1 when it finds nothing:
/// write `{ grep PATTERN || test $? = 1; }`. All tasks get the variables that the job began with, and
/// the job refuses to go on if a file that they have used has changed.
#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub struct Args {
    /// The files to read, as one stream, the way cat joins them. gzip and zstd are decompressed.
    /// A folder stands for the files below it, in byte order of their paths, and @LIST for the paths
    /// in that file, one a line
    #[arg(long, value_name = "FILE|DIR|@LIST", required = true, num_args = 1..)]
    input: Vec<PathBuf>,

    /// The folder for the result. It appears all at once, complete
    #[arg(long, value_name = "OUT")]
    output: PathBuf,

    /// Turns a task's lines into `key<TAB>value` lines. $LOGSTEP_TASK is the task's number
    #[arg(long, value_name = "CMD")]
    map: Option<String>,

    // Gains a smaller shuffle; that was not measured. Off, because logstep cannot know whether
    // reducing in two steps gives the same answer. Give it for sums, counts and the like. It has no
    // journal entry: see docs/streaming.md.
    /// Shrinks each task's sorted lines before they travel. It has its mapper's variables and folders
    #[arg(long, value_name = "CMD")]
    combine: Option<String>,

    /// Turns the sorted lines of a range of keys into one OUT/part-* file
    #[arg(long, value_name = "CMD")]
    reduce: Option<String>,

    // Gains reducers that need not find where a key ends. Off, because starting bash costs some
    // milliseconds for each key. Give it for a tool that takes one region or sample at a time. See
    // journal/reduce-each.md.
    /// Runs once for each key, in place of --reduce. It reads that key's values, one a line, and
    /// finds the key in $LOGSTEP_KEY. What it prints goes into OUT/part-*, in the keys' order
    #[arg(long, value_name = "CMD", conflicts_with = "reduce")]
    reduce_each: Option<String>,

    /// A file to load once on each host. Commands find it in the folder $LOGSTEP_SHARED
    #[arg(long, value_name = "FILE", num_args = 1..)]
    share: Vec<PathBuf>,

    /// Text for each task, cut at line ends [default: 256KiB to 8MiB, by the input's size]
    #[arg(long, value_name = "SIZE", value_parser = parse_task_size)]
    task_size: Option<NonZeroU64>,

    // Gains records that are never cut in two, and no measured time. Off, because planning must
    // then read all the input, and not just a little of each file. Give it for records of several
    // lines. See journal/stream-pipes.md.
    /// Lines for each task, counted from the start of each file. Keeps records such as FASTQ's whole
    #[arg(long, value_name = "N", conflicts_with = "task_size")]
    task_lines: Option<NonZeroU64>,

    // Gains inputs that are not lines, and no measured time. Off, because a large file is then the
    // work of one thread. Turn it on for images and other binary files. It has no journal entry:
    // see docs/streaming.md.
    /// Make each file one task, and pass its bytes as they are. Its path is in $LOGSTEP_INPUT
    #[arg(long, conflicts_with_all = ["task_size", "task_lines"])]
    whole_files: bool,

    #[command(flatten)]
    watch: logstep_watch::Options,

    #[command(flatten)]
    cluster: ClusterOptions,
}

const EXAMPLE: &str = r#"Example, a word count:
  logstep stream --input books/*.txt --output counts --nodes 4 \
      --map "tr -cs A-Za-z '\n' | sed '/^$/d'" --reduce "uniq -c"

counts/part-*, joined in name order, then equal
  cat books/*.txt | MAP | LC_ALL=C sort -s -t "$(printf '\t')" -k1,1 | REDUCE"#;

impl Args {
    pub fn run(mut self) -> Result<ExitCode> {
        // Launch scripts number their hosts so. Any other number may be a taxon's.
        let index = self.cluster.host_index.map(|it| it.to_string());
        if index.is_some() && std::env::var("HOST").ok() == index {
            self.watch.host_var.push("HOST".into());
        }
        let task_size = (self.task_size.map(TaskSize::Bytes))
            .or(self.task_lines.map(TaskSize::Lines))
            .or(self.whole_files.then_some(TaskSize::WholeFile));
        let state = self.cluster.state.clone().unwrap_or(self.output.with_added_extension("state"));
        let options = Options {
            inputs: self.input,
            own_folders: vec![self.output.clone(), state],
            task_size: task_size.unwrap_or_default(),
            map: self.map,
            combine: self.combine,
            reduce: self.reduce,
            reduce_each: self.reduce_each,
            shared: self.share,
            watch: self.watch,
            memory_bytes: self.cluster.memory_for_planning(),
            trust: self.cluster.trust(),
        };
        options.check_watching()?;
        Ok(logstep_engine::run(Stream::new(options), &self.output, &self.cluster))
    }
}
