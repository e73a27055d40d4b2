//! Which messages a node reads, by the level in their frames.
//!
//! Each frame has its sender's level, and raises the receiver's before its message is read. So whoever has anything of a new
//! level speaks that level, and can't pass it on to a program that would misread it.

use tidemark_core::Level;

use crate::{LinkError, Node, frame::Header};

impl Node {
    /// Fails if the frame's message must not be read.
    pub(crate) fn hear_level(&self, header: &Header) -> Result<(), LinkError> {
        let (own, theirs) = (self.env.spoken(), header.spoken);
        if theirs == own {
            return Ok(());
        }
        match theirs.is_known {
            true if header.cluster.is_same_as(self.cluster_tag()) => self.env.learn_level(theirs.level),
            true => self.env.guess_level(theirs.level),
            // A program that is two releases ahead must not draw the cluster up to its own level.
            false if own.is_known && theirs.level > own.level => return Err(ahead(theirs.level, own.level)),
            false => {}
        }
        let program = self.env.program();
        if program.speaks(theirs.level) {
            Ok(())
        } else {
            Err(LinkError::Level(program.remedy(theirs.level)))
        }
    }
}

fn ahead(peer: Level, cluster: Level) -> LinkError {
    LinkError::Level(format!("the peer speaks level {peer}, and the cluster is at level {cluster}"))
}
