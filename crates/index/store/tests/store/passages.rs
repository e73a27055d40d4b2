//! The passages and votes that are read from stored positions, against those counted in the texts themselves.

use std::sync::Arc;

use rand::{prelude::*, rngs::StdRng};
use tidemark_env::MemoryDisk;
use tidemark_requests::{Facts, Passages, ReadPassages};

use crate::history::{Filing, History, Op, key, open};

/// The shares are powers of two, so their sums have the same bits in any order.
const WORDS: [(&str, f32); 4] =
    [("waiver", 0.5), ("warning warnings", 0.25), ("counsel", 0.125), ("absent", 0.0625)];
const FILINGS: u32 = 300;
const CANDIDATES: usize = 50;

fn citation(random: &mut StdRng) -> String {
    let reporter = ["us", "wall", "fed appx"].choose(random).unwrap();
    format!("{} {reporter} {}", random.random_range(1..6), random.random_range(1..6))
}

fn text(random: &mut StdRng) -> String {
    let length = *[5, 100, 600].choose(random).unwrap();
    let item = |_| match random.random_range(0..120) {
        0 => "waiver".into(),
        1 => "warning".into(),
        2 => "warnings".into(),
        3..6 => "counsel".into(),
        6..16 => citation(random),
        _ => "costs".into(),
    };
    Vec::from_iter((0..length).map(item)).join(" ")
}

fn by_definition(text: &str, voter: Option<u16>, candidates: &[Facts]) -> Passages {
    let words = Vec::from_iter(text.split(' '));
    let cover_ending_at = |position: usize| {
        let end = (position / 16 + 1) * 16;
        let passage = &words[end.saturating_sub(64)..end.min(words.len())];
        let present = WORDS.iter().filter(|(forms, _)| forms.split(' ').any(|form| passage.contains(&form)));
        present.map(|(_, share)| share).sum::<f32>()
    };
    let vote = |(place, other): (u16, &Facts)| {
        let own = &candidates[usize::from(voter?)];
        let is_later = own.year.is_some() && other.year > own.year;
        let is_own = other.citations.lines().any(|line| own.citations.lines().any(|it| it == line));
        let mut covers = Vec::new();
        for phrase in other.citations.lines().map(|line| Vec::from_iter(line.split(' '))) {
            let starts = (0..words.len()).filter(|&start| words[start..].starts_with(&phrase));
            covers.extend(starts.map(|start| cover_ending_at(start + phrase.len() - 2)));
        }
        let best = covers.into_iter().reduce(f32::max)?;
        (best > 0.25 && !is_later && !is_own).then_some((place, best))
    };
    Passages {
        best_cover: (0..words.len()).step_by(16).map(cover_ending_at).fold(0.0, f32::max),
        cites: (0..).zip(candidates).filter_map(vote).collect(),
    }
}

#[test]
fn covers_and_votes_equal_those_of_the_texts() {
    let random = &mut StdRng::seed_from_u64(1);
    let store = open(&MemoryDisk::new(0));
    let mut history = History::new();
    let texts = Vec::from_iter((0..FILINGS).map(|_| text(random)));
    let put = |document: u32| {
        Op::Put(document, 1, Filing { text: texts[document as usize].clone(), ..Filing::from_seed(0) })
    };
    for documents in [0..250, 250..295, 295..FILINGS] {
        history.commit_to_all(documents.map(put));
    }
    history.feed(&store);

    let mut votes = 0;
    for _ in 0..10 {
        let facts = |_| Facts {
            year: random.random_bool(0.8).then(|| random.random_range(1960..1965)),
            citations: (0..random.random_range(0..3)).map(|_| citation(random) + "\n").collect(),
        };
        let candidates = Arc::new(Vec::from_iter((0..CANDIDATES).map(facts)));
        // A few of them were never put.
        let documents = rand::seq::index::sample(random, FILINGS as usize + 10, CANDIDATES);
        let asked = Vec::from_iter(
            documents.iter().zip(0..).map(|(it, place)| (it, (place % 4 > 0).then_some(place))),
        );
        let request = ReadPassages {
            view: history.view(),
            keys: asked.iter().map(|&(document, voter)| (key(document as u32), voter)).collect(),
            words: Arc::new(WORDS.map(|(forms, share)| (forms.into(), share)).into()),
            candidates: candidates.clone(),
        };
        let expected = asked
            .iter()
            .map(|&(document, voter)| Some(by_definition(texts.get(document)?, voter, &candidates)));
        let read = store.read_passages(&request, &|| false).unwrap();
        assert_eq!(read, Vec::from_iter(expected));
        votes += read.iter().flatten().map(|passages| passages.cites.len()).sum::<usize>();
    }
    assert!(votes > 500, "{votes}");
}
