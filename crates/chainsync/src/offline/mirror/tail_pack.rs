//! Writes the bodies of the first headers of the tail.
//!
//! An executor that can revert blocks commits one only after it has executed those that give it its
//! depth. So without these bodies, a restore by the work rule would end below the mirror's last block.

use bytes::Bytes;
use chainsync_core::BlockId;
use chainsync_mirror::{Manifest, Pack};

use super::destination::Destination;
use super::source::Source;
use super::tail::TailHeaders;
use super::{ExportError, inventory};
use crate::reader::LoadPlan;

/// Returns the body at `height` of `tail`, if the store has it intact. The node may be replacing it.
fn load_body(source: &Source, tail: &TailHeaders, height: u64) -> Option<Bytes> {
    let reader = &source.reader;
    let plan = LoadPlan::from_headers(reader, height, tail.create_record(height)?, usize::MAX);
    let bodies = plan.and_then(|plan| plan.reserve_and_load(reader)).ok()?;
    Some(Bytes::copy_from_slice(bodies.get_block(height).body))
}

/// Returns the tail pack for `manifest`, whose tail is `tail`. That is a new one of up to `max_count`
/// blocks if the store has more bodies than the listed one.
pub(super) fn write_tail_pack(
    (manifest, tail): (&Manifest, &TailHeaders),
    max_count: u64,
    source: &Source,
    destination: &Destination,
) -> Result<Option<Pack>, ExportError> {
    let listed = inventory::find_complete_tail_pack(manifest, &destination.reader)?;
    let (listed_count, first_height) =
        (listed.map_or(0, |pack| pack.block_count()), manifest.tip.height + 1);
    if listed_count >= max_count || load_body(source, tail, first_height + listed_count).is_none() {
        return Ok(listed);
    }
    let (mut lengths, mut body_length) = (Vec::new(), 0_u32);
    for height in (first_height..).take(max_count as usize) {
        let Some(length) = load_body(source, tail, height).map(|it| it.len() as u32) else { break };
        let Some(sum) = body_length.checked_add(length) else { break };
        body_length = sum;
        lengths.push(length);
    }
    if lengths.len() as u64 <= listed_count {
        return Ok(listed);
    }
    let get_hash = |height| tail.get_hash(height).expect("a body was loaded for this header");
    let height = manifest.tip.height + lengths.len() as u64;
    let pack = Pack { first_height, last: BlockId { height, hash: get_hash(height) }, body_length };
    let length = pack.compute_length(manifest.header_length);
    let mut upload = destination.start_upload(manifest.get_pack_path(pack), length);
    for height in pack.heights() {
        let Some(body) = load_body(source, tail, height) else { return Ok(listed) };
        upload.write_bytes(body)?;
    }
    upload.write_bytes(tail.bytes.slice(..lengths.len() * manifest.header_length as usize))?;
    upload.write_bytes(Pack::encode_offsets(lengths).into())?;
    upload.write_bytes(pack.encode_skeleton(get_hash).into())?;
    destination.reader.wait_for_task(upload.start_completion())?;
    Ok(Some(pack))
}
