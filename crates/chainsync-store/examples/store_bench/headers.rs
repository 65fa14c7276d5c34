//! The coordinator thread's view of the header logs: spool 2,000,000 headers, then copy them to
//! the main log while another thread commits.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use chainsync_core::{LogId, Storage};
use chainsync_store::{Options, Store};

use crate::chain::{Timings, build_genesis, derive_records};

const BATCH_RECORDS: u64 = 2000;
const BATCH_COUNT: u64 = 1000;
const SPOOL: LogId = LogId(1);

pub(crate) fn run_benchmark(directory: &Path) -> anyhow::Result<()> {
    let (mut store, _) = Store::open(directory, &build_genesis(), &Options::default())?;
    let (committer, is_finished) = (store.clone(), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| -> io::Result<()> {
            while !is_finished.load(SeqCst) {
                committer.flush()?;
                std::thread::sleep(Duration::from_millis(10));
            }
            Ok(())
        });
        let result = copy_headers(&mut store);
        is_finished.store(true, SeqCst);
        result
    })
}

fn copy_headers(store: &mut Store) -> anyhow::Result<()> {
    let [mut spool_appends, mut reads, mut main_appends, mut deletion] = <[Timings; 4]>::default();
    let records = derive_records(1..BATCH_RECORDS + 1);
    for _ in 0..BATCH_COUNT {
        spool_appends.time_call(|| store.append_headers(SPOOL, &records))?;
    }
    for batch in 0..BATCH_COUNT {
        let read = || store.read_headers(SPOOL, batch * BATCH_RECORDS, records.len());
        let records = reads.time_call(read)?;
        main_appends.time_call(|| store.append_headers(LogId::MAIN, &records))?;
    }
    deletion.time_call(|| store.truncate_headers(SPOOL, 0))?;
    for (name, timings) in
        [("spool append", spool_appends), ("read", reads), ("main append", main_appends)]
    {
        let seconds = timings.0.iter().sum::<Duration>().as_secs_f64();
        let rate = records.as_bytes().len() as f64 * BATCH_COUNT as f64 / seconds / 1e6;
        println!(
            "{name}: {rate:.0} MB/s; per {BATCH_RECORDS} records: {}",
            timings.format_summary()
        );
    }
    println!("spool deletion: {:.1?}", deletion.0[0]);
    Ok(())
}
