//! Reads byte ranges of one mirror, a limited number at a time.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use chainsync_core::{Memory, MemoryClass, Reservation};
use chainsync_mirror::object_store::path::Path;
use chainsync_mirror::object_store::{
    self, ClientOptions, GetOptions, GetResult, GetResultPayload, RetryConfig,
};
use chainsync_mirror::{FormatError, Location, Mirror};
use futures_util::StreamExt;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

/// Covers the buffers of one HTTP connection, which keeps them while it is idle, or of one file read.
pub(super) const READ_BYTES: usize = 512 << 10;
/// Stays in the CPU cache between the read and the copy.
const FILE_CHUNK_LENGTH: u64 = 256 << 10;
/// Reads of bodies are divided while no connection has reached these bytes per second. With faster
/// connections, dividing cost 5% of a link of 1 Gbit/s; see `journal/mirrors.md`.
const MAX_DIVIDED_RATE: u64 = 10_000_000;
/// A part then takes about this long. That is below the time of a credit, so the number of connections grows.
const PART_SECONDS: f64 = 0.04;
const MIN_PART_LENGTH: usize = 64 << 10;
/// A shorter read measures only the latency.
const MIN_MEASURED_LENGTH: u64 = 256 << 10;
/// The waits before the retries of a failed read. Together they are below the timeout of a request.
const RETRY_DELAYS: [Duration; 3] =
    [Duration::from_millis(25), Duration::from_millis(100), Duration::from_millis(400)];

/// Why a mirror does not answer a request. No message has a credential.
#[derive(Clone, Debug, thiserror::Error)]
pub(super) enum ReadError {
    /// The manifest does not list the requested blocks.
    #[error("the mirror lacks the requested blocks")]
    NotListed,
    /// An export may have replaced the file.
    #[error("{0} is missing")]
    MissingFile(Path),
    /// Throttling, or any other fault that may be temporary.
    #[error("{0}")]
    Unavailable(String),
    #[error("the mirror is corrupt: {0}")]
    Corrupt(String),
    #[error("{0}")]
    Incompatible(String),
}

impl From<FormatError> for ReadError {
    fn from(error: FormatError) -> Self {
        match error {
            FormatError::UnknownFormat(_) => Self::Incompatible(error.to_string()),
            _ => Self::Corrupt(error.to_string()),
        }
    }
}

pub(super) type ReadResult<T = ()> = Result<T, ReadError>;

/// Takes the bytes of one read in order.
pub(super) trait Sink: Default + Send + 'static {
    /// Returns whether further bytes are needed.
    fn write(&mut self, bytes: &[u8]) -> bool;
}

impl Sink for Vec<u8> {
    fn write(&mut self, bytes: &[u8]) -> bool {
        self.extend_from_slice(bytes);
        true
    }
}

/// Sums the time for which the reads of a search have waited for bytes that then arrived. Concurrent
/// reads count once.
#[derive(Clone, Debug, Default)]
pub(super) struct SearchTimer(Arc<Mutex<(Duration, Option<Instant>)>>);

impl SearchTimer {
    /// Records bytes of a read that began at `started_at`.
    pub(super) fn record_bytes(&self, started_at: Instant) {
        let (duration, counted_until) = &mut *self.0.lock();
        let now = Instant::now();
        *duration += now - counted_until.replace(now).map_or(started_at, |it| it.max(started_at));
    }

    pub(super) fn take_duration(&self) -> Duration {
        std::mem::take(&mut self.0.lock().0)
    }
}

#[derive(Debug, Default)]
struct SearchSink {
    bytes: Vec<u8>,
    /// With the start of the read.
    timer: Option<(SearchTimer, Instant)>,
}

impl SearchSink {
    fn new(timer: &SearchTimer) -> Self {
        Self { bytes: Vec::new(), timer: Some((timer.clone(), Instant::now())) }
    }
}

impl Sink for SearchSink {
    fn write(&mut self, bytes: &[u8]) -> bool {
        self.timer.iter().for_each(|(timer, started_at)| timer.record_bytes(*started_at));
        self.bytes.write(bytes)
    }
}

#[derive(Debug)]
pub(super) struct Client {
    mirror: Mirror,
    memory: Memory,
    /// Has one permit for each of `reservations`.
    permits: Arc<Semaphore>,
    reservations: Mutex<Vec<Reservation>>,
    max_read_count: usize,
    pub(super) search_timer: SearchTimer,
    /// Is held during the read of a catalog. No reply accounts for its bytes, so concurrent reads would
    /// take the link from the bodies of other peers.
    pub(super) catalog_lock: tokio::sync::Mutex<()>,
    /// The length of the documents that were requested since [`Client::take_document_bytes`].
    document_bytes: AtomicU64,
    /// The most bytes per second of one read, or 0. Reads that share a full link do not lower it.
    max_read_rate: AtomicU64,
}

