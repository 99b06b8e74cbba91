//! `logstep python-host`, which tells a Python script where it runs.

use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr},
    process::ExitCode,
};

use anyhow::Result;
use logstep_engine::ClusterOptions;
use logstep_launcher::Interface;

/// Print this process's place among the hosts
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    watching: logstep_watch::Options,
}

impl Args {
    pub fn run(self) -> Result<ExitCode> {
        let (launch, rank) = logstep_launcher::launch_and_rank(&self.cluster)?.unzip();
        let place = serde_json::json!({
            "is_first": logstep_launcher::is_first(&self.cluster)?,
            "is_alone": logstep_launcher::host_number(&self.cluster).is_none(),
            "name": logstep_launcher::host_name(&self.cluster),
            "ip": self.ip(),
            "launch": launch.map(|it| format!("{it:016x}")),
            "rank": rank.unwrap_or_default(),
            "start_wait": self.cluster.start_wait.as_secs_f64(),
        });
        println!("{place}");
        Ok(ExitCode::SUCCESS)
    }

    /// Where the other hosts can reach this one.
    fn ip(&self) -> IpAddr {
        let name = logstep_launcher::host_name(&self.cluster);
        let listed = name.parse().or_else(|_| name.parse::<SocketAddr>().map(|it| it.ip())).ok();
        let best = || {
            logstep_launcher::host_number(&self.cluster)?;
            Some(Interface::usable(self.cluster.interface.as_deref()).ok()?.first()?.ip)
        };
        listed.or_else(best).unwrap_or(Ipv4Addr::LOCALHOST.into())
    }
}
