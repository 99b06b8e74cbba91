//! The reference run's deliveries. They are all made at its end, from the files of its output.

use std::{fs, path::Path, sync::Arc};

use anyhow::{Context as _, Result, bail};
use logstep_api::Context;
use logstep_output::{
    delivery::{Depot, outbox, parcel::Courier},
    read_back::Bookmarks,
    replaced::Tag,
};
use logstep_planning::deliveries::make_destination;
use logstep_protocol::message::{answer::Arrival, orders::Parcel};
use logstep_state::JobSpec;
use logstep_store::run::Folder;

/// Delivers `parcels`, whose files are in the `output`. That lies in the run's own `scratch` folder.
pub fn deliver<'a>(
    spec: &JobSpec,
    mut parcels: impl Iterator<Item = &'a Parcel>,
    former_names: &[[String; 2]],
    (scratch, output): (&Path, &Path),
    tag: Tag,
    cx: &Context,
) -> Result<()> {
    let Some(delivery) = spec.job.delivery() else { return Ok(()) };
    let copies = make_destination(spec, scratch, |_| Ok(()))?;
    let folder = Folder::new(copies.as_deref().unwrap_or(scratch), Arc::default());
    let outbox = folder.child(&tag.to_string());
    let depot = &Depot {
        folder,
        bookmarks: Bookmarks::new(&outbox.path_of("staging")),
        takes_copies: copies.is_some(),
    };
    let (staging, old_output) =
        (outbox.path_of("staging"), spec.options.overwrite.then_some(&*spec.output));
    let courier = Courier {
        job: &*spec.job,
        state: &spec.state,
        delivery,
        cx,
        depot,
        staging,
        outbox,
        batch: 0,
        old_output,
        former_names,
    };
    let delivered = parcels.try_for_each(|parcel| {
        for name in parcel.files.keys() {
            let path = courier.staging.join(name);
            fetch(&output.join(name), &path, depot.takes_copies)
                .with_context(|| format!("cannot create {}", path.display()))?;
        }
        match courier.deliver(parcel)? {
            Arrival::InPlace(_) => Ok(()),
            Arrival::Refused(cause) | Arrival::Damaged(cause) => bail!(cause),
        }
    });
    let _ = fs::remove_dir_all(&courier.staging);
    outbox::forget_departures(courier.outbox.path(), &(0..u64::MAX).into());
    let _ = fs::remove_dir(courier.outbox.path());
    let _ = copies.map(fs::remove_dir);
    delivered
}

fn fetch(original: &Path, path: &Path, as_a_copy: bool) -> std::io::Result<()> {
    fs::create_dir_all(path.parent().unwrap_or(path))?;
    match as_a_copy {
        // Unlike `fs::copy`, this leaves the permissions to the destination.
        true => {
            let mut copy = fs::File::create_new(path)?;
            std::io::copy(&mut fs::File::open(original)?, &mut copy).and_then(|_| copy.sync_all())
        }
        false => fs::hard_link(original, path),
    }
}
