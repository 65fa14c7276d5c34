//! Reads and verifies the bodies of a pack in parallel, and uploads them in order.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use chainsync_core::{Budget, Work};
use chainsync_mirror::{FormatError, Pack};
use parking_lot::Mutex;
use tokio::task::JoinHandle;

use super::destination::{Completion, Destination};
use super::pack_plan::{Blocks, PackPlan, Read};
use super::source::Source;
use super::{ExportError, ExportReport};
use crate::block_stream::RangePlan;
use crate::reader::BlockReader;

const MAX_LOAD_COUNT: usize = 8;

/// A pack that is durable once `completion` has ended.
#[derive(Debug)]
pub(super) struct WrittenPack {
    pub(super) pack: Pack,
    pub(super) total_work: Work,
    pub(super) has_bodies: bool,
    pub(super) completion: Completion,
}

/// The headers and the body lengths of a new pack.
#[derive(Debug)]
struct Index {
    first_height: u64,
    headers: Bytes,
    body_lengths: Vec<u32>,
}

pub(super) fn write_pack(
    PackPlan { pack, total_work, has_bodies, blocks }: PackPlan,
    source: &Source,
    destination: &Destination,
    report: &Mutex<ExportReport>,
) -> Result<WrittenPack, ExportError> {
    let Blocks { headers, body_lengths, reads, .. } = blocks;
    let index =
        Arc::new(Index { first_height: pack.first_height, headers: headers.into(), body_lengths });
    // Each load holds its bodies twice, and the upload needs the rest of the budget.
    let max_length = reads.iter().map(|it| it.1).fold(1, usize::max);
    let load_count =
        (source.reader.memory.budget().limit() / 4 / max_length).clamp(1, MAX_LOAD_COUNT);
    let length = pack.compute_length(destination.manifest().header_length);
    let mut upload = destination.start_upload(pack.path(), length);
    let mut write_bytes = |bytes: Bytes, height: u64| {
        let mut report_guard = report.lock();
        report_guard.written_height = report_guard.written_height.max(height);
        report_guard.written_bytes += bytes.len() as u64;
        drop(report_guard);
        upload.write_bytes(bytes)
    };
    let mut new_loads = reads.into_iter().map(|it| start_load(it.0, &index, source, destination));
    let mut loads: VecDeque<_> = new_loads.by_ref().take(load_count).collect();
    while let Some((end_height, load)) = loads.pop_front() {
        write_bytes(destination.reader.wait_for_task(load)?, end_height - 1)?;
        loads.extend(new_loads.next());
    }
    write_bytes(index.headers.clone(), pack.last.height)?;
    write_bytes(Pack::encode_offsets(index.body_lengths.iter().copied()).into(), 0)?;
    let chain = &source.reader.chain;
    let get_hash = |height| {
        let start = (height - pack.first_height) as usize * chain.header_length();
        chain.hash_header(&index.headers[start..][..chain.header_length()])
    };
    write_bytes(pack.encode_skeleton(get_hash).into(), 0)?;
    Ok(WrittenPack { pack, total_work, has_bodies, completion: upload.start_completion() })
}

/// Returns the height after the last body of `read`, and the task that returns them verified.
fn start_load(
    read: Read,
    index: &Arc<Index>,
    source: &Source,
    destination: &Destination,
) -> (u64, JoinHandle<Result<Bytes, ExportError>>) {
    let (reader, runtime) = (source.reader.clone(), destination.reader.runtime());
    let (pack, heights, byte_range) = match read {
        Read::Store(plan) => {
            return (plan.end_height(), runtime.spawn_blocking(move || load_bodies(plan, &reader)));
        }
        Read::Mirror { pack, heights, byte_range } => (pack, heights, byte_range),
    };
    let (index, request) =
        (index.clone(), destination.reader.request_range(pack.path(), byte_range));
    let end_height = heights.end;
    let load = async move {
        let bytes = request.await?;
        let mut remainder = &bytes[..];
        for height in heights {
            let position = (height - index.first_height) as usize;
            let header = index.headers.chunks(reader.chain.header_length()).nth(position);
            let body = remainder.split_off(..index.body_lengths[position] as usize);
            let result = header.zip(body).map(|it| reader.chain.verify_body(height, it.0, it.1));
            if result != Some(Ok(())) {
                let cause = FormatError::Invalid("a body does not match its header");
                return Err(ExportError::InvalidFile { path: pack.path().into(), cause });
            }
        }
        Ok(bytes)
    };
    (end_height, runtime.spawn(load))
}

pub(super) fn load_bodies(plan: RangePlan, reader: &BlockReader) -> Result<Bytes, ExportError> {
    let (end_height, quota) = (plan.end_height(), Budget::new(usize::MAX));
    let batch = plan.load(reader, (&quota, 0))?;
    match batch.last_height() + 1 {
        height if height < end_height => Err(ExportError::Damaged { height }),
        _ => Ok(batch.iter().map(|block| block.body).collect::<Vec<_>>().concat().into()),
    }
}
