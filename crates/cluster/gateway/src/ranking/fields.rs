//! Makes a filter of a query's conditions on fields.

use tidemark_api::ApiError;
use tidemark_core::{Condition, FieldRoles, Filter};
use tidemark_text::{FieldName, FieldQuery};

/// `filter`, with a condition for each of the queries.
pub fn with_field_queries(
    filter: &Filter,
    queries: &[FieldQuery],
    roles: &FieldRoles,
) -> Result<Filter, ApiError> {
    let mut filter = filter.clone();
    for FieldQuery { name, text, is_excluded } in queries {
        let field = match name {
            FieldName::Title => &roles.title,
            FieldName::Citation => &roles.citation,
            FieldName::Written(name) => searchable(name, roles)?,
        };
        let condition = (field.clone(), Condition::Words(text.clone()));
        filter.0.push(if *is_excluded { Filter(vec![condition]).negated() } else { condition });
    }
    Ok(filter)
}

fn searchable<'a>(written: &str, roles: &'a FieldRoles) -> Result<&'a String, ApiError> {
    let exact = roles.searchable.iter().find(|name| *name == written);
    exact.or_else(|| roles.searchable.iter().find(|name| name.eq_ignore_ascii_case(written))).ok_or_else(|| {
        let searchable = if roles.searchable.is_empty() { "none".into() } else { roles.searchable.join(", ") };
        ApiError::invalid(format!(
            "`text`: the field `{written:.64}` is not searchable; use `filter` for its exact values, or have an admin add \
             it with `tidemark fields --searchable`. The searchable fields are: {searchable}. To search for the words \
             alone, set \"syntax\" to \"plain\""
        ))
    })
}
