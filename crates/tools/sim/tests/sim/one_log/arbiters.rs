//! A voter that was stopped returns while another has crashed, and shards see to it that it does so only once.

use super::*;

async fn with_a_stopped_voter() -> (Arc<Cluster>, Client, Vec<Address>) {
    let (cluster, client) = loaded(shape(3, 0)).await;
    let logs = cluster.with_role(Role::Log);
    cluster.stop(&logs[0]).await;
    sleep(seconds(3)).await;
    (cluster, client, logs)
}

#[tokio::test(start_paused = true)]
async fn a_stopped_voter_returns_whichever_other_has_crashed_since() {
    for crashed in [1, 2] {
        let (cluster, client, logs) = with_a_stopped_voter().await;
        delete(&client, 0).await.unwrap();
        cluster.cut_power(&logs[crashed]);
        cluster.boot(&logs[0]);
        let session = within(seconds(15), async || delete(&client, 1).await).await.unwrap();
        assert_eq!(count_held(&client, 0..3, session).await, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn it_does_not_return_again_with_its_old_disk_and_the_other_keeper() {
    for restarts_shards in [false, true] {
        let (cluster, client, logs) = with_a_stopped_voter().await;
        let image = cluster.bed.disk(&logs[0]).snapshot();
        cluster.bed.network.isolate(&logs[2]);
        cluster.boot(&logs[0]);
        within(seconds(15), async || delete(&client, 0).await).await.unwrap();
        logs[..2].iter().for_each(|voter| cluster.kill(voter));
        for shard in cluster.with_role(Role::Shard).iter().filter(|_| restarts_shards) {
            cluster.kill(shard);
            cluster.boot(shard);
        }
        sleep(seconds(30)).await;
        cluster.bed.network.heal();
        cluster.bed.network.isolate(&logs[1]);
        return_with(&cluster, &logs[0], &image);
        for _ in 0..20 {
            sleep(seconds(1)).await;
            assert!(!leads(&cluster, &logs[0]).await && !leads(&cluster, &logs[2]).await);
        }
        cluster.bed.network.heal();
        cluster.boot(&logs[1]);
        cluster.until_healthy(seconds(30)).await.unwrap();
        assert_eq!(count_held(&client, 0..2, Session::default()).await, 1);
    }
}
