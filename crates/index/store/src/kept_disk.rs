//! A view of a disk in which a kept store seems to be the store in use.

use std::{io, sync::Arc};

use bytes::Bytes;
use tidemark_env::{
    Disk, File, Space,
    disk::{Uncached, Watch},
};

use crate::index::FOLDER;

pub(crate) struct KeptDisk {
    pub disk: Arc<dyn Disk>,
    /// Takes the place of [`FOLDER`] in every path.
    pub folder: String,
}

impl KeptDisk {
    fn path(&self, path: &str) -> String {
        path.strip_prefix(FOLDER).map_or_else(|| path.into(), |rest| format!("{}{rest}", self.folder))
    }
}

impl Disk for KeptDisk {
    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.disk.create(&self.path(path))
    }

    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.disk.open(&self.path(path))
    }

    fn map(&self, path: &str) -> io::Result<Bytes> {
        self.disk.map(&self.path(path))
    }

    fn read_ahead(&self, mapped: &[u8]) {
        self.disk.read_ahead(mapped)
    }

    fn read_in(&self, mapped: &[u8], read_and_verify: &dyn Fn()) {
        self.disk.read_in(mapped, read_and_verify)
    }

    fn cache_room(&self) -> u64 {
        self.disk.cache_room()
    }

    fn open_uncached(&self, path: &str) -> Option<Uncached> {
        self.disk.open_uncached(&self.path(path))
    }

    fn watch(&self, path: &str) -> io::Result<Arc<Watch>> {
        self.disk.watch(&self.path(path))
    }

    fn foreign_writes(&self) -> u64 {
        self.disk.foreign_writes()
    }

    fn foreign_uses(&self) -> u64 {
        self.disk.foreign_uses()
    }

    fn page_ins(&self) -> Option<u64> {
        self.disk.page_ins()
    }

    fn all_reads(&self) -> Option<u64> {
        self.disk.all_reads()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(&self.path(from), &self.path(to))
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.disk.remove(&self.path(path))
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.disk.list(&self.path(folder))
    }

    fn sync_dir(&self, folder: &str) -> io::Result<()> {
        self.disk.sync_dir(&self.path(folder))
    }

    fn space(&self) -> io::Result<Space> {
        self.disk.space()
    }
}
