//! The task of one mirror: starts reads, reports their replies in order, and polls the manifest.

use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use chainsync_core::connection::{Command, ConnectionResult, Request};
use chainsync_core::wire::{
    Capabilities, Features, MAX_SIGNATURE_COUNT, MAX_SNAPSHOT_SIGNATURE_COUNT, Message, PayloadKind,
};
use chainsync_core::{ConnectionInfo, DisconnectCause, Event, PeerId, RequestId};
use chainsync_mirror::Location;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep_until, timeout};

use super::client::{Client, ReadError, ReadResult};
use super::index::Index;
use super::jobs::{
    BodyJob, accepts_prefix, measure_intact_headers, read_bodies, read_headers, read_skeleton,
};
use super::target::{Status, Target};
use crate::input::InputSender;
use crate::net::NetworkContext;
use crate::verifier::{Payload, PayloadBuffer};

/// Not below the timeout of a peer's handshake. A mirror that takes longer counts as unreachable.
const MANIFEST_TIMEOUT: Duration = Duration::from_secs(10);
/// The time between two polls doubles while the mirror is unchanged. The longest keeps the progress promise.
const POLL_INTERVALS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(20));
/// No request accounts for manifests and catalogs, so the next poll also waits for their bytes at this rate.
const DOCUMENT_BYTES_PER_SECOND: f64 = (128 << 10) as f64;
/// The coordinator may drop a signature, so peers repeat theirs.
const SIGNATURE_INTERVAL: Duration = Duration::from_secs(5);
/// The coordinator's timeout of a request allows for no longer round trip.
const LONG_ROUND_TRIP: Duration = Duration::from_secs(2);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(20);
/// The body requests of one scheduling pass arrive within this time.
const GATHERING_DELAY: Duration = Duration::from_millis(1);
/// Adjacent bodies share a read of up to this length, or of this part of all requested bytes if that
/// is more. Longer reads would leave too few connections to a server that limits the rate of each.
const MIN_READ_LENGTH: usize = 1 << 20;
const BACKLOG_DIVISOR: usize = 32;
/// The connection ends after this many failed jobs in a row, which shows the error in the status.
const MAX_FAILURE_COUNT: u32 = 4;

impl From<ReadError> for DisconnectCause {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Incompatible(reason) => Self::Incompatible(reason),
            ReadError::Corrupt(_) => Self::Corrupt(error.to_string()),
            _ => Self::closed(error),
        }
    }
}

/// An unanswered request. Dropping it frees its memory.
#[derive(Debug)]
struct Pending {
    /// Absent for a skeleton.
    payload: Option<(PayloadKind, Arc<Target>)>,
    expected_length: usize,
    reported_length: usize,
    /// The revision that answers a header or skeleton request.
    index: Option<Arc<Index>>,
    /// See [`accepts_prefix`].
    accepts_prefix: bool,
    /// Shared by the requests of one job, which ends with the last of them.
    job: Option<Arc<Job>>,
}

impl Drop for Pending {
    fn drop(&mut self) {
        self.payload.iter().for_each(|(_, target)| target.discard());
    }
}

#[derive(Debug)]
struct Job(AbortHandle);

impl Drop for Job {
    fn drop(&mut self) {
        self.0.abort();
    }
}

#[derive(Debug)]
struct Connection {
    context: Arc<NetworkContext>,
    inputs: InputSender,
    peer: PeerId,
    /// Runs `jobs` and `polls`.
    readers: Handle,
    index: Arc<Index>,
    requests: BTreeMap<RequestId, Pending>,
    /// The body requests that have no job yet, and when they get one.
    gathered: Option<(Instant, Vec<BodyJob>)>,
    jobs: JoinSet<ReadResult<Option<Message>>>,
    /// The requests of each of `jobs`.
    job_requests: HashMap<tokio::task::Id, Vec<RequestId>>,
    finished: Arc<Notify>,
    failure_count: u32,
    /// Has at most one task.
    polls: JoinSet<ReadResult<Option<Index>>>,
    /// The start of `poll_interval`.
    polled_at: Instant,
    poll_interval: Duration,
    revision_count: u32,
}

