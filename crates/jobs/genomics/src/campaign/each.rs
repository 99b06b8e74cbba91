//! `--each`: the user's own commands, which run on a sample's CRAM file as its second stage begins.
//!
//! That stage is done again after any loss and any edit of the sheet, and a command may take hours. So what one leaves is
//! put on a shelf at once, and reaches the output from there or from an earlier output alike. See `journal/each-sample.md`.

mod cores;
mod gvcf;
mod inputs;
mod placeholders;
mod results;
mod used;

use std::{
    collections::HashSet,
    ffi::OsString,
    iter,
    path::{Path, PathBuf},
    sync::OnceLock,
    time::SystemTime,
};

use anyhow::{Context as _, Error, Result, bail, ensure};
use logstep_align::Genome;
use logstep_api::{
    Attempt, BadGroup, Context, Emit, InTheWay, Place, Setting, Use, VariableNames, Watching,
};

use self::{
    cores::Cores,
    inputs::Inputs,
    results::{Held, Subject},
    used::Used,
};
use super::plan;
use crate::{
    Options,
    archive::{ENDINGS, Maker},
    cram,
    index::Dictionary,
    options::Command,
    study::{Sample, Study},
};

/// Runs shell commands in an attempt's folders.
pub trait Shell: Send + Sync {
    /// Whether they are watched and fenced.
    fn is_watched(&self) -> bool;

    /// Which variables may differ between hosts.
    fn variable_names(&self) -> VariableNames;

    /// See [`Job::place_of`](logstep_api::Job::place_of).
    fn place_of(&self, path: &Path) -> Place;

    /// A `script`, with whatever tells the values of the variables that it names.
    fn with_its_variables(&self, script: &str) -> String;

    /// A `script` in which each of the `placeholders` has become its variable. It refuses one that could not.
    fn fill(&self, script: &str, placeholders: &[(&str, &str)]) -> Result<String>;

    /// The user's own programs that a `script` finds on `$PATH`.
    fn programs_of(&self, script: &str) -> Result<Vec<PathBuf>>;

    /// Runs a `script` with more `variables`. The paths that the job has `provided` are not among its uses. It fails
    /// if it holds more than `most_bytes` of memory. An error says nothing of the sample.
    fn run(
        &self,
        script: &str,
        variables: &[(&str, OsString)],
        provided: &[PathBuf],
        most_bytes: Option<u64>,
        cx: &Context,
    ) -> Result<Outcome>;
}

/// How a command has ended.
pub enum Outcome {
    /// It has succeeded, and used these.
    Done(Vec<Use>),
    /// It has failed as it would on any host, with this message.
    Failed(String),
}

/// All the commands of a campaign.
pub struct Commands {
    shell: Box<dyn Shell>,
    cores: Cores,
    /// [Those](Shell::programs_of) of each command.
    programs: OnceLock<Vec<Vec<PathBuf>>>,
    /// The same on the host that has planned the launch.
    planned: OnceLock<Vec<Vec<PathBuf>>>,
    /// The names of all samples.
    samples: OnceLock<HashSet<String>>,
}

/// The commands' work on one sample.
pub struct Task<'a> {
    pub commands: &'a Commands,
    pub reference: &'a Path,
    pub letters: (&'a Genome, &'a Dictionary),
    pub study: &'a Study,
    pub options: &'a Options,
    pub sample: &'a Sample,
    pub slot: u32,
    pub cx: &'a Context,
}

impl Commands {
    pub fn new(shell: Box<dyn Shell>) -> Self {
        Self {
            shell,
            cores: Cores::default(),
            programs: OnceLock::new(),
            planned: OnceLock::new(),
            samples: OnceLock::new(),
        }
    }

    /// See [`Job::watching`](logstep_api::Job::watching). No variable is frozen, since a forgotten `module load` would then
    /// hold for the whole campaign.
    pub fn watching(&self) -> Watching {
        let (is_watched, variables) = (self.shell.is_watched(), self.shell.variable_names());
        Watching { is_watched, variables, checks_finished: true, ..<_>::default() }
    }

    /// See [`Job::uncompared`](logstep_api::Job::uncompared). The job's table lacks those, and the uses of reused results. So
    /// `--overwrite` holds each result against its own record, and keeps those that stand.
    pub fn uncompared(&self) -> String {
        match self.shell.is_watched() {
            true => "the system's own programs that --each runs, or the tools of reused results",
            false => "the programs and data files that --each may use",
        }
        .into()
    }

    pub fn place_of(&self, path: &Path) -> Place {
        self.shell.place_of(path)
    }

