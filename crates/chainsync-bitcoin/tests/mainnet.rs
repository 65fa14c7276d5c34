//! Recorded mainnet data, from the directory that `CHAINSYNC_BITCOIN_DATA` names.

use std::path::PathBuf;

use base64::prelude::{BASE64_STANDARD, Engine};
use chainsync_bitcoin::{BitcoinChain, HEADER_LENGTH, Preset};
use chainsync_core::{Ancestor, BlockHash, Chain, Work};

fn read_data(name: &str) -> Vec<u8> {
    let directory = std::env::var_os("CHAINSYNC_BITCOIN_DATA");
    let directory = PathBuf::from(directory.expect("CHAINSYNC_BITCOIN_DATA must name a directory"));
    std::fs::read(directory.join(name)).unwrap_or_else(|error| panic!("{name}: {error}"))
}

#[test]
#[ignore = "needs CHAINSYNC_BITCOIN_DATA"]
fn first_headers_pass_every_rule() {
    let chain = BitcoinChain::new(&Preset::BITCOIN);
    let (mut ancestors, mut tip) = (Vec::<Ancestor>::new(), BlockHash::default());
    for (height, header) in
        read_data("mainnet_headers_0_10236.bin").chunks(HEADER_LENGTH).enumerate()
    {
        let fields = chain.parse_header(header);
        assert_eq!(fields.parent, tip);
        tip = chain.hash_header(header);
        assert_eq!(chain.check_header(header, &tip), Ok(()));
        let context = &ancestors[height.saturating_sub(chain.context_depth())..];
        assert_eq!(chain.check_context(height as u64, header, context), Ok(()), "height {height}");
        ancestors.push(fields.into());
    }
    assert_eq!(
        chain.format_hash(&tip),
        "000000004f74d42205b9d7ae1cb5c1591e723894a71358fce73b7e0919628161"
    );
}

#[test]
#[ignore = "needs CHAINSYNC_BITCOIN_DATA"]
fn first_blocks_verify_and_execute() {
    let chain = BitcoinChain::new(&Preset::BITCOIN);
    let (headers, file) =
        (read_data("mainnet_headers_0_10236.bin"), read_data("mainnet_blocks_0_438.dat"));
    let mut rest = &file[..];
    for (height, header) in (0..=438).zip(headers.chunks(HEADER_LENGTH)) {
        let prefix = rest.split_off(..8).unwrap();
        let length = u32::from_le_bytes(*prefix.last_chunk().unwrap());
        let block = rest.split_off(..length as usize).unwrap();
        assert_eq!(chain.verify_body(height, header, block), Ok(()), "height {height}");
        assert!(chain.digest_body(block).is_ok());
    }
}

#[test]
#[ignore = "needs CHAINSYNC_BITCOIN_DATA"]
fn blocks_around_segwit_activation_verify_only_on_their_side() {
    let chain = BitcoinChain::new(&Preset::BITCOIN);
    for (height, other_height) in [(481_815, 481_824), (481_829, 481_823)] {
        let block = read_data(&format!("mainnet_block_{height}.bin"));
        let header = &block[..HEADER_LENGTH];
        assert_eq!(chain.check_header(header, &chain.hash_header(header)), Ok(()));
        assert_eq!(chain.verify_body(height, header, &block), Ok(()));
        assert!(chain.verify_body(other_height, header, &block).is_err());
        assert!(chain.digest_body(&block).is_ok());
    }
}

/// Each line has the total work, the height and the header at a retarget height.
#[test]
#[ignore = "needs CHAINSYNC_BITCOIN_DATA"]
fn work_of_every_retarget_period_sums_to_the_recorded_total() {
    let chain = BitcoinChain::new(&Preset::BITCOIN);
    let anchor = Preset::BITCOIN.get_anchor();
    let text = String::from_utf8(read_data("mainnet_retarget_checkpoints.txt")).unwrap();
    let mut block_work = chain.compute_work(chain.parse_header(chain.genesis_header()).difficulty);
    let (mut total_work, mut period_count) = (block_work, 0);
    for line in text.lines().skip(3) {
        let record = BASE64_STANDARD.decode(line).unwrap();
        let (work, header) =
            (&record[..record.len() - 84], &record[record.len() - HEADER_LENGTH..]);
        let hash = chain.hash_header(header);
        assert_eq!(chain.check_header(header, &hash), Ok(()));
        total_work += block_work * Work::from(2015);
        block_work = chain.compute_work(chain.parse_header(header).difficulty);
        total_work += block_work;
        period_count += 1;
        assert_eq!(total_work, Work::from_be_slice(work), "period {period_count}");
        let checkpoint = anchor.checkpoints[&(period_count * 2016 - 1)];
        assert_eq!(checkpoint, chain.parse_header(header).parent, "period {period_count}");
    }
    assert_eq!(period_count, 436);
    assert!((total_work..total_work * Work::from(3)).contains(&anchor.min_chain_work));
}
