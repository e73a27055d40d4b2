//! `tidemark backup` and `tidemark restore`.

use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use indicatif::ProgressBar;
use tidemark_backup::{Archive, Backup, Cluster, Follower, Restore};

use super::link::CallerArgs;
use crate::client::{
    import::progress_bar,
    output::{count, or_dash, print, table},
};

/// Seals that end longer ago than this may be those of a follower that died unnoticed.
const OLDEST_UNQUESTIONED_SEALS: Duration = Duration::from_secs(3600);
/// As the other commands' `--timeout` is by default.
const VERIFY_PATIENCE: Duration = Duration::from_secs(300);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Copy the newest commits, while the cluster goes on serving
    Create {
        #[command(flatten)]
        place: Place,
        /// Then go on as `backup follow` does
        #[arg(long)]
        follow: bool,
        #[command(flatten)]
        caller: CallerArgs,
    },
    /// Add deletes to a backup as they happen, until interrupted. It resumes without a gap
    Follow {
        #[command(flatten)]
        place: Place,
        /// Add those made so far, and end
        #[arg(long)]
        once: bool,
        #[command(flatten)]
        caller: CallerArgs,
    },
    /// Check every file of a backup, and say what it holds and how far its seals reach
    Verify(Place),
    /// List the backups that are followed, and how far each trails
    Followers {
        /// First take this backup off the list, when it is no longer wanted
        #[arg(long, value_name = "ID")]
        remove: Option<String>,
        #[command(flatten)]
        caller: CallerArgs,
    },
}

#[derive(clap::Args)]
pub struct Place {
    /// A folder, or s3://BUCKET/PREFIX with AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_REGION or AWS_ENDPOINT
    location: String,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    #[command(flatten)]
    place: Place,
    /// Confirms that filings sealed after the backup's seals end will be shown again
    #[arg(long)]
    accept_missing_seals: bool,
    #[command(flatten)]
    caller: CallerArgs,
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Create { place, follow, caller } => {
            let archive = Archive::create(&place.location, caller.timeout)?;
            let cluster = connect(&caller).await?;
            let backup = tidemark_backup::create(&cluster, archive, &progress()).await?;
            print(contents(&backup))?;
            if follow {
                return keep_following(&cluster, backup).await;
            }
            print(format_args!("{} `tidemark backup follow` adds later ones.", reach(&backup)))
        }
        Command::Follow { place, once, caller } => {
            let backup = place.open(caller.timeout).await?;
            let cluster = connect(&caller).await?;
            match once {
                true => print(reach(Follower::start(&cluster, backup).await?.backup())),
                false => keep_following(&cluster, backup).await,
            }
        }
        Command::Verify(place) => {
            let backup = place.open(VERIFY_PATIENCE).await?;
            backup.verify(&progress()).await?;
            print(format_args!("{}\n{}\nEvery file is sound.", contents(&backup), reach(&backup)))
        }
        Command::Followers { remove, caller } => {
            let cluster = connect(&caller).await?;
            if let Some(id) = remove {
                tidemark_backup::remove_follower(&cluster, &id).await?;
            }
            let followers = tidemark_backup::followers(&cluster).await?.into_iter();
            let rows =
                followers.map(|(id, lag)| [id, or_dash(lag.keyword), or_dash(lag.dense), or_dash(lag.token)]);
            print(table(["backup", "keyword commits behind", "dense", "token"], rows))
        }
    }
}

pub async fn restore(args: RestoreArgs) -> Result<()> {
    let backup = args.place.open(args.caller.timeout).await?;
    print(format_args!("{}\n{}", contents(&backup), reach(&backup)))?;
    let doubt = match backup.seals.followed {
        false => Some("nothing followed this backup"),
        true => (age(&backup) > OLDEST_UNQUESTIONED_SEALS).then_some("its follower stopped over an hour ago"),
    };
    ensure!(
        doubt.is_none() || args.accept_missing_seals,
        "{}, so a filing that was sealed after {} would be shown again. If the old cluster still runs, use \
         `tidemark backup follow --once`. Otherwise seal those filings in the new cluster, and add \
         --accept-missing-seals",
        doubt.unwrap_or_default(),
        backup.seals.reach()
    );
    let (cluster, progress) = (connect(&args.caller).await?, progress());
    Restore::prepare(&cluster, &backup, &progress).await?.run(&progress).await?;
    drop(progress);
    print(format_args!(
        "Restored. Any filing that was sealed after {} must be sealed again.",
        backup.seals.reach()
    ))
}

impl Place {
    async fn open(&self, patience: Duration) -> Result<Backup> {
        Ok(Backup::open(Archive::open(&self.location, patience)?).await?)
    }
}

async fn keep_following(cluster: &Cluster, backup: Backup) -> Result<()> {
    let mut follower = Follower::start(cluster, backup).await?;
    let interrupted = super::interrupted()?;
    print(format_args!("{} Following; Ctrl-C stops it.", reach(follower.backup())))?;
    tokio::select! {
        Err(error) = follower.run() => Err(error.into()),
        () = interrupted => print("Stopped. Seals from now on are not in the backup until it is followed again."),
    }
}

async fn connect(caller: &CallerArgs) -> Result<Cluster> {
    let (env, rpc, _) = caller.connect()?;
    Ok(Cluster::connect(env, rpc, caller.link.join.clone(), caller.timeout).await?)
}

fn progress() -> ProgressBar {
    progress_bar("{msg} {wide_bar} {human_pos}/{human_len} rows, {eta} left", 0)
}

fn contents(Backup { manifest, seals, .. }: &Backup) -> String {
    let documents = manifest.documents();
    format!(
        "Backup {} is of commits {}, at {}. It has {} keyword, {} dense and {} token documents, and {}.",
        manifest.id,
        manifest.at.map(|stamp| stamp.commit),
        manifest.at.keyword.time,
        documents.keyword,
        documents.dense,
        documents.token,
        count(seals.count(), "delete")
    )
}

fn reach(backup: &Backup) -> String {
    format!(
        "Its seals reach commits {}, at {} ({} ago).",
        backup.seals.through.map(|stamp| stamp.commit),
        backup.seals.reach(),
        humantime::format_duration(Duration::from_secs(age(backup).as_secs()))
    )
}

fn age(backup: &Backup) -> Duration {
    let reach = SystemTime::UNIX_EPOCH + Duration::from_millis(backup.seals.reach().0.max(0) as u64);
    reach.elapsed().unwrap_or_default()
}