async fn limit_time<T>(load: impl Future<Output = ReadResult<T>>) -> ReadResult<T> {
    timeout(MANIFEST_TIMEOUT, load).await.unwrap_or_else(|_| {
        Err(ReadError::Unavailable(format!("no manifest arrived within {MANIFEST_TIMEOUT:?}")))
    })
}

/// Returns after the drop of the requests' reservations.
pub(super) async fn run(
    context: Arc<NetworkContext>,
    inputs: InputSender,
    peer: PeerId,
    (location, max_read_count, readers): (Location, usize, Handle),
    mut commands: UnboundedReceiver<Command>,
) -> ConnectionResult<Infallible> {
    let (chain, memory) = (context.connections.chain.clone(), context.connections.memory.clone());
    let open = async move {
        let client = Client::open(location, memory, max_read_count).await?;
        Index::load(client.into(), chain).await
    };
    // The HTTP connections belong to the runtime that opens them.
    let mut tasks = JoinSet::new();
    tasks.spawn_on(limit_time(open), &readers);
    let result = tasks.join_next().await.expect("a task was just spawned");
    let index = result.map_err(DisconnectCause::closed)??;
    let round_trip = index.round_trip;
    let mut connection = Connection {
        context,
        inputs,
        peer,
        readers,
        index: index.into(),
        requests: BTreeMap::new(),
        gathered: None,
        jobs: JoinSet::new(),
        job_requests: HashMap::new(),
        finished: Arc::default(),
        failure_count: 0,
        polls: JoinSet::new(),
        polled_at: Instant::now(),
        poll_interval: POLL_INTERVALS.0,
        revision_count: 0,
    };
    let info = ConnectionInfo { capabilities: connection.get_capabilities(), node_id: 0 };
    let claim = connection.index.create_claim();
    connection.inputs.send(Event::Connected { peer, claim, round_trip, info });
    connection.announce_limit();
    connection.start_tail_check();
    connection.run_loop(&mut commands).await
}

impl Connection {
    /// Without checksums, invalid input is charged as waste and bans nothing. So a mirror with one
    /// corrupt body still supplies the others.
    fn get_capabilities(&self) -> Capabilities {
        Capabilities {
            header_stride: self.index.chain.header_length(),
            skeletons: true,
            body_runs: true,
            answers_every_request: true,
            has_checksums: false,
            retained_body_count: None,
            features: Features::BODY_LENGTHS | Features::HEARTBEATS | Features::COMMIT_LIMIT,
        }
    }

    async fn run_loop(
        &mut self,
        commands: &mut UnboundedReceiver<Command>,
    ) -> ConnectionResult<Infallible> {
        let (mut report_at, mut signatures_at) =
            (Instant::now(), Instant::now() + SIGNATURE_INTERVAL);
        loop {
            let now = Instant::now();
            if let Some((_, jobs)) = self.gathered.take_if(|(start_at, _)| *start_at <= now) {
                self.start_body_jobs(jobs);
            }
            let is_report_due = report_at <= now;
            if is_report_due {
                report_at = now + PROGRESS_INTERVAL;
                self.report_search();
            }
            self.report_replies(PayloadKind::Headers, is_report_due);
            self.report_replies(PayloadKind::Bodies, is_report_due);
            if signatures_at <= now {
                signatures_at = now + SIGNATURE_INTERVAL;
                self.announce_signatures();
            }
            if self.polls.is_empty() && self.polled_at + self.poll_interval <= now {
                let index = self.index.clone();
                self.polls.spawn_on(async move { limit_time(index.reload()).await }, &self.readers);
            }
            let deadlines = [
                self.gathered.as_ref().map(|(start_at, _)| *start_at),
                (!self.requests.is_empty()).then_some(report_at),
                self.polls.is_empty().then_some(self.polled_at + self.poll_interval),
            ];
            tokio::select! {
                command = commands.recv() => {
                    self.handle_command(command.ok_or_else(|| DisconnectCause::closed("closed locally"))?);
                    while let Ok(command) = commands.try_recv() {
                        self.handle_command(command);
                    }
                }
                Some(result) = self.jobs.join_next_with_id() => match result {
                    Ok((id, result)) => self.finish_job(id, result)?,
                    Err(error) if error.is_cancelled() => drop(self.job_requests.remove(&error.id())),
                    Err(error) => return Err(DisconnectCause::closed(error)),
                },
                Some(result) = self.polls.join_next() => {
                    self.finish_poll(result.map_err(DisconnectCause::closed)?)?;
                }
                () = self.finished.notified() => {}
                () = sleep_until(deadlines.into_iter().flatten().fold(signatures_at, Instant::min)) => {}
            }
        }
    }

