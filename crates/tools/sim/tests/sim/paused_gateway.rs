//! A gateway that was paused or full saves no put that its writer has long since corrected.

use std::time::Duration;

use futures::future::join_all;
use tidemark_api::{Op, ReadRequest, WriteRequest};
use tidemark_check::Gateway;
use tidemark_core::{Index, Revision};
use tidemark_log::Arrival;
use tidemark_sim::{Shape, block_on};
use tidemark_wire::map::Role;
use tokio::time::{Instant, sleep};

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

#[test]
fn of_batches_that_waited_while_the_log_was_trimmed_only_an_overtaken_one_is_refused() {
    block_on(async {
        let (cluster, client) =
            loaded(Shape { voters: 1, partitions: 1, replicas: 1, ..Shape::default() }).await;
        let put = |id, text| WriteRequest::from(vec![Op::put_text(id, Revision(1), text, None)]);
        let saved = client.write(Index::Keyword, put("a", "draft")).await.unwrap();
        let first = Instant::now();
        client.write(Index::Keyword, put("a", "corrected")).await.unwrap();
        sleep(seconds(70)).await;
        // The next leader knows none of the earlier puts.
        for log in cluster.with_role(Role::Log) {
            cluster.kill(&log);
            cluster.boot(&log);
        }
        cluster.until_healthy(seconds(60)).await.unwrap();
        client.write(Index::Keyword, put("back", "draft")).await.unwrap();

        let head =
            Arrival { first, first_time: saved.commit_time, last: Instant::now(), checked: saved.commit };
        let waited = ["b", "a", "c", "d"].map(|id| {
            let body = serde_json::to_vec(&put(id, "draft")).unwrap();
            client.call(move |gateway| async move {
                gateway.write_upload(Index::Keyword, body.into(), head).await
            })
        });
        let answers = join_all(waited).await;
        assert_eq!(
            Vec::from_iter(answers.iter().map(Result::is_ok)),
            [true, false, true, true],
            "{answers:?}"
        );
    });
}
