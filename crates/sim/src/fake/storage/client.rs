//! The calls that take a path.

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    time::SystemTime,
};

use logstep_io::mounts::Mount;
use logstep_io::traits::{FileSystem, Metadata, MountId, Names, OpenFile, OpenFlags, Volume};

use super::{
    file::ServerFile,
    memory,
    mount::{Caching, Lookup, View},
    server::{call, server},
    tree::{Content, Inode},
};
use crate::{
    fake::{event::Call, machines},
    site::site,
};

/// Serves the running process.
pub struct Client;

/// What a path leads to.
enum Found<T> {
    Here(T),
    Symlink(PathBuf),
}

impl FileSystem for Client {
    /// Only the mounts that are left out from the start show. Those that go wrong later look as they did.
    fn mounts(&self) -> Vec<Mount> {
        if !site(|site| site.job.has_more_inputs) {
            return Vec::new();
        }
        let machine = machines::current();
        server(|server| {
            let spoilt = server.mounts.get(&machine).into_iter().flat_map(|mount| &mount.spoilt);
            spoilt.map(|(path, _)| Mount { point: path.clone(), ..Mount::default() }).collect()
        })
    }

    fn open(&self, path: &Path, flags: OpenFlags) -> io::Result<Box<dyn OpenFile>> {
        if is_the_kernels(path) {
            return Ok(Box::new(memory::open(path)?));
        }
        let kind = if flags.create || flags.create_new { Call::Create } else { Call::Open };
        let found = call(kind, path, |view| {
            let inode = open_inode(view, path, flags)?;
            view.revalidate(inode);
            Ok(follow(view, inode, |view| ServerFile::new(view, inode, path.into(), flags.append)))
        });
        match found? {
            Found::Here(file) => Ok(Box::new(file)),
            Found::Symlink(target) => self.open(&target, flags),
        }
    }

    fn metadata(&self, path: &Path, follows: bool) -> io::Result<Metadata> {
        if is_the_kernels(path) {
            return memory::open(path)?.metadata();
        }
        let found = call(Call::Stat, path, |view| {
            let inode = view.resolve(path, Lookup::Cached)?;
            let own = view.tree.node(inode).metadata();
            Ok(if follows { follow(view, inode, |_| own) } else { Found::Here(own) })
        });
        match found? {
            Found::Here(metadata) => Ok(metadata),
            Found::Symlink(target) => self.metadata(&target, true),
        }
    }

    fn list(&self, path: &Path) -> io::Result<Names> {
        if is_the_kernels(path) {
            return Err(ErrorKind::NotFound.into());
        }
        let names = call(Call::List, path, |view| {
            let folder = view.resolve(path, Lookup::Revalidated)?;
            view.list(folder)
        });
        Ok(Box::new(names?.into_iter().map(Ok)))
    }

    fn create_dir(&self, path: &Path) -> io::Result<()> {
        let folder = Content::Folder(BTreeMap::new());
        call(Call::Create, path, |view| view.create(path, folder, 0o755).map(drop))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        remove(path, |content| match content {
            Content::Folder(_) => Err(ErrorKind::IsADirectory),
            _ => Ok(()),
        })
    }

    fn remove_dir(&self, path: &Path) -> io::Result<()> {
        remove(path, is_empty_folder)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        call(Call::Rename, to, |view| {
            let inode = view.resolve(from, Lookup::Revalidated)?;
            let ((source, _), (target, replaced)) = (view.entry(from)?, view.entry(to)?);
            view.check_same_mount(inode, target.0)?;
            match (view.tree.names(inode).is_ok(), replaced) {
                (true, Some(replaced)) => is_empty_folder(&view.tree.node(replaced).content)?,
                (false, Some(replaced)) => _ = view.tree.node(replaced).bytes()?,
                (_, None) => {}
            }
            view.set_names([(source, None), (target, Some(inode))]);
            Ok(())
        })
    }

    fn hard_link(&self, original: &Path, link: &Path) -> io::Result<()> {
        call(Call::Link, link, |view| {
            let inode = view.resolve(original, Lookup::Revalidated)?;
            view.add_name(link, inode)
        })
    }

    fn set_modified(&self, path: &Path, date: SystemTime) -> io::Result<()> {
        call(Call::SetAttribute, path, |view| {
            let inode = view.resolve(path, Lookup::Cached)?;
            view.tree.node(inode).set_modified(date);
            Ok(())
        })
    }

    fn symlink(&self, target: &Path, link: &Path) -> io::Result<()> {
        let content = Content::Symlink(target.to_owned());
        call(Call::Create, link, |view| view.create(link, content, 0o777).map(drop))
    }

    fn volume(&self, path: &Path) -> io::Result<Volume> {
        self.metadata(path, true)?;
        let is_local = server(|server| server.caching == Caching::default());
        Ok(Volume { device: 1, mount: MountId(0), is_local })
    }

    fn create_in_memory(&self, bytes: u64) -> io::Result<(Box<dyn OpenFile>, PathBuf)> {
        let (file, path) = memory::create(bytes);
        Ok((Box::new(file), path))
    }
}

fn open_inode(view: &mut View<'_>, path: &Path, flags: OpenFlags) -> io::Result<Inode> {
    let (empty, mode) = (Content::File(Vec::new()), flags.mode.unwrap_or(0o644));
    if flags.create_new {
        return view.create(path, empty, mode);
    }
    let inode = match view.resolve(path, Lookup::Revalidated) {
        Err(_) if flags.create => match view.entry(path)? {
            (_, Some(existing)) => existing,
            (_, None) => view.create(path, empty, mode)?,
        },
        found => found?,
    };
    if flags.truncate {
        view.tree.node(inode).bytes()?.clear();
    }
    Ok(inode)
}

fn follow<T>(view: &mut View<'_>, inode: Inode, here: impl FnOnce(&mut View<'_>) -> T) -> Found<T> {
    match &view.tree.node(inode).content {
        Content::Symlink(target) => Found::Symlink(target.clone()),
        _ => Found::Here(here(view)),
    }
}

fn remove(path: &Path, check: fn(&Content) -> Result<(), ErrorKind>) -> io::Result<()> {
    call(Call::Remove, path, |view| {
        let inode = view.resolve(path, Lookup::Revalidated)?;
        check(&view.tree.node(inode).content)?;
        let (entry, _) = view.entry(path)?;
        view.check_same_mount(inode, entry.0).map_err(|_| ErrorKind::ResourceBusy)?;
        view.set_names([(entry, None)]);
        Ok(())
    })
}

fn is_empty_folder(content: &Content) -> Result<(), ErrorKind> {
    match content {
        Content::Folder(names) if names.is_empty() => Ok(()),
        Content::Folder(_) => Err(ErrorKind::DirectoryNotEmpty),
        _ => Err(ErrorKind::NotADirectory),
    }
}

fn is_the_kernels(path: &Path) -> bool {
    path.starts_with("/proc") || path.starts_with("/sys")
}
