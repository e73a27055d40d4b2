//! A gateway that was paused, full or cut off lets no put undo a correction that was sent after it.

mod old_looks;

use std::time::Duration;

use futures::future::join_all;
use tidemark_api::{Op, ReadRequest, WriteRequest};
use tidemark_check::Gateway;
use tidemark_core::{Index, Revision};
use tidemark_sim::{Shape, block_on};
use tidemark_wire::map::Role;
use tokio::time::{sleep, timeout};

use crate::{corrections::stamped, support::*};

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
            other.write(Index::Keyword, stamped(&other, vec![put("corrected")].into()).await).await.unwrap();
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
fn of_batches_that_waited_while_the_log_was_trimmed_only_the_overtaken_are_refused_and_no_other_waits() {
    block_on(async {
        let (cluster, client) =
            loaded(Shape { voters: 1, partitions: 1, replicas: 1, ..Shape::default() }).await;
        let put = |id: &str, text| Op::put_text(id, Revision(1), text, None);
        let ids = Vec::from_iter((0..600).map(|number| format!("waiting-{number}")));
        let saved = client.write(Index::Keyword, vec![put(&ids[0], "draft")].into()).await.unwrap();
        let corrections = Vec::from_iter(ids.iter().step_by(2).map(|id| put(id, "corrected")));
        client
            .write(Index::Keyword, WriteRequest { stamp: Some(saved.commit), ..corrections.into() })
            .await
            .unwrap();
        sleep(seconds(70)).await;
        for log in cluster.with_role(Role::Log) {
            cluster.kill(&log);
            cluster.boot(&log);
        }
        cluster.until_healthy(seconds(60)).await.unwrap();
        write(&client, Index::Keyword, put("back", "draft")).await.unwrap();

        let waited = ids.iter().map(|id| client.write(Index::Keyword, vec![put(id, "draft")].into()));
        let fresh = async {
            for number in 0..40 {
                let write = write(&client, Index::Keyword, put(&format!("fresh-{number}"), "draft"));
                timeout(Duration::from_millis(150), write).await.unwrap().unwrap();
            }
        };
        let (answers, ()) = tokio::join!(join_all(waited), fresh);
        for (number, answer) in answers.iter().enumerate() {
            assert_eq!(answer.is_ok(), number % 2 == 1, "batch {number}: {answer:?}");
        }
    });
}
