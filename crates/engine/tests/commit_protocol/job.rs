//! The job. Only its plan matters, since no member of the model calls it.

use std::sync::Arc;

use anyhow::Result;
use logstep_api::{Context, Emit, Job, Pairs, Part, Plan, Setting, TaskId};
use logstep_engine::{ClusterOptions, JobSpec};

use crate::storage::{OUTPUT, STATE};

/// The first is saved in a phase of its own, and the second goes straight into a wave.
const TASKS: u64 = 2;

struct Planned {
    stages: u8,
}

pub fn spec(stages: u8) -> JobSpec {
    let (job, options) = (Arc::new(Planned { stages }), ClusterOptions::default());
    JobSpec { job, output: OUTPUT.into(), state: STATE.into(), options }
}

impl Job for Planned {
    fn settings(&self) -> Vec<Setting> {
        Vec::new()
    }

    fn plan(&self) -> Result<Plan> {
        Ok(Plan { stages: self.stages, ..Plan::new(TASKS) })
    }

    fn map(&self, _: TaskId, _: &mut dyn Emit, _: &Context) -> Result<()> {
        unreachable!()
    }

    fn reduce(&self, _: &mut Pairs, _: &mut Part, _: &Context) -> Result<()> {
        unreachable!()
    }
}
