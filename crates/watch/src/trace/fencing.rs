//! Puts a stopped call to the [fence](crate::fence), and does as that says.

use std::{
    ffi::OsStr,
    fs, io,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::Path,
    rc::Rc,
};

use logstep_api::{Change, Context, Unwritable};
use rustix::io::Errno;

use super::{
    Thread, Tracer,
    calls::{Setting, Target},
    mounts::Container,
    tracee::Tracee,
};
use crate::{
    Fault,
    fence::{Request, Ruling, resolve},
    paths::{Access, Named, Trouble},
    tree::Doubt,
};

impl Tracer<'_> {
    /// Gives what the call then uses, if that may be of note.
    pub(super) fn admit(
        &mut self,
        tracee: Tracee,
        target: &Target,
        name: &Path,
    ) -> Result<Option<(Named, Access)>, Trouble> {
        let Some(named) = self.locate(tracee, target.folder, name) else { return Ok(None) };
        let &Target { access, spares_link, is_linked, .. } = target;
        let Some(mut fence) = self.tree.fence() else { return Ok(Some((named, access))) };
        let leads_to = target.leads_to.and_then(|it| tracee.read_string(it).ok());
        let leads_to = leads_to.as_deref().map(|it| Path::new(OsStr::from_bytes(it)));
        let request =
            Request { named: &named, access, spares_link, is_linked, leads_to, thread: tracee.0 };
        let mut ruling = match fence.judge(&request) {
            Ok(ruling) => ruling,
            Err(error) => {
                drop(fence);
                // The folder for the attempt's files is made only now.
                let errno = error.downcast_ref().and_then(io::Error::raw_os_error);
                if let Some((Unwritable(folder), errno)) = error.downcast_ref().zip(errno) {
                    self.handle_error(tracee, folder, errno);
                }
                return Err(refusal(error));
            }
        };
        // A program that sets up a container changes its mounts without running another.
        if matches!(ruling, Ruling::Refused(_) | Ruling::Declined(_) | Ruling::Deferred(..))
            && let Ok(Some(container)) = Container::of(tracee)
        {
            self.threads.entry(tracee.0).and_modify(|it| it.container = Some(Rc::new(container)));
            let Some(named) = &self.locate(tracee, target.folder, name) else { return Ok(None) };
            ruling = fence.judge(&Request { named, ..request }).map_err(refusal)?;
        }
        let Thread { process, ref program, .. } = self.threads[&tracee.0];
        match ruling {
            Ruling::Uses(named, access) => {
                if access == Access::Read
                    && !self.tree.state().doubts.is_empty()
                    && let Some(real) = resolve(&named.absolute, true, tracee.0)?
                {
                    self.tree.state().doubts.remove(&Doubt::Update(process, real));
                }
                Ok(Some((named, access)))
            }
            Ruling::Own(real) if access.may_change() && access != Access::SetAttributes => {
                drop(fence);
                self.watch_change(tracee, real, matches!(access, Access::Open { .. }));
                Ok(None)
            }
            // Its interpreter counts, and a shell's file needs its marks.
            Ruling::Free | Ruling::Own(_) => {
                Ok((access == Access::Read).then_some((named, Access::Ask)))
            }
            // A trial can do without its lines in a log.
            Ruling::HasEffect
                if matches!(
                    access,
                    Access::Open { present: Some(Change::Append), may_read: false, .. }
                ) && fence.call().is_some_and(Context::is_trial)
                    && tracee.open_scratch_instead().is_ok() =>
            {
                Ok(None)
            }
            Ruling::HasEffect => {
                fence.call().map_or(Ok(()), |cx| cx.check_may_have_effects()).map_err(refusal)?;
                self.tree.state().is_unrepeatable = true;
                Ok(None)
            }
            // It would change nothing, as `chmod +x` of a script often does not. The call itself would move the file's change time.
            Ruling::Refused(_) if target.setting.is_some_and(|it| is_so(it, &named.absolute)) => {
                tracee.fail_call(0);
                Ok(None)
            }
            Ruling::Declined(errno) => Err(Trouble::Refused(errno.into())),
            Ruling::Deferred(real, refusal) => {
                let fault = Fault::Fenced { program: program.to_string(), refusal };
                self.tree.state().doubts.insert(Doubt::Update(process, real), fault);
                Err(Trouble::Refused(Errno::ROFS.into()))
            }
            Ruling::Refused(refusal) => {
                self.tree.note_fault(Fault::Fenced { program: program.to_string(), refusal });
                Err(Trouble::Refused(Errno::ROFS.into()))
            }
        }
    }
}

fn is_so(setting: Setting, path: &Path) -> bool {
    // That of an open file ends in a slash.
    fs::metadata(path.components().as_path()).is_ok_and(|found| match setting {
        Setting::Mode(mode) => (mode ^ found.mode()) & 0o7777 == 0,
        Setting::Owner([user, group]) => {
            [found.uid(), u32::MAX].contains(&user) && [found.gid(), u32::MAX].contains(&group)
        }
    })
}

/// A call that could not be judged does not go on.
fn refusal(error: anyhow::Error) -> Trouble {
    Trouble::Refused(io::Error::other(format!("{error:#}")))
}
