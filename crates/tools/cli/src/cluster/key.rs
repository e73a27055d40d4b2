//! `tidemark key`.

use std::{
    fs,
    io::{self, Write},
    num::NonZeroU16,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::{Context, Result};
use tidemark_core::Timestamp;
use tidemark_gateway::keys;
use tidemark_rpc::ClusterKey;

use crate::client::output::print;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a new cluster key, which every node needs as --cluster-key
    Cluster { file: PathBuf },
    /// Add an API key to the file that gateways take as --api-keys, and print its secret
    Api {
        file: PathBuf,
        /// Names the key's holder in the audit log
        #[arg(long)]
        name: String,
        /// search, write:keyword, write:dense, write:token or admin; several are joined by commas
        #[arg(long = "role", value_name = "ROLE", required = true, value_delimiter = ',')]
        roles: Vec<keys::Role>,
        /// Its weight under overload: a key with a share of 3 then has three times the search time of one with 1
        #[arg(long, value_name = "N", default_value = "1")]
        share: NonZeroU16,
        /// It sees only the revisions whose fields pass this, such as '{"$not": {"matter": "M-7"}}'. Only for the role search
        #[arg(long, value_name = "JSON")]
        filter: Option<keys::KeyFilter>,
        /// When it stops working: 2027-06-30T17:00:00Z, or 90d from now
        #[arg(long, value_name = "TIME", value_parser = expiry)]
        expires: Option<Timestamp>,
    },
    /// Remove an API key from that file. Gateways refuse it within seconds
    Revoke {
        file: PathBuf,
        #[arg(long)]
        name: String,
    },
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Cluster { file } => {
            let pem = ClusterKey::generate_pem()?;
            write_secret(&file, &pem).with_context(|| format!("cannot make {}", file.display()))?;
            print(format_args!("Wrote {}. Copy it to every node, and keep it secret.", file.display()))
        }
        Command::Api { file, name, roles, share, filter, expires } => {
            let key =
                keys::Key::new(&name, &roles).with_share(share).with_filter(filter).with_expiry(expires);
            let printed = writeln!(io::stdout(), "{}", keys::add(&file, key)?);
            if printed.is_err() {
                keys::revoke(&file, &name)?;
            }
            printed.context("the key's secret could not be printed, so the key was not kept")
        }
        Command::Revoke { file, name } => Ok(keys::revoke(&file, &name)?),
    }
}

fn expiry(text: &str) -> Result<Timestamp> {
    let Ok(wait) = humantime::parse_duration(text) else { return Ok(text.parse()?) };
    let now = Timestamp(SystemTime::UNIX_EPOCH.elapsed()?.as_millis().try_into()?);
    Ok(now.plus_millis(wait.as_millis().try_into()?))
}

/// Once this returns, the file survives a power cut.
fn write_secret(path: &Path, secret: &str) -> io::Result<()> {
    let mut file = fs::File::options().write(true).create_new(true).mode(0o600).open(path)?;
    file.write_all(secret.as_bytes())?;
    file.sync_all()?;
    fs::File::open(fs::canonicalize(path)?.with_file_name("."))?.sync_all()
}
