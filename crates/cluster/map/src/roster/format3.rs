//! Reads commands and snapshots of formats 2 and 3, which differ from the next in their settings, and in having no splits.

use serde::{Serialize, de::DeserializeOwned};
use tidemark_wire::{
    map::{EightBitSettings, Settings},
    splits::Splits,
};

use super::{Command, MapState};

pub fn command(bytes: &[u8]) -> postcard::Result<Command> {
    const INIT: u32 = 0;
    const CHANGE: u32 = 1;
    match postcard::take_from_bytes(bytes)? {
        // The kind of command, the cluster and the attempt come first.
        (INIT, _) => with_settings_after::<(u32, u128, u64), _>(bytes, ()),
        (CHANGE, _) => postcard::from_bytes(&postcard::to_extend(&None::<Splits>, bytes.to_vec())?),
        _ => postcard::from_bytes(bytes),
    }
}

pub fn state(bytes: &[u8]) -> postcard::Result<MapState> {
    // A state begins with whether there is a map. If there is, the settings come next.
    match postcard::take_from_bytes(bytes)? {
        (true, _) => with_settings_after::<bool, _>(bytes, Splits::default()),
        (false, _) => Ok(MapState(None)),
    }
}

/// Reads a `T` in which old settings follow a `Before`, and which lacks `added` after them.
fn with_settings_after<Before: DeserializeOwned, T: DeserializeOwned>(
    bytes: &[u8],
    added: impl Serialize,
) -> postcard::Result<T> {
    let (_, from_settings) = postcard::take_from_bytes::<Before>(bytes)?;
    let (settings, after) = postcard::take_from_bytes::<EightBitSettings>(from_settings)?;
    let before = bytes[..bytes.len() - from_settings.len()].to_vec();
    let mut upgraded = postcard::to_extend(&(Settings::from(settings), added), before)?;
    upgraded.extend(after);
    postcard::from_bytes(&upgraded)
}

#[cfg(test)]
mod tests {
    use tidemark_consensus::StateMachine;
    use tidemark_core::TokenBits;

    use super::*;

    #[test]
    fn a_cluster_of_format_3_has_eight_bits() {
        // Cluster 77, attempt 5: two partitions, three replicas, 64 and 32 dimensions, no models, and the voter "a:1".
        let settings = [2, 3, 64, 32, 100, 10, 0];
        let init = [&[0, 77, 5][..], &settings, &[1, 3], b"a:1"].concat();
        let mut replayed = MapState::default();
        assert!(replayed.apply(MapState::read_older_command(3, &init).unwrap()));

        let mut snapshot = postcard::to_extend(&replayed, Vec::new()).unwrap();
        let added = Vec::from_iter(snapshot.drain(1 + settings.len()..4 + settings.len()));
        assert_eq!(added, [8, 1, 0], "eight bits, and no splits");
        let loaded = MapState::read_older_snapshot(3, &snapshot).unwrap().0.unwrap();
        assert_eq!(loaded.roster, replayed.0.unwrap().roster);
        assert_eq!((loaded.cluster, loaded.roster.settings.token_bits), (77, TokenBits::Eight));
        assert!(loaded.roster.nodes.contains_key("a:1"));
        assert!(MapState::read_older_snapshot(3, &[0]).unwrap().0.is_none());
    }
}
