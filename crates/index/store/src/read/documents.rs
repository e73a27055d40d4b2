//! Requests that name their documents.

use bytes::Bytes;
use tidemark_core::{Commit, Commits, DocKey, Index, PerIndex, PutStamp, PutVersion, Since, View};
use tidemark_fields::values_of;
use tidemark_keyword::{KeywordSegment, unpack_text};
use tidemark_requests::{
    Candidate, Content, DocumentReply, Fetch, Fetched, GatherHits, Gathered, GetDocument, GetStandings, Held,
    Read, ReadError, ReadReply, Standing,
};
use tidemark_segment::undecodable;
use tidemark_text::{Snippet, Snippets};

use crate::{
    Scoped, Store,
    formats::{IndexFormat, KeywordFormat},
    index::IndexStore,
    segment::{Location, Segment},
    store::with_index,
    table::{Document, Ordinal, Version},
    view::{Halt, Pinned, Reader, Screened, are_in_step, check, texts_of, yields_to_earlier},
};

/// A read ends with the document that takes its content past this. The caller asks again for the rest.
const READ_REPLY_BYTES: usize = 8 << 20;

/// Hits that are looked up side by side: about as many cache misses as a core can have open.
const FETCH_BATCH: usize = 16;
/// No more batches of hits go with a gather once their fields and texts have this many bytes. The gateway asks for the rest.
const ENOUGH_HIT_BYTES: usize = 32 << 10;
/// A longer text costs more to send than a round of fetching does, and its snippet would hold up a gateway's other searches.
const SHORT_TEXT_BYTES: usize = 4 << 10;

/// An eligible document's keyword row.
struct Found<'a> {
    segment: &'a Segment<KeywordFormat>,
    row: u32,
    versions: PerIndex<PutVersion>,
}

impl Found<'_> {
    /// The first of two steps that bring in what a hit shows: where its id, fields and text lie.
    fn prefetch_ends(&self, with_text: bool) {
        self.segment.catalog.prefetch_id_end(self.row);
        self.segment.format.text.prefetch_ends(self.row, with_text);
    }

    fn prefetch(&self, with_text: bool) {
        self.segment.catalog.prefetch_id(self.row);
        self.segment.format.text.prefetch_row(self.row, with_text);
    }

    fn text(&self) -> String {
        self.segment.format.text.text(self.row)
    }

    fn fetched(&self, snippet: Option<Snippet>) -> Fetched {
        let stamp = self.versions.keyword.stamp;
        Fetched {
            id: self.segment.catalog.id(self.row).into(),
            revisions: self.versions.map(|version| version.revision),
            stamp,
            first_stamp: PutStamp(stamp.0.saturating_sub(self.segment.catalog.written.stamp_rise(self.row))),
            fields: self.segment.format.text.fields(self.row),
            snippet,
            packed_text: None,
        }
    }

    fn packed_text(&self) -> Option<Bytes> {
        self.segment.format.text.packed_text(self.row, SHORT_TEXT_BYTES).map(Bytes::copy_from_slice)
    }
}

impl Reader<'_> {
    /// Each step is taken for all the keys before the next, so that their cache misses overlap.
    fn find_eligible(&self, keys: &[DocKey]) -> Result<Vec<Option<Found<'_>>>, Halt> {
        let (table, segments) = (&self.documents.table, &self.keyword.snapshot.segments);
        let ordinals = table.find_all(keys.iter().copied());
        let eligible = |ordinal: Option<Ordinal>| {
            let describe = |version: &Version| (version.born(), version.put_version());
            let versions = table.lock(ordinal?).unsealed(&self.view).map(|version| version.map(describe));
            let versions = PerIndex::try_from_fn(|index| versions[index].ok_or(())).ok()?;
            let is_shown = !self.is_walled(ordinal?, Some(versions.keyword.0))
                && self.is_vouched_for(versions.map(|it| it.1.revision));
            is_shown.then_some((ordinal?, versions))
        };
        let eligible = Vec::from_iter(ordinals.into_iter().map(eligible));
        let rows = eligible.iter().flatten().map(|(ordinal, versions)| (*ordinal, versions.keyword.0));
        let mut locations = Location::of_held(segments, &Vec::from_iter(rows)).into_iter();
        let mut found = |versions: PerIndex<(Commit, PutVersion)>| {
            let Location { segment, row } = locations.next().flatten().ok_or(Halt::RowGone)?;
            Ok(Found { segment: &segments[segment], row, versions: versions.map(|&(_, version)| version) })
        };
        eligible
            .into_iter()
            .map(|eligible| eligible.map(|(_, versions)| found(versions)).transpose())
            .collect()
    }

    /// The same, and what their hits show is on its way from memory.
    fn find_hits(&self, keys: &[DocKey], with_texts: bool) -> Result<Vec<Option<Found<'_>>>, Halt> {
        let found = self.find_eligible(keys)?;
        found.iter().flatten().for_each(|found| found.prefetch_ends(with_texts));
        found.iter().flatten().for_each(|found| found.prefetch(with_texts));
        Ok(found)
    }
}