    /// Their texts, which decide a sample's results.
    pub fn settings(&self, options: &Options) -> impl Iterator<Item = Setting> {
        options.each.commands().map(|Command { name, script, .. }| {
            let text = self.shell.with_its_variables(script);
            Setting::new(&format!("--each {name}"), text).for_last_reduce()
        })
    }

    fn filled(&self, Command { name, script, .. }: Command) -> Result<String> {
        self.shell.fill(script, &placeholders::ALL).with_context(|| format!("--each {name}"))
    }

    /// Refuses a command that cannot be filled in or that no node has room for, and gives the settings that only storage can tell.
    pub fn plan(&self, options: &Options) -> Result<Vec<Setting>> {
        let mut settings = Vec::new();
        for (command, programs) in options.each.commands().zip(self.programs(options)?) {
            self.filled(command)?;
            let (name, needed) =
                (command.name, command.memory_bytes.unwrap_or(0).saturating_mul(4));
            ensure!(
                options.memory_bytes.is_none_or(|it| it >= needed),
                "--each-memory {name} takes a node with at least --memory {}MiB, since commands may have a quarter",
                needed.div_ceil(1 << 20)
            );
            let programs = Vec::from_iter(programs.iter().map(|it| it.to_string_lossy())).join(" ");
            let setting = Setting::new(&format!("what $PATH has for --each {name}"), &programs);
            settings.extend((!programs.is_empty()).then(|| setting.for_last_reduce()));
        }
        Ok(settings)
    }

    /// Those that each command finds on this host.
    pub fn programs(&self, options: &Options) -> Result<&[Vec<PathBuf>]> {
        if let Some(programs) = self.programs.get() {
            return Ok(programs);
        }
        let found = options.each.commands().map(|it| self.shell.programs_of(it.script));
        let found = found.collect::<Result<_>>()?;
        Ok(self.programs.get_or_init(|| found))
    }

    /// The same, unless the launch was planned with others. The work then goes to another host.
    fn programs_as_planned(&self, options: &Options, cx: &Context) -> Result<&[Vec<PathBuf>]> {
        let planned = match self.planned.get() {
            Some(planned) => planned,
            None => {
                let planned = plan::programs_in(cx.plan_data())?;
                self.planned.get_or_init(|| planned)
            }
        };
        let own = self.programs(options)?;
        ensure!(
            own == planned,
            "the commands of --each find {:?} on this host's $PATH, and {:?} on another's. Give all hosts the same, or \
             --host-var PATH if they may differ",
            own.concat(),
            planned.concat()
        );
        Ok(own)
    }
}

/// Refuses any of the `samples` whose name cannot be that of a folder beside the others' files.
pub fn check_names(samples: &[String]) -> Result<()> {
    let all = HashSet::<_>::from_iter(samples.iter().map(String::as_str));
    for name in samples {
        let owner = |ending: &&str| name.strip_suffix(ending)?.strip_suffix('.');
        ensure!(
            ![".", ".."].contains(&name.as_str())
                && !ENDINGS.iter().filter_map(owner).any(|it| all.contains(it)),
            "--each cannot name a folder for sample {name:?}, since samples/{name} is taken: rename it in the sheet"
        );
    }
    Ok(())
}

