//! Mirrors with short packs, and a plain HTTP server with faults.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use chainsync::{BlockSignature, Chain, Work};
use chainsync_mirror::{Catalog, Manifest, Pack, Tail};
use parking_lot::Mutex;
use tempfile::TempDir;

use crate::fixture::Branch;

/// Runs and header requests span several packs, and the first packs are in catalogs.
const PACK_BLOCK_COUNT: usize = 37;
const CATALOG_PACK_COUNT: usize = 3;

pub(crate) struct MirrorDirectory(TempDir);

impl MirrorDirectory {
    /// Has the blocks of `branch` up to `height`, and its other headers as the tail.
    pub(crate) fn new(branch: &Branch, height: u64) -> Self {
        let directory = Self(tempfile::tempdir().unwrap());
        directory.write_blocks(branch, height, Vec::new());
        directory
    }

    pub(crate) fn get_path(&self) -> &Path {
        self.0.path()
    }

    pub(crate) fn format_url(&self) -> String {
        format!("file://{}", self.get_path().display())
    }

    fn write_file(&self, path: &str, bytes: &[u8]) {
        let (path, temporary_path) = (self.get_path().join(path), self.get_path().join("new"));
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&temporary_path, bytes).unwrap();
        fs::rename(temporary_path, path).unwrap();
    }

    fn write_pack(&self, branch: &Branch, heights: &[u64]) -> Pack {
        let blocks = || heights.iter().map(|height| &branch.blocks[*height as usize - 1]);
        let mut bytes: Vec<u8> = blocks().flat_map(|(_, body)| body).copied().collect();
        let last = branch.get_block_id(*heights.last().unwrap());
        let pack = Pack { first_height: heights[0], last, body_length: bytes.len() as u32 };
        bytes.extend(blocks().flat_map(|(header, _)| header));
        bytes.extend(Pack::encode_offsets(blocks().map(|(_, body)| body.len() as u32)));
        self.write_file(pack.path().as_ref(), &bytes);
        pack
    }

    /// Writes a new revision, and then deletes the packs that it does not list.
    pub(crate) fn write_blocks(
        &self,
        branch: &Branch,
        height: u64,
        signatures: Vec<BlockSignature>,
    ) {
        let (chain, heights) = (&*branch.chain, Vec::from_iter(1..=height));
        let packs: Vec<_> =
            heights.chunks(PACK_BLOCK_COUNT).map(|it| self.write_pack(branch, it)).collect();
        let catalogs = packs.chunks_exact(CATALOG_PACK_COUNT).map(|packs| {
            let catalog =
                Catalog { first_height: packs[0].first_height, last: packs.last().unwrap().last };
            self.write_file(catalog.path().as_ref(), &Catalog::encode_packs(packs));
            catalog
        });
        let sum_work = |count: usize| -> Work {
            let headers = branch.blocks[..count].iter().map(|(header, _)| &header[..]);
            headers
                .chain([chain.genesis_header()])
                .map(|it| chain.compute_work(chain.parse_header(it).difficulty))
                .sum()
        };
        let (last, total_work) = (branch.miner.tip(), sum_work(branch.blocks.len()));
        let tail = (last.height > height).then(|| {
            let tail = Tail { first_height: height + 1, last, total_work };
            let headers = branch.blocks[height as usize..].iter().flat_map(|(header, _)| *header);
            self.write_file(tail.path().as_ref(), &Vec::from_iter(headers));
            tail
        });
        let manifest = Manifest {
            format: Manifest::FORMAT,
            revision: height + signatures.len() as u64,
            tip: branch.get_block_id(height),
            total_work: sum_work(height as usize),
            genesis_hash: chain.hash_header(chain.genesis_header()),
            header_length: chain.header_length() as u32,
            first_body_height: 1,
            tail,
            tail_pack: None,
            signatures,
            snapshots: Vec::new(),
            snapshot_signatures: Vec::new(),
            catalogs: catalogs.collect(),
            packs: packs.chunks_exact(CATALOG_PACK_COUNT).remainder().to_vec(),
        };
        self.write_file(Manifest::PATH, &manifest.encode());
        for path in self.list_packs() {
            if !packs.iter().any(|pack| path.ends_with(pack.path().as_ref())) {
                fs::remove_file(path).unwrap();
            }
        }
    }

    /// Returns them in the order of their heights.
    pub(crate) fn list_packs(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.get_path().join(Pack::DIRECTORY)).unwrap();
        let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
        paths.sort();
        paths
    }
}