/// The candidates with the best token scores. Without token vectors those are all zero, and the one stage's ranks decide.
fn likeliest(gathered: &Gathered, count: usize, floor: Option<f32>) -> Vec<DocKey> {
    let stages = [&gathered.keyword, &gathered.dense];
    let mut best = Vec::with_capacity(stages.iter().map(|stage| stage.candidates.len()).sum());
    stages.iter().for_each(|stage| best.extend(stage.candidates.iter().zip(0_u32..)));
    best.retain(|(candidate, _)| floor.is_none_or(|floor| candidate.token_score >= floor));
    let order = |a: &(&Candidate, u32), b: &(&Candidate, u32)| {
        b.0.token_score.total_cmp(&a.0.token_score).then(a.1.cmp(&b.1))
    };
    // Each may be in both lists.
    if best.len() > 2 * count {
        best.select_nth_unstable_by(2 * count, order);
        best.truncate(2 * count);
    }
    best.sort_unstable_by(order);
    let mut keys = Vec::with_capacity(count);
    for (candidate, _) in best {
        if keys.len() < count && !keys.contains(&candidate.key) {
            keys.push(candidate.key);
        }
    }
    keys
}

impl Scoped<'_> {
    /// `lap` is as for [`Self::gather`]. The hits come after its last call.
    pub fn gather_hits(
        &self,
        &GatherHits { ref gather, hits, with_texts }: &GatherHits,
        stop: &dyn Fn() -> bool,
        lap: &mut dyn FnMut(Index),
    ) -> Result<(Gathered, Vec<(DocKey, Fetched)>), ReadError> {
        self.gather_and(gather, stop, lap, |reader, gathered| {
            let (mut fetched, mut bytes) = (Vec::with_capacity(hits.into()), 0);
            // The disk is read only for the hits that the page turns out to have.
            let with_texts = with_texts && !self.guard.is_memory_short();
            for keys in likeliest(&gathered, hits.into(), gather.hints.hits_floor).chunks(FETCH_BATCH) {
                for (&key, found) in keys.iter().zip(reader.find_hits(keys, with_texts)?) {
                    let Some(found) = found else { continue };
                    let packed_text = with_texts.then(|| found.packed_text()).flatten();
                    let hit = Fetched { packed_text, ..found.fetched(None) };
                    bytes += hit.fields.len() + hit.packed_text.as_ref().map_or(0, Bytes::len);
                    fetched.push((key, hit));
                }
                if bytes > ENOUGH_HIT_BYTES {
                    break;
                }
            }
            Ok((gathered, fetched))
        })
    }

    pub fn fetch(&self, request: &Fetch, stop: &dyn Fn() -> bool) -> Result<Vec<Option<Fetched>>, ReadError> {
        self.with_trusted_view(request.view, request.keys.len() <= FETCH_BATCH, |reader| {
            let mut snippets = request.snippets.as_deref().map(Snippets::new);
            let mut fetched = Vec::with_capacity(request.keys.len());
            for keys in request.keys.chunks(FETCH_BATCH) {
                check(stop)?;
                let found = reader.find_hits(keys, snippets.is_some() && !self.guard.is_memory_short())?;
                let with_snippets = found.iter().flatten().filter(|_| snippets.is_some());
                let rows = Vec::from_iter(with_snippets.map(|it| (&it.segment.format.text, it.row)));
                let mut copies = Vec::new();
                let mut texts = KeywordSegment::packed_texts(&rows, &mut copies).into_iter();
                for found in found {
                    let snippet = found.as_ref().zip(snippets.as_mut()).map(|(found, snippets)| {
                        self.snippet(found, texts.next().expect("each has a text"), snippets, stop)
                    });
                    let snippet = snippet.transpose()?;
                    fetched.push(found.map(|found| found.fetched(snippet)));
                }
            }
            Ok(fetched)
        })
    }

    fn snippet(
        &self,
        found: &Found<'_>,
        packed_text: &[u8],
        snippets: &mut Snippets<'_>,
        stop: &dyn Fn() -> bool,
    ) -> Result<Snippet, Halt> {
        check(stop)?;
        let text = unpack_text(packed_text).unwrap_or_else(|_| undecodable("text"));
        let fields =
            snippets.citation_field().map(|field| (found.segment.format.text.fields(found.row), field));
        let [citations] = fields.as_ref().map(|(json, field)| values_of(json, [field])).unwrap_or_default();
        let citations = Vec::from_iter(citations.iter().map(AsRef::as_ref));
        let Some(_room) = self.long_texts.room_for(self.stake, &text, stop)? else {
            return Ok(snippets.of(&text, &citations, &mut || check(stop))?);
        };
        // Its working memory must go with the room, and not stay for the next hit.
        Ok(snippets.fresh().of(&text, &citations, &mut || check(stop))?)
    }

    pub fn get_document(&self, request: &GetDocument) -> Result<DocumentReply, ReadError> {
        self.try_get_document(request, &|| false)
    }

    pub fn try_get_document(
        &self,
        request: &GetDocument,
        stop: &dyn Fn() -> bool,
    ) -> Result<DocumentReply, ReadError> {
        self.with_view(request.view, |reader| {
            let found = reader.find_eligible(request.key.as_slice())?.pop().flatten();
            let document = found.map(|found| (found.fetched(None), found.text()));
            Ok(DocumentReply {
                stamps: reader.stamps(),
                gaps: reader.oldest_gaps(request.gaps, stop)?,
                document,
            })
        })
    }
}

