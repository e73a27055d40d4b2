//! Reads what the legal ranking needs of a search's best candidates: their facts, and their passages.
//!
//! A passage is four neighbouring blocks of 16 words. All is read from stored positions, and no text is unpacked.

use std::borrow::Cow;

use foldhash::HashMap;
use tidemark_keyword::{KeywordSegment, Probe};
use tidemark_requests::{Describe, Facts, Passages, ReadError, ReadPassages};
use tidemark_segment::Stopped;

use crate::{Scoped, segment::Location, view::check};

const BLOCK_WORDS: u32 = 16;
const PASSAGE_BLOCKS: usize = 4;
/// A citation in a passage with less of the query is about something else.
const LEAST_VOTING_COVER: f32 = 0.25;
/// Their cache misses overlap. The blocks of the longest filing take about half a megabyte.
const FILINGS_AT_ONCE: usize = 32;
/// Bounds the memory of the leads that are followed together.
const POSITIONS_AT_ONCE: usize = 1 << 18;

impl Scoped<'_> {
    pub fn describe(
        &self,
        request: &Describe,
        stop: &dyn Fn() -> bool,
    ) -> Result<Vec<Option<Facts>>, ReadError> {
        let roles = &request.roles;
        self.with_view(request.view, |reader| {
            let text = |location: Location| &reader.keyword.snapshot.segments[location.segment].format.text;
            let found = reader.eligible_rows(request.keys.iter().copied());
            found.iter().flatten().for_each(|&it| text(it).prefetch_ends(it.row, false));
            found.iter().flatten().for_each(|&it| text(it).prefetch_row(it.row, false));
            let facts = |found: Option<Location>| {
                check(stop)?;
                Ok(found.map(|it| Facts::of(&text(it).fields(it.row), roles)))
            };
            found.into_iter().map(facts).collect()
        })
    }

    pub fn read_passages(
        &self,
        request: &ReadPassages,
        stop: &dyn Fn() -> bool,
    ) -> Result<Vec<Option<Passages>>, ReadError> {
        let is_known =
            |(_, place): &(_, Option<u16>)| place.is_none_or(|it| usize::from(it) < request.candidates.len());
        if request.words.len() > ReadPassages::MOST_WORDS || !request.keys.iter().all(is_known) {
            return Err(ReadError::Invalid("the words or the candidates are out of range".into()));
        }
        self.with_view(request.view, |reader| {
            let found = reader.eligible_rows(request.keys.iter().map(|&(key, _)| key));
            let mut rows =
                Vec::from_iter(found.iter().zip(0..).filter_map(|(&found, place)| Some((found?, place))));
            // Lists are quickest to read if their rows ascend.
            rows.sort_unstable();
            let text = |location: Location| &reader.keyword.snapshot.segments[location.segment].format.text;
            let shares = Shares::new(&request.words);
            let citations = Citations::new(&request.candidates);
            let mut all = vec![None; found.len()];
            for rows in rows.chunks(FILINGS_AT_ONCE) {
                let mut filings = Vec::from_iter(rows.iter().map(|&(it, _)| Filing::new(text(it), it.row)));
                mark_words(&mut filings, &request.words, stop)?;
                let mut voters = Vec::new();
                for (filing, &(_, place)) in filings.iter().zip(rows) {
                    let best_cover = filing.best_cover(&shares);
                    all[place] = Some(Passages { best_cover, cites: Vec::new() });
                    let candidate = request.keys[place].1.filter(|_| best_cover > LEAST_VOTING_COVER);
                    voters.extend(candidate.map(|candidate| Voter { filing, place, candidate }));
                }
                for (place, cited, cover) in citations.votes(&voters, &shares, stop)? {
                    let cites = &mut all[place].as_mut().expect("a voter has been read").cites;
                    match cites.last_mut() {
                        Some(last) if last.0 == cited => last.1 = last.1.max(cover),
                        _ => cites.push((cited, cover)),
                    }
                }
            }
            Ok(all)
        })
    }
}

/// The cover of each set of the first half of the query's words, and of the second half.
struct Shares([[f32; 1 << Self::HALF]; 2]);

impl Shares {
    const HALF: usize = ReadPassages::MOST_WORDS / 2;

