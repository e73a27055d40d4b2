//! A gateway that wakes from a pause saves no put that its writer has long since corrected.

use std::time::Duration;

use tidemark_api::{Op, ReadRequest, WriteRequest};
use tidemark_check::Gateway;
use tidemark_core::{Index, Revision};
use tidemark_sim::{Shape, block_on};
use tokio::time::sleep;

use crate::support::*;

#[test]
fn a_batch_that_waited_through_a_pause_undoes_no_correction() {
    correct_during_pauses(None);
}

#[test]
fn nor_does_one_that_is_still_within_its_last_commit() {
    correct_during_pauses(Some(100));
}

fn correct_during_pauses(land_within: Option<u64>) {
    block_on(async {
        let (cluster, paused) = loaded(Shape::default()).await;
        let (other, speed) = (cluster.clients().remove(1), cluster.bed.speed(&paused.address));
        // The pause begins before the request is read, and then at each step on its way to the log.
        for step in 0..40 {
            let id = format!("corrected-{step}");
            let put = |text| Op::put_text(&id, Revision(1), text, None);
            let session = match land_within {
                Some(_) => Some(delete(&paused, 0).await.unwrap()),
                None => None,
            };
            let (client, draft) =
                (paused.clone(), WriteRequest { session, land_within, ..vec![put("draft")].into() });
            let late = tokio::spawn(async move { client.write(Index::Keyword, draft).await });
            if step > 0 {
                sleep(Duration::from_millis(step - 1)).await;
            }
            speed.pause();
            sleep(seconds(1)).await;
            write(&other, Index::Keyword, put("corrected")).await.unwrap();
            speed.resume();
            let _ = late.await.unwrap();
            delete(&paused, 0).await.expect("a seal is taken at once");
            sleep(seconds(1)).await;

            let session =
                write(&paused, Index::Keyword, Op::put_text("next", Revision(1), "x", None)).await.unwrap();
            let read = ReadRequest { ids: vec![id], session: Some(session), ..ReadRequest::default() };
            let held = other.read(Index::Keyword, read).await.unwrap().documents.remove(0);
            assert_eq!(held.text.as_deref(), Some("corrected"), "paused at step {step}");
        }
    });
}
