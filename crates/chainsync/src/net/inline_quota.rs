//! Limits the time that a network thread spends verifying bodies.

use std::cell::RefCell;
use std::time::{Duration, Instant};

/// Verification may take the elapsed time divided by this. The rest is left for reading, so that
/// a fast connection is not limited to what one core can both read and verify.
const ELAPSED_TIME_DIVISOR: u32 = 3;
/// How far the charged time may be ahead of the clock.
const MAX_BURST: Duration = Duration::from_millis(40);

thread_local! {
    static QUOTA: RefCell<Quota> = RefCell::new(Quota { full_at: Instant::now() });
}

/// A token bucket of time, kept as the instant at which it is full again.
struct Quota {
    full_at: Instant,
}

impl Quota {
    fn has_time(&self, now: Instant) -> bool {
        self.full_at <= now + MAX_BURST
    }

    fn charge(&mut self, started_at: Instant, duration: Duration) {
        self.full_at = self.full_at.max(started_at) + duration * ELAPSED_TIME_DIVISOR;
    }
}

/// Runs `job`, or returns it if this thread's quota is used up.
pub(super) fn try_run_inline<F: FnOnce()>(job: F) -> Result<(), F> {
    let started_at = Instant::now();
    if !QUOTA.with_borrow(|quota| quota.has_time(started_at)) {
        return Err(job);
    }
    job();
    QUOTA.with_borrow_mut(|quota| quota.charge(started_at, started_at.elapsed()));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn verification_takes_a_third_of_the_time() {
        let (start, step) = (Instant::now(), Duration::from_millis(1));
        let (mut quota, mut job_count) = (Quota { full_at: start }, 0);
        for now in (0..3000).map(|index| start + step * index) {
            if quota.has_time(now) {
                quota.charge(now, step);
                job_count += 1;
            }
        }
        assert!((1000..1020).contains(&job_count), "{job_count}");
    }
}
