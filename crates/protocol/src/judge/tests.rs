//! The judge against a model of a campaign, in which hosts have whatever ailments a test gives them.

use fastrand::Rng;

use super::*;
use crate::message::evidence::{Links, Timed};

const TICK: Duration = Duration::from_millis(200);

/// How long a wave shuffles if no link is slow.
const SHUFFLE_TICKS: u32 = 10;

const LINK_RATE: f32 = 100e6;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ailment {
    None,
    /// Tasks take so many times as long.
    Processor(f64),
    /// The link is so many times as slow, each way.
    Link(f32),
    /// It is sound, but only its links to two hosts with slow ones have had much to carry.
    SlowPeers,
    Lossy,
    /// It is silent for two seconds in every six.
    Flapping,
    /// A write takes 20 s.
    Storage,
    NoSharedFiles,
}

struct Campaign {
    /// The members, by their ids.
    hosts: Vec<(u64, Ailment)>,
    judge: Judge,
    /// The share of task samples that take twenty times as long on any host.
    heavy_tasks: f64,
    /// The ticks from one wave to the next.
    wave_ticks: u32,
    rng: Rng,
    epochs: u32,
    excluded: BTreeSet<u64>,
}

impl Campaign {
    fn new(hosts: u64, ailment: impl Fn(u64) -> Ailment) -> Self {
        let (hosts, rng) =
            ((0..hosts).map(|id| (id, ailment(id))).collect(), Rng::with_seed(hosts));
        Self {
            hosts,
            judge: Judge::default(),
            heavy_tasks: 0.0,
            wave_ticks: 75,
            rng,
            epochs: 1,
            excluded: BTreeSet::new(),
        }
    }

    /// Runs for so many seconds, and acts on each verdict at once.
    fn run(mut self, seconds: u32) -> Self {
        let mut ticks = 0..seconds * 5;
        while !ticks.is_empty() {
            let members = self.members();
            let mut judge = in_a_new_epoch(mem::take(&mut self.judge), &members);
            let verdict = ticks.find_map(|tick| self.tick(tick, &mut judge, &members));
            self.judge = judge;
            self.epochs += u32::from(verdict.is_some());
            self.excluded.extend(verdict.iter().flatten().map(|it| u64::from(it.address.port())));
            self.hosts.retain(|(id, _)| !self.excluded.contains(id));
        }
        self
    }

    fn members(&self) -> Members {
        Members::for_test(self.epochs, self.hosts.iter().map(|&(id, _)| (id, 1)))
    }

    fn tick(&mut self, tick: u32, judge: &mut Judge, members: &Members) -> Option<Vec<Exclusion>> {
        let is_slow_link = |it: &(_, Ailment)| matches!(it.1, Ailment::Link(_) | Ailment::Lossy);
        let shuffle_ticks = SHUFFLE_TICKS * if self.hosts.iter().any(is_slow_link) { 5 } else { 1 };
        let in_wave = tick % self.wave_ticks;
        let mut evidence = Evidence::default();
        let (mut silent, mut at_save) = (Vec::new(), Vec::new());
        for (rank, &(_, ailment)) in (0..).map(Rank).zip(&self.hosts) {
            let own = u64::from(rank.0)..u64::from(rank.0) + 1;
            let noise = 0.7 + 0.6 * self.rng.f64();
            let slowdown = if let Ailment::Processor(slowdown) = ailment { slowdown } else { 1.0 };
            if tick.is_multiple_of(5 * slowdown.ceil() as u32) {
                let weight = if self.rng.f64() < self.heavy_tasks { 20.0 } else { 1.0 };
                let took = Duration::from_secs_f64(16.0 * noise * slowdown * weight);
                evidence.tasks.push((rank, Timed { amount: 32, took }));
            }
            let write = if ailment == Ailment::Storage {
                TICK * (in_wave + 5)
            } else {
                TICK.mul_f64(noise)
            };
            if in_wave == 5
                || ailment == Ailment::Storage && in_wave.is_multiple_of(5) && in_wave > 0
            {
                evidence.writes.push((rank, Timed { amount: 10 << 20, took: write }));
            }
            if (5..shuffle_ticks).contains(&in_wave) {
                let links = links(ailment, noise as f32, TICK * in_wave);
                evidence
                    .links
                    .extend([Direction::Out, Direction::In].map(|it| ((rank, it), links)));
            }
            match ailment {
                // The leader hears nobody while its own host is cut off.
                Ailment::Flapping if tick % 30 >= 20 && rank == Rank::LEADER => {
                    silent.push(1..self.hosts.len() as u64)
                }
                Ailment::Flapping if tick % 30 >= 20 => silent.push(own),
                Ailment::Storage if in_wave > 5 => at_save.push(own),
                Ailment::NoSharedFiles => evidence.loading.add(&own.into()),
                _ => {}
            }
        }
        let holdup = Holdup {
            needs_everyone: in_wave < shuffle_ticks,
            needs_leader: false,
            late: at_save.into_iter().collect(),
            silent: silent.into_iter().collect(),
        };
        judge.handle_evidence(&evidence, &holdup, members, TICK * tick);
        judge.wants_an_epoch(members).then(|| judge.verdict(members, &(0..1)))
    }
}

