//! Draws a story: a few filings that are edited, corrected and delivered again, while their dockets are sealed.

use std::cell::{Cell, RefCell, RefMut};

use serde_json::json;
use tidemark_api::{
    ErrorCode, Fields, HoldRequest, Landing, Op, SealOrderRequest, SealOrderResponse, WriteRequest,
    WriteResponse,
};
use tidemark_check::{Failure, Gateway};
use tidemark_core::{Commit, Index, Revision};

use super::{
    Stories,
    oracle::{Case, Delete, EVERY_REVISION, Filing, NEVER, Order, Put, Tick},
};
use crate::{Client, Secret, filings, rules::lift, trace};

/// No order matches it.
pub(super) const PUBLIC_DOCKET: u64 = 0;
/// This keeps a long run cheap.
const MAX_FILINGS: usize = 100;

/// One change at the writers' source.
#[derive(Clone, Copy)]
pub(super) struct Edit {
    pub revision: u64,
    pub docket: u64,
    pub has_vectors: bool,
}

/// A rule that the story has yet to lift.
struct Rule {
    id: String,
    /// In the history's orders.
    place: usize,
    /// An attempt to make it got no answer, and may make it again after its lift.
    may_return: bool,
}

pub(super) struct Story<'a> {
    stories: &'a Stories,
    /// No other story uses them.
    pub dockets: [u64; 2],
    rules: RefCell<Vec<Rule>>,
}

impl Put {
    /// Its content is that of the [`Secret`] with its number.
    pub fn op(&self, id: &str) -> Op {
        let secret = Secret(self.number);
        let revision = Revision(self.revision);
        if self.index != Index::Keyword {
            return Op { id: id.into(), revision, ..secret.put(self.index) };
        }
        let fields =
            json!({"docket": docket_name(self.docket), "put": self.number, "home": secret.field_value()});
        Op::put_text(id, revision, format!("filing {}", secret.word()), Fields::from_value(&fields).ok())
    }
}

fn docket_name(docket: u64) -> String {
    format!("docket-{docket}")
}

fn count(event: &str) {
    trace::add(format!("story {event}"), 1);
}

async fn send_order(client: &Client, request: SealOrderRequest) -> Result<SealOrderResponse, Failure> {
    let unbounded = request.clone();
    match client.call(|gateway| async move { gateway.seal(unbounded).await }).await {
        // A rule that has been lifted is made again only with a bound.
        Err(failure) if failure.code() == Some(ErrorCode::InvalidRequest) => {}
        outcome => return outcome,
    }
    let session = Some(client.write(Index::Keyword, WriteRequest::default()).await?.session);
    let landing = Landing { session, land_within: Some(1000) };
    let seal = |gateway: tidemark_gateway::Gateway| async move { gateway.seal(request).await };
    client.call(move |gateway| async move { gateway.within(Index::Keyword, landing, seal).await }).await
}

impl Stories {
    pub(super) async fn tell_stories(&self) -> Result<(), Failure> {
        while self.callers.pause(300).await && self.history.borrow().filings.len() < MAX_FILINGS {
            self.new_story().tell().await?;
        }
        Ok(())
    }

