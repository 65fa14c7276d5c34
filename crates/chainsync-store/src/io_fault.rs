//! What an I/O error proves about stored data. Every module that may discard data decides here.
//!
//! Only a read proves damage, and only by [`IoFault::Corrupt`] or a lasting [`IoFault::Unreadable`].

use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use rustix::io::Errno;

use crate::error::OperationError;

/// The time between two attempts of [`DamageDetector::repeat_read`].
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// The class of an error of a local file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IoFault {
    /// The filesystem is full (`ENOSPC`), or a quota is exhausted (`EDQUOT`). The caller waits.
    Full,
    /// The path names nothing. That says nothing about any other file.
    Absent,
    /// The content was read, and contradicts its checksum, its format or its recorded length. A reader
    /// reports that with [`ErrorKind::InvalidData`] or [`ErrorKind::UnexpectedEof`], which no errno has.
    Corrupt,
    /// A bad sector, a failed filesystem checksum, or a disk that is offline for a moment.
    Unreadable,
    /// Any other error, such as `EMFILE`, `EACCES` or `EROFS`. The data may be intact.
    Unknown,
}

impl IoFault {
    /// Returns the class of `error`. A wrapper that hides the errno can only make it [`Self::Unknown`].
    pub fn classify(error: &io::Error) -> Self {
        let operation = error.get_ref().and_then(|error| error.downcast_ref::<OperationError>());
        let errno = Errno::from_io_error(operation.map_or(error, |operation| &operation.cause));
        match (error.kind(), errno) {
            (ErrorKind::StorageFull | ErrorKind::QuotaExceeded, _) => Self::Full,
            (ErrorKind::NotFound, _) => Self::Absent,
            (ErrorKind::InvalidData | ErrorKind::UnexpectedEof, None) => Self::Corrupt,
            (_, Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN | Errno::NODATA | Errno::ILSEQ)) => {
                Self::Unreadable
            }
            _ => Self::Unknown,
        }
    }
}

/// Whether `error` is [`IoFault::Full`].
pub fn is_disk_full(error: &io::Error) -> bool {
    IoFault::classify(error) == IoFault::Full
}

/// Whether `error` is [`IoFault::Unreadable`].
pub fn is_media_error(error: &io::Error) -> bool {
    IoFault::classify(error) == IoFault::Unreadable
}

/// Decides whether repeated reads of the same data prove that it is damaged.
#[derive(Clone, Debug)]
pub struct DamageDetector {
    min_unreadable_duration: Duration,
    /// The first of the consecutive reads that were [`IoFault::Unreadable`], and their number.
    failures: Option<(Instant, u32)>,
}

impl Default for DamageDetector {
    fn default() -> Self {
        Self::new(Self::DEFAULT_UNREADABLE_DURATION)
    }
}

impl DamageDetector {
    /// Leaves half of the 30 s of the progress promise for the repair.
    pub const DEFAULT_UNREADABLE_DURATION: Duration = Duration::from_secs(15);
    /// A process that was paused between two reads has not seen a lasting fault.
    pub const MIN_FAILURE_COUNT: u32 = 4;

    /// Creates a detector for which data is damaged once every read in `min_unreadable_duration`, and at
    /// least [`Self::MIN_FAILURE_COUNT`] reads, were [`IoFault::Unreadable`].
    pub fn new(min_unreadable_duration: Duration) -> Self {
        Self { min_unreadable_duration, failures: None }
    }

    /// Records the `result` of an operation that only reads, and returns whether the data is damaged.
    pub fn record_read<T>(&mut self, result: &io::Result<T>) -> bool {
        let fault = result.as_ref().err().map(IoFault::classify);
        if fault != Some(IoFault::Unreadable) {
            self.failures = None;
            return fault == Some(IoFault::Corrupt);
        }
        let (started_at, count) = self.failures.get_or_insert_with(|| (Instant::now(), 0));
        *count = count.saturating_add(1);
        *count >= Self::MIN_FAILURE_COUNT && started_at.elapsed() >= self.min_unreadable_duration
    }

    /// Repeats `read` while it is [`IoFault::Unreadable`] and that proves nothing yet. The inner error is
    /// proven damage. The outer error proves nothing, so the caller must keep the data.
    pub fn repeat_read<T>(
        &mut self,
        mut read: impl FnMut() -> io::Result<T>,
    ) -> io::Result<Result<T, io::Error>> {
        loop {
            let result = read();
            if self.record_read(&result) {
                return Ok(result);
            }
            if self.failures.is_none() {
                return result.map(Ok);
            }
            std::thread::sleep(RETRY_INTERVAL.min(self.min_unreadable_duration));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;
    use crate::directory::run_operation;

    #[test]
    fn each_error_has_its_class_and_only_corruption_is_damage_at_once() {
        let errnos = [
            (Errno::NOSPC, IoFault::Full),
            (Errno::DQUOT, IoFault::Full),
            (Errno::NOENT, IoFault::Absent),
            (Errno::IO, IoFault::Unreadable),
            (Errno::BADMSG, IoFault::Unreadable),
            (Errno::UCLEAN, IoFault::Unreadable),
            (Errno::INVAL, IoFault::Unknown),
            (Errno::MFILE, IoFault::Unknown),
            (Errno::NOMEM, IoFault::Unknown),
            (Errno::ROFS, IoFault::Unknown),
            (Errno::ACCESS, IoFault::Unknown),
        ];
        for (errno, expected) in errnos {
            let create_error = || io::Error::from(errno);
            let with_path = run_operation::<()>("read", Path::new("a"), || Err(create_error()));
            for error in [create_error(), with_path.unwrap_err()] {
                assert_eq!(IoFault::classify(&error), expected, "{error}");
                assert!(!DamageDetector::default().record_read::<()>(&Err(error)));
            }
            let opaque = io::Error::new(create_error().kind(), "a wrapper without the errno");
            let expected =
                if expected == IoFault::Unreadable { IoFault::Unknown } else { expected };
            assert_eq!(IoFault::classify(&opaque), expected, "{errno}");
        }
        for kind in [ErrorKind::InvalidData, ErrorKind::UnexpectedEof] {
            assert!(DamageDetector::default().record_read::<()>(&Err(kind.into())));
        }
    }

    #[test]
    fn unreadable_data_is_damaged_only_after_enough_consecutive_reads_and_time() {
        let unreadable = || Err::<(), _>(io::Error::from(Errno::IO));
        let mut detector = DamageDetector::default();
        assert!((0..100).all(|_| !detector.record_read(&unreadable())));
        let mut detector = DamageDetector::new(Duration::ZERO);
        for interruption in [Ok(()), Err(Errno::MFILE.into())] {
            for _ in 1..DamageDetector::MIN_FAILURE_COUNT {
                assert!(!detector.record_read(&unreadable()));
            }
            assert!(!detector.record_read(&interruption));
        }
        let mut results = [unreadable(), unreadable(), Ok(())].into_iter();
        assert!(matches!(detector.repeat_read(|| results.next().unwrap()), Ok(Ok(()))));
        assert!(detector.repeat_read(|| Err::<(), _>(Errno::MFILE.into())).is_err());
        assert!(matches!(detector.repeat_read(unreadable), Ok(Err(_))));
    }
}