impl Store {
    pub fn standings(&self, request: &GetStandings) -> Result<Vec<Standing>, ReadError> {
        self.try_standings(request, &|| false)
    }

    pub fn try_standings(
        &self,
        request: &GetStandings,
        stop: &dyn Fn() -> bool,
    ) -> Result<Vec<Standing>, ReadError> {
        self.whole().with_view(request.view, |Reader { view, documents, dense, .. }| {
            let standing = |document: &Document, ordinal: Option<Ordinal>| {
                let held = PerIndex::from_fn(|index| document.held(index, view.at[index]));
                let standing = Standing {
                    dense_written: Since::default(),
                    doubts: document
                        .doubts_above(view, document.sealed(&view.seals))
                        .map(|it| it.1.clone())
                        .collect(),
                    stays_withheld: document.doubted(&View { at: view.seals, seals: view.seals }),
                    settled: document.settlements(view.at.keyword).iter().map(|it| it.1).collect(),
                    sealed: document.sealed(&view.seals),
                    deleted: PerIndex::from_fn(|index| document.deleted(index, view.seals[index])),
                    held: held.map(|version| version.map(|it| it.revision())),
                    born: Since(held.map(|version| version.map(|it| it.born()).unwrap_or_default())),
                    stamps: held.map(|version| version.map(|it| it.stamp).unwrap_or_default()),
                };
                (standing, ordinal.zip(held.dense.map(Version::born)))
            };
            let look_up = |&key| {
                check(stop)?;
                let (standing, vector) = documents.look_up(key, standing);
                let written = vector.map(|(ordinal, born)| dense.written(ordinal, born));
                Ok(Standing { dense_written: Since(written.unwrap_or_default()), ..standing })
            };
            request.keys.iter().map(look_up).collect()
        })
    }
}