    pub(super) fn new_story(&self) -> Story<'_> {
        Story { stories: self, dockets: [self.tick(), self.tick()], rules: RefCell::default() }
    }

    fn filing(&self, id: &str) -> RefMut<'_, Filing> {
        RefMut::map(self.history.borrow_mut(), |history| history.filings.entry(id.into()).or_default())
    }

    fn order(&self, place: usize) -> RefMut<'_, Order> {
        RefMut::map(self.history.borrow_mut(), |history| &mut history.orders[place])
    }

    /// Repeats a change until it succeeds, and also says whether an earlier attempt may yet land.
    async fn change<T>(
        &self,
        call: impl AsyncFn(&Client) -> Result<T, Failure>,
    ) -> Result<(T, bool), Failure> {
        let may_land = Cell::new(false);
        let attempt = async |client: &Client| {
            call(client).await.inspect_err(|failure| may_land.set(may_land.get() || failure.may_be_saved()))
        };
        Ok((self.callers.insist(attempt).await?, may_land.get()))
    }

    /// Returns the answer, and the moment after which no attempt lands.
    pub(super) async fn write(
        &self,
        index: Index,
        request: WriteRequest,
    ) -> Result<(WriteResponse, Tick), Failure> {
        let (saved, may_land) =
            self.change(async |client| client.write(index, request.clone()).await).await?;
        self.session.set(self.session.get().merge(saved.session));
        Ok((saved, if may_land { NEVER } else { self.tick() }))
    }

    pub(super) async fn write_nothing(&self, index: Index) -> Result<Commit, Failure> {
        Ok(self.write(index, WriteRequest::default()).await?.0.commit)
    }

    async fn put(&self, id: &str, index: Index, Edit { revision, docket, .. }: Edit) -> Result<(), Failure> {
        let stamp = self.write_nothing(index).await?;
        let sent = self.tick();
        let put = Put {
            number: sent,
            index,
            revision,
            docket,
            stamp,
            sent,
            saved: NEVER,
            commit: None,
            settled: 0,
            is_withheld: false,
        };
        let place = self.filing(id).puts.len();
        self.filing(id).puts.push(put);
        let answer = self.send(id, place).await?;
        let put = &mut self.filing(id).puts[place];
        put.commit = Some(answer.commit);
        put.is_withheld = !answer.withheld.is_empty();
        put.saved = self.tick();
        Ok(())
    }

    /// Sends one of a filing's puts, for the first time or as a late copy.
    pub(super) async fn send(&self, id: &str, place: usize) -> Result<WriteResponse, Failure> {
        let put = self.filing(id).puts[place];
        let request = WriteRequest { stamp: Some(put.stamp), ..vec![put.op(id)].into() };
        let (answer, settled) = self.write(put.index, request).await?;
        self.filing(id).puts[place].settled = settled.max(put.settled);
        Ok(answer)
    }

    pub(super) async fn deliver(&self, id: &str, edit: Edit) -> Result<(), Failure> {
        let indexes = Index::ALL.into_iter().filter(|&index| index == Index::Keyword || edit.has_vectors);
        futures::future::try_join_all(indexes.map(|index| self.put(id, index, edit))).await.map(drop)
    }

    /// Sends the vectors that the erasure had a right to remove, as writers must for a correction that it has overtaken.
    /// Any others that it has lost stay lost, and so are missed.
    pub(super) async fn deliver_vectors_again(&self) -> Result<(), Failure> {
        for index in [Index::Dense, Index::Token] {
            let last = |(id, case): (&str, Case)| {
                let &Put { revision, docket, .. } = case.puts(index).max_by_key(|put| put.version())?;
                let may_be_erased = revision <= case.vectors_may_be_erased_through(self.tick());
                may_be_erased.then(|| (id.to_owned(), Edit { revision, docket, has_vectors: true }))
            };
            let edits = Vec::from_iter(self.history.borrow().cases().into_iter().filter_map(last));
            futures::future::try_join_all(edits.iter().map(|(id, edit)| self.put(id, index, *edit))).await?;
        }
        Ok(())
    }

    async fn delete(&self, id: &str, through: u64) -> Result<(), Failure> {
        let place = self.filing(id).deletes.len();
        self.filing(id).deletes.push(Delete { through, sent: self.tick(), saved: NEVER });
        let index = Index::ALL[self.callers.draw(0..3) as usize];
        self.write(index, vec![Op::delete(id, Revision(through))].into()).await?;
        self.filing(id).deletes[place].saved = self.tick();
        Ok(())
    }

    /// Holds all that has been written so far.
    pub(super) async fn hold(&self) -> Result<(), Failure> {
        let session = Some(self.session.get());
        let request = HoldRequest { ttl_seconds: 100_000, label: String::new(), at: None, session };
        let hold = self.callers.insist(async |client| client.place_hold(request.clone()).await).await?;
        self.holds.borrow_mut().push(hold.at);
        let since = self.tick();
        for (id, shown) in self.search(self.callers.any_client(), Some(hold.at)).await.unwrap_or_default() {
            self.filing(&id).held.entry(shown.number).or_insert(since);
        }
        count("holds");
        Ok(())
    }
}

