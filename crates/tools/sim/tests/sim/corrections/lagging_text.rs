//! A text that matches a rule is confirmed, but the keyword index has yet to apply it.

use serde_json::{from_value, json};
use tidemark_api::{Op, ReadRequest};
use tidemark_check::Gateway;
use tidemark_core::{Index, Revision};
use tidemark_sim::{Shape, filings};
use tidemark_wire::map::Role;
use tokio::time::sleep;

use crate::{support::*, withheld_rows::settle_all};

#[tokio::test(start_paused = true)]
async fn a_read_gives_no_vector_that_a_confirmed_match_withholds_and_any_that_is_released() {
    let (cluster, client) = loaded(Shape::default()).await;
    let in_docket = |docket: &str| {
        let fields = from_value(json!({"docket": docket})).unwrap();
        Op::put_text(filings::id(0), Revision(1), "petition", Some(fields))
    };
    let at = Some(client.write(Index::Dense, Vec::new().into()).await.unwrap().commit);
    let has_vector = async |session| {
        let request = ReadRequest { ids: vec![filings::id(0)], at, session, ..ReadRequest::default() };
        client.read(Index::Dense, request).await.unwrap().documents[0].vector.is_some()
    };
    let rule = from_value(json!({"filter": {"docket": "sealed"}})).unwrap();
    client.call(|gateway| async move { gateway.add_seal_rule(rule).await }).await.unwrap();
    for shard in cluster.with_role(Role::Shard) {
        cluster.delay_applying(&shard, Index::Keyword, seconds(1));
    }
    sleep(seconds(3)).await;
    assert!(has_vector(None).await);
    for docket in ["sealed", "open"] {
        let session = correct(&client, Index::Keyword, in_docket(docket)).await.unwrap();
        assert!(!has_vector(None).await && !has_vector(Some(session)).await, "{docket}");
    }

    for with_session in [true, false] {
        correct(&client, Index::Keyword, in_docket(if with_session { "sealed" } else { "SEALED" }))
            .await
            .unwrap();
        assert!(!has_vector(None).await);
        let session = settle_all(&client, "public", true).await.session;
        assert!(has_vector(with_session.then_some(session)).await, "a released vector was withheld");
    }
}
