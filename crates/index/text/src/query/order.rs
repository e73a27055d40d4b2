//! Puts an ordered connector between whole groups.
//!
//! A group of connectors is found at each of its words, so the `c` of `(a +5 b) +5 c` could follow the `a` alone. The
//! group is therefore spelled out as the chains in which its words stand in order: `a +5 b +5 c`.

use super::{Connector, Pattern, error::MAX_CONNECTORS};

/// Each unordered group doubles the chains, and each connector is a pass over the filing.
const MAX_SPELLED_CONNECTORS: usize = 2 * MAX_CONNECTORS;

#[derive(Clone)]
struct Chain {
    sides: Vec<Pattern>,
    connectors: Vec<Connector>,
}

impl Chain {
    fn of(side: &Pattern) -> Self {
        Self { sides: vec![side.clone()], connectors: Vec::new() }
    }

    fn then(&self, connector: Connector, next: &Self) -> Self {
        Self {
            sides: [&self.sides[..], &next.sides].concat(),
            connectors: [&self.connectors[..], &[connector], &next.connectors].concat(),
        }
    }
}

fn has_connector(pattern: &Pattern) -> bool {
    match pattern {
        Pattern::Phrase(_) | Pattern::Spelled(_) => false,
        Pattern::Either(parts) => parts.iter().any(has_connector),
        Pattern::Chain(..) => true,
    }
}

/// The chains, with only ordered connectors and no groups of them, that together find what the pattern does.
fn in_order(pattern: &Pattern) -> Option<Vec<Chain>> {
    match pattern {
        Pattern::Either(parts) if has_connector(pattern) => {
            let (groups, words): (Vec<_>, Vec<_>) = parts.iter().cloned().partition(has_connector);
            let mut chains = groups.iter().map(in_order).collect::<Option<Vec<_>>>()?.concat();
            chains.extend((!words.is_empty()).then(|| Chain::of(&Pattern::Either(words))));
            Some(chains)
        }
        Pattern::Chain(sides, connectors) if connectors.iter().all(|connector| connector.ordered) => {
            spelled_out(sides, connectors)
        }
        Pattern::Chain(sides, connectors) if sides.len() == 2 && !sides.iter().any(has_connector) => {
            let (one, other) = (Chain::of(&sides[0]), Chain::of(&sides[1]));
            let connector = Connector { ordered: true, ..connectors[0] };
            Some(vec![one.then(connector, &other), other.then(connector, &one)])
        }
        Pattern::Chain(..) => None,
        _ => Some(vec![Chain::of(pattern)]),
    }
}

fn spelled_out(sides: &[Pattern], connectors: &[Connector]) -> Option<Vec<Chain>> {
    let forms = |place: usize| {
        let beside = &connectors[place.saturating_sub(1)..connectors.len().min(place + 1)];
        if !has_connector(&sides[place]) || beside.iter().all(|connector| !connector.ordered) {
            return Some(vec![Chain::of(&sides[place])]);
        }
        in_order(&sides[place]).filter(|_| beside.iter().all(|connector| connector.ordered))
    };
    let mut chains = forms(0)?;
    for (left, &connector) in connectors.iter().enumerate() {
        let (next, mut longer, mut count) = (forms(left + 1)?, Vec::new(), 0);
        for chain in chains.iter().flat_map(|chain| next.iter().map(|next| chain.then(connector, next))) {
            count += chain.connectors.len();
            if count > MAX_SPELLED_CONNECTORS {
                return None;
            }
            longer.push(chain);
        }
        chains = longer;
    }
    Some(chains)
}

/// The pattern of a chain as it was written; `None` if a group in it can't be put in order.
pub(super) fn chain(sides: &[Pattern], connectors: &[Connector]) -> Option<Pattern> {
    let chains = spelled_out(sides, connectors)?.into_iter();
    let mut chains = Vec::from_iter(chains.map(|chain| Pattern::Chain(chain.sides, chain.connectors)));
    Some(if chains.len() == 1 { chains.remove(0) } else { Pattern::Either(chains) })
}