    fn send_message(&self, message: Message) {
        self.inputs.send(Event::Message { peer: self.peer, message });
    }

    /// Any revision may have replaced the chain, so each counts as a reorg.
    fn announce_limit(&self) {
        self.send_message(Message::CommitLimit(self.index.create_limit(self.revision_count)));
        self.announce_signatures();
    }

    fn announce_signatures(&self) {
        for signatures in self.index.manifest.signatures.chunks(MAX_SIGNATURE_COUNT) {
            self.send_message(Message::Signatures(signatures.to_vec()));
        }
        for signatures in
            self.index.manifest.snapshot_signatures.chunks(MAX_SNAPSHOT_SIGNATURE_COUNT)
        {
            self.send_message(Message::SnapshotSignatures(signatures.to_vec()));
        }
    }

    fn start_tail_check(&mut self) {
        let index = self.index.clone();
        let check = async move { limit_time(index.replace_damaged_tail()).await };
        self.polls.spawn_on(check, &self.readers);
    }

    /// Reports the reads of a search while a header or skeleton request waits for them.
    fn report_search(&self) {
        let duration = self.index.client.search_timer.take_duration();
        if !duration.is_zero() && self.requests.values().any(|pending| pending.index.is_some()) {
            self.inputs.send(Event::MirrorSearched { peer: self.peer, duration });
        }
    }

