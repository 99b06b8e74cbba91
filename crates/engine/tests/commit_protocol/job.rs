//! The job. Only its plan matters, since no member of the model calls it.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use logstep_api::{Context, Emit, Job, Pairs, Part, Plan, Setting, TaskId};
use logstep_engine::{ClusterOptions, JobSpec};

use crate::{
    Scenario,
    storage::{OUTPUT, STATE},
};

/// The first is saved in a phase of its own, and the second goes straight into a wave.
const TASKS: u64 = 2;

/// A group of this job gets a node for each of its tasks.
const TASKS_WITH_TEAMS: u64 = 8;

struct Planned {
    scenario: Scenario,
    is_edited: bool,
}

/// A job that `is_edited` has another mapper, and is run with `--overwrite`.
pub fn spec(scenario: Scenario, is_edited: bool) -> JobSpec {
    let mut options = ClusterOptions::default();
    if is_edited {
        // It watches the old job for twice this time, and every look is a step.
        (options.overwrite, options.suspect_after) = (true, Duration::from_secs(1));
    }
    let job = Arc::new(Planned { scenario, is_edited });
    JobSpec {
        job,
        output: OUTPUT.into(),
        state: STATE.into(),
        options,
        begun: std::time::UNIX_EPOCH,
    }
}

impl Job for Planned {
    fn settings(&self) -> Vec<Setting> {
        vec![Setting::new("--map", if self.is_edited { "new" } else { "old" })]
    }

    fn plan(&self) -> Result<Plan> {
        let Scenario { stages, team_size, .. } = self.scenario;
        Ok(match team_size {
            0 => Plan { stages, ..Plan::new(TASKS) },
            size => {
                let groups = (0..TASKS_WITH_TEAMS).step_by(size as usize).collect();
                Plan { stages, groups, ..Plan::new(TASKS_WITH_TEAMS) }
            }
        })
    }

    fn is_chain_quick(&self) -> bool {
        self.scenario.team_size > 0
    }

    fn map(&self, _: TaskId, _: &mut dyn Emit, _: &Context) -> Result<()> {
        unreachable!()
    }

    fn reduce(&self, _: &mut Pairs, _: &mut Part, _: &Context) -> Result<()> {
        unreachable!()
    }
}