fn links(ailment: Ailment, noise: f32, busy: Duration) -> Links {
    let (best_rate, total_rate, least_loss) = match ailment {
        Ailment::Link(slowdown) => (LINK_RATE / slowdown / 4.0, LINK_RATE / slowdown, 0.0),
        Ailment::SlowPeers => (LINK_RATE / 400.0, LINK_RATE / 200.0, 0.0),
        Ailment::Lossy => (LINK_RATE / 40.0, LINK_RATE / 3.0, 0.04),
        _ => (LINK_RATE / 2.0, 2.0 * LINK_RATE, 0.0),
    };
    let strained = if ailment == Ailment::SlowPeers { 2 } else { 6 };
    Links {
        strained,
        peers: (1..=strained).map(Rank).collect(),
        best_rate: best_rate * noise,
        total_rate: total_rate * noise,
        least_loss,
        busy,
    }
}

#[test]
fn each_ailment_is_found_even_on_the_leaders_host() {
    use Ailment::*;
    for ailment in [Processor(10.0), Link(100.0), Lossy, Flapping, Storage, NoSharedFiles] {
        for sick in [0, 5] {
            let campaign = Campaign::new(16, |id| if id == sick { ailment } else { None }).run(90);
            assert_eq!(campaign.excluded, [sick].into(), "{ailment:?}");
        }
    }
}

#[test]
fn hosts_that_load_slowly_go_together_while_the_others_still_load() {
    // A sound host takes 25 to 50 s.
    let seconds_to_load = |rank| {
        [(5, 8000), (13, 800), (21, 320)]
            .into_iter()
            .find(|it| it.0 == rank)
            .map_or(25 + rank / 2, |it| it.1)
    };
    let members = Campaign::new(50, |_| Ailment::None).members();
    let mut judge = in_a_new_epoch(Judge::default(), &members);
    let holdup = waiting_for_the_leader();
    let is_judged = |second: u32| {
        let percent = |rank| (Rank(rank), (100 * second / seconds_to_load(rank)) as u8);
        let loaded_percent = (0..50).map(percent).collect();
        let evidence = Evidence { loading: (0..50).into(), loaded_percent, ..Evidence::default() };
        judge.handle_evidence(&evidence, &holdup, &members, Duration::from_secs(second.into()));
        judge.wants_an_epoch(&members)
    };
    assert!((0..25).any(is_judged));
    let verdict = judge.verdict(&members, &(0..1));
    assert_eq!(verdict.iter().map(|it| it.address.port()).collect::<Vec<_>>(), [5, 13, 21]);
}

#[test]
fn an_epoch_late_in_the_loading_makes_no_sound_host_look_slow() {
    judge_a_loading_across_two_epochs(|judge| judge);
}

#[test]
fn nor_does_a_new_leader() {
    judge_a_loading_across_two_epochs(|_| Judge::default());
}

fn judge_a_loading_across_two_epochs(hand_on: fn(Judge) -> Judge) {
    let seconds_to_load = |rank: u32| if rank < 2 { 58 } else { 42 };
    let members = Campaign::new(50, |_| Ailment::None).members();
    let holdup = waiting_for_the_leader();
    let mut judge = Judge::default();
    for epoch in [0..40u32, 40..60] {
        judge.handle_epoch(&members);
        for second in epoch.clone() {
            let loaded_in = Duration::from_secs(if second < 42 { 0 } else { 42 });
            let mut evidence = Evidence { loaded_in, ..Evidence::default() };
            for rank in (0..50).filter(|&rank| second < seconds_to_load(rank)) {
                let percent = 100 * second / seconds_to_load(rank);
                evidence.loading.add(&u64::from(rank).into());
                evidence.loaded_percent.push((Rank(rank), percent as u8));
            }
            let now = Duration::from_secs((second - epoch.start).into());
            judge.handle_evidence(&evidence, &holdup, &members, now);
            assert!(!judge.wants_an_epoch(&members), "at {second} s");
        }
        judge = hand_on(judge);
    }
}