    fn finish_poll(&mut self, result: ReadResult<Option<Index>>) -> ReadResult {
        let seconds = self.index.client.take_document_bytes() as f64 / DOCUMENT_BYTES_PER_SECOND;
        self.polled_at = Instant::now() + Duration::from_secs_f64(seconds).min(POLL_INTERVALS.1);
        self.poll_interval = (2 * self.poll_interval).clamp(POLL_INTERVALS.0, POLL_INTERVALS.1);
        match result {
            Ok(None) => {}
            Ok(Some(index)) => {
                (self.index, self.poll_interval) = (index.into(), POLL_INTERVALS.0);
                self.revision_count = self.revision_count.wrapping_add(1);
                self.send_message(Message::Claim(self.index.create_claim()));
                self.announce_limit();
                self.start_tail_check();
            }
            // A close would discard the replies that are arriving.
            Err(_) if !self.requests.is_empty() => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn add_request(&mut self, id: RequestId, request: Option<Request>) -> Option<Arc<Target>> {
        let (kind, expected_length) = match &request {
            Some(Request::Bodies(it)) => {
                (PayloadKind::Bodies, it.max_length.min(it.reservation.bytes()))
            }
            _ => (PayloadKind::Headers, 0),
        };
        let target =
            request.map(|it| Arc::new(Target::new(&self.context, it, self.finished.clone())));
        let payload = target.clone().map(|target| (kind, target));
        let index = (kind == PayloadKind::Headers).then(|| self.index.clone());
        if index.is_some() && self.index.round_trip > LONG_ROUND_TRIP {
            self.inputs.send(Event::MirrorSearched { peer: self.peer, duration: Duration::ZERO });
        }
        self.requests.insert(
            id,
            Pending {
                payload,
                expected_length,
                reported_length: 0,
                index,
                accepts_prefix: false,
                job: None,
            },
        );
        target
    }

    fn handle_command(&mut self, command: Command) {
        let index = self.index.clone();
        match command {
            Command::Send(Message::GetSkeleton { id, locator, stride }) => {
                self.add_request(id, None);
                self.start_job(vec![id], async move {
                    read_skeleton(&index, id, &locator, stride).await.map(Some)
                });
            }
            Command::RequestHeaders {
                id,
                message: Message::GetHeaders { locator, stop, max_count, .. },
                request,
            } => {
                let Some(target) = self.add_request(id, Some(Request::Headers(request))) else {
                    return;
                };
                let accepts_prefix = accepts_prefix((&locator, stop), max_count);
                self.requests.entry(id).and_modify(|it| it.accepts_prefix = accepts_prefix);
                self.start_job(vec![id], async move {
                    read_headers(&index, (&locator, stop), max_count, &target).await.map(|()| None)
                });
            }
            Command::RequestBodies { id, request } => {
                let (run, max_length) = (request.run, request.max_length);
                let Some(target) = self.add_request(id, Some(Request::Bodies(request))) else {
                    return;
                };
                let expected_length = self.requests[&id].expected_length;
                let create_batch = || (Instant::now() + GATHERING_DELAY, Vec::new());
                let (_, jobs) = self.gathered.get_or_insert_with(create_batch);
                jobs.push(BodyJob { id, run, max_length, expected_length, target });
            }
            Command::Cancel(id) => drop(self.requests.remove(&id)),
            Command::ReleaseBuffer(id) => self.release_buffer(id),
            _ => {}
        }
    }

    /// The coordinator cannot learn that a reply has started while an earlier one is incomplete, so
    /// such a reply is discarded.
    fn release_buffer(&mut self, id: RequestId) {
        let target = self.requests.get(&id).and_then(|pending| pending.payload.as_ref());
        if target.is_some_and(|(_, target)| !target.release_buffer())
            && self.find_first_request(PayloadKind::Bodies) != Some(id)
        {
            self.refuse_request(id, Message::Busy);
        }
    }

    fn refuse_request(&mut self, id: RequestId, create_message: fn(RequestId) -> Message) {
        self.requests.remove(&id);
        self.send_message(create_message(id));
    }

    /// Starts one job for each range of consecutive runs.
    fn start_body_jobs(&mut self, mut jobs: Vec<BodyJob>) {
        let backlog: usize = self.requests.values().map(|pending| pending.expected_length).sum();
        let max_length = MIN_READ_LENGTH.max(backlog / BACKLOG_DIVISOR);
        let part_length = self.index.client.find_part_length();
        let part_length = part_length.map_or(usize::MAX, |it| it.max(backlog / BACKLOG_DIVISOR));
        jobs.retain(|job| self.requests.contains_key(&job.id));
        jobs.sort_unstable_by_key(|job| job.run.first_height);
        let mut jobs = jobs.into_iter().peekable();
        while let Some(first) = jobs.next() {
            let (mut length, mut height) = (first.expected_length, first.run.last.height);
            let mut group = vec![first];
            while let Some(job) = jobs.next_if(|job| {
                job.run.first_height == height + 1 && length + job.expected_length <= max_length
            }) {
                (length, height) = (length + job.expected_length, job.run.last.height);
                group.push(job);
            }
            let (ids, index) = (group.iter().map(|job| job.id).collect(), self.index.clone());
            self.start_job(ids, async move {
                read_bodies(&index, group, part_length).await.map(|()| None)
            });
        }
    }

    fn start_job(
        &mut self,
        ids: Vec<RequestId>,
        job: impl Future<Output = ReadResult<Option<Message>>> + Send + 'static,
    ) {
        let job = Arc::new(Job(self.jobs.spawn_on(job, &self.readers)));
        for id in &ids {
            self.requests.entry(*id).and_modify(|pending| pending.job = Some(job.clone()));
        }
        self.job_requests.insert(job.0.id(), ids);
    }

    fn finish_job(
        &mut self,
        job_id: tokio::task::Id,
        result: ReadResult<Option<Message>>,
    ) -> ReadResult {
        let mut ids = self.job_requests.remove(&job_id).unwrap_or_default();
        let error = match result {
            Ok(message) => {
                if message.is_some() {
                    self.report_search();
                }
                if let Some(message) = message.filter(|_| self.requests.remove(&ids[0]).is_some()) {
                    self.send_message(message);
                }
                return Ok(());
            }
            Err(error) => error,
        };
        tracing::debug!(peer = self.peer.0, %error, "a read of a mirror failed");
        self.failure_count += 1;
        let create_message = match error {
            ReadError::Unavailable(_) => Message::Busy,
            ReadError::NotListed | ReadError::Corrupt(_) | ReadError::Incompatible(_) => {
                Message::NotFound
            }
            ReadError::MissingFile(_) => {
                self.poll_interval = Duration::ZERO;
                Message::NotFound
            }
        };
        ids.retain(|id| {
            let is_complete = |(_, target): &(_, Arc<Target>)| target.is_complete();
            self.requests.get(id).is_some_and(|it| !it.payload.as_ref().is_some_and(is_complete))
        });
        ids.into_iter().for_each(|id| self.refuse_request(id, create_message));
        let is_final = matches!(error, ReadError::Corrupt(_) | ReadError::Incompatible(_));
        if is_final || self.failure_count >= MAX_FAILURE_COUNT {
            self.report_replies(PayloadKind::Bodies, false);
            return Err(error);
        }
        Ok(())
    }

    fn find_first_request(&self, kind: PayloadKind) -> Option<RequestId> {
        let has_kind = |pending: &Pending| pending.payload.as_ref().is_some_and(|it| it.0 == kind);
        self.requests.iter().find(|(_, pending)| has_kind(pending)).map(|(id, _)| *id)
    }

    /// Passes on the first replies of `kind` that are complete. The coordinator takes any progress of a
    /// later reply as proof that the earlier ones were skipped.
    fn report_replies(&mut self, kind: PayloadKind, reports_partial_reply: bool) {
        let (peer, capabilities) = (self.peer, self.get_capabilities());
        while let Some(id) = self.find_first_request(kind) {
            let pending = self.requests.get_mut(&id).expect("it was just found");
            let (_, target) = pending.payload.as_ref().expect("it has a kind");
            match target.take_status() {
                Status::Partial { received, length }
                    if reports_partial_reply && received > pending.reported_length =>
                {
                    pending.reported_length = received;
                    return self.inputs.send(Event::Progress {
                        peer,
                        request: id,
                        received,
                        length,
                    });
                }
                Status::Waiting | Status::Partial { .. } => return,
                Status::Discarded => self.refuse_request(id, Message::Busy),
                Status::Complete { mut buffer, request, length } => {
                    if let (Some(index), PayloadBuffer::Headers(bytes)) =
                        (&pending.index, &mut buffer)
                    {
                        if pending.accepts_prefix {
                            bytes.truncate(measure_intact_headers(&*index.chain, bytes));
                        }
                        // The locator of the next request starts with the last header.
                        let header = bytes.rchunks_exact(capabilities.header_stride).next();
                        if let Some(header) = header.filter(|_| bytes.len() == length) {
                            index.record_header(target.get_end_height() - 1, header);
                        }
                    }
                    self.requests.remove(&id);
                    self.failure_count = 0;
                    self.inputs.send(Event::Progress {
                        peer,
                        request: id,
                        received: length,
                        length,
                    });
                    let (request, expanded_length, checksums) = (*request, length, Vec::new());
                    let payload = Payload {
                        peer,
                        id,
                        capabilities,
                        length,
                        expanded_length,
                        checksums,
                        buffer,
                        request,
                    };
                    self.context.verifier.submit_payload(payload, false, self.inputs.clone());
                }
            }
        }
    }
}
