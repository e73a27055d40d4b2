//! Counts of calls, bytes and connections.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tidemark_wire::Call;

#[derive(Clone, Debug, Default)]
pub struct Traffic {
    /// By method number.
    pub methods: BTreeMap<u16, MethodTraffic>,
    /// Open now.
    pub outgoing_connections: u64,
    /// Open now.
    pub incoming_connections: u64,
    /// Ever, in both directions.
    pub connections_opened: u64,
    pub frames_sent: u64,
    /// How many times waiting frames were written out together.
    pub flushes: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct MethodTraffic {
    /// The full name of the request's type.
    pub name: &'static str,
    pub calls_made: u64,
    pub calls_served: u64,
    /// Requests and replies with their headers, before encryption.
    pub bytes_sent: u64,
    pub bytes_received: u64,
}

#[derive(Default)]
pub(crate) struct Counters(Mutex<Traffic>);

type Gauge = fn(&mut Traffic) -> &mut u64;

impl Counters {
    pub fn snapshot(&self) -> Traffic {
        self.0.lock().clone()
    }

    pub fn count<C: Call>(&self, add: impl FnOnce(&mut MethodTraffic)) {
        let unused = || MethodTraffic { name: std::any::type_name::<C>(), ..MethodTraffic::default() };
        add(self.0.lock().methods.entry(C::METHOD).or_insert_with(unused));
    }

    pub fn count_flush(&self, frames: usize) {
        let mut traffic = self.0.lock();
        traffic.flushes += 1;
        traffic.frames_sent += frames as u64;
    }

    /// Counts a connection as open until the returned value is dropped.
    pub fn count_connection(&self, gauge: Gauge) -> OpenConnection<'_> {
        let mut traffic = self.0.lock();
        traffic.connections_opened += 1;
        *gauge(&mut traffic) += 1;
        OpenConnection { counters: self, gauge }
    }
}

pub(crate) struct OpenConnection<'a> {
    counters: &'a Counters,
    gauge: Gauge,
}

impl Drop for OpenConnection<'_> {
    fn drop(&mut self) {
        *(self.gauge)(&mut self.counters.0.lock()) -= 1;
    }
}
