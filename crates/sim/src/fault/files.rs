//! What a careless user or a bad disk does to a job's files.
//!
//! The guide says that damage after the output's last check goes unnoticed. That check begins
//! when a file is opened in a staging folder that has been synced for its seal. From then on,
//! nothing here touches the job's files.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    path::{Path, PathBuf},
    time::Duration,
};

use logstep_store::run::MARKER;

use crate::{
    chance,
    check::checker,
    cluster::{INPUTS, MORE_INPUTS, OUTPUT, STATE},
    deliveries::DESTINATION,
    excuses::{Excuse, Whom},
    fake::{
        event::Call,
        machines::MachineId,
        processes,
        storage::{BadMount, Damage, Server, server},
    },
    site::{Term, cure_after, site},
    trace::{self, note},
};

thread_local! {
    /// The staging folders that have been synced, and whether each one's last check has begun.
    static SEALED: RefCell<BTreeMap<PathBuf, bool>> = RefCell::default();
}

/// Whether a path is that of a folder which may become the output.
pub fn is_staging(path: &Path) -> bool {
    path.extension().is_some_and(|it| it == "staging")
}

/// Follows the staging folders up to their last check.
pub fn observe(call: Call, path: &Path) {
    SEALED.with_borrow_mut(|sealed| match call {
        Call::Sync if is_staging(path) => _ = sealed.entry(path.to_owned()).or_default(),
        Call::Open => {
            let around = sealed.iter_mut().filter(|(it, _)| path.starts_with(it) && path != *it);
            around.for_each(|(_, is_checked)| *is_checked = true);
        }
        _ => {}
    });
}

pub fn damage() {
    let kind = chance::among(["spill", "pack", "large", "part", "part"]);
    let mut files = unchecked_files();
    files.retain(|file| {
        let is_work = ["runs", "out"].iter().any(|it| file.starts_with(Path::new(STATE).join(it)));
        is_work
            && !file.iter().any(|it| it == MARKER)
            && file.extension().is_none_or(|it| it != "leaving")
    });
    // A power cut may bring back a part's first name, though its bytes are an old output's by now.
    files.retain(|file| server(|server| server.hard_links(file, OUTPUT.as_ref()).is_empty()));
    // Nothing can guard a parcel after its last check.
    let is_delivered = |path: &PathBuf| {
        path.starts_with(DESTINATION)
            || path.ancestors().any(|it| it.extension().is_some_and(|it| it == "outbox"))
    };
    files.retain(|file| {
        !server(|server| server.hard_links(file, "/shared".as_ref())).iter().any(is_delivered)
    });
    let favoured = files.iter().filter(|file| file.extension().is_some_and(|it| it == kind));
    let Some(file) = chance::choose(favoured).or_else(|| chance::choose(&files)) else { return };
    let damage =
        chance::among([Damage::FlippedBit, Damage::FlippedBit, Damage::CutShort, Damage::Deleted]);
    note!(Events, "{damage:?}: {}", file.display());
    trace::count("files damaged", 1);
    let names = server(|server| server.hard_links(file, STATE.as_ref()));
    checker(|checker| checker.saved_work.note_damage(names));
    server(|server| server.damage(file, damage));
}

/// Gives some of the inputs, or all of them, other stamps and the same bytes.
pub fn do_a_chore() {
    let (chore, one_in) =
        (chance::among(["chmod", "chmod", "migration", "restore"]), chance::among([1, 3]));
    note!(Events, "a {chore} of the inputs");
    let inputs = server(|server| server.files(INPUTS.as_ref()));
    for file in inputs.iter().filter(|_| chance::one_in(one_in)) {
        server(|server| match chore {
            "chmod" => server.touch_inode(file),
            _ => server.replace_by_copy(file, chore == "migration"),
        });
    }
}

/// Spoils a machine's view of the inputs, the state folder or a folder in that, if the one that is
/// drawn exists.
pub fn spoil_mount(machine: MachineId, fault: BadMount, term: Term) {
    const NAMES: [&str; 8] = ["runs", "runs", "out", "manifests", "listings", "plans", "log", ""];
    let name = match fault {
        BadMount::Blind => chance::among(["runs", "runs", "manifests"]),
        BadMount::Empty if chance::one_in(6) => INPUTS,
        _ => chance::among(NAMES),
    };
    // A command that starts on a private state folder cannot know it, if other faults keep its peers
    // away. So here the whole folder drops away only under one that has started its nodes.
    let is_at_work = || processes::on(machine).len() > 1;
    let folder = Path::new(STATE).join(name).components().collect::<PathBuf>();
    if name.is_empty() && !is_at_work() || !server(|it| it.spoil_mount(machine, &folder, fault)) {
        return;
    }
    note!(Events, "machine {machine} sees {} wrongly", folder.display());
    trace::count(if name.is_empty() { "mounts that dropped away" } else { "mounts spoilt" }, 1);
    // The failure of a launch on one host is passed on by any other launch that waits behind it.
    let is_alone = site(|it| it.clusters.iter().any(|it| it.machines == (machine..machine + 1)));
    let failure = match is_alone {
        true => Excuse::failure(&[&folder.to_string_lossy()]),
        false => Excuse::OwnFailure(folder.to_string_lossy().into()),
    };
    for excuse in [failure, Excuse::Exclusion] {
        excuse.grant(Whom::Only(vec![machine]), term);
    }
    // With no other host to leave the job to, it goes on looking for its log.
    if is_alone && ["log", ""].contains(&name) {
        Excuse::StalledCommit.grant(Whom::Only(vec![machine]), term);
    }
    if name == INPUTS {
        Excuse::BlindLook.grant(Whom::Only(vec![machine]), term);
    }
    cure_after(term, move || server(|server| server.mend_mount(machine, &folder)));
}

