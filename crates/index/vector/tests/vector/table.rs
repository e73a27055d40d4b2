//! The table of cells gives the same lists as the segments, at any width and with crowds.

use fixedbitset::FixedBitSet;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_vector::{
    ANY_TAG, Assignment, Corpus, Directive, Generation, Sample, TagFilter, Vectors, train,
};

use crate::{
    Topics,
    partition::{Partition, Search},
};

/// One document in 50 passes every filter by its second tag.
pub fn tags(document: u32) -> [u8; 2] {
    [(document % 200) as u8, if document % 50 == 7 { ANY_TAG } else { (document / 7 % 254) as u8 }]
}

pub fn train_cells(partition: &mut Partition, dims: usize) {
    let mut sample = Sample::new(dims);
    partition.sample(3000, &mut sample);
    let generation = Generation(1);
    partition.apply(&train(generation, &sample, 32, 1, &|| false).unwrap());
    partition.apply(&Directive::Tolerate { generation, tolerance: 0.5 });
    partition.apply(&Directive::Move { generation, below: Assignment::SHARES });
}

#[test]
fn the_table_gives_the_lists_of_the_segments_at_any_width() {
    for (dims, scale, crowd) in
        [(5, 1.0, 0), (64, 1e-17, 0), (64, 1.0, 9000), (150, 1e17, 0), (384, 1.0, 9000), (1024, 1.0, 0)]
    {
        let random = &mut StdRng::seed_from_u64(dims as u64);
        let topics = Topics::new(random, dims, 40);
        let scaled = |vectors: Vec<f32>| Vec::from_iter(vectors.into_iter().map(|value| value * scale));
        let mut partition = Partition::new(dims);
        partition.add(&scaled(topics.vectors(random, 6000, 1.0)), true);
        train_cells(&mut partition, dims);
        let mut writer = partition.table(tags);
        // These fill tails, and have some cells rewritten. A zero vector has a sketch of no length.
        let crowd = Topics(topics.0[..1].to_vec()).vectors(random, crowd, 0.01);
        for vectors in
            [topics.vectors(random, 300, 1.0), vec![0.0; 3 * dims], crowd, topics.vectors(random, 100, 1.0)]
        {
            if !vectors.is_empty() {
                partition.add(&scaled(vectors), true);
                partition.feed_last_segment(&mut writer, tags);
            }
        }

        let near_crowd = Topics(topics.0[..1].to_vec()).vectors(random, 6, 0.3);
        for (number, query) in [topics.vectors(random, 30, 1.0), near_crowd].concat().chunks(dims).enumerate()
        {
            let query = Vectors::quantize(query, dims).unwrap();
            let values = [0, 1].map(|tag| {
                let first = random.random_range(0..100);
                ((number % 4) >> tag & 1 == 1)
                    .then(|| Vec::from_iter((first..254).filter(|value| value % 16 < 13)))
            });
            let passes = |&document: &usize| {
                let mut both = values.iter().zip(tags(document as u32));
                both.all(|(values, tag)| {
                    tag == ANY_TAG || values.as_ref().is_none_or(|values| values.contains(&tag))
                })
            };
            let eligible: FixedBitSet = (0..partition.documents() as usize).filter(passes).collect();
            let is_filtered = number % 4 > 0;
            let search = Search {
                partitions: 2,
                depth: [70, 400][number / 4 % 2],
                eligible: is_filtered.then_some(&eligible),
                listing_cost: is_filtered.then_some(1001),
                ..Search::new(&query)
            };
            let leading = values.iter().rposition(Option::is_some).unwrap_or(0);
            let filter = is_filtered.then(|| TagFilter::new(values.clone(), leading));
            let found = partition.search_in(search, Some((writer.table(), filter)));
            assert_eq!(found, partition.search(search), "{dims} dimensions, query {number}");
        }
    }
}

/// The bars of a search's first cells are guessed from the entries that pass, as if most of their rows were eligible.
#[test]
fn rows_below_a_guessed_bar_are_found_if_those_above_it_are_not_eligible() {
    for dims in [64, 384] {
        let random = &mut StdRng::seed_from_u64(dims as u64);
        let topics = Topics::new(random, dims, 40);
        let mut partition = Partition::new(dims);
        partition.add(&topics.vectors(random, 24_000, 1.0), true);
        train_cells(&mut partition, dims);
        let writer = partition.table(tags);
        let eligible: FixedBitSet = (0..partition.documents() as usize).step_by(50).collect();
        for query in topics.vectors(random, 5, 1.0).chunks(dims) {
            let query = Vectors::quantize(query, dims).unwrap();
            let search =
                Search { eligible: Some(&eligible), listing_cost: Some(1001), ..Search::new(&query) };
            let every_tag = TagFilter::new([None, None], 0);
            assert_eq!(
                partition.search_in(search, Some((writer.table(), Some(every_tag)))),
                partition.search(search)
            );
        }
    }
}
