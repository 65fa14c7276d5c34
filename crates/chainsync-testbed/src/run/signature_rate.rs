//! Measures the cores' limit on a chain with signed payments: the signature library alone.

use std::sync::Barrier;
use std::thread;
use std::time::Duration;

use chainsync_native::{Payment, split_payments, verify_signatures};
use rustix::time::{ClockId, clock_gettime};

use crate::chain::Branch;

/// That of the ledger. Larger batches are no faster for distinct senders.
const BATCH_LENGTH: usize = 4096;
/// Evenly spaced over the chain. Its first blocks have so few senders that they verify faster.
const MIN_BATCH_COUNT: usize = 32;
const MEASUREMENT_TIME: Duration = Duration::from_secs(1);

fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// Returns the time in which `core_count` cores verify the signatures of `branch` through `height`.
/// All are busy at once, on different parts of the chain, and only their own CPU time counts.
pub(super) fn measure_signature_seconds(branch: &Branch, height: u64, core_count: usize) -> f64 {
    let barrier = &Barrier::new(core_count);
    let batch_count = MIN_BATCH_COUNT.next_multiple_of(core_count);
    let load_batch = move |index: usize| -> Vec<Payment> {
        let first_height = 1 + height * (2 * index as u64 + 1) / (2 * batch_count as u64);
        (first_height..=height)
            .chain(1..first_height)
            .flat_map(|height| split_payments(&branch.create_body(height)).to_vec())
            .take(BATCH_LENGTH)
            .collect()
    };
    let measure_rate = move |index: usize| {
        let batches: Vec<_> = (index..batch_count).step_by(core_count).map(load_batch).collect();
        barrier.wait();
        let (start, mut count) = (read_thread_cpu_time(), 0);
        while read_thread_cpu_time() - start < MEASUREMENT_TIME {
            for payments in &batches {
                assert!(verify_signatures(&branch.get_hash(0), payments));
                count += payments.len().max(1);
            }
        }
        count as f64 / (read_thread_cpu_time() - start).as_secs_f64()
    };
    let rate: f64 = thread::scope(|scope| {
        let threads: Vec<_> =
            (0..core_count).map(|index| scope.spawn(move || measure_rate(index))).collect();
        threads.into_iter().map(|thread| thread.join().expect("the honest chain is valid")).sum()
    });
    let counts = (1..=height).map(|height| branch.get_body_length(height) / size_of::<Payment>());
    counts.sum::<usize>() as f64 / rate
}
