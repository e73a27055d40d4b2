//! Sends a large answer in pieces, and gives it up when its client stops taking them.
//!
//! HTTP/2 stops a stream before the socket does, so the socket's own timeout never sees such a client.

use std::{io, time::Duration};

use axum::body::Body;
use bytes::Bytes;
use tokio::{
    sync::mpsc,
    time::{Instant, timeout_at},
};

use super::pace;

/// A client that takes nothing of its answer for this long is cut off.
const WRITE_TIMEOUT: Duration = Duration::from_secs(20);
/// One that has taken megabytes at once may still be reading them, and gets up to this long.
pub const LONGEST_WAIT: Duration = Duration::from_secs(120);
pub const PIECE_BYTES: usize = 64 << 10;

pub fn body(answer: Bytes) -> Body {
    if answer.len() <= PIECE_BYTES {
        return answer.into();
    }
    let (sender, pieces) = mpsc::channel(1);
    let length = answer.len();
    tokio::spawn(async move {
        let mut due = Instant::now();
        for piece in answer.chunks(PIECE_BYTES) {
            let deadline = due.max(Instant::now() + WRITE_TIMEOUT);
            let Ok(Ok(place)) = timeout_at(deadline, sender.reserve()).await else { return };
            due = pace::extended(due.max(Instant::now()), piece.len(), LONGEST_WAIT);
            // A slice would keep the whole answer in memory.
            place.send(Bytes::copy_from_slice(piece));
        }
    });
    Body::from_stream(futures::stream::try_unfold((pieces, length), async |(mut pieces, left)| {
        if left == 0 {
            return Ok(None);
        }
        let piece: Bytes = pieces.recv().await.ok_or(io::Error::from(io::ErrorKind::TimedOut))?;
        let left = left - piece.len();
        Ok::<_, io::Error>(Some((piece, (pieces, left))))
    }))
}

#[cfg(test)]
mod tests {
    use futures::StreamExt;
    use tokio::time::sleep;

    use super::*;
    use crate::http::body::Budget;

    #[tokio::test(start_paused = true)]
    async fn a_slow_reader_that_makes_room_a_megabyte_at_a_time_gets_it_all() {
        let mut bursts = body(vec![0; 8 << 20].into()).into_data_stream().chunks((1 << 20) / PIECE_BYTES);
        while let Some(burst) = bursts.next().await {
            assert!(burst.iter().all(Result::is_ok));
            sleep(Duration::from_secs((1 << 20) / 40_000)).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_reader_gets_it_all_and_a_stalled_one_gives_its_memory_back() {
        let answer: Vec<u8> = (0..300_000).map(|number| number as u8).collect();
        let (mut slow, mut taken) = (body(answer.clone().into()).into_data_stream(), Vec::new());
        while let Some(piece) = slow.next().await {
            taken.extend(piece.unwrap());
            sleep(WRITE_TIMEOUT / 2).await;
        }
        assert_eq!(taken, answer);

        let (budget, large) = (Budget::default(), || vec![0; 200 << 20]);
        let mut stalled = body(budget.hold(large()).unwrap()).into_data_stream();
        let _unsent = stalled.next().await;
        assert!(budget.hold(large()).is_err());
        sleep(2 * WRITE_TIMEOUT).await;
        assert!(budget.hold(large()).is_ok());
        assert!(stalled.any(async |piece| piece.is_err()).await);
    }
}