/// Has fewer than half of the hosts lack the mount of some inputs, of all, or of the output and the state.
/// The others must finish the job, and have no excuse.
pub fn leave_out_mounts() {
    server(|server| server.put(&Path::new(MORE_INPUTS).join("input"), b"more".into()));
    let mut machines = site(|site| site.machines());
    for _ in 0..(machines.len() - 1) / 2 {
        let machine = machines.swap_remove(chance::index(machines.len()));
        let folder = Path::new(chance::among([MORE_INPUTS, MORE_INPUTS, INPUTS, "/shared"]));
        note!(Events, "machine {machine} lacks {}", folder.display());
        trace::count("mounts left out", 1);
        server(|server| server.spoil_mount(machine, folder, BadMount::Empty));
        site(|site| site.invalids.insert(machine));
        for excuse in [Excuse::OwnFailure(folder.to_string_lossy().into()), Excuse::Exclusion] {
            excuse.grant(Whom::Only(vec![machine]), Term::UntilCommitted);
        }
        cure_after(Term::UntilCommitted, move || server(|it| it.mend_mount(machine, folder)));
    }
}

/// Has any number of hosts but one lack the mount of some inputs, until the next launch. They may stop the
/// job for that, and must never finish it without those inputs.
pub fn hide_inputs_from_most() {
    let folder = Path::new(MORE_INPUTS);
    server(|server| server.put(&folder.join("input"), b"more".into()));
    let mut machines = site(|site| site.machines());
    for _ in 0..machines.len() - 1 - chance::index(machines.len().div_ceil(2)) {
        let machine = machines.swap_remove(chance::index(machines.len()));
        note!(Events, "machine {machine} lacks {MORE_INPUTS}");
        trace::count("mounts left out", 1);
        server(|server| server.spoil_mount(machine, folder, BadMount::Empty));
        Excuse::Exclusion.grant(Whom::Only(vec![machine]), Term::UntilRelaunch);
        cure_after(Term::UntilRelaunch, move || server(|it| it.mend_mount(machine, folder)));
    }
    if machines.len() == 1 {
        Excuse::failure(&["/data/more/input"]).grant(Whom::Everyone, Term::UntilRelaunch);
    }
}

/// Spills are not synced, so a crash of the file server may damage them. Saved files must survive it.
pub fn crash_server() {
    let files = || server(|server| server.read_all(STATE.as_ref()));
    let mut spills = files();
    server(Server::crash);
    let after = files();
    spills.retain(|file, bytes| {
        file.extension().is_some_and(|it| it == "spill") && after.get(file) != Some(bytes)
    });
    checker(|checker| checker.saved_work.note_lost_writes(spills.into_keys()));
}

/// Leaves a file in a staging folder, if there is one, until the user is told of it.
pub fn leave_stray() {
    let files = unchecked_files();
    let staging = files.iter().find_map(|file| file.ancestors().find(|it| is_staging(it)));
    let Some(stray) = staging.map(|staging| staging.join("part-99999")) else { return };
    server(|server| server.put(&stray, b"stray\n".into()));
    // A file that a cached listing hides has as good as come after the last check.
    server(Server::drop_caches);
    Excuse::failure(&[&stray.to_string_lossy()]).grant(Whom::Everyone, Term::UntilRelaunch);
    cure_after(Term::UntilRelaunch, move || {
        server(|server| server.damage(&stray, Damage::Deleted));
        server(Server::drop_caches);
    });
}

pub fn take_output() {
    if is_output_there() {
        trace::count("outputs taken", 1);
        server(|server| server.rename(OUTPUT.as_ref(), "/shared/taken".as_ref()));
        checker(|checker| checker.output_is_taken = true);
        excuse_missing_output();
    }
}

/// Lets each host wait for an output that has been taken, and then say that it is missing.
pub fn excuse_missing_output() {
    for excuse in [
        Excuse::failure(&["finds neither its output", "finds no new output"]),
        Excuse::StalledCommit,
    ] {
        excuse.grant(Whom::Everyone, Term::For(Duration::from_secs(3600)));
    }
}

/// An old one that is to be replaced does not count.
fn is_output_there() -> bool {
    checker(|checker| checker.is_committed()) && server(|server| server.exists(OUTPUT.as_ref()))
}

/// None from a last check on, since a part's bytes have a second name in the sealed folder.
fn unchecked_files() -> Vec<PathBuf> {
    let is_output_there = is_output_there();
    server(|server| {
        let is_checked = SEALED.with_borrow(|sealed| {
            sealed.iter().any(|(it, &is_checked)| is_checked && server.exists(it))
        });
        if is_checked || is_output_there { Vec::new() } else { server.files(STATE.as_ref()) }
    })
}
