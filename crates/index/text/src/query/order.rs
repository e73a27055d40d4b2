//! Puts an ordered connector between whole groups.
//!
//! A group of connectors is found at each of its words, so the `c` of `(a +5 b) +5 c` could follow the `a` alone. The
//! group is therefore spelled out as the chains in which its words stand in order: `a +5 b +5 c`.

use super::{Connector, Pattern, Problem, error::MAX_SPELLED_CONNECTORS};

#[derive(Clone)]
struct Chain {
    sides: Vec<Pattern>,
    connectors: Vec<Connector>,
}

impl Chain {
    fn of(side: &Pattern) -> Self {
        Self { sides: vec![side.clone()], connectors: Vec::new() }
    }

    fn count_connectors(&self) -> usize {
        self.connectors.len() + self.sides.iter().map(count_connectors).sum::<usize>()
    }

    fn then(&self, connector: Connector, next: &Self) -> Self {
        Self {
            sides: [&self.sides[..], &next.sides].concat(),
            connectors: [&self.connectors[..], &[connector], &next.connectors].concat(),
        }
    }
}

fn count_connectors(pattern: &Pattern) -> usize {
    match pattern {
        Pattern::Phrase(_) | Pattern::Spelled(_) => 0,
        Pattern::Either(parts) => parts.iter().map(count_connectors).sum(),
        Pattern::Chain(sides, connectors) => {
            connectors.len() + sides.iter().map(count_connectors).sum::<usize>()
        }
    }
}

fn has_connector(pattern: &Pattern) -> bool {
    count_connectors(pattern) > 0
}

/// The chains, with only ordered connectors and no groups of them, that together find what the pattern does.
fn in_order(pattern: &Pattern) -> Result<Vec<Chain>, Problem> {
    match pattern {
        Pattern::Either(parts) if has_connector(pattern) => {
            let (groups, words): (Vec<_>, Vec<_>) = parts.iter().cloned().partition(has_connector);
            let mut chains = groups.iter().map(in_order).collect::<Result<Vec<_>, _>>()?.concat();
            chains.extend((!words.is_empty()).then(|| Chain::of(&Pattern::Either(words))));
            Ok(chains)
        }
        Pattern::Chain(sides, connectors) if connectors.iter().all(|connector| connector.ordered) => {
            spelled_out(sides, connectors)
        }
        Pattern::Chain(sides, connectors) if sides.len() == 2 && !sides.iter().any(has_connector) => {
            let (one, other) = (Chain::of(&sides[0]), Chain::of(&sides[1]));
            let connector = Connector { ordered: true, ..connectors[0] };
            Ok(vec![one.then(connector, &other), other.then(connector, &one)])
        }
        Pattern::Chain(..) => Err(Problem::UnclearOrder),
        _ => Ok(vec![Chain::of(pattern)]),
    }
}

fn spelled_out(sides: &[Pattern], connectors: &[Connector]) -> Result<Vec<Chain>, Problem> {
    let forms = |place: usize| {
        let beside = &connectors[place.saturating_sub(1)..connectors.len().min(place + 1)];
        if !has_connector(&sides[place]) || beside.iter().all(|connector| !connector.ordered) {
            return Ok(vec![Chain::of(&sides[place])]);
        }
        if beside.iter().any(|connector| !connector.ordered) {
            return Err(Problem::UnclearOrder);
        }
        in_order(&sides[place])
    };
    let mut chains = forms(0)?;
    for (left, &connector) in connectors.iter().enumerate() {
        let (next, mut longer, mut count) = (forms(left + 1)?, Vec::new(), 0);
        for chain in chains.iter().flat_map(|chain| next.iter().map(|next| chain.then(connector, next))) {
            count += chain.count_connectors();
            if count > MAX_SPELLED_CONNECTORS {
                return Err(Problem::TooManyOrders);
            }
            longer.push(chain);
        }
        chains = longer;
    }
    Ok(chains)
}

/// The pattern of a chain as it was written.
pub(super) fn chain(sides: &[Pattern], connectors: &[Connector]) -> Result<Pattern, Problem> {
    let chains = spelled_out(sides, connectors)?.into_iter();
    let mut chains = Vec::from_iter(chains.map(|chain| Pattern::Chain(chain.sides, chain.connectors)));
    Ok(if chains.len() == 1 { chains.remove(0) } else { Pattern::Either(chains) })
}
