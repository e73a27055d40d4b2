//! Commands whose output nobody reads any more.

use std::{io::PipeWriter, path::Path};

use tokio::process::Command;

use super::{Place, refusals::backed_up, settled};
use crate::{harness::*, seals::shown};

fn closed_pipe() -> PipeWriter {
    std::io::pipe().unwrap().1
}

#[tokio::test]
async fn a_restore_and_a_follower_do_their_work_all_the_same() {
    let folder = tempfile::tempdir().unwrap();
    let place = Place::folder(folder.path());
    let (source, target) = tokio::join!(backed_up(&place), Cluster::start());
    let restore = format!("restore --seals-from={}", source.local.layout.seeds());
    assert!(place.command(&restore, Some(&target)).stdout(closed_pipe()).status().await.unwrap().success());
    assert_eq!(shown(&target).await, names(1..50));

    let _follower = place.command("backup follow", Some(&source)).stdout(closed_pipe()).spawn().unwrap();
    for _ in 0..2 {
        place.wait_for_seals(&settled(&source).await).await;
    }
}

#[tokio::test]
async fn a_key_whose_secret_nobody_saw_is_not_kept() {
    let folder = tempfile::tempdir().unwrap();
    let make = |file: &Path| {
        let mut command = Command::new(PROGRAM);
        command.args(["key", "api", "--name", "clerk", "--role", "search"]).arg(file);
        command
    };
    let file = folder.path().join("keys");
    assert!(!make(&file).stdout(closed_pipe()).status().await.unwrap().success());
    assert!(outcome(&mut make(&file)).await.unwrap().starts_with("tm_"));
}

#[tokio::test]
async fn a_closed_standard_error_changes_no_exit_status() {
    let mut command = Command::new(PROGRAM);
    let failed = command.args(["backup", "verify", "/no/such/backup"]).stderr(closed_pipe()).status().await;
    assert_eq!(failed.unwrap().code(), Some(1));
}
