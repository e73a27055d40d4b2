//! A second key that offers twice the cluster's capacity, and takes no notice of refusals.

use std::sync::Arc;

use rand::Rng;
use rand_distr::Exp1;
use tidemark_client::Client;
use tokio::sync::Semaphore;

use super::{
    Driver,
    searches::{Analysts, IN_FLIGHT_SECONDS, MAX_LATENESS, MIN_PLACES},
};
use crate::requests::Kind;

pub(super) async fn run(analysts: &Arc<Analysts>, client: Option<Client>) {
    let Driver { plan, part, clock, .. } = &*analysts.driver;
    let Some(((rate, during), client)) = plan.flood().zip(client) else { return };
    let rate = rate / f64::from(part.count);
    let place_count = ((rate * IN_FLIGHT_SECONDS) as u32).max(MIN_PLACES);
    let (places, mut due) = (Arc::new(Semaphore::new(place_count as usize)), during.start);
    while during.contains(&due) {
        if due > clock.now() {
            clock.sleep_until(due).await;
        }
        if let Ok(place) = places.clone().try_acquire_owned() {
            let (analysts, client) = (analysts.clone(), client.clone());
            tokio::spawn(async move {
                if analysts.driver.clock.now() - due <= MAX_LATENESS {
                    let (_, _, request) = analysts.ask(Kind::Pipeline);
                    let is_answered = client.search(&request).await.is_ok();
                    let flood = &mut analysts.seen.lock().flood;
                    flood.sent += 1;
                    flood.answered += u64::from(is_answered);
                }
                drop(place);
            });
        }
        due += rand::rng().sample::<f64, _>(Exp1) / rate;
    }
    let _all_answered = places.acquire_many(place_count).await;
}