impl Client {
    pub(super) async fn open(
        location: Location,
        memory: Memory,
        max_read_count: usize,
    ) -> ReadResult<Self> {
        // The coordinator owns the timeouts. The library's retries need an ETag, and log unredacted errors.
        let options = ClientOptions::new().with_timeout_disabled();
        let options = options.with_pool_max_idle_per_host(max_read_count);
        let retry = RetryConfig { max_retries: 0, ..RetryConfig::default() };
        let job =
            spawn_blocking(move || location.open(options, retry).map_err(|it| it.to_string()));
        let result = job.await.unwrap_or_else(|error| Err(error.to_string()));
        let mirror = result.map_err(ReadError::Unavailable)?;
        let permits = Arc::new(Semaphore::new(1));
        let reservations = vec![reserve_bytes(&memory, READ_BYTES)?].into();
        let (search_timer, catalog_lock, document_bytes, max_read_rate) = Default::default();
        Ok(Self {
            mirror,
            memory,
            permits,
            reservations,
            max_read_count,
            search_timer,
            catalog_lock,
            document_bytes,
            max_read_rate,
        })
    }

    /// Returns how many reads of a search run at once, beside a poll of the manifest.
    pub(super) fn count_search_reads(&self) -> usize {
        (self.max_read_count - 1).max(1)
    }

    /// Returns the length at which to divide reads of bodies, if each connection is slow.
    pub(super) fn find_part_length(&self) -> Option<usize> {
        let rate = self.max_read_rate.load(Ordering::Relaxed);
        let length = ((rate as f64 * PART_SECONDS) as usize).max(MIN_PART_LENGTH);
        (1..MAX_DIVIDED_RATE).contains(&rate).then_some(length)
    }

    fn record_read(&self, length: u64, duration: Duration) {
        if length >= MIN_MEASURED_LENGTH {
            let rate = length as f64 / duration.as_secs_f64();
            self.max_read_rate.fetch_max(rate as u64, Ordering::Relaxed);
        }
    }

    pub(super) fn reserve_bytes(&self, bytes: usize) -> ReadResult<Reservation> {
        reserve_bytes(&self.memory, bytes)
    }

