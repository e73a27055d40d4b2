//! Draws a story: a few filings that are edited, corrected and delivered again, while rules withhold
//! their dockets and an admin decides on them.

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
    history::{Call, Delete, EVERY_REVISION, Filing, NEVER, Put, Rule, Word},
};
use crate::{Client, Secret, filings, rules::lift, trace};

/// No rule matches it.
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

pub(super) struct Story<'a> {
    stories: &'a Stories,
    /// No other story uses them.
    pub dockets: [u64; 2],
    /// The id of each rule that it has yet to lift, and its place in the history.
    rules: RefCell<Vec<(String, usize)>>,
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

pub(super) fn count(event: &str) {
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

    pub(super) fn filing(&self, id: &str) -> RefMut<'_, Filing> {
        RefMut::map(self.history.borrow_mut(), |history| history.filings.entry(id.into()).or_default())
    }

    fn rule(&self, place: usize) -> RefMut<'_, Rule> {
        RefMut::map(self.history.borrow_mut(), |history| &mut history.rules[place])
    }

    /// Repeats a change until it succeeds, and returns the answer with the call's ticks.
    pub(super) async fn change<T>(
        &self,
        call: Call,
        send: impl AsyncFn(&Client) -> Result<T, Failure>,
    ) -> Result<(T, Call), Failure> {
        let may_land = Cell::new(false);
        let attempt = async |client: &Client| {
            send(client).await.inspect_err(|failure| may_land.set(may_land.get() || failure.may_be_saved()))
        };
        let (answer, saved) = (self.callers.insist(attempt).await?, self.tick());
        Ok((answer, Call { saved, settled: if may_land.get() { NEVER } else { saved }, ..call }))
    }

    pub(super) async fn write(
        &self,
        call: Call,
        index: Index,
        request: WriteRequest,
    ) -> Result<(WriteResponse, Call), Failure> {
        let (saved, call) =
            self.change(call, async |client| client.write(index, request.clone()).await).await?;
        self.session.set(self.session.get().merge(saved.session));
        Ok((saved, call))
    }

    pub(super) fn begin_call(&self) -> Call {
        Call::sent_at(self.tick())
    }

    pub(super) async fn write_nothing(&self, index: Index) -> Result<Commit, Failure> {
        Ok(self.write(self.begin_call(), index, WriteRequest::default()).await?.0.commit)
    }

    async fn put(&self, id: &str, index: Index, Edit { revision, docket, .. }: Edit) -> Result<(), Failure> {
        let stamp = self.write_nothing(index).await?;
        let put = Put {
            number: self.tick(),
            index,
            revision,
            docket,
            stamp,
            commit: None,
            calls: Vec::new(),
            was_listed: None,
        };
        let place = self.filing(id).puts.len();
        self.filing(id).puts.push(put);
        let answer = self.send(id, place, stamp).await?;
        let put = &mut self.filing(id).puts[place];
        put.commit = Some(answer.commit);
        put.was_listed = answer.unchecked.is_empty().then_some(!answer.withheld.is_empty());
        Ok(())
    }

    async fn send(&self, id: &str, place: usize, stamp: Commit) -> Result<WriteResponse, Failure> {
        let (call, put) = (self.begin_call(), self.filing(id).puts[place].clone());
        self.filing(id).puts[place].calls.push(call);
        let request = WriteRequest { stamp: Some(stamp), ..vec![put.op(id)].into() };
        let (answer, call) = self.write(call, put.index, request).await?;
        self.filing(id).puts[place].calls[put.calls.len()] = call;
        Ok(answer)
    }

    pub(super) async fn send_late_copy(&self, id: &str, place: usize) -> Result<(), Failure> {
        let stamp = self.filing(id).puts[place].stamp;
        count("late copies");
        self.send(id, place, stamp).await.map(drop)
    }

    /// As a writer that delivers the present text again, under a new stamp.
    pub(super) async fn repeat_text(&self, id: &str) -> Result<(), Failure> {
        let last = self.history.borrow().case(id).texts().map(Put::version).max();
        let place = self.filing(id).puts.iter().position(|put| Some(put.version()) == last);
        count("texts sent again");
        let stamp = self.write_nothing(Index::Keyword).await?;
        self.send(id, place.expect("it has a text"), stamp).await.map(drop)
    }

    pub(super) async fn deliver(&self, id: &str, edit: Edit) -> Result<(), Failure> {
        let indexes = Index::ALL.into_iter().filter(|&index| index == Index::Keyword || edit.has_vectors);
        futures::future::try_join_all(indexes.map(|index| self.put(id, index, edit))).await.map(drop)
    }

    async fn delete(&self, id: &str, through: u64) -> Result<(), Failure> {
        let (place, call) = (self.filing(id).deletes.len(), self.begin_call());
        self.filing(id).deletes.push(Delete { through, call });
        let index = Index::ALL[self.callers.draw(0..3) as usize];
        let (_, call) = self.write(call, index, vec![Op::delete(id, Revision(through))].into()).await?;
        self.filing(id).deletes[place].call = call;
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
            self.filing(&id).held.entry(shown.number.expect("a hit has a text")).or_insert(since);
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
        let ids = Vec::from_iter(sources.iter().map(|(id, _)| String::clone(id)));
        for round in 0..callers.draw(4..11) {
            let writers = sources.iter_mut().map(|(id, edits)| self.act_as_writer(id, edits));
            let writers = futures::future::try_join_all(writers);
            let operator = async {
                callers.pause(60).await;
                self.act_as_operator(round, &ids).await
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
            0..4 => Edit { revision: revision + 1, docket, has_vectors: true },
            4 => Edit { revision: revision + 1, docket, has_vectors: false },
            5..7 => return stories.repeat_text(id).await,
            7..10 => {
                count("corrections");
                Edit { revision, docket, has_vectors: callers.one_in(6) }
            }
            10..13 => {
                let puts = stories.filing(id).puts.len() as u64;
                return stories.send_late_copy(id, callers.draw(0..puts) as usize).await;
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

    /// Rules get likelier as the story goes on, so that most have a history to act on.
    async fn act_as_operator(&self, round: u64, ids: &[String]) -> Result<(), Failure> {
        let callers = &self.stories.callers;
        if self.stories.history.borrow().rules.iter().any(|it| self.dockets.contains(&it.docket))
            && callers.one_in(2)
        {
            let word = |_| {
                [Word::Public, Word::Public, Word::Public, Word::Whole, Word::Sealed]
                    [callers.draw(0..5) as usize]
            };
            return futures::future::try_join_all(ids.iter().map(|id| self.stories.decide(id, word(id))))
                .await
                .map(drop);
        }
        match callers.draw(0..10 + round.min(3)) {
            0 => self.stories.hold().await,
            1 => {
                // This is long enough for a replaced put to expire under the shortest retention.
                callers.pause(3500).await;
                Ok(())
            }
            2..4 => self.lift().await,
            4..6 => Ok(()),
            _ => self.seal().await,
        }
    }

    async fn seal(&self) -> Result<(), Failure> {
        let Self { stories, .. } = self;
        let callers = &stories.callers;
        let docket = self.dockets[usize::from(callers.one_in(4))];
        let through = callers.one_in(2).then(|| callers.draw(1..4));
        self.seal_docket(docket, through).await
    }

    /// Makes a rule. With no revision, that is for ever.
    pub(super) async fn seal_docket(&self, docket: u64, through: Option<u64>) -> Result<(), Failure> {
        let Self { stories, .. } = self;
        let callers = &stories.callers;
        let request = json!({"filter": {"docket": docket_name(docket)}, "through": through, "forever": through.is_none()});
        let request: SealOrderRequest = serde_json::from_value(request).expect("it is a request");
        let (call, through) = (stories.begin_call(), through.unwrap_or(EVERY_REVISION));
        let history = || stories.history.borrow_mut();
        // The same rule may stand still, or a lift that got no answer may yet end a new one.
        if history().rules.iter().any(|it| (it.docket, it.through, it.gone) == (docket, through, NEVER)) {
            return Ok(());
        }
        let place = history().rules.len();
        let [swept, stands_until, gone] = [NEVER; 3];
        history().rules.push(Rule {
            docket,
            through,
            begun: call.sent,
            swept,
            stands_until,
            gone,
            may_return: true,
        });
        let (mut answer, call) =
            stories.change(call, async |it| send_order(it, request.clone()).await).await?;
        stories.rule(place).may_return = call.settled == NEVER;
        self.rules.borrow_mut().push((answer.rule.take().expect("an order makes a rule").id, place));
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
        stories.rule(place).swept = stories.tick();
        count(if through == EVERY_REVISION { "rules for ever" } else { "rules through a revision" });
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
        let Some((id, place)) = self.rules.borrow_mut().pop() else { return Ok(()) };
        let call = stories.begin_call();
        stories.rule(place).stands_until = call.sent;
        let ((), call) = stories.change(call, async |client| lift(client, id.clone()).await).await?;
        if !stories.rule(place).may_return {
            stories.rule(place).gone = call.settled;
        }
        count("lifts");
        Ok(())
    }
}
