//! Replays mainnet's history through the work rule, and counts the stalls of an honest node.
//!
//! Usage: `replay_mainnet FILE [CONFIRMATION_DEPTH]`. Line N of the file has the timestamp and the
//! hexadecimal `bits` of block N - 1, separated by a comma. Exits with 1 if there is a stall.

use std::error::Error;
use std::process::ExitCode;

use chainsync_bitcoin::{BitcoinChain, Preset};
use chainsync_core::{Anchor, Chain, HeaderWork, LimitCause, Work, WorkRule};

/// The end of 2010. The work rate was not steady before.
const FIRST_HEIGHT: u64 = 100_000;
const SECONDS_PER_YEAR: u64 = 365 * 24 * 60 * 60;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

fn read_headers(chain: &dyn Chain, path: &str) -> Result<Vec<HeaderWork>> {
    let mut total_work = Work::ZERO;
    let parse_line = |line: &str| {
        let (timestamp, bits) = line.split_once(',').ok_or("expected timestamp,bits")?;
        total_work += chain.compute_work(u64::from_str_radix(bits, 16)?);
        Ok(HeaderWork { timestamp: timestamp.parse()?, total_work })
    };
    std::fs::read_to_string(path)?.lines().map(parse_line).collect()
}

/// Follows the tip. Evaluates the rule when each block arrives, and just before the next one does.
/// Returns the number of tips at which it stalls.
fn follow_tip(rule: &WorkRule, headers: &[HeaderWork]) -> Result<usize> {
    let (mut height, mut now, mut depths) = (FIRST_HEIGHT, 0, Vec::new());
    let mut stalled_tips = Vec::new();
    for tip in FIRST_HEIGHT as usize + 2016..headers.len() - 1 {
        for header in &headers[tip..=tip + 1] {
            now = header.timestamp.max(now);
            let limit =
                rule.compute_limit(&headers[..=tip], &Anchor::default(), height, u64::MAX, now)?;
            height = limit.height;
            stalled_tips.extend((limit.cause != Some(LimitCause::Depth)).then_some(tip));
        }
        depths.push(tip as u64 - height);
    }
    stalled_tips.dedup();
    depths.sort_unstable();
    let (count, stall_count) = (depths.len(), stalled_tips.len());
    println!("following: {stall_count} of {count} tips stall");
    for episode in stalled_tips.chunk_by(|left, right| right - left < 2016) {
        println!("  {} from height {}", episode.len(), episode[0]);
    }
    println!("depth in blocks: median {}, maximum {}", depths[count / 2], depths[count - 1]);
    Ok(stall_count)
}

/// Starts an empty node once a day, with a checkpoint that is a year old. Returns the stalls.
fn start_from_checkpoints(rule: &WorkRule, headers: &[HeaderWork]) -> Result<usize> {
    let (mut start_count, mut stall_count) = (0, 0);
    for base in (FIRST_HEIGHT..headers.len() as u64).step_by(144) {
        let now = headers[base as usize].timestamp + SECONDS_PER_YEAR;
        let Some(end) = headers.iter().position(|header| header.timestamp > now) else { break };
        let limit = rule.compute_limit(&headers[..end], &Anchor::default(), base, u64::MAX, now)?;
        start_count += 1;
        stall_count += usize::from(limit.cause != Some(LimitCause::Depth));
    }
    println!("starting: {stall_count} of {start_count} nodes stall");
    Ok(stall_count)
}

fn main() -> Result<ExitCode> {
    let (chain, mut arguments) = (BitcoinChain::new(&Preset::BITCOIN), std::env::args().skip(1));
    let headers = read_headers(&chain, &arguments.next().ok_or("expected a file of headers")?)?;
    let depth = arguments.next().map_or(Ok(chain.default_confirmation_depth()), |it| it.parse())?;
    let rule = WorkRule::new(&chain, depth);
    let stall_count = follow_tip(&rule, &headers)? + start_from_checkpoints(&rule, &headers)?;
    Ok(ExitCode::from(u8::from(stall_count > 0)))
}
