//! What `tidemark status` says of the cluster's level.

use tidemark_client::api::Status;

pub fn describe(Status { level, nodes, .. }: &Status) -> String {
    let upgraded = nodes.iter().filter(|node| node.newest_level > Some(*level)).count();
    match (upgraded, nodes.len()) {
        (0, _) => format!("The cluster is at level {level}."),
        (upgraded, all) if upgraded < all => format!(
            "The cluster is at level {level}, and {upgraded} of its {all} nodes run a newer program. Any of them can go back."
        ),
        _ => format!(
            "The cluster is at level {level}, and every node runs a newer program. Any can go back until you run \
             `tidemark admin upgrade finish`."
        ),
    }
}
