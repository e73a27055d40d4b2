//! A restored cluster searches and ranks by the fields that the old one did.

use serde_json::json;

use super::{Place, settled, two_clusters::SMALL};
use crate::harness::*;

#[tokio::test]
async fn a_restore_brings_the_roles_that_the_new_cluster_has_not_been_given() {
    let folder = tempfile::tempdir().unwrap();
    let source = Cluster::start_with(SMALL, |_| {}).await;
    source.load(&[Filing { fields: json!({"name": "Roe v. Wade"}), ..Filing::ranked(0) }]).await;
    source.post("/v1/fields", json!({"title": "name", "date": "decided"})).await.unwrap();
    let place = Place::folder(folder.path());
    place.run("backup create", Some(&source)).await.unwrap();

    let alone = Cluster::start_with(SMALL, |_| {}).await;
    place.run("restore --accept-missing-seals", Some(&alone)).await.unwrap();
    assert_eq!(alone.get("/v1/fields").await.unwrap(), source.get("/v1/fields").await.unwrap());

    source.post("/v1/fields", json!({"searchable": ["name"]})).await.unwrap();
    let target = Cluster::start_with(SMALL, |_| {}).await;
    target.post("/v1/fields", json!({"date": "argued"})).await.unwrap();
    place.run(&format!("restore --seals-from={}", source.local.layout.seeds()), Some(&target)).await.unwrap();
    assert_eq!(
        target.get("/v1/fields").await.unwrap(),
        json!({"searchable": ["name"], "title": "name", "citation": "citation", "date": "argued"})
    );
    let search = json!({"text": "ti(wade)", "session": settled(&target).await, "timeout_ms": 30_000});
    assert_eq!(ids(&target.post("/v1/search", search).await.unwrap()), names([0]));
}
