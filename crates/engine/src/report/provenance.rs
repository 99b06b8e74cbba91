//! What it takes to make the same output again: the version, the options and the inputs.

use logstep_api::Setting;
use logstep_io::process;
use serde::Serialize;

use super::JobReport;

pub const NAME: &str = "provenance.json";

#[derive(Serialize)]
pub struct Provenance<'a> {
    version: &'a str,
    /// Of the launch that finished the job.
    command: Vec<String>,
    settings: &'a [Setting],
    inputs: Vec<Source<'a>>,
}

#[derive(Serialize)]
struct Source<'a> {
    name: &'a str,
    version: &'a str,
    bytes: u64,
}

impl<'a> Provenance<'a> {
    pub fn of(report: &'a JobReport) -> Self {
        let inputs = report.inputs.iter().map(|input| Source {
            name: &input.name,
            version: &input.version,
            bytes: input.bytes,
        });
        Self {
            version: report.version,
            command: process::command_line()
                .iter()
                .skip(1)
                .map(|word| word.to_string_lossy().into_owned())
                .collect(),
            settings: &report.settings,
            inputs: inputs.collect(),
        }
    }
}
