//! An admin, who lists a withheld filing and decides on it while writers and rules go on.

use tidemark_api::{DoubtQuery, DoubtedFiling, Finding, SettleRequest};
use tidemark_check::Failure;
use tidemark_core::Index;

use super::{
    Stories,
    history::{Call, Decision, Outcome, Word},
    teller::count,
};
use crate::Client;

/// One page has all of a run's filings.
pub async fn withheld(client: &Client, id: Option<&str>) -> Result<Vec<DoubtedFiling>, Failure> {
    let query = DoubtQuery { id: id.map(Into::into), ..DoubtQuery::default() };
    Ok(client.call(|gateway| async move { gateway.doubts(query).await }).await?.filings)
}

pub fn request(word: Word, looks: Vec<String>) -> SettleRequest {
    let finding = if word == Word::Sealed { Finding::Sealed } else { Finding::Public };
    SettleRequest { finding, whole: word == Word::Whole, looks }
}

impl Stories {
    /// Does nothing if no revision of the filing is listed.
    pub(super) async fn decide(&self, id: &str, word: Word) -> Result<(), Failure> {
        let after = self.write_nothing(Index::Keyword).await?;
        let looked = self.tick();
        let listed = self.callers.insist(async |client| withheld(client, Some(id)).await).await?.pop();
        let Some(DoubtedFiling { revision: Some(revision), only_vectors, look, .. }) = listed else {
            return Ok(());
        };
        self.callers.pause(60).await;
        let (place, call) = (self.filing(id).decisions.len(), Call::sent_at(self.tick()));
        let outcome = Outcome::Unknown;
        let decision = Decision { word, revision: revision.0, only_vectors, looked, after, call, outcome };
        self.filing(id).decisions.push(decision);

        let settle = async |client: &Client| {
            let request = request(word, vec![look.clone()]);
            client.call(|gateway| async move { gateway.settle(request).await }).await
        };
        let (answer, call) = self.change(call, settle).await?;
        self.session.set(self.session.get().merge(answer.session));
        let (outcome, name) = match (answer.refused.len(), answer.changed.len()) {
            (0, 0) => (Outcome::Done(answer.session.0.keyword), "taken"),
            (0, _) => (Outcome::Changed, "overtaken"),
            _ => (Outcome::Refused, "refused"),
        };
        self.filing(id).decisions[place] = Decision { call, outcome, ..decision };
        count(&format!("decisions {word:?} {name}").to_lowercase());
        Ok(())
    }
}
