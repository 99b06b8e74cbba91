//! The first stage in cells: which cell maps which groups, and each cell's wave.
//!
//! A group's tasks are dealt to one cell, so that its pairs are shuffled only within that cell.
//! Correctness does not depend on this. If a group's pairs end up in several cells, after a failure
//! or because one cell ran another's last tasks, a wave of the whole cluster reduces it.

use std::{collections::BTreeMap, mem, time::Duration};

use logstep_api::Stage;
use logstep_collective::view::View;
use logstep_store::ranges::RangeSet;

use super::{
    Members,
    wave::{Next, Wave},
};
use crate::{
    cells::{Cell, Cells},
    message::{
        orders::{CellShare, Command, Step, WriteId},
        report::{Answer, CellReport, Demand},
    },
    saved::ledger::Ledger,
    shape::Shape,
};

/// The leader's side of all cells.
#[derive(Default)]
pub struct CellWaves {
    cells: BTreeMap<Cell, CellState>,
    /// The tasks of groups that have been given to a cell.
    homed: RangeSet,
    /// Whether cells have been given up for this epoch.
    is_off: bool,
}

struct CellState {
    members: Members,
    /// The ranks that its nodes have in the whole cluster.
    ranks: RangeSet,
    /// The tasks of its groups.
    home: RangeSet,
    /// The unsaved tasks whose pairs its nodes may have.
    claimed: RangeSet,
    /// From its last report.
    demand: Demand,
    fullest: u8,
    is_silent: bool,
    /// The tasks to send it in the next orders.
    dealt: RangeSet,
    activity: Activity,
    last_wave: Duration,
}

enum Activity {
    Nothing,
    Wave(Box<Wave>),
    /// These groups are reduced, and wait for their record.
    Committing(RangeSet),
}

impl CellWaves {
    /// There are no cells for a job without groups.
    pub fn new(cells: &Cells, view: &View, shape: &Shape) -> Self {
        let state = |(cell, ranks): (Cell, &RangeSet)| {
            let state = CellState {
                members: Members::of(&cells.view_of(cell, view)),
                ranks: ranks.clone(),
                home: RangeSet::default(),
                claimed: RangeSet::default(),
                demand: Demand::default(),
                fullest: 0,
                is_silent: true,
                dealt: RangeSet::default(),
                activity: Activity::Nothing,
                last_wave: Duration::ZERO,
            };
            (cell, state)
        };
        let cells = cells.iter().filter(|_| shape.has_prefix(Stage::FIRST)).map(state).collect();
        Self { cells, ..Self::default() }
    }

    /// Whether tasks are dealt by cell.
    pub fn is_on(&self) -> bool {
        !self.is_off && !self.cells.is_empty()
    }

    /// How many cells have a wave that is not yet committed.
    pub fn at_work(&self) -> usize {
        self.cells.values().filter(|cell| !matches!(cell.activity, Activity::Nothing)).count()
    }

    /// Takes what each cell has claimed and asks for.
    pub fn handle_claims(
        &mut self,
        reports: &BTreeMap<Cell, CellReport>,
        silent: &RangeSet,
        shape: &Shape,
    ) {
        for (id, cell) in &mut self.cells {
            cell.is_silent = cell.ranks.meets(silent);
            let Some(report) = reports.get(id) else {
                cell.demand = Demand::default();
                continue;
            };
            (cell.demand, cell.fullest) = (report.demand, report.fullest);
            cell.claimed.add(&report.claimed);
            cell.adopt(&report.claimed.minus(&self.homed), &mut self.homed, shape);
        }
    }

    /// Deals up to `count` of the `available` tasks to the cells, as many as each has `asked` for.
    /// A cell whose own groups have no tasks left adopts another group, preferably one that is
    /// `begun`.
    pub fn deal(
        &mut self,
        mut available: RangeSet,
        count: u64,
        asked: fn(Demand) -> u64,
        begun: &RangeSet,
        shape: &Shape,
    ) -> RangeSet {
        let mut all = RangeSet::default();
        // When tasks are scarce, the cells that have waited longest for a wave go first.
        let mut cells: Vec<_> = self.cells.values_mut().collect();
        cells.sort_by_key(|cell| cell.last_wave);
        for cell in cells {
            let mut wanted = asked(cell.demand).min(count - all.len());
            while wanted > 0 && !available.is_empty() {
                if !available.meets(&cell.home) {
                    let homeless = available.minus(&self.homed);
                    let next = homeless.within(begun).first().or(homeless.first());
                    cell.adopt(
                        &next.map(RangeSet::from).unwrap_or_default(),
                        &mut self.homed,
                        shape,
                    );
                }
                let own = available.within(&cell.home);
                let tasks = if own.is_empty() { available.clone() } else { own }.take(wanted);
                available.remove(&tasks);
                wanted -= tasks.len();
                cell.dealt.add(&tasks);
                all.add(&tasks);
            }
        }
        all
    }

    /// What each cell has been dealt since this was last asked.
    pub fn poll_shares(&mut self) -> BTreeMap<Cell, CellShare> {
        let share = |(&id, cell): (_, &mut CellState)| {
            let relief_due = !cell.is_silent && !matches!(cell.activity, Activity::Nothing);
            (id, CellShare { tasks: mem::take(&mut cell.dealt), relief_due })
        };
        self.cells.iter_mut().map(share).collect()
    }

