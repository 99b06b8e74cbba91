//! What a task finds as it lists `/tmp` or [its like](temporary_folders).

use std::path::Path;

use anyhow::Result;
use logstep_api::{
    Use, Version,
    temporary_folders::{self, Names},
};

use super::Fence;
use crate::folders::Kind;

/// A listing that takes the place of the folder's own.
pub struct View {
    pub names: Names,
    /// What all attempts must agree on, unless the folder is compared as any shared one.
    pub used: Option<Use>,
}

impl Fence {
    /// That of a real `folder`, if it is such a one. It has the names that the job began with. Only the processes' own
    /// and host paths are as they are now.
    pub fn view_of(&self, folder: &Path) -> Result<Option<View>> {
        let Some((name, cx)) = temporary_folders::ALL.get(folder).zip(self.call()) else {
            return Ok(None);
        };
        let present = match self.folders.kind_of(folder) {
            Kind::Local => temporary_folders::list(folder, None)?,
            Kind::Shared => {
                return Ok(Some(View {
                    names: temporary_folders::list(folder, None)?,
                    used: None,
                }));
            }
            _ => return Ok(None),
        };
        let may_differ =
            |path: &Path| self.claims.hold(path) || self.folders.kind_of(path) == Kind::HostPath;
        let (mut names, others): (Names, Names) =
            present.into_iter().partition(|it| may_differ(&folder.join(&it.0)));
        let first = cx.first_listing(name)?.unwrap_or(others);
        names.extend(first.clone().into_iter().filter(|it| !may_differ(&folder.join(&it.0))));
        let used = Use { path: name.clone(), version: Version::Listing(first).into_former() };
        Ok(Some(View { names, used: Some(used) }))
    }
}
