//! How well the cluster served while the load ran.

use std::{collections::BTreeMap, time::Duration};

use serde::Serialize;
use tidemark_api::{ErrorCode, WriteResponse};
use tidemark_core::{Index, PerIndex};

use crate::{
    Failure,
    history::{Call, Moment, Search},
};

pub const WINDOW: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Availability {
    pub seconds: f64,
    pub search_gap: Gap,
    pub write_gaps: PerIndex<Gap>,
    pub gateways: Vec<GatewayService>,
    /// One for each 10 s.
    pub windows: Vec<Window>,
}

/// The longest time without a success.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Gap {
    pub seconds: f64,
    pub from_seconds: f64,
    #[serde(skip)]
    last_success: Moment,
}

impl Gap {
    fn end(&mut self, moment: Moment) {
        let seconds = moment.since(self.last_success).as_secs_f64();
        if seconds > self.seconds {
            (self.seconds, self.from_seconds) = (seconds, self.last_success.since(Moment(0)).as_secs_f64());
        }
        self.last_success = self.last_success.max(moment);
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct GatewayService {
    pub name: String,
    pub searches: u64,
    /// By cause. A refusal that the request itself called for is no failure.
    pub failed: BTreeMap<String, u64>,
}

/// The requests that were sent in one window.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Window {
    pub searches: u64,
    pub failed_searches: u64,
    /// Of the answered searches that had no staleness limit to wait for.
    pub search_p99_ms: Option<f64>,
    pub writes: u64,
    pub failed_writes: u64,
    #[serde(skip)]
    latencies: Vec<Duration>,
}

impl Window {
    fn close(&mut self) {
        let mut latencies = std::mem::take(&mut self.latencies);
        latencies.sort_unstable();
        if let Some(p99) = latencies.get(latencies.len() * 99 / 100) {
            self.search_p99_ms = Some(p99.as_secs_f64() * 1e3);
        }
    }
}

pub struct Watch {
    so_far: Availability,
    stopped: bool,
}

impl Watch {
    pub fn new(gateways: &[String]) -> Self {
        let gateways =
            gateways.iter().map(|name| GatewayService { name: name.clone(), ..Default::default() });
        Self {
            so_far: Availability { gateways: gateways.collect(), ..Availability::default() },
            stopped: false,
        }
    }

    fn window(&mut self, sent: Moment) -> &mut Window {
        let (windows, place) =
            (&mut self.so_far.windows, (sent.since(Moment(0)).as_secs() / WINDOW.as_secs()) as usize);
        while windows.len() <= place {
            // No call takes so long that it could still belong to this one.
            if let Some(old) = windows.len().checked_sub(4) {
                windows[old].close();
            }
            windows.push(Window::default());
        }
        &mut windows[place]
    }

    pub fn wrote(&mut self, index: Index, call: &Call<WriteResponse>) {
        if self.stopped {
            return;
        }
        let window = self.window(call.sent);
        window.writes += 1;
        match &call.outcome {
            Ok(_) => self.so_far.write_gaps[index].end(call.received),
            Err(failure) => {
                window.failed_writes += u64::from(failure.code() != Some(ErrorCode::InvalidRequest))
            }
        }
    }

    pub fn searched(&mut self, Search { call, kind, max_staleness_ms, .. }: &Search) {
        if self.stopped {
            return;
        }
        let cause = match &call.outcome {
            Ok(_) => None,
            Err(Failure::Refused(error)) => match error.code {
                ErrorCode::TooStale if max_staleness_ms.is_some() => None,
                ErrorCode::ViewExpired if kind.at().is_some() => None,
                code => Some(code.to_string()),
            },
            Err(Failure::NotSent(_)) => Some("unreachable".into()),
            Err(Failure::Unknown(_)) => Some("no answer".into()),
        };
        let window = self.window(call.sent);
        window.searches += 1;
        window.failed_searches += u64::from(cause.is_some());
        if call.outcome.is_ok() {
            window.latencies.extend(max_staleness_ms.is_none().then(|| call.received.since(call.sent)));
            self.so_far.search_gap.end(call.received);
        }
        if let Some(gateway) = self.so_far.gateways.get_mut(call.gateway) {
            gateway.searches += 1;
            cause.into_iter().for_each(|cause| *gateway.failed.entry(cause).or_default() += 1);
        }
    }

    pub fn stop(&mut self, moment: Moment) {
        self.stopped = true;
        self.so_far.seconds = moment.since(Moment(0)).as_secs_f64();
        self.so_far.search_gap.end(moment);
        Index::ALL.into_iter().for_each(|index| self.so_far.write_gaps[index].end(moment));
    }

    pub fn finish(mut self) -> Availability {
        self.so_far.windows.iter_mut().for_each(Window::close);
        self.so_far
    }
}
