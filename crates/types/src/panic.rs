//! Ends the process when a thread or task that the node needs panics.

/// Aborts the process if a panic unwinds through its scope.
///
/// A node without its replication loop, for example, would look healthy and refuse every commit. A
/// process that has ended is restarted, and its clients move to another node.
#[must_use]
pub struct AbortOnPanic;

impl Drop for AbortOnPanic {
    fn drop(&mut self) {
        if std::thread::panicking() {
            std::process::abort();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;

    use super::*;

    #[test]
    fn panic_of_a_guarded_thread_ends_the_process() {
        const CHILD_VARIABLE: &str = "RUMORDB_TEST_PANIC";
        const SIGABRT: i32 = 6;
        if std::env::var_os(CHILD_VARIABLE).is_some() {
            let thread = std::thread::spawn(|| {
                let _abort_on_panic = AbortOnPanic;
                panic!("injected failure");
            });
            return assert!(thread.join().is_err());
        }
        let mut child = Command::new(std::env::current_exe().unwrap());
        child
            .arg("panic_of_a_guarded_thread")
            .env(CHILD_VARIABLE, "1")
            .current_dir(std::env::temp_dir());
        assert_eq!(child.output().unwrap().status.signal(), Some(SIGABRT));
    }
}
