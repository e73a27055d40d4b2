//! The limits that control groups put on this process's memory, as a container or systemd's `MemoryMax=` sets them.
//!
//! A group is bound by every group above it too. A container may see only the topmost, under the path of its own.

use std::{
    fs,
    path::{Path, PathBuf},
};

/// What one version of control groups calls things.
struct Names {
    mount: &'static str,
    limits: &'static [&'static str],
    /// The lines of `memory.stat` that count what no cached file can displace.
    taken: &'static [&'static str],
}

const UNIFIED: Names = Names {
    mount: "sys/fs/cgroup",
    limits: &["memory.max", "memory.high"],
    taken: &["anon", "shmem", "unevictable", "pagetables", "slab_unreclaimable"],
};
const LEGACY: Names = Names {
    mount: "sys/fs/cgroup/memory",
    limits: &["memory.limit_in_bytes"],
    taken: &["total_rss", "total_shmem", "total_unevictable"],
};

/// The first version says "no limit" by a number near 2^63.
const NO_LIMIT_FROM: u64 = 1 << 62;

pub(super) struct Limit {
    pub bytes: u64,
    folder: PathBuf,
    names: &'static Names,
}

impl Limit {
    /// How much of it the programs of its group have taken or locked.
    pub fn taken_bytes(&self) -> Option<u64> {
        let figures = fs::read_to_string(self.folder.join("memory.stat")).ok()?;
        let lines = figures.lines().filter_map(|line| line.split_once(' '));
        lines.filter(|(name, _)| self.names.taken.contains(name)).map(|it| it.1.parse::<u64>().ok()).sum()
    }
}

/// They are read afresh, since an operator may change them at any time. `root` is `/`, unless a test has files of its own.
pub(super) fn limits(root: &Path) -> Vec<Limit> {
    let listing = fs::read_to_string(root.join("proc/self/cgroup")).unwrap_or_default();
    let own = |controller: &str| {
        let mut groups = listing.lines().filter_map(|line| line.split_once(':')?.1.split_once(':'));
        let found = groups.find(|(controllers, _)| controllers.split(',').any(|it| it == controller));
        Path::new(found.map_or("", |(_, path)| path.trim_start_matches('/')))
    };
    let mut limits = Vec::new();
    for (names, group) in [(&UNIFIED, own("")), (&LEGACY, own("memory"))] {
        for folder in group.ancestors().map(|group| root.join(names.mount).join(group)) {
            let read = |name| fs::read_to_string(folder.join(name)).ok()?.trim().parse::<u64>().ok();
            let least = names.limits.iter().filter_map(read).min().filter(|&bytes| bytes < NO_LIMIT_FROM);
            limits.extend(least.map(|bytes| Limit { bytes, folder, names }));
        }
    }
    limits
}

#[cfg(test)]
mod tests {
    use super::*;

    fn found(files: &[(&str, &str)]) -> Vec<(u64, Option<u64>)> {
        let root = tempfile::tempdir().unwrap();
        for (path, text) in files {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(&path, text)).unwrap();
        }
        limits(root.path()).iter().map(|limit| (limit.bytes, limit.taken_bytes())).collect()
    }

    #[test]
    fn a_service_is_bound_by_its_own_group_and_those_above_but_by_no_other() {
        let limits = found(&[
            ("proc/self/cgroup", "0::/a.slice/shard:1.service\n"),
            ("sys/fs/cgroup/a.slice/shard:1.service/memory.max", "9000\n"),
            ("sys/fs/cgroup/a.slice/shard:1.service/memory.high", "8000\n"),
            (
                "sys/fs/cgroup/a.slice/shard:1.service/memory.stat",
                "anon 100\nanon_thp 64\nfile 5000\nunevictable 2000\n",
            ),
            ("sys/fs/cgroup/a.slice/other.service/memory.max", "10\n"),
            ("sys/fs/cgroup/a.slice/memory.max", "20000\n"),
            ("sys/fs/cgroup/a.slice/memory.high", "max\n"),
        ]);
        assert_eq!(limits, [(8000, Some(2100)), (20000, None)]);
    }

    #[test]
    fn a_container_finds_its_limit_at_the_top_whatever_its_group_is_called() {
        for listing in ["0::/\n", "0::/docker/1f2e\n", ""] {
            assert_eq!(
                found(&[("proc/self/cgroup", listing), ("sys/fs/cgroup/memory.max", "7\n")]),
                [(7, None)]
            );
        }
        assert_eq!(found(&[("proc/self/cgroup", "0::/\n"), ("sys/fs/cgroup/memory.max", "max\n")]), []);
        assert_eq!(found(&[]), []);
    }

    #[test]
    fn the_first_version_is_read_too() {
        let limits = found(&[
            ("proc/self/cgroup", "5:cpu,cpuacct:/other\n4:blkio,memory:/shard\n0::/\n"),
            ("sys/fs/cgroup/memory/shard/memory.limit_in_bytes", "9000\n"),
            (
                "sys/fs/cgroup/memory/shard/memory.stat",
                "rss 1\ntotal_rss 30\ntotal_cache 500\ntotal_unevictable 400\n",
            ),
            ("sys/fs/cgroup/memory/other/memory.limit_in_bytes", "10\n"),
            ("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712\n"),
        ]);
        assert_eq!(limits, [(9000, Some(430))]);
    }
}
