//! Limits the time that a network thread spends verifying bodies.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use chainsync_core::TokenBucket;

/// Verification may take this fraction of the time. The rest is left for reading, so that a fast
/// connection is not limited to what one core can both read and verify.
const TIME_FRACTION: f64 = 1.0 / 3.0;
const BURST_SECONDS: f64 = 0.04 * TIME_FRACTION;

thread_local! {
    /// The time origin, and a bucket of seconds.
    static QUOTA: RefCell<(Instant, TokenBucket)> =
        RefCell::new((Instant::now(), TokenBucket::new(TIME_FRACTION, BURST_SECONDS)));
}

/// Runs `job`, or returns it if this thread's quota is used up.
pub(crate) fn try_run_inline<F: FnOnce()>(job: F) -> Result<(), F> {
    QUOTA.with_borrow_mut(|(origin, bucket)| try_run_job(bucket, || origin.elapsed(), job))
}

fn try_run_job<F: FnOnce()>(
    bucket: &mut TokenBucket,
    read_time: impl Fn() -> Duration,
    job: F,
) -> Result<(), F> {
    let started_at = read_time();
    if bucket.refill(started_at) < 0.0 {
        return Err(job);
    }
    job();
    bucket.charge((read_time() - started_at).as_secs_f64());
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn verification_takes_a_third_of_the_time() {
        let (now, step) = (Cell::new(Duration::ZERO), Duration::from_millis(1));
        let is_run_inline = |index: &u32| {
            now.set(step * *index);
            let job = || now.set(now.get() + step);
            QUOTA.with_borrow_mut(|(_, bucket)| try_run_job(bucket, || now.get(), job).is_ok())
        };
        let job_count = (0..3000).filter(is_run_inline).count();
        assert!((1000..1020).contains(&job_count), "{job_count}");
    }

    #[test]
    fn job_is_returned_while_the_quota_is_in_deficit() {
        assert!(try_run_inline(|| std::thread::sleep(Duration::from_millis(20))).is_ok());
        assert!(QUOTA.with_borrow(|(_, bucket)| !bucket.compute_delay(0.0).is_zero()));
        QUOTA.with_borrow_mut(|(_, bucket)| bucket.charge(1e6));
        assert!(try_run_inline(|| ()).is_err());
    }
}
