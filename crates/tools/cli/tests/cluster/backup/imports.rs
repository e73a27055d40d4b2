//! An import of seals shows nothing that they cover, and names what it can't decide.

use super::two_clusters::SMALL;
use crate::{
    analyst::{Desk, assert_says},
    harness::*,
};

async fn two_clusters() -> (Cluster, Cluster) {
    tokio::join!(Cluster::start_with(SMALL, |_| {}), Cluster::start_with(SMALL, |_| {}))
}

/// What the import printed.
async fn carry_seals(from: &Cluster, to: &Cluster) -> Result<String, String> {
    let desk = Desk::new();
    desk.run(from, "seals export seals").await.unwrap();
    desk.run(to, "seals import seals").await
}

/// Returns the rule's id.
async fn make_rule(cluster: &Cluster) -> String {
    Desk::new().json(cluster, "seal --where docket=sealed --forever").await["rule"]["id"]
        .as_str()
        .unwrap()
        .into()
}

async fn lift(cluster: &Cluster, rule: &str) {
    Desk::new().run(cluster, &format!("seals lift {rule}")).await.unwrap();
}

#[tokio::test]
async fn an_imported_lift_names_a_rule_that_was_made_here_too() {
    let (old, new) = two_clusters().await;
    let (theirs, own) = (make_rule(&old).await, make_rule(&new).await);
    carry_seals(&old, &new).await.unwrap();
    lift(&old, &theirs).await;
    assert_says(&carry_seals(&old, &new).await.unwrap_err(), &["STILL seal", &own]);
    make_rule(&old).await;
    carry_seals(&old, &new).await.unwrap();
}
