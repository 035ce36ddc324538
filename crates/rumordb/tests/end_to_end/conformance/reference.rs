//! A PostgreSQL server in a temporary directory, with the locale `C.UTF-8` and the time zone UTC.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, geteuid, kill_process};
use tempfile::TempDir;
use tokio_postgres::{Client, Config, NoTls};

use crate::harness::{run_successfully, wait_until};

/// The user and group `nobody`. PostgreSQL refuses to run as root.
const UNPRIVILEGED_ID: u32 = 65534;

/// A running server that listens on a Unix socket in its directory. Dropping it stops it.
pub struct ReferenceServer {
    process: Child,
    directory: TempDir,
    port: u16,
}

impl ReferenceServer {
    pub async fn start() -> Self {
        Self::start_listening("", 5432).await
    }

    /// Starts a server that also accepts clients with a password at `host`, unless that is empty.
    pub async fn start_listening(host: &str, port: u16) -> Self {
        let directory = TempDir::with_prefix("rumordb-postgres-").unwrap();
        if geteuid().is_root() {
            let id = Some(UNPRIVILEGED_ID);
            std::os::unix::fs::chown(directory.path(), id, id).unwrap();
        }
        let mut command = build_server_command("initdb", directory.path());
        command.args("--locale=C.UTF-8 --encoding=UTF8 --username=test --no-sync".split(' '));
        command.args(["--auth-local=trust", "--auth-host=scram-sha-256"]);
        run_successfully(command).await;
        let mut command = build_server_command("postgres", directory.path());
        command.arg("-k").arg(directory.path()).stderr(Stdio::null());
        command.args(["-h", host, "-p", &port.to_string()]);
        command.args("--TimeZone=UTC --fsync=off --jit=off".split(' '));
        let server = Self { process: command.spawn().unwrap(), directory, port };
        wait_until("PostgreSQL accepts connections", async || server.try_connect().await.is_ok())
            .await;
        server
    }

    pub async fn connect_client(&self) -> Client {
        self.try_connect().await.unwrap()
    }

    async fn try_connect(&self) -> Result<Client, tokio_postgres::Error> {
        let mut config = Config::new();
        config.host_path(self.directory.path()).port(self.port).user("test").dbname("postgres");
        let (client, connection) = config.connect(NoTls).await?;
        tokio::spawn(connection);
        Ok(client)
    }
}

impl Drop for ReferenceServer {
    fn drop(&mut self) {
        // SIGQUIT is PostgreSQL's immediate shutdown, which also ends its child processes.
        kill_process(Pid::from_child(&self.process), Signal::QUIT).ok();
        self.process.wait().ok();
    }
}

fn build_server_command(program: &str, directory: &Path) -> Command {
    let mut command = Command::new(find_program_directory().join(program));
    command.current_dir(directory).arg("-D").arg(directory.join("data"));
    if geteuid().is_root() {
        command.uid(UNPRIVILEGED_ID).gid(UNPRIVILEGED_ID);
    }
    command
}

fn find_program_directory() -> PathBuf {
    let configured = Command::new("pg_config").arg("--bindir").output().ok();
    let configured =
        configured.map(|output| PathBuf::from(String::from_utf8_lossy(&output.stdout).trim()));
    let versions = Path::new("/usr/lib/postgresql").read_dir().into_iter().flatten().flatten();
    let mut candidates =
        configured.into_iter().chain(versions.map(|entry| entry.path().join("bin")));
    candidates
        .find(|directory| directory.join("initdb").exists())
        .expect("initdb is in `pg_config --bindir` or /usr/lib/postgresql: install postgresql")
}
