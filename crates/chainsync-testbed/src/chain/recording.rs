//! Loads headers and blocks that were recorded from a Bitcoin-family network.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use bytes::{Buf, Bytes};
use chainsync_bitcoin::{HEADER_LENGTH, Preset};
use chainsync_core::{BlockHash, Chain};

use super::bitcoin::{compute_checksum, create_rules};
use super::branch::Branch;
use super::segment::{BodySource, Layout, Segment};
use super::segment_writer::SegmentWriter;

/// Length of the magic and the block length that precede each block in a file.
const RECORD_PREFIX_LENGTH: usize = 8;

fn read_file(path: &Path) -> anyhow::Result<Bytes> {
    std::fs::read(path).map(Bytes::from).with_context(|| format!("cannot read {}", path.display()))
}

/// Splits a block file into blocks, by hash. Zeros after the last record are preallocated space.
fn read_blocks(chain: &dyn Chain, path: &Path) -> anyhow::Result<BTreeMap<BlockHash, Bytes>> {
    let (mut rest, mut blocks) = (read_file(path)?, BTreeMap::new());
    while rest.len() >= RECORD_PREFIX_LENGTH && rest.get_u32() != 0 {
        let (length, max_length) = (rest.get_u32_le() as usize, chain.max_body_length());
        ensure!(
            (HEADER_LENGTH..=rest.len().min(max_length)).contains(&length),
            "{}: record {} has length {length} with {} bytes left; expected the magic, a \
             little-endian length and a block",
            path.display(),
            blocks.len(),
            rest.len()
        );
        let block = rest.split_to(length);
        blocks.insert(chain.hash_header(&block[..HEADER_LENGTH]), block);
    }
    Ok(blocks)
}

/// Builds the branch of the recorded headers. It has bodies from height 1 up to the first gap.
pub(super) fn read_recording(
    preset: &'static Preset,
    headers_path: &Path,
    blocks_path: Option<&Path>,
) -> anyhow::Result<Branch> {
    let genesis = Branch::create_genesis(Arc::new(create_rules(preset, 0, None)));
    let (rules, file, name) = (genesis.rules(), read_file(headers_path)?, headers_path.display());
    let chain = &*rules.chain;
    let headers = file.strip_prefix(chain.genesis_header()).with_context(|| {
        format!("{name} does not start with the genesis header of {:?}", preset.name)
    })?;
    ensure!(
        !headers.is_empty() && headers.len().is_multiple_of(HEADER_LENGTH),
        "{name} has {} bytes, expected two or more headers of {HEADER_LENGTH} bytes",
        file.len()
    );
    let mut blocks = blocks_path.map_or(Ok(BTreeMap::new()), |path| read_blocks(chain, path))?;
    let layout = Layout::new(rules, headers.len() / HEADER_LENGTH);
    let (mut storage, mut bodies) = (vec![0; layout.compute_length()], Vec::new());
    let mut writer = SegmentWriter::new(&genesis, 0, layout, &mut storage);
    let mut parent = genesis.get_hash(0);
    for (index, header) in headers.chunks_exact(HEADER_LENGTH).enumerate() {
        let is_linked = chain.parse_header(header).parent == parent;
        ensure!(is_linked, "{name}: the header at height {} has another parent", index + 1);
        parent = chain.hash_header(header);
        let body = blocks.remove(&parent).filter(|_| bodies.len() == index);
        let digest = body.as_ref().map_or(0, |body| rules.builder.summarize_body(body).digest);
        writer.append_block(body.as_ref().map_or(0, Bytes::len), digest, |_, _, output| {
            output.copy_from_slice(header);
            parent
        });
        if let Some(body) = body {
            writer.write_checksums(index, &[compute_checksum(&body)]);
            bodies.push(body);
        }
    }
    let (storage, bodies) = (storage.into(), BodySource::Recorded(bodies));
    Ok(genesis.attach_segment(Segment { first_height: 1, layout, storage, bodies }))
}
