//! Why a call got no reply.

use std::io;

use tidemark_wire::{PROTOCOL_VERSION, Refusal};

/// After `Unreachable` or `Timeout`, the peer may or may not have acted on the request.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum CallError {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Unreachable(#[from] LinkError),
    #[error("no answer came before the deadline")]
    Timeout,
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum LinkError {
    #[error("the connection failed: {0}")]
    Io(String),
    #[error("the peer closed the connection")]
    Closed,
    #[error("the peer has gone silent")]
    Silent,
    #[error("the peer sent a message that cannot be read")]
    Malformed,
    #[error("the peer is not a Tidemark node; check the address, and that it is not an HTTP port")]
    NotTidemark,
    #[error(
        "the peer speaks protocol {0} and this program speaks {PROTOCOL_VERSION}. Versions up to 0.5.0 can't run beside \
         later ones: stop every node, and start them all with the newer program"
    )]
    Version(u32),
    /// The two programs have no level in common that the cluster may use.
    #[error("{0}")]
    Level(String),
    #[error("the peer belongs to another cluster")]
    OtherCluster,
    #[error("the peer needs the cluster key, and none was given here")]
    KeyMissingHere,
    #[error("the peer was started without the cluster key")]
    KeyMissingThere,
    #[error("the peer holds a different cluster key ({0})")]
    OtherKey(String),
}

impl LinkError {
    /// Whether the cause is in how the nodes were set up, so that waiting won't mend it.
    pub fn needs_operator(&self) -> bool {
        !matches!(self, Self::Io(_) | Self::Closed | Self::Silent | Self::Malformed)
    }
}

impl From<io::Error> for LinkError {
    fn from(error: io::Error) -> Self {
        match error.get_ref().and_then(|cause| cause.downcast_ref()) {
            Some(cause @ (rustls::Error::InvalidCertificate(_) | rustls::Error::AlertReceived(_))) => {
                Self::OtherKey(cause.to_string())
            }
            _ if error.kind() == io::ErrorKind::UnexpectedEof => Self::Closed,
            _ => Self::Io(error.to_string()),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ListenError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(
        "other machines can reach {address}, so the node needs a cluster key; give it one, or listen on 127.0.0.1"
    )]
    NeedsKey { address: String },
}
