//! An S3 server for tests.

use std::fs::{self, File};
use std::net::TcpListener;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use object_store::{ClientOptions, ObjectStoreExt, RetryConfig};
use tempfile::TempDir;

use crate::{Location, Mirror};

/// The server takes its ports on this loopback address while the fixture holds them on 127.0.0.1.
const HOST: &str = "127.83.51.1";
const SERVICES: [&str; 4] = ["master", "volume", "filer", "s3"];
const START_TIMEOUT: Duration = Duration::from_secs(120);

/// A `weed server` from `PATH`, on loopback, without telemetry. It is killed on drop.
#[derive(Debug)]
pub struct SeaweedFs {
    child: Child,
    /// The HTTP and the gRPC port of each of [`SERVICES`].
    listeners: [[TcpListener; 2]; 4],
    directory: TempDir,
}

fn get_port(listener: &TcpListener) -> u16 {
    listener.local_addr().unwrap().port()
}

impl SeaweedFs {
    /// The environment variables that a client needs.
    pub const CREDENTIALS: [(&str, &str); 2] =
        [("AWS_ACCESS_KEY_ID", "test-key-id"), ("AWS_SECRET_ACCESS_KEY", "test-secret-key")];

    /// Returns once the server stores objects, which takes up to 15 s.
    pub fn start() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let listeners =
            [[(); 2]; 4].map(|it| it.map(|()| TcpListener::bind("127.0.0.1:0").unwrap()));
        let mut command = Command::new("weed");
        command.env_clear().envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
        command.args(["server", "-dir=.", "-master.telemetry=false", "-master.peers=none"]);
        command.args([format!("-ip={HOST}"), format!("-ip.bind={HOST}")]);
        command.args(["-s3", "-s3.iam=false", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock"]);
        command.args(["-filer.localSocket=filer.sock", "-volume.max=64", "-volume.minFreeSpace=0"]);
        for (name, [port, grpc_port]) in SERVICES.iter().zip(&listeners) {
            command.arg(format!("-{name}.port={}", get_port(port)));
            command.arg(format!("-{name}.port.grpc={}", get_port(grpc_port)));
        }
        let log = File::create(directory.path().join("log")).unwrap();
        command.envs(Self::CREDENTIALS).current_dir(directory.path());
        let child = command.stdout(log.try_clone().unwrap()).stderr(log).spawn();
        let child = child.expect("`weed` of SeaweedFS is not in PATH; see .ci/run");
        let mut server = Self { child, listeners, directory };
        // The caller may be in a runtime of its own.
        std::thread::scope(|scope| drop(scope.spawn(|| server.wait_until_writable())));
        server
    }

    /// The first upload creates the bucket.
    fn wait_until_writable(&mut self) {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let (store, start) = (self.open_mirror("").store, Instant::now());
        while let Err(error) = runtime.block_on(store.put(&"ready".into(), vec![0; 1 << 16].into()))
        {
            if start.elapsed() > START_TIMEOUT || self.child.try_wait().unwrap().is_some() {
                let log = fs::read_to_string(self.directory.path().join("log")).unwrap();
                panic!("SeaweedFS did not start: {error}\n{log}");
            }
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    /// Returns the `s3://` URL of `prefix` in the server's bucket. It includes the endpoint.
    pub fn format_url(&self, prefix: &str) -> String {
        format!("s3://mirror/{prefix}?endpoint=http://{HOST}:{}", get_port(&self.listeners[3][0]))
    }

    /// Returns a client of `prefix` that makes no retries.
    pub fn open_mirror(&self, prefix: &str) -> Mirror {
        let location: Location = self.format_url(prefix).parse().unwrap();
        let retry = RetryConfig { max_retries: 0, ..RetryConfig::default() };
        let variables = Self::CREDENTIALS.map(|(name, value)| (name.to_owned(), value.to_owned()));
        location.open_with_environment(ClientOptions::new(), retry, variables).unwrap()
    }
}

impl Drop for SeaweedFs {
    fn drop(&mut self) {
        self.child.kill().ok();
        self.child.wait().ok();
        // The server has no option for these paths.
        for (name, [_, grpc_port]) in SERVICES.iter().zip(&self.listeners) {
            fs::remove_file(format!("/tmp/seaweedfs-{name}-grpc-{}.sock", get_port(grpc_port)))
                .ok();
        }
    }
}
