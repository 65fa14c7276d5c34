//! Replays testnet4's timestamps through the work rule, and prints how far commits trail the tip.
//!
//! Usage: `replay_testnet4 FILE [CONFIRMATION_DEPTH]`. Line N of the file has the height N - 1 and
//! the timestamp of that block, separated by a comma. The difficulties follow from the timestamps.

use std::error::Error;

use chainsync_bitcoin::{BitcoinChain, Preset, build_regtest_header};
use chainsync_core::{Ancestor, Anchor, BlockHash, Chain, HeaderError, HeaderWork, Work, WorkRule};

/// Blocks in one row of the output.
const ROW_LENGTH: usize = 4032;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

fn read_ancestors(chain: &dyn Chain, path: &str) -> Result<Vec<Ancestor>> {
    let mut ancestors = vec![Ancestor::from(chain.parse_header(chain.genesis_header()))];
    for line in std::fs::read_to_string(path)?.lines().skip(1) {
        let timestamp: u32 = line.split_once(',').ok_or("expected height,timestamp")?.1.parse()?;
        // Its difficulty is regtest's, so the check names the right one.
        let header = build_regtest_header(&BlockHash::default(), &[0; 32], timestamp);
        let context = &ancestors[ancestors.len().saturating_sub(chain.context_depth())..];
        let Err(HeaderError::Difficulty { expected, .. }) =
            chain.check_context(ancestors.len() as u64, &header, context)
        else {
            return Err("testnet4 accepts regtest's difficulty".into());
        };
        ancestors.push(Ancestor { timestamp: timestamp.into(), difficulty: expected });
    }
    Ok(ancestors)
}

fn main() -> Result<()> {
    let chain = BitcoinChain::new(&Preset::BITCOIN_TESTNET4);
    let mut arguments = std::env::args().skip(1);
    let ancestors = read_ancestors(&chain, &arguments.next().ok_or("expected a file")?)?;
    let depth = arguments.next().map_or(Ok(chain.default_confirmation_depth()), |it| it.parse())?;
    let (rule, anchor) = (WorkRule::new(&chain, depth), Anchor::default());
    let (mut headers, mut total_work, mut height) = (Vec::new(), Work::ZERO, 0);
    println!(
        "first height, percentage at minimum difficulty, median and maximum depth, median hours"
    );
    for row in ancestors.chunks(ROW_LENGTH) {
        let (mut depths, mut ages) = (Vec::new(), Vec::new());
        for &Ancestor { timestamp, difficulty } in row {
            total_work += chain.compute_work(difficulty);
            headers.push(HeaderWork { timestamp, total_work });
            height = rule.compute_limit(&headers[..], &anchor, height, u64::MAX, timestamp)?.height;
            depths.push(headers.len() as u64 - 1 - height);
            ages.push(timestamp.saturating_sub(headers[height as usize].timestamp) / 3600);
        }
        depths.sort_unstable();
        ages.sort_unstable();
        let easy_count = row.iter().filter(|it| it.difficulty == ancestors[0].difficulty).count();
        let (first_height, count) = (headers.len() - row.len(), row.len());
        let (percentage, middle) = (100 * easy_count / count, count / 2);
        let (median, maximum) = (depths[middle], depths[count - 1]);
        println!("{first_height}, {percentage}, {median}, {maximum}, {}", ages[middle]);
    }
    Ok(())
}
