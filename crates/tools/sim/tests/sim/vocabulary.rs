//! The log should save no more new words than a shard has memory for.

use tidemark_api::{ErrorCode, Op};
use tidemark_core::{Index, Revision};
use tidemark_sim::{Shape, filings};
use tidemark_wire::map::Role;
use tokio::time::sleep;

use crate::support::*;

/// A known issue. Only words that have been applied count against the bound.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "every put was saved")]
async fn puts_wait_while_the_words_that_are_yet_to_be_applied_may_fill_a_shard() {
    let (cluster, client) =
        loaded(Shape { voters: 1, partitions: 1, replicas: 1, gateways: 1, ..Shape::default() }).await;
    let shard = &cluster.with_role(Role::Shard)[0];
    cluster.limit_memory(shard, 4 << 20);
    cluster.delay_applying(shard, Index::Keyword, seconds(8));
    cluster.until_healthy(seconds(60)).await.unwrap();
    // All of them would take the whole memory.
    for number in 1000..1040 {
        let text = String::from_iter((0..1000).map(|word| format!("w{number}x{word} ")));
        let put = Op::put_text(filings::id(number), Revision(1), text, None);
        if let Err(failure) = write(&client, Index::Keyword, put).await {
            return assert_eq!(failure.code(), Some(ErrorCode::IndexLagging));
        }
        sleep(seconds(1) / 10).await;
    }
    panic!("every put was saved");
}