#[test]
fn a_silent_host_is_slow_to_load_only_if_it_lacked_some_of_the_files() {
    for (percent, is_slow) in [(30, true), (100, false)] {
        let members = Campaign::new(4, |_| Ailment::None).members();
        let mut judge = in_a_new_epoch(Judge::default(), &members);
        let loaded_percent = vec![(Rank(3), percent)];
        let mut evidence = Evidence { loading: 3.into(), loaded_percent, ..Evidence::default() };
        for second in 0..30 {
            let silent = if second == 0 { RangeSet::default() } else { 3.into() };
            let holdup = Holdup { silent, ..Holdup::default() };
            let now = Duration::from_secs(second);
            judge.handle_evidence(&mem::take(&mut evidence), &holdup, &members, now);
        }
        let verdict = judge.verdict(&members, &(0..1));
        assert_eq!(verdict.iter().any(|it| it.reason.contains("shared files")), is_slow);
    }
}

#[test]
fn nor_is_one_that_has_got_them_within_a_round_and_then_falls_silent() {
    let members = Campaign::new(4, |_| Ailment::None).members();
    let mut judge = in_a_new_epoch(Judge::default(), &members);
    let loaded_percent = vec![(Rank(3), 0)];
    let mut evidence = Evidence { loading: 3.into(), loaded_percent, ..Evidence::default() };
    for tick in 0..150 {
        let silent = if tick < 2 { RangeSet::default() } else { 3.into() };
        let holdup = Holdup { silent, ..waiting_for_the_leader() };
        judge.handle_evidence(&mem::take(&mut evidence), &holdup, &members, TICK * tick);
    }
    let verdict = judge.verdict(&members, &(0..1));
    assert!(verdict.iter().all(|it| !it.reason.contains("shared files")), "{verdict:?}");
}

#[test]
fn a_host_that_is_dropped_for_each_silence_is_still_found_out() {
    let mut campaign =
        Campaign::new(8, |id| if id == 7 { Ailment::Flapping } else { Ailment::None });
    let (mut stays, sick) = (0, campaign.hosts[7]);
    while campaign.excluded.is_empty() && stays < 6 {
        // It is silent for the last two of these seconds, and is then outside the view for a while.
        campaign = campaign.run(6);
        campaign.hosts.truncate(7);
        campaign = campaign.run(5);
        campaign.hosts.push(sick);
        stays += 1;
    }
    assert_eq!(campaign.excluded, [7].into());
}

#[test]
fn five_slow_links_of_sixteen_go_together() {
    let campaign =
        Campaign::new(16, |id| if id % 3 == 1 { Ailment::Link(100.0) } else { Ailment::None })
            .run(10);
    assert_eq!((campaign.excluded, campaign.epochs), ([1, 4, 7, 10, 13].into(), 2));
}

#[test]
fn a_host_is_not_blamed_for_its_links_to_two_slow_ones() {
    let ailment = |id| match id {
        1 | 2 => Ailment::Link(100.0),
        3 => Ailment::SlowPeers,
        _ => Ailment::None,
    };
    let excluded = Campaign::new(8, ailment).run(10).excluded;
    assert!(excluded.contains(&1) && excluded.contains(&2));
    assert!(!excluded.contains(&3), "a sound host is excluded");
}

#[test]
#[should_panic(expected = "a sound host is excluded")]
fn nor_for_a_server_that_starves_it_for_half_a_minute() {
    let mut campaign =
        Campaign::new(16, |id| if id == 5 { Ailment::Storage } else { Ailment::None }).run(30);
    campaign.hosts.iter_mut().for_each(|(_, ailment)| *ailment = Ailment::None);
    assert!(campaign.run(60).excluded.is_empty(), "a sound host is excluded");
}

#[test]
fn hosts_at_half_speed_and_a_cause_that_is_everywhere_exclude_nobody() {
    use Ailment::*;
    let ailments: [fn(u64) -> Ailment; 5] = [
        |id| if id % 2 == 0 { Processor(2.0) } else { None },
        |_| Processor(10.0),
        |_| Link(100.0),
        |_| Lossy,
        |_| Storage,
    ];
    for ailment in ailments {
        assert_eq!(Campaign::new(16, ailment).run(600).epochs, 1);
    }
}

