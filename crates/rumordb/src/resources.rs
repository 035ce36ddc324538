//! The cores, memory and file descriptors that this process may use.

use std::fs;
use std::num::NonZeroUsize;
use std::path::Path;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// The assumed memory size on systems without `/proc/meminfo`.
const FALLBACK_MEMORY_MIB: usize = 8192;

pub fn get_core_count() -> NonZeroUsize {
    std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN)
}

/// Returns the memory for all nodes of this machine: half, so that the page cache has the rest.
pub fn compute_default_memory_mib() -> usize {
    let physical_mib = read_number("/proc/meminfo", "MemTotal:").map(|kib| kib >> 10);
    let cgroups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let cgroup_mib =
        read_cgroup_limit(Path::new("/sys/fs/cgroup"), &cgroups).map(|bytes| bytes >> 20);
    physical_mib.into_iter().chain(cgroup_mib).min().unwrap_or(FALLBACK_MEMORY_MIB) / 2
}

/// Returns the lowest memory limit, in bytes, of `cgroups` and their ancestors. `cgroups` is the text
/// of `/proc/self/cgroup`, and `root` is where the hierarchies are mounted.
fn read_cgroup_limit(root: &Path, cgroups: &str) -> Option<usize> {
    let read_limit = |line: &str| {
        let (controller, group) = line.split_once(':')?.1.split_once(":/")?;
        let file_names = match controller {
            // Above `memory.high`, the kernel throttles a process instead of ending it.
            "" => &["memory.max", "memory.high"][..],
            "memory" => &["memory.limit_in_bytes"],
            _ => return None,
        };
        let directories =
            Path::new(group).ancestors().map(|group| root.join(controller).join(group));
        let paths = directories.flat_map(|path| file_names.iter().map(move |name| path.join(name)));
        paths.filter_map(|path| read_number(path, "")).min()
    };
    cgroups.lines().filter_map(read_limit).min()
}

/// Raises the soft limit, often 1,024, to the hard limit. A node has a socket per client, several
/// per peer, and a file per segment.
pub fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        eprintln!("warning: cannot raise the limit on open files: {error}");
    }
}

pub fn get_open_file_limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// Reads the number that follows `prefix` at the start of a line.
fn read_number(path: impl AsRef<Path>, prefix: &str) -> Option<usize> {
    let text = fs::read_to_string(path).ok()?;
    let line = text.lines().find_map(|line| line.strip_prefix(prefix))?;
    line.split_whitespace().next()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_limit_is_the_lowest_of_the_cgroup_and_its_ancestors() {
        let root = tempfile::tempdir().unwrap();
        for (path, limit) in [
            ("system.slice/memory.max", "3000"),
            ("system.slice/limited.service/memory.max", "2000"),
            ("system.slice/unlimited.service/memory.max", "max"),
            ("system.slice/limited.service/memory.high", "max"),
            ("system.slice/throttled.service/memory.high", "1500"),
            ("user.slice/memory.high", "2500"),
            ("memory/memory.limit_in_bytes", "1000"),
        ] {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, limit).unwrap();
        }
        for (cgroups, expected) in [
            ("0::/system.slice/limited.service", Some(2000)),
            ("0::/system.slice/unlimited.service", Some(3000)),
            ("0::/system.slice/throttled.service", Some(1500)),
            ("0::/user.slice/session.scope", Some(2500)),
            ("5:cpu:/\n4:memory:/container", Some(1000)),
            ("0::/", None),
        ] {
            assert_eq!(read_cgroup_limit(root.path(), cgroups), expected, "{cgroups}");
        }
    }
}
