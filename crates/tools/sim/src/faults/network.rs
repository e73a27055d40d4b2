//! Faults of the network. Clients still reach every gateway.

use std::time::Duration;

use tidemark_wire::Address;
use tokio::time::sleep;

use super::{Faults, Kind, announce};

impl Faults {
    pub(super) async fn isolate(&self, address: &Address, duration: Duration) {
        announce(Kind::Isolation, address, duration);
        self.cluster.bed.network.isolate(address);
        sleep(duration).await;
        self.cluster.bed.network.reconnect(address);
    }

    /// Cuts one random set of machines from another. Those in neither still reach both.
    pub(super) async fn partition(&self, kind: Kind, one_way: bool) {
        let (mut sides, choices) = ([Vec::new(), Vec::new(), Vec::new()], self.draw(2..4));
        for address in self.cluster.all() {
            sides[self.draw(0..choices) as usize].push(address);
        }
        let mut cuts: Vec<_> =
            sides[0].iter().flat_map(|from| sides[1].iter().map(move |to| (from, to))).collect();
        if !one_way {
            cuts.extend(cuts.clone().into_iter().map(|(from, to)| (to, from)));
        }
        let (network, duration) = (&self.cluster.bed.network, self.duration());
        announce(kind, &format!("{} | {}", sides[0].join(" "), sides[1].join(" ")), duration);
        cuts.iter().for_each(|(from, to)| network.cut(from, to));
        sleep(duration).await;
        cuts.iter().for_each(|(from, to)| network.mend(from, to));
    }

    pub(super) async fn delay(&self, address: &Address) {
        let (network, duration) = (&self.cluster.bed.network, self.duration());
        announce(Kind::Delay, address, duration);
        network.set_extra_delay(address, Duration::from_millis(self.pick(&[20, 100, 400, 1500])));
        sleep(duration).await;
        network.set_extra_delay(address, Duration::ZERO);
    }
}
