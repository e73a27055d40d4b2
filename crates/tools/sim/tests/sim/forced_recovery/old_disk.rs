//! The voter that a recovery was forced on returns with an old disk, beside the voters that it replaced. A second
//! recovery is then forced on all three. Both tests are open bugs.

use tidemark_env::disk::DiskImage;

use super::*;

struct Story {
    cluster: Arc<Cluster>,
    client: Client,
    logs: Vec<Address>,
    /// The forced voter's disk, from before the first recovery and from just after it.
    before: DiskImage,
    after: DiskImage,
}

impl Story {
    async fn begin() -> Self {
        let (cluster, client) = loaded(Shape { partitions: 1, gateways: 1, ..Shape::default() }).await;
        let logs = cluster.with_role(Role::Log);
        let before = cluster.bed.disk(&logs[0]).snapshot();
        put_singly(&client, 100..102).await;
        logs[1..].iter().for_each(|log| cluster.kill(log));
        sleep(seconds(6)).await;
        cluster.force_recovery_alone(&logs[..1]).await.unwrap();
        cluster.adopt(&logs[..1]).await.unwrap();
        within(seconds(60), async || open(&client).await).await.unwrap();
        let after = cluster.bed.disk(&logs[0]).snapshot();
        put_singly(&client, 102..104).await;
        sleep(seconds(2)).await;
        Self { cluster, client, logs, before, after }
    }

    fn return_with(&self, disk: &DiskImage) {
        self.cluster.kill(&self.logs[0]);
        self.cluster.bed.disk(&self.logs[0]).restore(disk);
        self.logs.iter().for_each(|log| self.cluster.boot(log));
    }

    async fn serves(&self) -> bool {
        within(seconds(60), async || open(&self.client).await).await.is_ok()
            && self.cluster.until_healthy(seconds(60)).await.is_ok()
    }
}

/// The returned voters make empty commits, which the second recovery keeps and the shards have passed over.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the shards waited for a third recovery")]
async fn one_more_recovery_is_enough() {
    for pause in [1, 3, 10] {
        let story = Story::begin().await;
        story.return_with(&story.before);
        sleep(seconds(pause)).await;
        story.cluster.force_recovery(&story.logs).await.unwrap();
        let was_enough = story.serves().await;
        if !was_enough {
            story.cluster.force_recovery(&story.logs).await.unwrap();
            assert!(story.serves().await, "the shards' advice did not help");
        }
        assert!(was_enough, "the shards waited for a third recovery");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the recovery hung")]
async fn a_recovery_on_voters_of_two_eras_ends_or_is_refused() {
    for pause in [1, 10, 25] {
        let story = Story::begin().await;
        story.return_with(&story.after);
        story.cluster.all().iter().for_each(|node| story.cluster.kill(node));
        story.cluster.all().iter().for_each(|node| story.cluster.boot(node));
        sleep(seconds(pause)).await;
        let refusal = story.cluster.force_recovery(&story.logs).await.err().map(|it| it.to_string());
        let has_hung = refusal.as_ref().is_some_and(|it| it.contains("did not finish in time"));
        assert!(!has_hung, "the recovery hung after a pause of {pause} s: {refusal:?}");
    }
}