    async fn acquire_permit(&self) -> OwnedSemaphorePermit {
        if let Ok(permit) = self.permits.clone().try_acquire_owned() {
            return permit;
        }
        self.add_permit();
        self.permits.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    fn add_permit(&self) {
        let mut reservations = self.reservations.lock();
        if reservations.len() < self.max_read_count
            && let Some(reservation) = self.memory.try_reserve(MemoryClass::Body, READ_BYTES)
        {
            reservations.push(reservation);
            self.permits.add_permits(1);
        }
    }

    /// Reads a manifest or a catalog. The reservation covers its bytes, or else their decoded form.
    pub(super) async fn read_document(
        &self,
        path: &Path,
        max_length: usize,
    ) -> ReadResult<(Vec<u8>, Reservation)> {
        let mut delays = RETRY_DELAYS.iter();
        loop {
            match self.try_read_document(path, max_length).await {
                Err(error) => wait_for_retry(error, delays.next()).await?,
                result => return result,
            }
        }
    }

    async fn try_read_document(
        &self,
        path: &Path,
        max_length: usize,
    ) -> ReadResult<(Vec<u8>, Reservation)> {
        let (permit, response) = self.send_request(path, None).await?;
        let length = response.meta.size;
        if length > max_length as u64 {
            return Err(ReadError::Corrupt(format!("{path} has {length} bytes")));
        }
        let reservation = self.reserve_bytes(2 * length as usize)?;
        let mut bytes = Vec::with_capacity(length as usize);
        self.document_bytes.fetch_add(length, Ordering::Relaxed);
        self.receive(path, (permit, response), &mut (0..length), &mut bytes).await?;
        Ok((bytes, reservation))
    }

    pub(super) fn take_document_bytes(&self) -> u64 {
        self.document_bytes.swap(0, Ordering::Relaxed)
    }

    /// Reads a `range` that fits [`READ_BYTES`].
    pub(super) async fn read_bytes(&self, path: &Path, range: Range<u64>) -> ReadResult<Vec<u8>> {
        let mut bytes = Vec::new();
        self.read_into(path, range, &mut bytes).await.map(|()| bytes)
    }

    /// The same for headers that a search needs before its reply can start.
    pub(super) async fn read_for_search(
        &self,
        path: &Path,
        range: Range<u64>,
    ) -> ReadResult<Vec<u8>> {
        let mut sink = SearchSink::new(&self.search_timer);
        self.read_into(path, range, &mut sink).await.map(|()| sink.bytes)
    }

    /// The same without a retry, for bytes that the mirror need not have.
    pub(super) async fn read_once(
        &self,
        path: &Path,
        mut range: Range<u64>,
    ) -> ReadResult<Vec<u8>> {
        let mut sink = SearchSink::new(&self.search_timer);
        let response = self.send_request(path, Some(range.clone())).await?;
        self.receive(path, response, &mut range, &mut sink).await.map(|()| sink.bytes)
    }

    /// Passes the bytes of `range`, which is not empty, to `sink`. A retry continues after the last byte.
    pub(super) async fn read_into(
        &self,
        path: &Path,
        mut range: Range<u64>,
        sink: &mut impl Sink,
    ) -> ReadResult {
        let mut delays = RETRY_DELAYS.iter();
        loop {
            let (start, started_at) = (range.start, Instant::now());
            let result = match self.send_request(path, Some(range.clone())).await {
                Ok(response) => self.receive(path, response, &mut range, sink).await,
                Err(error) => Err(error),
            };
            self.record_read(range.start - start, started_at.elapsed());
            match result {
                Err(error) if !range.is_empty() => wait_for_retry(error, delays.next()).await?,
                _ => return Ok(()),
            }
        }
    }

    async fn send_request(
        &self,
        path: &Path,
        range: Option<Range<u64>>,
    ) -> ReadResult<(OwnedSemaphorePermit, GetResult)> {
        let permit = self.acquire_permit().await;
        let result = self.mirror.store.get_opts(path, GetOptions::new().with_range(range)).await;
        Ok((permit, result.map_err(|error| self.convert_error(path, &error))?))
    }

    /// Removes from `range` what it passes to `sink`.
    async fn receive(
        &self,
        path: &Path,
        (permit, response): (OwnedSemaphorePermit, GetResult),
        range: &mut Range<u64>,
        sink: &mut impl Sink,
    ) -> ReadResult {
        let truncation = ReadError::Unavailable(format!("{path} ends before byte {}", range.end));
        if response.range != *range {
            return Err(truncation);
        }
        let mut stream = match response.payload {
            GetResultPayload::Stream(stream) => stream,
            GetResultPayload::File(file, _) => {
                let (mut rest, mut moved_sink) = (range.clone(), std::mem::take(sink));
                let job = spawn_blocking(move || {
                    (read_file((file, permit), &mut rest, &mut moved_sink), rest, moved_sink)
                });
                let result;
                // A panic has dropped the sink, so no retry may follow.
                (result, *range, *sink) =
                    job.await.map_err(|it| ReadError::Corrupt(it.to_string()))?;
                return result.map_err(|error| ReadError::Unavailable(format!("{path}: {error}")));
            }
        };
        while let Some(chunk) = stream.next().await {
            let chunk = chunk.map_err(|error| self.convert_error(path, &error))?;
            if chunk.len() as u64 > range.end - range.start {
                return Err(ReadError::Corrupt(format!("a response for {path} is too long")));
            }
            range.start += chunk.len() as u64;
            if !sink.write(&chunk) {
                return Ok(());
            }
        }
        range.is_empty().then_some(()).ok_or(truncation)
    }

    fn convert_error(&self, path: &Path, error: &object_store::Error) -> ReadError {
        match error {
            object_store::Error::NotFound { .. } => ReadError::MissingFile(path.clone()),
            _ => ReadError::Unavailable(self.mirror.format_error(error)),
        }
    }
}

fn reserve_bytes(memory: &Memory, bytes: usize) -> ReadResult<Reservation> {
    let reservation = memory.try_reserve(MemoryClass::Auxiliary, bytes);
    reservation.ok_or_else(|| {
        ReadError::Unavailable(format!("the memory budget has no room for {bytes} more bytes"))
    })
}

/// Returns `error` unless it may be temporary and a `delay` is left.
async fn wait_for_retry(error: ReadError, delay: Option<&Duration>) -> ReadResult {
    let (ReadError::Unavailable(_), Some(delay)) = (&error, delay) else { return Err(error) };
    sleep(delay.mul_f64(rand::random_range(0.5..1.0))).await;
    Ok(())
}

/// Reads through a buffer of its own, so that a read that blocks holds no memory of a request.
fn read_file(
    (file, _permit): (File, OwnedSemaphorePermit),
    range: &mut Range<u64>,
    sink: &mut impl Sink,
) -> std::io::Result<()> {
    let mut buffer = vec![0; FILE_CHUNK_LENGTH.min(range.end - range.start) as usize];
    while !range.is_empty() {
        let chunk = &mut buffer[..FILE_CHUNK_LENGTH.min(range.end - range.start) as usize];
        file.read_exact_at(chunk, range.start)?;
        range.start += chunk.len() as u64;
        if !sink.write(chunk) {
            break;
        }
    }
    Ok(())
}
