//! An index of filters that grows with them, so that a new rule costs what its own values do.
//!
//! It is kept in layers, each over twice as heavy as the next. New filters make a layer, which takes in the lighter ones. So a value is
//! indexed a few times in all, and a row is looked up in a few layers. Successive copies of a list of orders share their layers.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, PoisonError},
};

use crate::OrderId;

/// An index of one layer's filters, which it names by their places.
pub trait LayerIndex {
    type Filter: PartialEq + std::fmt::Debug;

    /// About how many values the filter has.
    fn weight(filter: &Self::Filter) -> usize;

    fn build(filters: &[(OrderId, Arc<Self::Filter>)]) -> Self;
}

#[derive(Debug)]
pub struct Layer<I: LayerIndex> {
    /// Some may be of orders that are gone.
    pub filters: Vec<(OrderId, Arc<I::Filter>)>,
    weights: Vec<usize>,
    pub index: I,
}

/// The layers that were last made for any copy of one list.
#[derive(Debug)]
pub struct Lineage<I: LayerIndex>(Arc<Mutex<Vec<Arc<Layer<I>>>>>);

impl<I: LayerIndex> Default for Lineage<I> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<I: LayerIndex> Clone for Lineage<I> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<I: LayerIndex> Lineage<I> {
    /// Layers that have every one of these filters, and perhaps others. Other copies wait meanwhile, and then find them made.
    pub fn covering<'a>(&self, all: impl Iterator<Item = (OrderId, &'a Arc<I::Filter>)>) -> Vec<Arc<Layer<I>>>
    where
        I::Filter: 'a,
    {
        let mut layers = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let mut new = BTreeMap::from_iter(all);
        // Each layer that stays, with the places of the filters that it serves, and their weight.
        let mut kept = Vec::new();
        for layer in layers.iter() {
            let serves = |&place: &usize| {
                let (id, own) = &layer.filters[place];
                new.get(id).is_some_and(|&wanted| Arc::ptr_eq(wanted, own) || wanted == own)
            };
            let places = Vec::from_iter((0..layer.filters.len()).filter(serves));
            let weight: usize = places.iter().map(|&place| layer.weights[place]).sum();
            if 2 * weight > layer.weights.iter().sum() {
                places.iter().for_each(|&place| _ = new.remove(&layer.filters[place].0));
                kept.push((layer.clone(), places, weight));
            }
        }
        let mut filters = Vec::from_iter(new.into_iter().map(|(id, filter)| (id, filter.clone())));
        let weigh = |(_, filter): &(OrderId, Arc<I::Filter>)| 1 + I::weight(filter);
        let mut weight: usize = filters.iter().map(weigh).sum();
        while let Some((layer, places, own)) = kept.pop_if(|(_, _, own)| *own <= 2 * weight) {
            filters.extend(places.into_iter().map(|place| layer.filters[place].clone()));
            weight += own;
        }
        *layers = Vec::from_iter(kept.into_iter().map(|(layer, ..)| layer));
        if !filters.is_empty() {
            let (weights, index) = (filters.iter().map(weigh).collect(), I::build(&filters));
            layers.push(Arc::new(Layer { filters, weights, index }));
        }
        layers.clone()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;
    use crate::RuleId;

    thread_local!(static INDEXED: Cell<usize> = const { Cell::new(0) });

    /// A filter is just its weight.
    #[derive(Debug)]
    struct Counting;

    impl LayerIndex for Counting {
        type Filter = usize;

        fn weight(filter: &usize) -> usize {
            *filter
        }

        fn build(filters: &[(OrderId, Arc<usize>)]) -> Self {
            INDEXED.set(INDEXED.get() + filters.iter().map(|it| *it.1).sum::<usize>());
            Self
        }
    }

    #[test]
    fn small_rules_that_come_and_go_never_have_the_long_ones_indexed_again() {
        let (lineage, id) = (Lineage::<Counting>::default(), |rule| OrderId { rule: RuleId(rule), nonce: 0 });
        let mut all = BTreeMap::from_iter((0..15).map(|rule| (id(rule), Arc::new(10_000))));
        for rule in 100..600 {
            all.insert(id(rule), Arc::new(1));
            all.remove(&id(rule - rule % 3 * 7));
            // An order's filter may be replaced.
            all.insert(id(50), Arc::new(1 + rule as usize / 100));
            let layers = lineage.covering(all.iter().map(|(&id, filter)| (id, filter)));
            let indexed = BTreeMap::from_iter(layers.iter().flat_map(|it| it.filters.iter().cloned()));
            assert!(all.iter().all(|(id, filter)| indexed.get(id) == Some(filter)) && layers.len() < 12);
        }
        assert!(INDEXED.get() < 160_000, "{}", INDEXED.get());
    }
}
