//! Reads the stored bodies that the executor does not need, before they are committed.

use std::ops::Range;
use std::time::{Duration, Instant};

use chainsync_core::Event;

use super::ExecutorContext;
use crate::input::{Input, InputSender};
use crate::reader::{LoadError, LoadPlan};

const MAX_READ_COUNT: u64 = 256;
const MAX_READ_LENGTH: usize = 1 << 20;
/// One check occupies a worker for about this long.
const TIME_SLICE: Duration = Duration::from_millis(100);

impl ExecutorContext {
    /// Carries out an `Action::CheckBodies`.
    pub(crate) fn start_check(&self, heights: Range<u64>, inputs: InputSender) {
        let reader = self.reader.clone();
        self.workers.submit(move || {
            let (mut remaining, deadline) = (heights.clone(), Instant::now() + TIME_SLICE);
            while !remaining.is_empty() && Instant::now() < deadline {
                let count = MAX_READ_COUNT.min(remaining.end - remaining.start) as usize;
                let plan = LoadPlan::new(&reader, remaining.start, count, MAX_READ_LENGTH);
                match plan.and_then(|plan| plan.reserve_and_load(&reader)) {
                    Ok(bodies) => remaining.start = bodies.last_height() + 1,
                    Err(LoadError::Missing { height }) => {
                        inputs.send(Event::BodyLost { height });
                        remaining.end = height;
                    }
                    Err(LoadError::CorruptBody { height, location }) => {
                        inputs.send(Input::BodyLost { height, location: Some(location) });
                        remaining.end = height;
                    }
                    Err(error) => {
                        reader.report_error(&error);
                        break;
                    }
                }
            }
            inputs.send(Event::BodiesChecked { heights: heights.start..remaining.start });
        });
    }
}