impl Story<'_> {
    async fn tell(&self) -> Result<(), Failure> {
        let Self { stories, .. } = self;
        let callers = &stories.callers;
        let mut sources =
            Vec::from_iter((0..callers.draw(1..4)).map(|_| (filings::id(stories.tick()), Vec::new())));
        for round in 0..callers.draw(3..8) {
            let writers = sources.iter_mut().map(|(id, edits)| self.act_as_writer(id, edits));
            let writers = futures::future::try_join_all(writers);
            let operator = async {
                callers.pause(60).await;
                self.act_as_operator(round).await
            };
            if callers.one_in(4) {
                futures::try_join!(writers, operator)?;
            } else {
                writers.await?;
                // A lagging replica is likeliest to show too much right after a seal.
                stories.glance().await;
                operator.await?;
            }
        }
        Ok(())
    }

    async fn act_as_writer(&self, id: &str, edits: &mut Vec<Edit>) -> Result<(), Failure> {
        let Self { stories, .. } = self;
        let callers = &stories.callers;
        let [docket, other] = self.dockets;
        let docket =
            [docket, docket, other, PUBLIC_DOCKET, PUBLIC_DOCKET, PUBLIC_DOCKET][callers.draw(0..6) as usize];
        let revision = edits.last().map_or(0, |last| last.revision);
        let edit = match if edits.is_empty() { 0 } else { callers.draw(0..16) } {
            0..2 => Edit { revision: revision + 1, docket, has_vectors: true },
            2..4 => Edit { revision: revision + 1, docket, has_vectors: false },
            4..10 => {
                count("corrections");
                Edit { revision, docket, has_vectors: callers.one_in(6) }
            }
            10..13 => {
                count("late copies");
                let puts = stories.filing(id).puts.len() as u64;
                return stories.send(id, callers.draw(0..puts) as usize).await.map(drop);
            }
            13 => {
                count("histories delivered again");
                for &edit in &edits[callers.draw(0..edits.len() as u64) as usize..] {
                    stories.deliver(id, edit).await?;
                }
                return Ok(());
            }
            14 if callers.one_in(2) => return stories.delete(id, callers.draw(1..revision + 1)).await,
            _ => return Ok(()),
        };
        edits.push(edit);
        stories.deliver(id, edit).await
    }

    /// Seals get likelier as the story goes on, so that most have a history to act on.
    async fn act_as_operator(&self, round: u64) -> Result<(), Failure> {
        let callers = &self.stories.callers;
        match callers.draw(0..10 + round.min(3)) {
            0 => self.stories.hold().await,
            1 => {
                // This is long enough for a replaced put to expire under the shortest retention.
                callers.pause(3500).await;
                Ok(())
            }
            2..5 => self.lift().await,
            5..8 => Ok(()),
            _ => self.seal().await,
        }
    }

    async fn seal(&self) -> Result<(), Failure> {
        let Self { stories, .. } = self;
        let callers = &stories.callers;
        let docket = self.dockets[usize::from(callers.one_in(4))];
        let is_ruled = self.rules.borrow().iter().any(|rule| stories.order(rule.place).docket == docket);
        let through = (is_ruled || callers.one_in(2)).then(|| callers.draw(1..4));
        self.seal_docket(docket, through).await
    }

    /// With no revision, it seals for ever.
    pub(super) async fn seal_docket(&self, docket: u64, through: Option<u64>) -> Result<(), Failure> {
        let Self { stories, .. } = self;
        let callers = &stories.callers;
        let request = json!({"filter": {"docket": docket_name(docket)}, "through": through, "forever": through.is_none()});
        let request: SealOrderRequest = serde_json::from_value(request).expect("it is a request");
        let begun = stories.tick();
        let history = || stories.history.borrow_mut();
        // A lift that got no answer may yet end a new rule with the same filter.
        let may_be_lifted = history()
            .orders
            .iter()
            .any(|it| (it.docket, it.through, it.gone) == (docket, EVERY_REVISION, NEVER));
        if through.is_none() && may_be_lifted {
            return Ok(());
        }
        let place = history().orders.len();
        history().orders.push(Order {
            docket,
            through: through.unwrap_or(EVERY_REVISION),
            begun,
            swept: NEVER,
            stands_until: through.map_or(NEVER, |_| begun),
            gone: NEVER,
        });
        let (mut answer, may_return) =
            stories.change(async |it| send_order(it, request.clone()).await).await?;
        self.rules.borrow_mut().extend(answer.rule.take().map(|rule| Rule {
            id: rule.id,
            place,
            may_return,
        }));
        if callers.one_in(6) {
            count("sweeps left to the cluster");
            if callers.one_in(2) {
                self.crash_in_sweep(SealOrderRequest { cursor: answer.cursor, ..request }).await;
            }
            return Ok(());
        }
        while answer.cursor.is_some() {
            let request = SealOrderRequest { cursor: answer.cursor, ..request.clone() };
            answer = callers.insist(async |client| send_order(client, request.clone()).await).await?;
        }
        stories.order(place).swept = stories.tick();
        if through.is_some() && !may_return {
            stories.order(place).gone = stories.tick();
        }
        count(if through.is_some() { "seals through a revision" } else { "seals for ever" });
        stories.glance().await;
        Ok(())
    }

    async fn crash_in_sweep(&self, request: SealOrderRequest) {
        let client = self.stories.callers.any_client();
        let cue = async {
            self.stories.callers.pause(80).await;
            self.stories.cues.send_replace(Some(client.address.clone()));
        };
        let _ = futures::join!(send_order(client, request), cue);
    }

    pub(super) async fn lift(&self) -> Result<(), Failure> {
        let Self { stories, .. } = self;
        let Some(rule) = self.rules.borrow_mut().pop() else { return Ok(()) };
        stories.order(rule.place).stands_until = stories.tick();
        let ((), may_land) = stories.change(async |client| lift(client, rule.id.clone()).await).await?;
        if !rule.may_return && !may_land {
            stories.order(rule.place).gone = stories.tick();
        }
        count("lifts");
        Ok(())
    }
}
