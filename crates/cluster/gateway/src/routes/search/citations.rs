//! Resolves a citation to the case that has it, and says if there is none or if it has another name.
//!
//! It sees only the filings that are eligible in its view. So the citation of a sealed or withheld case is unknown,
//! just as an invented one is.

use std::sync::Arc;

use tidemark_api::{Warning, WarningCode};
use tidemark_core::{FieldRoles, View, limits::MAX_CANDIDATES};
use tidemark_text::{Query, Reference};
use tidemark_wire::shard::{Case, LookUp, LookedUp};

use crate::view::{Failure, Pin};

pub enum Resolution {
    Found,
    /// Each filing that has the citation has another name.
    NameDiffers,
    NotFound,
}

/// Whether the case has the reference's citation, under a title that may be its name.
pub fn is_case_of(reference: &Reference, case: &Case) -> bool {
    has_citation(reference, case) && may_have_name(reference, case)
}

fn has_citation(reference: &Reference, case: &Case) -> bool {
    case.citations.iter().any(|value| reference.query.matches(value))
}

fn may_have_name(reference: &Reference, case: &Case) -> bool {
    let titles = &case.titles;
    reference
        .name
        .as_ref()
        .is_none_or(|name| titles.is_empty() || titles.iter().any(|title| name.may_be(title)))
}

/// Whether the references cite the case, and each time under another name.
pub fn is_misnamed(references: &[Reference], case: &Case) -> bool {
    let own = Vec::from_iter(references.iter().filter(|reference| has_citation(reference, case)));
    !own.is_empty() && !own.iter().any(|reference| may_have_name(reference, case))
}

/// The filings that have one of these citations as their own, up to `most` from each partition. A search's filter takes no
/// part, since a case that fails it still exists.
pub async fn cases_at(
    pin: &Pin<'_>,
    view: View,
    roles: &Arc<FieldRoles>,
    citations: Query,
    most: u32,
) -> Result<LookedUp, Failure> {
    let call = LookUp {
        view,
        filter: Arc::default(),
        same_revision: false,
        roles: roles.clone(),
        citations: Some(Arc::new(citations)),
        titles: None,
        name: None,
        required: None,
        most,
        since: None,
    };
    let mut all = LookedUp::default();
    for reply in pin.ask_all(&call).await? {
        all.cases.extend(reply.cases);
        all.left_out.extend(reply.left_out);
    }
    all.cases.sort_unstable_by(Case::likeliest_first);
    Ok(all)
}

pub async fn resolve(
    pin: &Pin<'_>,
    view: View,
    roles: &Arc<FieldRoles>,
    reference: &Reference,
) -> Result<Resolution, Failure> {
    // Hundreds of orders can share a page.
    let most = if reference.name.is_some() { MAX_CANDIDATES as u32 } else { 1 };
    let cases = cases_at(pin, view, roles, reference.query.clone(), most).await?.cases;
    Ok(match &cases[..] {
        [] => Resolution::NotFound,
        cases if cases.iter().any(|case| may_have_name(reference, case)) => Resolution::Found,
        _ => Resolution::NameDiffers,
    })
}

impl Resolution {
    /// It quotes only the query. A title in it would stay on a reader's screen after its filing was sealed.
    pub fn warning(&self, Reference { citation, .. }: &Reference) -> Option<Warning> {
        let (code, message) = match self {
            Self::Found => return None,
            Self::NameDiffers => (
                WarningCode::NameDiffers,
                format!(
                    "The case at {citation} has another name than the one in the search. Check both the name and the \
                     citation before you cite them."
                ),
            ),
            Self::NotFound => (
                WarningCode::UnknownCitation,
                format!(
                    "No filing here has {citation} as its own citation. It may be wrong, or not give the case's first \
                     page, or be of a case that is not here. Check it before you cite it."
                ),
            ),
        };
        Some(Warning { code, field: None, message })
    }
}
