//! Backups that must not be restored, clusters that must not take one, and a restore that is cut short.

use std::{fs, future::poll_fn, path::Path, pin::pin, sync::Arc, task::Poll};

use indicatif::ProgressBar;
use serde_json::json;
use tidemark_backup::{Archive, Backup, Restore};
use tidemark_env::{Env, MemoryDisk};
use tidemark_rpc::Rpc;
use tidemark_wire::map::Settings;

use super::{Place, settled};
use crate::{harness::*, upgrades::raise_version};

const SMALL: Settings = Settings { partitions: 1, replicas: 1, ..SETTINGS };
pub const RESTORE: &str = "restore --accept-missing-seals";

#[track_caller]
pub fn refused(outcome: Result<String, String>, cause: &str) {
    let complaint = outcome.expect_err(cause);
    assert!(complaint.contains(cause), "{complaint:?} should say {cause:?}");
}

/// A cluster of 50 filings, of which the best is sealed, with a backup that nothing has followed.
pub async fn backed_up(place: &Place) -> Cluster {
    let source = Cluster::start_with(SMALL, |_| {}).await;
    source.load(&ranked(0..50)).await;
    source.write("token", deletes([0], 1)).await;
    place.run("backup create", Some(&source)).await.unwrap();
    source
}

#[tokio::test]
async fn a_damaged_or_incomplete_backup_is_refused_before_anything_is_written() {
    let folder = tempfile::tempdir().unwrap();
    let place = Place::folder(folder.path());
    drop(backed_up(&place).await);
    let target = Cluster::start_with(SMALL, |_| {}).await;

    let files = files_under(folder.path());
    assert_eq!(files.len(), 6, "the manifest, the seals, three of puts and one of deletes: {files:?}");
    for (path, sound) in &files {
        let mut flipped = sound.clone();
        flipped[sound.len() / 2] ^= 1;
        for damaged in [&flipped[..], &sound[..sound.len() - 1]] {
            fs::write(path, damaged).unwrap();
            refused(place.run(RESTORE, Some(&target)).await, "damaged");
        }
        fs::write(path, raise_version(sound, 4)).unwrap();
        refused(place.run("backup verify", None).await, "run a newer Tidemark");
        fs::remove_file(path).unwrap();
        let cause = if path.ends_with("manifest") { "no whole backup" } else { "incomplete" };
        refused(place.run(RESTORE, Some(&target)).await, cause);
        fs::write(path, sound).unwrap();
    }
    let puts =
        |index| files.iter().find(|(path, _)| path.ends_with(format!("{index}/0/puts-000000"))).unwrap();
    fs::write(puts("dense").0, puts("token").1).unwrap();
    refused(place.run(RESTORE, Some(&target)).await, "another file's contents");

    settled(&target).await;
    for index in INDEXES {
        let read = target.read(index, json!({"ids": names(0..2)})).await;
        let untouched = |id| json!({"id": id, "revision": null, "deleted_revision": null});
        assert_eq!(read["documents"], json!(names(0..2).into_iter().map(untouched).collect::<Vec<_>>()));
    }
}

#[tokio::test]
async fn a_backup_that_has_been_restored_is_refused_with_the_time_to_go_on_from() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [place, later] = folders.each_ref().map(|folder| Place::folder(folder.path()));
    let (source, target) = tokio::join!(backed_up(&place), Cluster::start_with(SMALL, |_| {}));
    later.run("backup create", Some(&source)).await.unwrap();
    let said = place.run(RESTORE, Some(&target)).await.unwrap();
    let time = said.split_once("deliver again from ").unwrap().1.split_once(',').unwrap().0;

    let again = place.run(RESTORE, Some(&target)).await;
    refused(again.clone(), "has been restored into it in full");
    refused(again, &format!("deliver again from {time},"));
    refused(later.run(RESTORE, Some(&target)).await, "documents; restore into a new one");
}

#[tokio::test]
async fn a_restored_backup_of_a_closed_cluster_is_refused_with_no_time_for_the_seals() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [first, place] = folders.each_ref().map(|folder| Place::folder(folder.path()));
    let start = || Cluster::start_with(SMALL, |_| {});
    let (_source, closed, target) = tokio::join!(backed_up(&first), start(), start());
    assert!(first.command(RESTORE, Some(&closed)).output().await.unwrap().status.success());
    place.run("backup create", Some(&closed)).await.unwrap();
    assert!(place.command(RESTORE, Some(&target)).output().await.unwrap().status.success());

    let again = place.run(RESTORE, Some(&target)).await;
    for advice in ["from the time of that loss", "`tidemark open`", "accept-backup"] {
        refused(again.clone(), advice);
    }
    assert!(!again.unwrap_err().contains("sealed after"));
}

#[tokio::test]
async fn a_restore_needs_confirmed_seals_and_an_empty_cluster_of_the_same_shape() {
    let folder = tempfile::tempdir().unwrap();
    let place = Place::folder(folder.path());
    let source = backed_up(&place).await;
    refused(place.run("backup create", Some(&source)).await, "already holds a backup");
    refused(place.run("restore", Some(&source)).await, "cannot know of seals after");
    refused(place.run(RESTORE, Some(&source)).await, "already holds documents");
    drop(source);

    let other = Cluster::start_with(Settings { token_dims: 8, ..SMALL }, |_| {}).await;
    refused(place.run(RESTORE, Some(&other)).await, "4 token dimensions");
    refused(place.run("backup follow", Some(&other)).await, "not the cluster that the backup was made from");
}

/// Starts a restore, and abandons it as soon as some puts have been applied.
async fn restore_in_part(folder: &Path, target: &Cluster) {
    let env = Env::real_with(Arc::new(MemoryDisk::new(0)), 1);
    let seeds = target.local.layout.seeds().split(',').map(Into::into).collect();
    let cluster =
        tidemark_backup::Cluster::connect(env.clone(), Rpc::new(env), seeds, PATIENCE).await.unwrap();
    let backup = Backup::open(Archive::open(folder.to_str().unwrap(), PATIENCE).unwrap()).await.unwrap();
    let progress = ProgressBar::hidden();
    let restore = Restore::prepare(&cluster, &backup, &ProgressBar::hidden()).await.unwrap();
    let mut running = pin!(restore.run(&progress));
    poll_fn(|context| {
        assert!(running.as_mut().poll(context).is_pending());
        if progress.position() > backup.seals.count() { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
}

#[tokio::test]
async fn an_interrupted_restore_can_be_run_again_but_not_mixed_with_another() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [place, other] = folders.each_ref().map(|folder| Place::folder(folder.path()));
    let source = backed_up(&place).await;
    other.run("backup create", Some(&source)).await.unwrap();
    drop(source);

    let target = Cluster::start().await;
    // A seal that the backup lacks can go in first.
    target.write("keyword", deletes([1], 1)).await;
    restore_in_part(folders[0].path(), &target).await;
    target.try_search(json!({})).await.unwrap_err().assert(503, "unavailable", "until its restore ends");
    refused(other.run(RESTORE, Some(&target)).await, "holds part of backup");

    place.run(RESTORE, Some(&target)).await.unwrap();
    let fresh = json!({"session": settled(&target).await, "max_staleness_ms": 3_600_000, "limit": 100});
    assert_eq!(ids(&target.search(fresh).await), names(2..50));
    refused(place.run(RESTORE, Some(&target)).await, "already holds documents");
}