    fn new(words: &[(String, f32)]) -> Self {
        let mut halves = [[0.0; 1 << Self::HALF]; 2];
        for (half, words) in halves.iter_mut().zip(words.chunks(Self::HALF)) {
            for set in 1..half.len() {
                let share = words.get(set.trailing_zeros() as usize).map_or(0.0, |&(_, share)| share);
                half[set] = half[set & (set - 1)] + share;
            }
        }
        Self(halves)
    }

    fn cover(&self, passage: &[u16]) -> f32 {
        let set = usize::from(passage.iter().fold(0, |set, block| set | block));
        self.0[0][set % (1 << Self::HALF)] + self.0[1][(set >> Self::HALF) % (1 << Self::HALF)]
    }
}

struct Filing<'a> {
    segment: &'a KeywordSegment,
    row: u32,
    /// For each block, a bit for each of the words that it has. Empty blocks come first, so that every block ends a passage.
    blocks: Vec<u16>,
}

impl<'a> Filing<'a> {
    fn new(segment: &'a KeywordSegment, row: u32) -> Self {
        Self { segment, row, blocks: vec![0; (segment.length(row) / BLOCK_WORDS) as usize + PASSAGE_BLOCKS] }
    }

    fn best_cover(&self, shares: &Shares) -> f32 {
        // No cover is negative, so their bits are in their order.
        let covers = self.blocks.windows(PASSAGE_BLOCKS).map(|passage| shares.cover(passage).to_bits());
        f32::from_bits(covers.max().unwrap_or(0))
    }

    fn cover_ending_at(&self, position: u32, shares: &Shares) -> f32 {
        shares.cover(&self.blocks[(position / BLOCK_WORDS) as usize..][..PASSAGE_BLOCKS])
    }
}

/// Sets each word's bit in the blocks that have one of its forms.
fn mark_words(
    filings: &mut [Filing<'_>],
    words: &[(String, f32)],
    stop: &dyn Fn() -> bool,
) -> Result<(), Stopped> {
    let mut sought = Vec::with_capacity(words.len() * filings.len());
    for (bit, (forms, _)) in words.iter().enumerate() {
        for form in forms.split(' ') {
            sought.extend(
                filings.iter().enumerate().map(|(place, it)| (form, it.segment, it.row, (place, bit))),
            );
        }
    }
    Probe::all_at_once(&sought, &mut || check(stop), |&(place, bit), positions| {
        let blocks = &mut filings[place].blocks[PASSAGE_BLOCKS - 1..];
        positions.iter().for_each(|position| blocks[(position / BLOCK_WORDS) as usize] |= 1 << bit);
    })
}

struct Voter<'a> {
    filing: &'a Filing<'a>,
    /// Among the request's keys, and among its candidates.
    place: usize,
    candidate: u16,
}

/// The candidates' own citations, as phrases. A phrase's *anchor* is the last word of its reporter's name.
struct Citations<'a> {
    candidates: &'a [Facts],
    /// Each once.
    anchors: Vec<&'a str>,
    phrases: Vec<Phrase<'a>>,
}

struct Phrase<'a> {
    candidate: u16,
    words: Vec<&'a str>,
    /// Its anchor's place in `anchors`.
    anchor: usize,
}

/// Where a voter may still have a phrase, by the positions of its anchor.
struct Lead<'a> {
    voter: &'a Voter<'a>,
    phrase: &'a Phrase<'a>,
    positions: Cow<'a, [u32]>,
}

impl<'a> Citations<'a> {
    fn new(candidates: &'a [Facts]) -> Self {
        let mut anchors = Vec::new();
        let mut phrases = Vec::new();
        let mut places = HashMap::default();
        for (candidate, facts) in (0..).zip(candidates) {
            for line in facts.citations.lines() {
                let words = Vec::from_iter(line.split(' '));
                let [.., anchor, _] = words[..] else { continue };
                let anchor = *places.entry(anchor).or_insert_with(|| {
                    anchors.push(anchor);
                    anchors.len() - 1
                });
                phrases.push(Phrase { candidate, words, anchor });
            }
        }
        Self { candidates, anchors, phrases }
    }

