//! Limits the pages that are on their way at once to what the link carries. On a slow link many would time out together,
//! and start again.

use std::{cell::Cell, time::Duration};

use tokio::{sync::Semaphore, time::Instant};

use crate::contents::FILES_AT_ONCE;

pub struct Window {
    turns: Semaphore,
    /// The turns that exist, whether free or taken.
    size: Cell<usize>,
    /// How long a page may take once it has its turn.
    page_time: Duration,
}

impl Window {
    pub fn new(page_time: Duration) -> Self {
        Self { turns: Semaphore::new(FILES_AT_ONCE), size: Cell::new(FILES_AT_ONCE), page_time }
    }

    /// Waits for a turn, and gives the transfer its deadline.
    pub async fn carry<T>(&self, transfer: impl AsyncFnOnce(Instant) -> T) -> T {
        let turn = self.turns.acquire().await.expect("it is never closed");
        let began = Instant::now();
        let outcome = transfer(began + self.page_time).await;
        let (took, size) = (began.elapsed(), self.size.get());
        if took > self.page_time / 2 && size > 1 {
            turn.forget();
            self.size.set(size - 1);
        } else if took < self.page_time / 4 && size < FILES_AT_ONCE {
            self.turns.add_permits(1);
            self.size.set(size + 1);
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// The seconds that each of twelve callers needs for ten pages, on a link that takes so many tenths for one.
    async fn seconds_to_copy(window: &Window, tenths: f64) -> u64 {
        let (began, sharing) = (Instant::now(), Cell::new(0.0));
        let page = async |deadline| {
            sharing.set(sharing.get() + 1.0);
            let mut left = tenths;
            while left > 0.0 && Instant::now() < deadline {
                sleep(Duration::from_millis(100)).await;
                left -= 1.0 / sharing.get();
            }
            sharing.set(sharing.get() - 1.0);
            left <= 0.0
        };
        let copy = async |_| {
            for _ in 0..10 {
                while !window.carry(page).await {
                    assert!(began.elapsed().as_secs() < 3600, "the pages never arrive");
                }
            }
        };
        join_all((0..FILES_AT_ONCE).map(copy)).await;
        began.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_link_is_kept_busy_with_pages_that_arrive() {
        let window = Window::new(Duration::from_secs(20));
        assert!(seconds_to_copy(&window, 34.0).await < 120 * 4);
        seconds_to_copy(&window, 1.0).await;
        assert_eq!(window.size.get(), FILES_AT_ONCE);
    }
}