/// Inverts the byte at `offset`, which counts from the end if it is negative.
pub(crate) fn corrupt_byte(path: &Path, offset: isize) {
    let mut bytes = fs::read(path).unwrap();
    let index = offset.rem_euclid(bytes.len() as isize) as usize;
    bytes[index] ^= 0xff;
    fs::write(path, bytes).unwrap();
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Fault {
    #[default]
    None,
    /// Answers no request.
    Silent,
    /// Answers only the requests for the manifest.
    SilentPacks,
    /// Delays each response by this duration.
    Delayed(Duration),
    /// Sends this many bytes per second on each connection.
    RateLimited(u32),
    /// Answers every third request with 503.
    Throttling,
    /// Closes the connection in the middle of every third response.
    Truncating,
    /// Answers with 401, and quotes the request.
    Unauthorized,
    /// Answers the requests for paths with this prefix with 403.
    Forbidden(&'static str),
    /// Sends each body in the chunked encoding, without its length.
    Chunked,
}

#[derive(Debug, Default)]
pub(crate) struct ServerState {
    pub(crate) fault: Fault,
    /// The head of each request.
    pub(crate) requests: Vec<String>,
    pub(crate) sent_bytes: u64,
    /// The responses that are waiting for [`Fault::RateLimited`] after their first chunk.
    limited_count: usize,
    pub(crate) max_limited_count: usize,
}

/// Serves a directory until the test's process ends.
pub(crate) struct HttpServer {
    address: SocketAddr,
    pub(crate) state: Arc<Mutex<ServerState>>,
}

impl HttpServer {
    pub(crate) fn start(directory: &Path, fault: Fault) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let state = Arc::new(Mutex::new(ServerState { fault, ..ServerState::default() }));
        let (server, directory) = (
            Self { address: listener.local_addr().unwrap(), state: state.clone() },
            directory.to_owned(),
        );
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let (directory, state) = (directory.clone(), state.clone());
                std::thread::spawn(move || serve_connection(&stream, &directory, &state));
            }
        });
        server
    }

    pub(crate) fn format_url(&self) -> String {
        format!("http://{}/", self.address)
    }
}

fn serve_connection(
    mut stream: &TcpStream,
    directory: &Path,
    state: &Mutex<ServerState>,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let mut lines = BufReader::new(stream).lines().map_while(Result::ok);
    loop {
        let request = Vec::from_iter(lines.by_ref().take_while(|line| !line.is_empty())).join("\n");
        let Some(path) = request.split(' ').nth(1) else { return Ok(()) };
        let (fault, is_third) = {
            let mut state = state.lock();
            state.requests.push(request.clone());
            (state.fault, state.requests.len().is_multiple_of(3))
        };
        if let Fault::Delayed(delay) = fault {
            std::thread::sleep(delay);
        }
        let (status, body) = match (fault, File::open(directory.join(path.trim_start_matches('/'))))
        {
            (Fault::Silent, _) => continue,
            (Fault::SilentPacks, _) if !path.ends_with(Manifest::PATH) => continue,
            (Fault::Throttling, _) if is_third => ("503 Slow Down".into(), Vec::new()),
            (Fault::Unauthorized, _) => ("401 Unauthorized".into(), request.clone().into_bytes()),
            (Fault::Forbidden(prefix), _) if path.starts_with(prefix) => {
                ("403 Forbidden".into(), Vec::new())
            }
            (_, Err(_)) => ("404 Not Found".into(), Vec::new()),
            (_, Ok(file)) => read_range(&file, &request)?,
        };
        if fault == Fault::Chunked && !body.is_empty() {
            let head = format!(
                "HTTP/1.1 {status}\r\ntransfer-encoding: chunked\r\n\r\n{:x}\r\n",
                body.len()
            );
            stream.write_all(&[head.as_bytes(), &body, b"\r\n0\r\n\r\n"].concat())?;
            continue;
        }
        write!(stream, "HTTP/1.1 {status}\r\ncontent-length: {}\r\n\r\n", body.len())?;
        if fault == Fault::Truncating && is_third {
            return stream.write_all(&body[..body.len() / 2]);
        }
        state.lock().sent_bytes += body.len() as u64;
        match fault {
            Fault::RateLimited(rate) => write_chunks(stream, &body, rate, state)?,
            _ => stream.write_all(&body)?,
        }
    }
}

fn write_chunks(
    mut stream: &TcpStream,
    body: &[u8],
    bytes_per_second: u32,
    state: &Mutex<ServerState>,
) -> io::Result<()> {
    const CHUNK_LENGTH: u32 = 32 << 10;
    for (index, chunk) in body.chunks(CHUNK_LENGTH as usize).enumerate() {
        if index > 0 {
            let mut guard = state.lock();
            guard.limited_count += 1;
            guard.max_limited_count = guard.max_limited_count.max(guard.limited_count);
            drop(guard);
            std::thread::sleep(Duration::from_secs(CHUNK_LENGTH.into()) / bytes_per_second);
            state.lock().limited_count -= 1;
        }
        stream.write_all(chunk)?;
    }
    Ok(())
}

/// Returns the status with any further header, and the body.
pub(crate) fn read_range(file: &File, request: &str) -> io::Result<(String, Vec<u8>)> {
    let length = file.metadata()?.len();
    let range =
        request.lines().find_map(|line| line.strip_prefix("range: bytes=")?.split_once('-'));
    let (status, start, end) = match range.map(|(first, last)| (first.parse(), last.parse::<u64>()))
    {
        Some((Ok(first), Ok(last))) => {
            let last = last.min(length - 1);
            (
                format!("206 Partial Content\r\ncontent-range: bytes {first}-{last}/{length}"),
                first,
                last + 1,
            )
        }
        _ => ("200 OK".into(), 0, length),
    };
    let mut body = vec![0; end.saturating_sub(start) as usize];
    file.read_exact_at(&mut body, start).map(|()| (status, body))
}