#[test]
fn a_slow_host_stays_while_it_gives_more_than_it_costs() {
    // Waves take 2 s a minute. An eighth of a host is worth more than that to two hosts, and not to 16.
    let ailment = |id| if id == 1 { Ailment::Processor(8.0) } else { Ailment::None };
    let run = |hosts| Campaign { wave_ticks: 300, ..Campaign::new(hosts, ailment) }.run(600);
    assert_eq!((run(2).excluded, run(16).excluded), ([].into(), [1].into()));
}

#[test]
fn uneven_tasks_exclude_nobody() {
    for (hosts, heavy_tasks) in [(4, 0.3), (16, 0.02), (16, 0.3), (500, 0.001), (500, 0.1)] {
        let campaign = Campaign { heavy_tasks, ..Campaign::new(hosts, |_| Ailment::None) };
        assert_eq!(campaign.run(3600).excluded, [].into(), "{hosts} hosts, {heavy_tasks}");
    }
}

#[test]
fn eighty_sick_hosts_of_eight_thousand_are_out_within_three_epochs() {
    use Ailment::*;
    let ailments = [
        Processor(10.0),
        Link(100.0),
        Link(20.0),
        Lossy,
        Flapping,
        Storage,
        NoSharedFiles,
        Processor(8.0),
    ];
    let ailment = |id: u64| if id % 100 == 7 { ailments[id as usize / 100 % 8] } else { None };
    let campaign = Campaign { heavy_tasks: 0.001, ..Campaign::new(8000, ailment) }.run(180);
    assert_eq!(campaign.excluded, (0..80).map(|sick| 100 * sick + 7).collect());
    assert!(campaign.epochs <= 1 + 3, "{} epochs", campaign.epochs);
}

fn waiting_for_the_leader() -> Holdup {
    Holdup { needs_leader: true, ..Holdup::default() }
}

fn in_a_new_epoch(mut judge: Judge, members: &Members) -> Judge {
    judge.handle_epoch(members);
    judge
}

/// Only the `sick` host writes in any save, if `saves`, and none of its writes ends. Gives the hosts
/// that each verdict names, until one names any.
fn verdicts_on_a_lone_writer(hosts: u64, sick: u32, saves: bool) -> Vec<Vec<u16>> {
    let members = Campaign::new(hosts, |_| Ailment::None).members();
    let holdup =
        Holdup { needs_everyone: !saves, late: u64::from(sick).into(), ..waiting_for_the_leader() };
    let (mut judge, mut verdicts) = (Judge::default(), Vec::<Vec<u16>>::new());
    while verdicts.len() < 3 && verdicts.last().is_none_or(Vec::is_empty) {
        judge.handle_epoch(&members);
        let (mut obeyed, mut writing_since) = (None, saves.then_some(Duration::ZERO));
        let _ = (1..300).map(Duration::from_secs).any(|now| {
            let mut evidence = Evidence::default();
            if let Some(call) = judge.test_write().filter(|&it| obeyed.replace(it) != Some(it)) {
                let quick = Timed { amount: u64::from(call.mebibytes) << 20, took: TICK };
                let sound = (0..members.nodes()).filter(|&rank| rank != sick);
                evidence.writes.extend(sound.map(|rank| (Rank(rank), quick)));
                writing_since.get_or_insert(now);
            }
            let stuck = writing_since.map(|since| Timed { amount: 8 << 20, took: now - since });
            evidence.writes.extend(stuck.map(|timed| (Rank(sick), timed)));
            if !saves {
                let crawling = links(Ailment::Link(400.0), 1.0, now);
                evidence.add_links((Rank(0), Direction::Out), crawling);
            }
            judge.handle_evidence(&evidence, &holdup, &members, now);
            judge.wants_an_epoch(&members)
        });
        let verdict = judge.verdict(&members, &(0..1));
        verdicts.push(verdict.iter().map(|it| it.address.port()).collect());
    }
    verdicts
}

#[test]
fn a_slow_write_that_is_alone_in_its_save_is_not_held_against_itself() {
    for hosts in [2, 4] {
        assert_eq!(verdicts_on_a_lone_writer(hosts, 1, true), [vec![], vec![1]]);
    }
}

#[test]
fn the_slow_end_of_the_only_link_is_found_though_it_has_nothing_to_save() {
    for sick in [0, 1] {
        assert_eq!(verdicts_on_a_lone_writer(2, sick, false), [[sick as u16]]);
    }
}
