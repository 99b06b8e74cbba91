//! How a launcher's hosts learn each other's addresses, through the state folder.
//!
//! Host names would not do. A scheduler's names need not resolve, a name does not say which
//! interface to use, and a thousand hosts that each look up a thousand names send the name server a
//! million queries.
//!
//! The first host posts a call with a random nonce. Each host answers by creating an empty file in
//! a folder named after that nonce. Its whole answer is in the file's name, so that one listing
//! collects every answer. The first host then chooses the [`network`], and posts the list of
//! addresses in place of the call. A host accepts only a list that has its own nonce in it, so
//! nothing left by an earlier launch can mislead it.
//!
//! Any host may fail to start, the first too. So once the answers have stopped for `--start-wait`,
//! the list is posted with those that have come, if they are most of the tasks. And a host that sees
//! nothing happen for longer makes a call of its own, which replaces any other. That is also how a
//! host that comes too late finds out: few answer it, and the job is under way. Those few get a list of
//! their own, and join the job as guests.
//!
//! A host that is signalled before it is listed leaves a *farewell*, and the others need only most of the rest.

use std::{
    fmt, fs,
    io::{self, ErrorKind},
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    str::FromStr,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use logstep_io::process::{has_had_stop_signal, print_line};
use logstep_store::storage::{self, is_local};
use logstep_timing::{POLL, RENDEZVOUS};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::{
    HostEntry, allocation, hostlist,
    interfaces::{self, Interface},
    network::{self, Choice, Offer},
    options::ClusterOptions,
    task::{Estimate, LauncherRank},
    wait_for, warn,
};

/// Linux's limit on the name of a file.
const LONGEST_NAME: usize = 255;

/// Finds the hosts, and lists them in the order of their ranks.
pub(super) fn meet(
    state: &Path,
    task: &LauncherRank,
    nodes: u32,
    options: &ClusterOptions,
    is_under_way: &mut dyn FnMut() -> bool,
) -> Result<HostEntry> {
    let (rank, tasks, nonce) = (task.rank, task.local_tasks, fastrand::u64(..));
    let board = Board { dir: state.join("rendezvous"), job: task.job, writer: nonce };
    let mut interfaces = Interface::usable(options.interface.as_deref())?;
    let machine = interfaces::machine_id(&interfaces);
    // Hosts that join a job must use its network, even if they have a faster one.
    if interfaces.len() > 1
        && let Some(used) = board.network().filter(|_| is_under_way())
        && let Some(own) = network::counterpart(&used, &interfaces)
    {
        interfaces = vec![own.clone()];
    }
    let free_port = || interfaces::free_port(&interfaces, task.job, nodes);
    let port = options.port.map_or_else(free_port, Ok)?;
    if task.tasks == task.local_tasks {
        allocation::warn_of_idle_hosts(1);
        // It may be joining the hosts of another allocation, or be joined by them.
        let roster = vec![SocketAddr::new(fastest_address(&interfaces), port)];
        return Ok(HostEntry { roster, ..HostEntry::alone(task.host_name(), None) });
    }

    let listener = network::listen_for_trials().context("cannot listen for the other hosts")?;
    let trial_port = listener.local_addr()?.port();
    let offer = Offer { name: task.host_name(), machine, trial_port, interfaces };
    // A job that runs can be joined by few at a time.
    let patience = if is_under_way() { Duration::ZERO } else { options.start_wait };
    let mut meeting = Meeting {
        board,
        mine: HostAnswer { rank, tasks, nonce, port, offer }.cut_to_fit(),
        all_tasks: task.tasks.into(),
        is_count_known: task.estimate != Some(Estimate::Tasks),
        is_quiet: options.quiet,
        patience: patience.max(2 * POLL.limit),
        latest: (None, Instant::now()),
        own_file: None,
    };
    let post = meeting.attend(is_under_way);
    meeting.withdraw();
    // Where launches have no names, a later one would find it.
    if has_had_stop_signal() && task.has_unique_job() {
        _ = meeting.board.say_farewell(rank, tasks);
    }
    let post = post.with_context(|| {
        let dir = meeting.board.dir.display();
        format!(
            "cannot meet the other hosts in {dir}, which all must share, for one and the same job"
        )
    })?;
    post.entry(nonce)
}

fn fastest_address(interfaces: &[Interface]) -> IpAddr {
    interfaces.first().map_or(Ipv4Addr::LOCALHOST.into(), |fastest| fastest.ip)
}

/// The rank and the name of each host that has met in this task's launch. `None` if none have met yet.
pub(super) fn last_met(state: &Path, task: &LauncherRank) -> Result<Option<Vec<(u32, String)>>> {
    let board = Board { dir: state.join("rendezvous"), job: task.job, writer: 0 };
    let file = board.last_list();
    let post = board.read_from(&file).with_context(|| format!("cannot read {}", file.display()))?;
    let pair = |host: &Listed| (host.rank, host.name.clone());
    Ok(post.map(|post| post.hosts().iter().filter(|it| it.address.is_some()).map(pair).collect()))
}

/// One host's part.
struct Meeting {
    board: Board,
    mine: HostAnswer,
    all_tasks: u64,
    /// Otherwise `all_tasks` is only the most that there can be.
    is_count_known: bool,
    is_quiet: bool,
    /// How long a caller waits for one more answer.
    patience: Duration,
    /// What is on the board, and when this host first saw it.
    latest: (Option<Post>, Instant),
    own_file: Option<PathBuf>,
}

impl Meeting {
    /// Gives the post that lists this host.
    fn attend(&mut self, is_under_way: &mut dyn FnMut() -> bool) -> Result<Post> {
        self.arrive()?;
        wait_for(
            "most hosts to start",
            RENDEZVOUS + 4 * self.patience,
            || match has_had_stop_signal() {
                true => bail!("this host was told to stop"),
                false => self.look(is_under_way),
            },
        )
    }

    /// The first host calls at once, unless the others have met without it: some may have yet to
    /// read their list.
    fn arrive(&mut self) -> Result<()> {
        let lacks_first =
            |post| matches!(post, Post::List(all) if all.iter().all(|it| it.rank > 0));
        if self.mine.rank == 0 && !self.board.read()?.is_some_and(lacks_first) {
            self.call()?;
        }
        Ok(())
    }

    fn look(&mut self, is_under_way: &mut dyn FnMut() -> bool) -> Result<Option<Post>> {
        let post = self.board.read()?;
        if post.is_some() && post != self.latest.0 {
            self.latest = (post.clone(), Instant::now());
        }
        match post {
            Some(Post::Call { nonce, answers }) if nonce == self.mine.nonce => {
                let Some(next) = self.collect(answers, is_under_way)? else { return Ok(None) };
                self.board.post(&next)?;
                return Ok(next.lists(nonce).then_some(next));
            }
            Some(post) if post.lists(self.mine.nonce) => return Ok(Some(post)),
            _ if self.latest.1.elapsed() >= self.wait_before_calling() => self.call()?,
            Some(Post::Call { nonce, .. }) => self.answer(nonce)?,
            _ => {}
        }
        Ok(None)
    }

    /// A standing call gets the time to end. Lower ranks go first, so that few call at once.
    fn wait_before_calling(&self) -> Duration {
        let has_call = matches!(self.latest.0, Some(Post::Call { .. }));
        self.patience * (1 + u32::from(has_call)) + 2 * POLL.limit * self.mine.rank.max(1).ilog2()
    }

    fn call(&mut self) -> Result<()> {
        let nonce = self.mine.nonce;
        fs::create_dir_all(self.board.tray(nonce))?;
        self.answer(nonce)?;
        self.latest.1 = Instant::now();
        self.board.post(&Post::Call { nonce, answers: 1 })
    }

    fn answer(&mut self, nonce: u64) -> Result<()> {
        let file = self.board.tray(nonce).join(self.mine.to_string());
        if self.own_file.as_ref() != Some(&file) {
            self.withdraw();
            self.own_file = unless_absent(fs::File::create(&file))?.map(|_| file);
        }
        Ok(())
    }

    /// The last host to leave a folder removes it.
    fn withdraw(&mut self) {
        if let Some(file) = self.own_file.take() {
            _ = fs::remove_file(&file);
            _ = file.parent().map(fs::remove_dir);
        }
    }

    /// What the caller has to post, if anything. It has counted `known` answers so far.
    fn collect(
        &mut self,
        known: usize,
        is_under_way: &mut dyn FnMut() -> bool,
    ) -> Result<Option<Post>> {
        let nonce = self.mine.nonce;
        // A cache may have shown it another call, or this one after it was replaced.
        fs::create_dir_all(self.board.tray(nonce))?;
        self.answer(nonce)?;
        let names = fs::read_dir(self.board.tray(nonce))?.collect::<io::Result<Vec<_>>>()?;
        let answers = names.iter().filter_map(|name| name.file_name().to_str()?.parse().ok());
        let mut answers: Vec<HostAnswer> = answers.collect();
        answers.sort_unstable();
        let tasks: u64 = answers.iter().map(|answer| u64::from(answer.tasks)).sum();
        let gone = self.board.tasks_that_have_left()?;
        // A host that lacks the mount meets only itself, in a folder of its own.
        let is_shared = answers.len() > 1 || gone > 0 || !is_local(&self.board.dir);
        Ok(if !answers.contains(&self.mine) {
            None
        } else if tasks >= self.all_tasks {
            allocation::warn_of_idle_hosts(answers.len());
            Some(Post::List(self.list(&answers)))
        } else if answers.len() != known {
            Some(Post::Call { nonce, answers: answers.len() })
        } else if self.latest.1.elapsed() < self.patience {
            None
        } else if 2 * tasks <= self.all_tasks && self.is_count_known && is_under_way() {
            Some(Post::TooLate(self.list(&answers)))
        } else if is_shared && (2 * tasks + gone >= self.all_tasks || !self.is_count_known) {
            let come = hostlist::compress(answers.iter().map(|it| it.offer.name.as_str()));
            warn(format_args!(
                "only {come} came within --start-wait, so any other host is idle until it does"
            ));
            Some(Post::List(self.list(&answers)))
        } else {
            None
        })
    }

    /// Gives each host that has answered its address.
    fn list(&self, answers: &[HostAnswer]) -> Vec<Listed> {
        let loopback = |rank| Ipv4Addr::from_bits(Ipv4Addr::LOCALHOST.to_bits().wrapping_add(rank));
        let ips = match answers {
            [alone] => vec![Some(fastest_address(&alone.offer.interfaces))],
            all if all.iter().all(|it| it.offer.machine == self.mine.offer.machine) => {
                all.iter().map(|it| Some(loopback(it.rank).into())).collect()
            }
            all => self.choose_network(all),
        };
        let listed = |(answer, ip): (&HostAnswer, Option<IpAddr>)| Listed {
            rank: answer.rank,
            nonce: answer.nonce,
            address: ip.map(|ip| SocketAddr::new(ip, answer.port)),
            name: answer.offer.name.clone(),
        };
        answers.iter().zip(ips).map(listed).collect()
    }

    /// Also tells the user of its choice, and any hosts that join later.
    fn choose_network(&self, answers: &[HostAnswer]) -> Vec<Option<IpAddr>> {
        let me = answers.iter().position(|it| *it == self.mine).expect("a caller answers too");
        let offers = Vec::from_iter(answers.iter().map(|it| &it.offer));
        let Choice { interfaces, warning } = network::choose(&offers, me, &network::connects);
        if let Some(used) = interfaces.iter().flatten().next() {
            // Without the note, they choose for themselves.
            _ = fs::write(self.board.network_file(), used.to_string());
            if !self.is_quiet {
                print_line(&format!("logstep: the hosts talk over {}", used.describe()));
            }
        }
        warning.into_iter().for_each(warn);
        let lacking = offers.iter().zip(&interfaces).filter(|(_, used)| used.is_none());
        let lacking = hostlist::compress(lacking.map(|(host, _)| host.name.as_str()));
        if !lacking.is_empty() {
            warn(format_args!(
                "{lacking} must stay idle, for want of an address that others reach"
            ));
        }
        interfaces.into_iter().map(|used| Some(used?.ip)).collect()
    }
}

struct Board {
    dir: PathBuf,
    job: u64,
    /// Tells this host's drafts from the others'.
    writer: u64,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
enum Post {
    /// The count of answers shows that the caller is still at work.
    Call {
        nonce: u64,
        answers: usize,
    },
    List(Vec<Listed>),
    /// The job has started without these.
    TooLate(Vec<Listed>),
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Listed {
    rank: u32,
    nonce: u64,
    /// `None` if it is not on the chosen network.
    address: Option<SocketAddr>,
    name: String,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct HostAnswer {
    rank: u32,
    tasks: u32,
    nonce: u64,
    port: u16,
    offer: Offer,
}

impl Post {
    fn hosts(&self) -> &[Listed] {
        match self {
            Self::Call { .. } => &[],
            Self::List(hosts) | Self::TooLate(hosts) => hosts,
        }
    }

    fn lists(&self, nonce: u64) -> bool {
        self.hosts().iter().any(|host| host.nonce == nonce)
    }

    /// The place of a host that it lists. Given the error of one without an address, the engine
    /// stands by until the others have finished.
    fn entry(&self, nonce: u64) -> Result<HostEntry> {
        let hosts = || self.hosts().iter().filter(|host| host.address.is_some());
        let index = hosts().position(|host| host.nonce == nonce);
        let index = index.ok_or(io::Error::from(Errno::NETUNREACH)).context(
            "it has no address of its own on the job's network: mend that, or choose another with \
             --interface",
        )?;
        let (roster, names) = hosts().filter_map(|it| Some((it.address?, it.name.clone()))).unzip();
        Ok(HostEntry { roster, names, index, is_left_out: matches!(self, Self::TooLate(_)) })
    }
}

impl Board {
    fn tray(&self, nonce: u64) -> PathBuf {
        self.dir.join(format!("answers-{nonce:016x}"))
    }

    fn file(&self) -> PathBuf {
        self.dir.join(format!("job-{:016x}", self.job))
    }

    /// A copy of the last list, which a late host's call does not replace.
    fn last_list(&self) -> PathBuf {
        self.file().with_extension("list")
    }

    /// Has an empty file for each host that has left. Its name has the host's rank and its count of tasks.
    fn farewells(&self) -> PathBuf {
        self.file().with_extension("left")
    }

    fn say_farewell(&self, rank: u32, tasks: u32) -> io::Result<()> {
        fs::create_dir_all(self.farewells())?;
        fs::File::create(self.farewells().join(format!("{rank},{tasks}"))).map(drop)
    }

    fn tasks_that_have_left(&self) -> io::Result<u64> {
        let names = unless_absent(fs::read_dir(self.farewells()))?.into_iter().flatten();
        let tasks =
            |name: &fs::DirEntry| name.file_name().to_str()?.split_once(',')?.1.parse::<u32>().ok();
        Ok(names.collect::<io::Result<Vec<_>>>()?.iter().filter_map(tasks).map(u64::from).sum())
    }

    /// Has an interface of the network that the latest launch has chosen.
    fn network_file(&self) -> PathBuf {
        self.dir.join("network")
    }

    fn network(&self) -> Option<Interface> {
        fs::read_to_string(self.network_file()).ok()?.parse().ok()
    }

    fn post(&self, post: &Post) -> Result<()> {
        let draft = self.file().with_extension(format!("draft-{:016x}", self.writer));
        let copy = matches!(post, Post::List(_)).then(|| self.last_list());
        for file in copy.into_iter().chain([self.file()]) {
            fs::write(&draft, postcard::to_stdvec(post)?)?;
            storage::rename(&draft, &file)?;
        }
        Ok(())
    }

    fn read(&self) -> io::Result<Option<Post>> {
        self.read_from(&self.file())
    }

    fn read_from(&self, file: &Path) -> io::Result<Option<Post>> {
        // Opening a folder makes NFS forget what it remembers of the names in it.
        for dir in self.dir.ancestors().take(3) {
            if unless_absent(fs::File::open(dir))?.is_some() {
                break;
            }
        }
        let bytes = unless_absent(fs::read(file))?;
        Ok(bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok()))
    }
}

impl HostAnswer {
    /// Drops the slowest interfaces until it fits a file's name, but not that of the host's name.
    fn cut_to_fit(mut self) -> Self {
        while self.to_string().len() > LONGEST_NAME
            && let Some(slowest) = self.offer.interfaces.iter().rposition(|it| !it.is_named)
        {
            self.offer.interfaces.remove(slowest);
        }
        self
    }
}

/// No interface has a space in its name.
impl fmt::Display for HostAnswer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { rank, tasks, nonce, port, offer } = self;
        let Offer { name, machine, trial_port, interfaces } = offer;
        write!(f, "{rank},{tasks},{nonce},{port},{machine},{trial_port},{name}")?;
        interfaces.iter().try_for_each(|interface| write!(f, " {interface}"))
    }
}

impl FromStr for HostAnswer {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> Result<Self> {
        let mut words = name.split(' ');
        let mut fields = words.next().unwrap_or_default().splitn(7, ',');
        let mut next = || fields.next().context("too few fields");
        let (rank, tasks, nonce) = (next()?.parse()?, next()?.parse()?, next()?.parse()?);
        let (port, machine, trial_port) = (next()?.parse()?, next()?.parse()?, next()?.parse()?);
        let interfaces = words.map(str::parse).collect::<Result<_>>()?;
        let offer = Offer { name: next()?.to_owned(), machine, trial_port, interfaces };
        Ok(Self { rank, tasks, nonce, port, offer })
    }
}

/// A file that was replaced a moment ago is as good as absent.
fn unless_absent<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    use ErrorKind::{NotFound, StaleNetworkFileHandle};
    match result {
        Err(error) if matches!(error.kind(), NotFound | StaleNetworkFileHandle) => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    /// Hosts of two tasks each. The first comes last, so that the others see what was there before.
    fn launch(state: &Path, hosts: u32, port: u16) {
        let address = |host| SocketAddr::from(([127, 0, 0, 2 * host as u8 + 1], port));
        let roster: Vec<_> = (0..hosts).map(address).collect();
        let host = |host: u32| {
            let (rank, tasks) = (2 * host, 2 * hosts);
            let task = LauncherRank {
                rank,
                tasks,
                local_rank: 0,
                local_tasks: 2,
                job: 1,
                slurm_host: None,
                estimate: None,
                rank_variable: "",
            };
            thread::sleep(Duration::from_millis(if host == 0 { 30 } else { 0 }));
            let options =
                ClusterOptions { port: Some(port), start_wait: RENDEZVOUS, ..Default::default() };
            let seat = meet(state, &task, 1, &options, &mut || false).unwrap();
            assert_eq!((&seat.roster, seat.index), (&roster, host as usize));
        };
        thread::scope(|scope| (0..hosts).for_each(|index| _ = scope.spawn(move || host(index))));
    }

    #[test]
    fn a_list_from_an_earlier_launch_misleads_nobody() {
        let state = tempfile::tempdir().unwrap();
        launch(state.path(), 12, 80);
        launch(state.path(), 5, 81);
        let board = Board { dir: state.path().join("rendezvous"), job: 1, writer: 0 };
        let mut left: Vec<_> =
            fs::read_dir(&board.dir).unwrap().map(|it| it.unwrap().path()).collect();
        left.sort();
        assert_eq!(left, [board.file(), board.last_list()]);
    }

    #[test]
    fn a_call_whose_host_died_misleads_nobody() {
        let state = tempfile::tempdir().unwrap();
        let board = Board { dir: state.path().join("rendezvous"), job: 1, writer: 7 };
        fs::create_dir_all(board.tray(7)).unwrap();
        fs::write(board.tray(7).join("2,2,99,1,1,1,h9"), "").unwrap();
        board.post(&Post::Call { nonce: 7, answers: 1 }).unwrap();
        launch(state.path(), 3, 80);
    }

    #[test]
    fn a_first_host_that_comes_just_too_late_leaves_the_list_to_its_readers() {
        let state = tempfile::tempdir().unwrap();
        let [mut first, caller, mut reader] = [0u32, 1, 2].map(|rank| Meeting {
            board: Board { dir: state.path().to_owned(), job: 1, writer: rank.into() },
            mine: format!("{rank},1,{rank},1,1,1,h").parse().unwrap(),
            all_tasks: 3,
            patience: RENDEZVOUS,
            latest: (None, Instant::now()),
            own_file: None,
            is_count_known: true,
            is_quiet: true,
        });
        let list = caller.list(&[caller.mine.clone(), reader.mine.clone()]);
        caller.board.post(&Post::List(list)).unwrap();
        first.arrive().unwrap();
        assert!(first.look(&mut || false).unwrap().is_none());
        assert_eq!(reader.look(&mut || false).unwrap().unwrap().entry(2).unwrap().index, 1);
    }

    #[test]
    fn a_host_with_many_interfaces_offers_its_fastest_and_that_of_its_name() {
        let card =
            |number| format!(" 2001:db8:aaaa:bbbb:cccc:dddd:eeee:{number}+64+400000+0+ib{number}");
        let cards = String::from_iter((0..8).map(card));
        let whole = format!(
            "7999,128,{},16000,{},65535,{}{cards} 10.1.0.1+16+1000+1+eno1",
            u64::MAX,
            u32::MAX,
            "n".repeat(64)
        );
        let name = whole.parse::<HostAnswer>().unwrap().cut_to_fit().to_string();
        assert!(name.len() <= LONGEST_NAME && name.contains("+ib0 ") && name.ends_with("+eno1"));
    }

    #[test]
    fn too_few_hosts_never_start_by_themselves() {
        // The second is a host with most of the tasks, in a folder that may be its own.
        for (hosts, tasks_each) in [(2u32, 2), (1, 4)] {
            let state = tempfile::tempdir().unwrap();
            let mut meetings: Vec<_> = (0..hosts)
                .map(|rank| Meeting {
                    board: Board { dir: state.path().to_owned(), job: 1, writer: rank.into() },
                    mine: format!("{rank},{tasks_each},{rank},1,1,1,h").parse().unwrap(),
                    all_tasks: if hosts == 1 { 5 } else { 9 },
                    patience: if rank == 0 { Duration::ZERO } else { RENDEZVOUS },
                    latest: (None, Instant::now()),
                    own_file: None,
                    is_count_known: true,
                    is_quiet: true,
                })
                .collect();
            meetings[0].call().unwrap();
            let mut round = |is_under_way: bool| -> Vec<_> {
                let look = |it: &mut Meeting| it.look(&mut || is_under_way).unwrap();
                meetings
                    .iter_mut()
                    .map(look)
                    .map(|post| Some(matches!(post?, Post::TooLate(_))))
                    .collect()
            };
            if is_local(state.path()) {
                assert!((0..5).flat_map(|_| round(false)).all(|seat| seat.is_none()));
                assert!(hosts == 1 || round(true) == [Some(true); 2]);
            }
        }
    }
}
