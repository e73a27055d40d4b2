//! Several followers of one backup, and the followers of a backup that is copied or removed.

use std::{fs, process::Stdio};

use axum::http::Method;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Child,
};

use super::{
    Place,
    bucket::Bucket,
    refusals::{backed_up, refused},
};
use crate::{analyst::assert_says, commands::tidemark, harness::*};

async fn following(place: &Place, source: &Cluster) -> Child {
    let mut command = place.command("backup follow", Some(source));
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut line = String::new();
    BufReader::new(child.stdout.as_mut().unwrap()).read_line(&mut line).await.unwrap();
    assert_says(&line, &["Following"]);
    child
}

#[tokio::test]
async fn a_follower_that_is_held_up_takes_no_seal_of_another_out() {
    let (bucket, other_link) = tokio::join!(Bucket::start(), Bucket::start());
    let source = backed_up(&bucket.place).await;
    bucket.close_gate(Method::PUT, "/seals", 0);
    let meanwhile = async {
        bucket.wait_at_gate().await;
        source.write("token", deletes([1], 1)).await;
        other_link.state().objects = bucket.state().objects.clone();
        other_link.place.run("backup follow --once", Some(&source)).await.unwrap();
        bucket.state().objects = other_link.state().objects.clone();
        bucket.state().writes.clear();
        bucket.open_gate();
    };
    tokio::join!(bucket.place.run("backup follow --once", Some(&source)), meanwhile).0.unwrap();
    let has_saved = bucket.state().writes.iter().any(|write| write.path.ends_with("/seals"));
    assert!(!has_saved, "the other did its work, and a slow one would lose every further race too");
    assert_says(&bucket.place.run("backup verify", None).await.unwrap(), &["2 deletes"]);
}

#[tokio::test]
async fn a_follower_ends_once_its_backup_is_gone_from_s3() {
    for removed in ["/manifest", ""] {
        let bucket = Bucket::start().await;
        let source = backed_up(&bucket.place).await;
        let mut follower = following(&bucket.place, &source).await;
        bucket.state().objects.retain(|name, _| !name.ends_with(removed));
        bucket.place.run("backup create", Some(&source)).await.unwrap();
        assert!(!eventually("the follower ends", async || follower.try_wait().unwrap()).await.success());
        let said = follower.wait_with_output().await.unwrap().stderr;
        refused(Err(String::from_utf8(said).unwrap()), "no longer in");
    }
}

#[tokio::test]
async fn each_copy_of_a_backup_has_a_row_of_its_own() {
    let (near, far) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let source = backed_up(&Place::folder(near.path())).await;
    for path in files_under(near.path()).into_keys() {
        let copy = far.path().join(path.strip_prefix(near.path()).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).unwrap();
        fs::copy(path, copy).unwrap();
    }
    for folder in [&near, &far, &near, &far] {
        Place::folder(folder.path()).run("backup follow --once", Some(&source)).await.unwrap();
    }
    let list = tidemark(&["backup", "followers", "--join", &source.local.layout.seeds()]).await.unwrap();
    assert_eq!((list.trim().lines().count(), list.matches('@').count()), (3, 1), "{list}");
}