impl Task<'_> {
    /// Adds each command's results to the output. Under `--gvcf-from`, it also sends the sample's genotypes on to the cohort,
    /// and gives their caller.
    pub fn run(&self, out: &mut dyn Emit) -> Result<Option<Maker>> {
        let Self { commands, options, sample, slot, cx, .. } = *self;
        let [name, _] = cram::names(&sample.name);
        let cram = cx.sum_of_saved_output(slot, &name)?.with_context(|| {
            format!("an earlier release has saved sample {}: finish the job without --each, and reuse it", sample.name)
        })?;
        let (mut inputs, mut caller) = (None, None);
        for (command, programs) in
            options.each.commands().zip(commands.programs_as_planned(options, cx)?)
        {
            let subject = Subject {
                sample: &sample.name,
                name: command.name,
                command: commands.shell.with_its_variables(command.script),
                sex: placeholders::names_sex(command.script).then_some(sample.sex),
                cram,
            };
            let held = match self.find(&subject, programs)? {
                Some(held) => held,
                None => self.make(command, (&subject, programs), &mut inputs)?,
            };
            held.publish(self)?;
            if options.each.gvcf_from.as_deref() == Some(command.name) {
                let sent = self.send_gvcf(command.name, &held, out);
                // A tool may leave a cut file with status 0, as when storage is full.
                if sent.as_ref().is_err_and(|it| it.is::<BadGroup>()) {
                    held.reject(&subject, cx)?;
                }
                caller = Some(sent?);
            }
        }
        Ok(caller)
    }

    /// Results that will do. Those of `--reuse` do as they are, and the job's own only if they have used what is there now.
    fn find(&self, subject: &Subject, programs: &[PathBuf]) -> Result<Option<Held>> {
        let Self { options, slot, cx, .. } = *self;
        let change_in = |held: &Held| match held.used(self)?.now(programs, self)? {
            Ok(uses) => cx.note_uses(uses).map(|()| None),
            Err(change) => Ok(Some(change)),
        };
        let open = |folder: &Path| match Held::open(folder, subject, cx)? {
            Some(held) if held.is_rejected(cx)? => anyhow::Ok(None),
            held => Ok(held),
        };
        // A tool may write the date, and the output is to have the bytes that have been delivered.
        let mut outdated = None;
        if let Some(parcel) = options.deliver.as_ref().map(|it| it.join(subject.sample))
            && let Some(held) = Held::open(&parcel, subject, cx)?
        {
            let Some(change) = change_in(&held)? else { return Ok(Some(held)) };
            outdated = Some((parcel, change));
        }
        let rows = || plan::rows_to_reuse(cx.plan_data(), cx.place_of_slot(slot)?);
        let earlier = options.may_reuse().then(rows).transpose()?.map(|it| it.candidates.all);
        let (own, named): (Vec<_>, Vec<_>) =
            earlier.into_iter().flatten().partition(|it| it.is_own);
        for candidate in named {
            if let Some(held) = open(&candidate.archived.output)? {
                return Ok(Some(held));
            }
        }
        if let Some((parcel, change)) = outdated {
            let failure = self.failure(
                subject.name,
                &format!(
                    "{} has its results already, and a program or a file that it used has changed since: {change}. \
                     Move that folder away and give --overwrite, or accept the change by --assume-unchanged PATH",
                    parcel.display()
                )
            );
            return Err(Error::new(InTheWay(parcel)).context(failure));
        }
        let shelved = iter::once_with(|| Held::open(&subject.shelf(cx), subject, cx));
        for held in own.iter().map(|it| open(&it.archived.output)).chain(shelved) {
            if let Some(held) = held?
                && change_in(&held)?.is_none()
            {
                return Ok(Some(held));
            }
        }
        Ok(None)
    }

    /// Runs a `command`, and shelves its results.
    fn make(
        &self,
        command: Command,
        (subject, programs): (&Subject, &[PathBuf]),
        inputs: &mut Option<Inputs>,
    ) -> Result<Held> {
        let Self { commands, sample, cx, .. } = *self;
        results::clear_shelf(subject, cx);
        let inputs = match inputs {
            Some(inputs) => inputs,
            none => none.insert(Inputs::lay_out(&sample.name, self.slot, cx)?),
        };
        let _attempt = Attempt::begin(cx);
        let mut variables = vec![
            (placeholders::CRAM, inputs.cram.clone().into()),
            (placeholders::REFERENCE, inputs::reference(self.reference, cx)?.into()),
            (placeholders::SAMPLE, sample.name.clone().into()),
        ];
        variables.extend(subject.sex.map(|it| (placeholders::SEX, it.to_string().into())));
        variables.extend(cores::variables(command.cores, cx));
        let begun = SystemTime::now();
        let outcome = {
            let bytes = command.memory_bytes.unwrap_or(0);
            let _cores = commands.cores.take(command.cores, cx)?;
            let _memory = cx.borrower(1).borrow(bytes..=bytes, None, || {})?;
            cx.restart_timeout();
            let script = commands.filled(command)?;
            commands.shell.run(&script, &variables, &inputs.provided, command.memory_bytes, cx)
        };
        let named = || format!("--each {} on sample {}", command.name, sample.name);
        match outcome.with_context(named)? {
            Outcome::Failed(message) => bail!(self.failure(command.name, &message)),
            Outcome::Done(uses) => {
                cx.count("commands_run", 1);
                let used = Used::of((command.script, begun), programs, uses, self)?;
                let shelved = results::shelve(subject, &used, cx);
                self.unless_the_systems(command.name, shelved)
            }
        }
    }

    /// An error in the results of the command of this `name` is the sample's alone.
    fn unless_the_systems<T>(&self, name: &str, result: Result<T>) -> Result<T> {
        let is_the_systems = |it: &std::io::Error| it.raw_os_error().is_some();
        result.map_err(|error| {
            let may_pass = error.chain().any(|it| it.downcast_ref().is_some_and(is_the_systems));
            match may_pass || self.cx.is_cancelled() {
                true => error,
                false => self.failure(name, &format!("{error:#}")).into(),
            }
        })
    }

    fn failure(&self, name: &str, why: &str) -> BadGroup {
        let cause = format!("--each {name} on sample {}: {why}", self.sample.name);
        BadGroup { slot: self.slot, cause }
    }
}
