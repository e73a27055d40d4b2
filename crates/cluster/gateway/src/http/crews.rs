//! Runs HTTP/2 requests that arrive together on one task.
//!
//! A search is woken six times or so, along with the others of its wave. As tasks of their own, they would wake every
//! thread each time, and their data would move from core to core. `journal/batches.md` has what that costs.

use std::sync::Arc;

use futures::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::sync::mpsc;

/// A crew takes this many requests, so that a large wave still uses several cores.
const CREW_SIZE: usize = 32;

type Request = BoxFuture<'static, ()>;

/// An executor for hyper. Clones fill the same crew.
#[derive(Clone, Default)]
pub struct Crews(Arc<Mutex<Option<Hiring>>>);

struct Hiring {
    crew: mpsc::UnboundedSender<Request>,
    places: usize,
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for Crews {
    fn execute(&self, request: F) {
        let (request, mut current) = (Box::pin(request), self.0.lock());
        let hiring = current.get_or_insert_with(|| {
            let (crew, requests) = mpsc::unbounded_channel();
            tokio::spawn(work(requests));
            Hiring { crew, places: CREW_SIZE }
        });
        let _ = hiring.crew.send(request);
        hiring.places -= 1;
        current.take_if(|hiring| hiring.places == 0);
    }
}

async fn work(mut requests: mpsc::UnboundedReceiver<Request>) {
    let mut running = FuturesUnordered::new();
    loop {
        tokio::select! {
            biased;
            Some(request) = requests.recv() => running.push(request),
            Some(()) = running.next() => {}
            else => return,
        }
    }
}