    /// The groups that cells are reducing.
    pub fn groups_at_work(&self) -> RangeSet {
        self.cells.values().filter_map(CellState::groups_at_work).collect()
    }

    /// The groups that cells are reducing or can reduce, which a wave of the whole cluster need not
    /// take.
    pub fn groups(&self, held: &RangeSet, shape: &Shape) -> RangeSet {
        self.own_groups(held, shape).iter().collect::<RangeSet>().plus(&self.groups_at_work())
    }

    /// Starts a wave in each free cell that has `complete` groups of its own, if one is due there.
    /// `is_due` is given the start of the cell's last wave, and the percentage to which its fullest
    /// node is filled.
    pub fn start_waves(
        &mut self,
        complete: &RangeSet,
        is_due: impl Fn(Duration, u8) -> bool,
        (ledger, held, whole): (&Ledger, &RangeSet, &Members),
        now: Duration,
    ) -> Vec<Command> {
        let (own, mut commands) = (self.own_groups(held, ledger.shape()), Vec::new());
        let complete = &complete.minus(&self.groups_at_work());
        for ((&id, cell), own) in self.cells.iter_mut().zip(own) {
            let groups = own.within(complete);
            if cell.is_free() && !groups.is_empty() && is_due(cell.last_wave, cell.fullest) {
                cell.members.follow(whole, &cell.ranks);
                let (wave, step) =
                    Wave::start(Stage::FIRST, groups, ledger, held, &cell.members, now);
                (cell.activity, cell.last_wave) = (Activity::Wave(Box::new(wave)), now);
                commands.push(Command::CellStep(id, step));
            }
        }
        commands
    }

    /// Resumes a wave of an earlier epoch, unless its cell is already busy with another.
    pub fn resume(&mut self, id: Cell, wave: Wave, step: Step) -> Option<Command> {
        let cell =
            self.cells.get_mut(&id).filter(|cell| matches!(cell.activity, Activity::Nothing))?;
        cell.activity = Activity::Wave(Box::new(wave));
        Some(Command::CellStep(id, step))
    }

    /// Takes answers from a cell's nodes, and says what follows once all have answered.
    pub fn handle_step(
        &mut self,
        id: Cell,
        answer: Answer,
        ledger: &Ledger,
        write_id: &mut WriteId,
        now: Duration,
    ) -> Option<Next> {
        let cell = self.cells.get_mut(&id)?;
        let Activity::Wave(wave) = &mut cell.activity else { return None };
        wave.answers.add(answer, now.as_nanos() as u64);
        if wave.answers.nodes < cell.members.nodes() {
            return None;
        }
        let answers = mem::take(&mut wave.answers);
        let is_sound = answers.damaged.is_empty();
        let next = is_sound.then(|| wave.advance(answers, ledger, &cell.members, write_id, now));
        // Only the whole cluster can repair damage, or reduce a group that is too large for a cell.
        // In either case abandon the wave, and stop using cells for this epoch.
        let next = next.filter(|_| !wave.is_partial());
        self.is_off |= next.is_none();
        let next = next.unwrap_or(Next::Abandon);
        match &next {
            Next::Step(_) => {}
            Next::Commit(reduced) => cell.activity = Activity::Committing(reduced.groups.clone()),
            Next::AuditFailed(_) | Next::Abandon => cell.activity = Activity::Nothing,
        }
        Some(next)
    }

    /// Takes what is durable now.
    pub fn handle_saved(&mut self, ledger: &Ledger) {
        let (saved, reduced) = (ledger.saved_tasks(), ledger.reduced(Stage::FIRST));
        for cell in self.cells.values_mut() {
            cell.claimed.remove(&saved);
            cell.home.remove(&saved);
            if matches!(&cell.activity, Activity::Committing(groups) if reduced.covers(groups)) {
                cell.activity = Activity::Nothing;
            }
        }
    }

    /// For each cell, the groups of which it holds pairs, and no other cell does.
    fn own_groups(&self, held: &RangeSet, shape: &Shape) -> Vec<RangeSet> {
        let cells = self.cells.values().filter(|_| !self.is_off);
        let touched: Vec<_> = cells
            .map(|cell| shape.groups_fed_by(Stage::FIRST, &cell.claimed.within(held)))
            .collect();
        let (mut once, mut twice) = (RangeSet::default(), RangeSet::default());
        for groups in &touched {
            twice.add(&once.within(groups));
            once.add(groups);
        }
        touched.iter().map(|groups| groups.minus(&twice)).collect()
    }
}

impl CellState {
    /// Makes the groups of these tasks its own.
    fn adopt(&mut self, tasks: &RangeSet, homed: &mut RangeSet, shape: &Shape) {
        let tasks = shape.units_of(Stage::FIRST, &shape.groups_fed_by(Stage::FIRST, tasks));
        self.home.add(&tasks);
        homed.add(&tasks);
    }

    fn is_free(&self) -> bool {
        !self.is_silent && matches!(self.activity, Activity::Nothing)
    }

    fn groups_at_work(&self) -> Option<&RangeSet> {
        match &self.activity {
            Activity::Nothing => None,
            Activity::Wave(wave) => Some(wave.groups()),
            Activity::Committing(groups) => Some(groups),
        }
    }
}
