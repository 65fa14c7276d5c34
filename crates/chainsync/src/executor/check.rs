//! Reads the stored bodies that a commit depends on, and that the executor has not read.

use std::ops::Range;
use std::time::{Duration, Instant};

use chainsync_core::Event;

use super::ExecutorContext;
use crate::bodies::Bodies;
use crate::input::InputSender;
use crate::reader::{BlockReader, LoadError, LoadPlan};

const MAX_READ_COUNT: u64 = 256;
const MAX_READ_LENGTH: usize = 1 << 20;
/// One check occupies a worker for about this long.
const TIME_SLICE: Duration = Duration::from_millis(100);

impl ExecutorContext {
    /// Carries out an `Action::CheckBodies`.
    pub(crate) fn start_check(&self, heights: Range<u64>, inputs: InputSender) {
        let (reader, validator) = (self.reader.clone(), self.validator.clone());
        self.workers.submit(move || {
            let (mut remaining, deadline) = (heights.clone(), Instant::now() + TIME_SLICE);
            while !remaining.is_empty() && Instant::now() < deadline {
                let count = MAX_READ_COUNT.min(remaining.end - remaining.start) as usize;
                let plan = LoadPlan::new(&reader, remaining.start, count, MAX_READ_LENGTH);
                match plan.and_then(|plan| load_bodies(&reader, plan)) {
                    Ok(bodies) => {
                        remaining.start = bodies.last_height() + 1;
                        if let Some((block, reason)) =
                            validator.as_ref().and_then(|it| it.find_invalid_block(&bodies))
                        {
                            inputs.send(Event::BodyInvalid { block, reason });
                            remaining = block.height..block.height;
                        }
                    }
                    Err(LoadError::Missing { height } | LoadError::CorruptBody { height }) => {
                        inputs.send(Event::BodyLost { height });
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

/// The next commit may wait for these bodies, so they get memory like the executor's read-back.
fn load_bodies(reader: &BlockReader, plan: LoadPlan) -> Result<Bodies, LoadError> {
    let (budget, bytes) = (reader.memory.budget(), plan.compute_capacity());
    reader.cache.lock().evict_runs(budget, bytes);
    plan.load(reader, budget.try_reserve(bytes, 0).ok_or(LoadError::NoMemory)?)
}
