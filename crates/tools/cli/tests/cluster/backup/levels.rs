//! A backup has its cluster's level.

use super::*;

#[tokio::test]
async fn a_backup_of_the_next_level_is_restored_only_into_a_cluster_of_that_level() {
    let folder = tempfile::tempdir().unwrap();
    let next = |node: &mut tidemark_local::Node| node.environment.push(("TIDEMARK_NEXT_LEVEL", "1"));
    let place = |name| Place {
        environment: vec![("TIDEMARK_NEXT_LEVEL", "1".into())],
        ..Place::folder(&folder.path().join(name))
    };
    let (mut upgraded, old) = tokio::join!(Cluster::start(), Cluster::start());
    let session = upgraded.load(&ranked(0..20)).await;
    upgraded.kill_all().await;
    upgraded.local.nodes.iter_mut().for_each(next);
    upgraded.start_stopped().await;

    let (before, after) = (place("before"), place("after"));
    before.run("backup create", Some(&upgraded)).await.unwrap();
    let mut finish = Command::new(PROGRAM);
    finish.args(["admin", "upgrade", "finish", "--join", &upgraded.local.layout.seeds()]);
    assert!(outcome(&mut finish).await.unwrap_err().contains("run the new one"));
    let said = outcome(finish.env("TIDEMARK_NEXT_LEVEL", "1")).await.unwrap();
    assert!(
        said.contains(&format!("The cluster is at level {}.", tidemark_core::Level::REHEARSAL)),
        "{said}"
    );
    assert_eq!(ids(&upgraded.search(json!({"session": session})).await), names(0..10));
    after.run("backup create", Some(&upgraded)).await.unwrap();

    let refusal = after.run("restore --accept-missing-seals", Some(&old)).await.unwrap_err();
    assert!(refusal.contains("later level than this cluster's"), "{refusal}");
    before.run("restore --accept-missing-seals", Some(&old)).await.unwrap();
    assert_eq!(ids(&old.search(json!({})).await), names(0..10));
}
