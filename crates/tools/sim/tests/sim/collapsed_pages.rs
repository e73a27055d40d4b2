//! A collapsed page takes few rounds to the shards, however many filings of earlier groups it has to pass.

use std::time::Duration;

use serde_json::{from_value, json};
use tidemark_api::{Fields, Op};
use tidemark_check::Gateway;
use tidemark_core::{Index, Revision};
use tidemark_sim::{Shape, filings};
use tidemark_wire::map::Role;
use tokio::time::Instant;

use crate::support::{FILINGS, loaded};

const ROUND: Duration = Duration::from_millis(100);
const DOCKETS: u64 = 20;

#[tokio::test(start_paused = true)]
async fn no_page_takes_more_than_a_few_rounds() {
    let (cluster, client) = loaded(Shape { partitions: 3, replicas: 1, ..Shape::default() }).await;
    let ops = Vec::from_iter(FILINGS.map(|number| {
        let fields = Fields::from_value(&json!({"docket": number % DOCKETS, "number": number}));
        Op::put_text(filings::id(number), Revision(2), "escheat", fields.ok())
    }));
    let session = client.write(Index::Keyword, ops.into()).await.unwrap().session;
    cluster.with_role(Role::Shard).iter().for_each(|shard| cluster.bed.speed(shard).set_search_time(ROUND));
    let orders = [
        json!({}),
        json!({"ranking": "legal"}),
        json!({"sort": {"number": "asc"}}),
        json!({"since": "0.0.0"}),
        json!({"since": "0.0.0", "ranking": "legal"}),
    ];
    let mut most_rounds = [0; 5];
    for (order, most) in orders.iter().zip(&mut most_rounds) {
        let mut request = json!({
            "text": "escheat", "collapse": "docket", "limit": 1, "total": true, "folded": true, "session": session,
        });
        request.as_object_mut().unwrap().extend(order.as_object().unwrap().clone());
        for _ in 0..DOCKETS {
            let began = Instant::now();
            let page = client.search(from_value(request.clone()).unwrap()).await.unwrap();
            *most = (began.elapsed().div_duration_f32(ROUND) as u32).max(*most);
            assert_eq!(page.hits.len(), 1);
            request["cursor"] = json!(page.cursor);
        }
        assert!(request["cursor"].is_null());
    }
    assert!(matches!(most_rounds, [1..=8, 1..=11, 1..=11, 1..=11, 1..=11]), "{most_rounds:?}");
}