    /// Each phrase that a voter has in a passage that may vote, as the voter's `place`, the phrase's candidate and the
    /// best such cover. The candidates ascend.
    fn votes(
        &self,
        voters: &[Voter<'_>],
        shares: &Shares,
        stop: &dyn Fn() -> bool,
    ) -> Result<Vec<(usize, u16, f32)>, Stopped> {
        let facts = |candidate: u16| &self.candidates[usize::from(candidate)];
        let anchored = self.anchored(voters, shares, stop)?;
        let leads = self.phrases.iter().flat_map(|phrase| {
            anchored[phrase.anchor].iter().map(move |(voter, positions)| Lead {
                voter,
                phrase,
                positions: positions.into(),
            })
        });
        let is_earlier = |lead: &Lead<'_>| {
            let years = facts(lead.phrase.candidate).year.zip(facts(lead.voter.candidate).year);
            years.is_none_or(|(cited, own)| cited <= own)
        };
        let vote = |Lead { voter, phrase, positions }: Lead<'_>| {
            // An opinion begins with its own citation, which another record of the same decision shares.
            let is_own = |line| facts(voter.candidate).citations.lines().any(|own| own == line);
            let best =
                positions.iter().map(|&at| voter.filing.cover_ending_at(at, shares)).reduce(f32::max)?;
            (!facts(phrase.candidate).citations.lines().any(is_own)).then_some((
                voter.place,
                phrase.candidate,
                best,
            ))
        };
        let mut leads = leads.filter(is_earlier).peekable();
        let mut votes = Vec::new();
        while leads.peek().is_some() {
            let mut some = Vec::new();
            let mut positions = 0;
            while let Some(lead) = leads.next_if(|_| positions < POSITIONS_AT_ONCE) {
                positions += lead.positions.len();
                some.push(lead);
            }
            // The volume comes first, and ends most leads.
            for offset in 0..some.iter().map(|lead| lead.phrase.words.len()).max().unwrap_or(0) {
                follow(&mut some, offset, stop)?;
            }
            votes.extend(some.into_iter().filter_map(vote));
        }
        Ok(votes)
    }

    /// For each anchor, the voters that have it in passages that may vote, and its positions there.
    fn anchored<'v>(
        &self,
        voters: &'v [Voter<'v>],
        shares: &Shares,
        stop: &dyn Fn() -> bool,
    ) -> Result<Vec<Anchored<'v>>, Stopped> {
        let mut sought = Vec::new();
        for (anchor, &word) in self.anchors.iter().enumerate() {
            sought.extend(voters.iter().map(|it| (word, it.filing.segment, it.filing.row, (anchor, it))));
        }
        let mut anchored = vec![Vec::new(); self.anchors.len()];
        Probe::all_at_once(&sought, &mut || check(stop), |&(anchor, voter), positions| {
            let may_vote = |&at: &u32| voter.filing.cover_ending_at(at, shares) > LEAST_VOTING_COVER;
            let positions = Vec::from_iter(positions.iter().copied().filter(may_vote));
            anchored[anchor].extend((!positions.is_empty()).then_some((voter, positions)));
        })?;
        Ok(anchored)
    }
}

type Anchored<'v> = Vec<(&'v Voter<'v>, Vec<u32>)>;

/// Keeps of each lead the positions at which its phrase's word at `offset` is in its place.
fn follow(leads: &mut Vec<Lead<'_>>, offset: usize, stop: &dyn Fn() -> bool) -> Result<(), Stopped> {
    let anchor_of = |lead: &Lead<'_>| lead.phrase.words.len() - 2;
    let sought =
        leads.iter().enumerate().filter(|(_, lead)| offset != anchor_of(lead)).filter_map(|(place, lead)| {
            Some((*lead.phrase.words.get(offset)?, lead.voter.filing.segment, lead.voter.filing.row, place))
        });
    Probe::all_at_once(&Vec::from_iter(sought), &mut || check(stop), |&place, positions| {
        let lead = &mut leads[place];
        let wanted = |at: u32| (at + offset as u32).checked_sub(anchor_of(lead) as u32);
        let fits = |&at: &u32| wanted(at).is_some_and(|it| positions.binary_search(&it).is_ok());
        let left = if positions.is_empty() { &[][..] } else { &lead.positions };
        lead.positions = left.iter().copied().filter(fits).collect();
    })?;
    leads.retain(|lead| !lead.positions.is_empty());
    Ok(())
}
