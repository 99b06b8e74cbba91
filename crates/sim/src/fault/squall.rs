//! A while in which hosts and nodes are lost so often that most teams outlive some revision of the view.
//!
//! Unlike a [storm](super::storm), it ends, and the cluster may be of any shape. So only the answer is judged, and not the time.

use std::time::Duration;

use super::{Fault, stream};
use crate::{chance, check::checker, executor, fake::processes, site::site};

const LENGTH: Duration = Duration::from_secs(20);

/// Draws the time between two losses, and lets the first come.
pub fn begin() {
    go_on(Duration::from_millis(chance::among([600, 1500, 4000])), chance::one_in(2));
}

fn go_on(period: Duration, spares_the_first: bool) {
    executor::after(chance::up_to(2 * period), move || {
        if executor::now() < LENGTH && !checker(|checker| checker.is_committed()) {
            strike(if spares_the_first { &[0] } else { &[] });
            go_on(period, spares_the_first);
        }
    });
}

fn strike(spared: &[usize]) {
    use Fault::{KillHost, KillProcess, Leave, MachineOff, PauseHost};
    let fault =
        chance::among([KillHost, KillHost, KillProcess, KillProcess, Leave, MachineOff, PauseHost]);
    if fault != KillProcess {
        return stream::strike(fault, spared);
    }
    let machines = site(|site| site.machines()).into_iter().filter(|it| !spared.contains(it));
    let Some(machine) = chance::choose(machines) else { return };
    let nodes = processes::on(machine).into_iter().filter(|&it| !processes::is_command(it));
    chance::choose(nodes).into_iter().for_each(|node| fault.strike(node));
}