impl Scoped<'_> {
    /// Answers for the first keys only, at least one, if their content is large.
    pub fn read(&self, request: &Read, stop: &dyn Fn() -> bool) -> Result<ReadReply, ReadError> {
        let seals = request.seals.map(|mut seals| {
            if request.index != Index::Keyword {
                seals.keyword = seals.keyword.max(request.text_at);
            }
            seals[request.index] = seals[request.index].max(request.at);
            seals
        });
        let check_seals = || {
            let mut wanted = seals.iter().flat_map(Commits::iter);
            wanted
                .try_for_each(|(index, &commit)| with_index!(self, index, |store| store.check_seals(commit)))
        };
        self.answer(|| {
            with_index!(self, request.index, |store| self.read_index(
                store,
                request,
                seals,
                check_seals,
                stop
            ))
        })
    }

    fn read_index<F: IndexFormat>(
        &self,
        store: &IndexStore<F>,
        request: &Read,
        seals: Option<Commits>,
        check_seals: impl Fn() -> Result<(), ReadError>,
        stop: &dyn Fn() -> bool,
    ) -> Result<ReadReply, ReadError> {
        let pinned = Pinned::new(store, request.at)?;
        check_seals()?;
        let text_at = if F::INDEX == Index::Keyword { request.at } else { request.text_at };
        let screened = match self.scope.wall() {
            Some(_) => self.screened(&Pinned::new(&self.keyword, text_at)?)?,
            None => None,
        };
        let is_walled = |key: DocKey| {
            let Some(screen) = &screened else { return false };
            let ordinal = self.documents.table.find_all([key].into_iter())[0];
            ordinal.zip(seals).is_none_or(|(ordinal, seals)| {
                let mut view = View { at: Commits { keyword: text_at, ..seals }, seals };
                view.at[F::INDEX] = request.at;
                !self.passes(ordinal, &view, screen, &pinned)
            })
        };
        let mut bytes = 0;
        let documents = request.keys.iter().map_while(|&key| {
            let held = (bytes < READ_REPLY_BYTES).then(|| {
                check(stop)?;
                match is_walled(key) {
                    true => Ok(Held::default()),
                    false => self.read_one(&pinned, key, request, seals.as_ref()),
                }
            })?;
            bytes += match held.as_ref().map(|held| &held.content) {
                Ok(Some(Content::Keyword { text, fields })) => text.len() + fields.len(),
                // The gateway writes each value as a number, in about this many characters.
                Ok(Some(Content::Vectors(vectors))) => vectors.len() * vectors.dims() * 8,
                _ => 0,
            };
            Some(held)
        });
        let documents: Result<Vec<Held>, Halt> = documents.collect();
        store.snapshot().check_readable(request.at)?;
        screened.as_ref().map_or(Ok(()), Screened::check_readable)?;
        check_seals()?;
        Ok(ReadReply { stamp: pinned.stamp, documents: documents? })
    }

    /// Whether a read may tell a walled caller what `pinned` has of a document.
    ///
    /// A read names no keyword commit, so its text may be far newer than its vectors. That text must pass. But the vectors are
    /// judged by the last text that can vouch for them, of those that a readable commit still has.
    fn passes<F: IndexFormat>(
        &self,
        ordinal: Ordinal,
        view: &View,
        screen: &Screened<'_>,
        pinned: &Pinned<F>,
    ) -> bool {
        let hides = |born| screen.hides(ordinal, born);
        let lock = || self.documents.table.lock(ordinal);
        let newest = lock().unsealed(view).keyword.map(Version::born);
        if hides(newest) {
            return false;
        }
        let own = lock().held(F::INDEX, view.at[F::INDEX]).map(|it| (it.revision(), it.born()));
        let Some((revision, born)) = own.filter(|_| F::INDEX != Index::Keyword) else { return true };
        let is_vouched_for = || {
            let snapshot = self.keyword.snapshot();
            let candidates = texts_of(&lock(), revision, view.at.keyword, &snapshot.retention);
            for (commit, text) in candidates {
                let texts = Pinned::new(&self.keyword, commit).ok()?;
                if are_in_step(ordinal, (&texts, text), (pinned, born)) {
                    return Some(!hides(Some(text)));
                } else if !yields_to_earlier(ordinal, (&texts, text), (pinned, born)) {
                    break;
                }
            }
            Some(false)
        };
        // A commit may expire meanwhile, and a hold then have its text at an earlier one.
        is_vouched_for().or_else(is_vouched_for).unwrap_or(false)
    }

    fn read_one<F: IndexFormat>(
        &self,
        pinned: &Pinned<F>,
        key: DocKey,
        request: &Read,
        seals: Option<&Commits>,
    ) -> Result<Held, Halt> {
        let at = pinned.stamp.commit;
        let mut held = Held::default();
        let shown = self.documents.look_up(key, |document, ordinal| {
            let version = document.held(F::INDEX, at);
            held.revision = version.map(Version::revision);
            held.deleted_revision =
                document.tombstone_at(F::INDEX, at).map(|tombstone| tombstone.revision.get());
            let seals = *seals?;
            let mut view = View { at: Commits { keyword: request.text_at, ..seals }, seals };
            view.at[F::INDEX] = at;
            let version = version.filter(|version| version.revision() > document.sealed(&seals))?;
            held.is_withheld = version.revision() <= document.doubted(&view);
            ordinal.filter(|_| !held.is_withheld).map(|ordinal| (ordinal, version.born()))
        });
        let row = shown.map(|(ordinal, born)| pinned.row(ordinal, born)).transpose()?;
        Ok(Held { content: row.map(|(segment, row)| segment.format.read(row)), ..held })
    }
}
