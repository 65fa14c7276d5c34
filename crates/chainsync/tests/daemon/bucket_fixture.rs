//! An S3 server on a directory, with faults at exact requests. It has no multipart uploads.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use chainsync_mirror::{Manifest, SeaweedFs};
use parking_lot::Mutex;

use crate::mirror_fixture::read_range;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum BucketFault {
    #[default]
    None,
    /// Answers no request once it has stored this many further manifests.
    SilentAfterManifests(u32),
    /// Stores each manifest, and then answers with 503.
    LostReplies,
    /// Accepts every write, whatever its conditions.
    IgnoredConditions,
}

/// Serves the bucket `mirror` until the test's process ends.
pub(crate) struct Bucket {
    address: SocketAddr,
    pub(crate) fault: Arc<Mutex<BucketFault>>,
}

impl Bucket {
    pub(crate) fn start(directory: &Path) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let bucket = Self { address: listener.local_addr().unwrap(), fault: Arc::default() };
        let (directory, fault) = (directory.to_owned(), bucket.fault.clone());
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let (directory, fault) = (directory.clone(), fault.clone());
                std::thread::spawn(move || serve_connection(&stream, &directory, &fault));
            }
        });
        bucket
    }

    pub(crate) fn format_url(&self) -> String {
        format!("s3://mirror?endpoint=http://{}", self.address)
    }

    pub(crate) fn add_variables(command: &mut Command) -> &mut Command {
        command.envs(SeaweedFs::CREDENTIALS).env("AWS_DISABLE_BULK_DELETE", "true")
    }
}

fn find_header<'a>(request: &'a str, name: &str) -> Option<&'a str> {
    request.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "))
}

fn serve_connection(
    mut stream: &TcpStream,
    directory: &Path,
    fault: &Mutex<BucketFault>,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let mut reader = BufReader::new(stream);
    loop {
        let lines = reader.by_ref().lines().map_while(Result::ok);
        let request = Vec::from_iter(lines.take_while(|line| !line.is_empty())).join("\n");
        let length = find_header(&request, "content-length").map_or(0, |it| it.parse().unwrap());
        let mut content = vec![0; length];
        reader.read_exact(&mut content)?;
        if request.is_empty() {
            return Ok(());
        }
        let mut fault = fault.lock();
        if *fault != BucketFault::SilentAfterManifests(0) {
            let (status, body) = answer_request(&request, &content, directory, &mut fault)?;
            if *fault != BucketFault::SilentAfterManifests(0) {
                write!(stream, "HTTP/1.1 {status}\r\ncontent-length: {}\r\n\r\n", body.len())?;
                stream.write_all(&body)?;
            }
        }
    }
}

/// Returns the status with any further header, and the body.
fn answer_request(
    request: &str,
    content: &[u8],
    directory: &Path,
    fault: &mut BucketFault,
) -> io::Result<(String, Vec<u8>)> {
    let (method, target) = request.split_once(" /mirror").unwrap();
    let key = target.split(' ').next().unwrap().trim_start_matches('/');
    if let Some((_, prefix)) = key.split_once("prefix=") {
        let name = prefix.split(['%', '&', '/']).next().unwrap();
        let entries = list_files(&directory.join(name)).into_iter().map(|path| {
            let (key, size) =
                (path.strip_prefix(directory).unwrap(), path.metadata().unwrap().len());
            format!(
                "<Contents><Key>{}</Key><Size>{size}</Size>\
                 <LastModified>2020-01-01T00:00:00Z</LastModified></Contents>",
                key.display()
            )
        });
        let body = format!("<ListBucketResult>{}</ListBucketResult>", String::from_iter(entries));
        return Ok(("200 OK".into(), body.into()));
    }
    let (path, format_tag) = (directory.join(key), |it: &[u8]| format!("\"{}\"", blake3::hash(it)));
    let tag = fs::read(&path).ok().map(|it| format_tag(&it));
    let is_refused = find_header(request, "if-match").is_some_and(|it| Some(it) != tag.as_deref())
        || find_header(request, "if-none-match").is_some() && tag.is_some();
    let status = match (method, tag) {
        ("PUT", _) if is_refused && *fault != BucketFault::IgnoredConditions => "412 Failed".into(),
        ("PUT", _) => {
            fs::create_dir_all(path.parent().unwrap())?;
            fs::write(&path, content)?;
            if let (Manifest::PATH, BucketFault::SilentAfterManifests(count)) = (key, &mut *fault) {
                *count -= 1;
            }
            match (key, *fault) {
                (Manifest::PATH, BucketFault::LostReplies) => "503 Slow Down".into(),
                _ => format!("200 OK\r\netag: {}", format_tag(content)),
            }
        }
        (_, None) => "404 Not Found".into(),
        ("DELETE", _) => fs::remove_file(path).map(|()| "200 OK".into())?,
        (_, Some(tag)) => {
            let (status, body) = read_range(&File::open(path)?, request)?;
            let date = "last-modified: Wed, 01 Jan 2020 00:00:00 GMT";
            return Ok((format!("{status}\r\netag: {tag}\r\n{date}"), body));
        }
    };
    Ok((status, Vec::new()))
}

/// Returns the files below `path` in ascending order.
pub(crate) fn list_files(path: &Path) -> Vec<PathBuf> {
    if path.is_file() {
        return vec![path.to_owned()];
    }
    let entries = fs::read_dir(path).into_iter().flatten();
    let mut paths = Vec::from_iter(entries.flat_map(|entry| list_files(&entry.unwrap().path())));
    paths.sort();
    paths
}
