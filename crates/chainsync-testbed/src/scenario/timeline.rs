//! Turns a scenario's events into steps as time and the committed height advance.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Action, Conditions, Host, Plan};

/// One occurrence of an event, or its undoing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Step {
    /// When the step was due.
    pub time: Duration,
    /// Index in [`super::Scenario::events`].
    pub event_index: usize,
    /// Counts occurrences over all events. An undo has the number of the step that it undoes.
    pub occurrence: usize,
    /// Whether the event's `duration` has ended.
    pub is_undo: bool,
    /// The members that were drawn.
    pub targets: Vec<Host>,
}

#[derive(Clone, Debug)]
enum Entry {
    Start { event_index: usize, repetition: u32 },
    Undo(Step),
}

/// The steps that are still to come.
#[derive(Clone, Debug)]
pub struct Timeline<'a> {
    plan: &'a Plan,
    /// Ordered by time, then undos before starts, then by event index or occurrence.
    queue: BTreeMap<(Duration, bool, usize), Entry>,
    /// Events whose `at_height` is not reached, with that height.
    waiting: Vec<(usize, u64)>,
    occurrence_count: usize,
}

impl<'a> Timeline<'a> {
    /// Returns the timeline at the start of a run.
    pub fn new(plan: &'a Plan) -> Self {
        let mut timeline =
            Self { plan, queue: BTreeMap::new(), waiting: Vec::new(), occurrence_count: 0 };
        for (event_index, event) in plan.scenario.events.iter().enumerate() {
            match event.at_height {
                Some(height) => timeline.waiting.push((event_index, height)),
                None => timeline.schedule_start(event.at.unwrap_or_default().0, event_index, 0),
            }
        }
        timeline
    }

    fn schedule_start(&mut self, time: Duration, event_index: usize, repetition: u32) {
        self.queue.insert((time, true, event_index), Entry::Start { event_index, repetition });
    }

    /// Returns the next step that is due at `elapsed`. `committed_height` is the highest of any
    /// node.
    pub fn poll_step(&mut self, elapsed: Duration, committed_height: u64) -> Option<Step> {
        while let Some(index) = self.waiting.iter().position(|(_, it)| *it <= committed_height) {
            let (event_index, _) = self.waiting.remove(index);
            self.schedule_start(elapsed, event_index, 0);
        }
        let entry = self.queue.first_entry().filter(|entry| entry.key().0 <= elapsed)?;
        Some(match entry.remove_entry() {
            (_, Entry::Undo(step)) => step,
            ((time, ..), Entry::Start { event_index, repetition }) => {
                self.start_event(time, event_index, repetition)
            }
        })
    }

    /// Whether an event waits for a height that is already committed.
    pub fn has_due_height_event(&self, committed_height: u64) -> bool {
        self.waiting.iter().any(|(_, height)| *height <= committed_height)
    }

    /// Returns the time of the next step that does not depend on a height.
    pub fn get_next_time(&self) -> Option<Duration> {
        self.queue.first_key_value().map(|(key, _)| key.0)
    }

    /// Whether an event has killed `node` for good, so that it counts toward no outcome or ratio.
    pub fn is_killed_for_good(&self, conditions: &Conditions<'_>, node: usize) -> bool {
        conditions.get(Host::Node(node)).is_down() && !self.has_pending_restart(Host::Node(node))
    }

    /// Whether a step that is still to come restarts `host`.
    pub(super) fn has_pending_restart(&self, host: Host) -> bool {
        self.queue.values().any(|entry| match entry {
            Entry::Undo(step) => {
                let action = self.plan.scenario.events[step.event_index].action;
                matches!(action, Action::Kill | Action::Wipe | Action::Upgrade)
                    && step.targets.contains(&host)
            }
            Entry::Start { .. } => false,
        })
    }

    fn start_event(&mut self, time: Duration, event_index: usize, repetition: u32) -> Step {
        let scenario = &self.plan.scenario;
        let event = &scenario.events[event_index];
        let targets = self.plan.draw_targets(event_index, repetition);
        let occurrence = self.occurrence_count;
        self.occurrence_count += 1;
        let step = Step { time, event_index, occurrence, is_undo: false, targets };

        let default_duration =
            matches!(event.action, Action::Wipe | Action::Upgrade).then_some(Duration::ZERO);
        if let Some(duration) = event.duration.map(|span| span.0).or(default_duration) {
            let stagger = event.stagger.unwrap_or_default().0;
            let batch_length = if stagger.is_zero() { usize::MAX } else { 1 };
            for (index, targets) in (0..).zip(step.targets.chunks(batch_length)) {
                let (time, targets) = (time + duration + stagger * index, targets.to_vec());
                let undo = Step { time, targets, is_undo: true, ..step };
                self.queue.insert((time, false, occurrence), Entry::Undo(undo));
            }
        }
        let next_time = event.every.map(|period| time + period.0);
        if let Some(time) = next_time.filter(|time| *time <= scenario.get_repeat_limit(event)) {
            self.schedule_start(time, event_index, repetition + 1);
        }
        step
    }
}
