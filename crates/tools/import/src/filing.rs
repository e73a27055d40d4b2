//! One row of any format, as a checked filing.

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use tidemark_client::api::{Fields, Tokens, Vector};
use tidemark_core::{
    Index, Revision,
    limits::{MAX_FIELDS_BYTES, MAX_ID_BYTES, MAX_REVISION, MAX_TEXT_BYTES},
};
use zerocopy::IntoBytes;

use crate::{BadInput, Input, Place, error::excerpt, options::column_name, picking, source, value};

/// A longer text column is kept as a field only if the fields have room for it.
const LONGEST_TITLE_BYTES: usize = 4 << 10;

/// Names, as they were written, with their values.
pub type Row = Vec<(String, Value)>;

#[derive(Debug, Serialize)]
pub struct Filing {
    #[serde(skip)]
    pub place: Place,
    /// Whether it is a text file, and so has an id made from that file's name.
    #[serde(skip)]
    pub is_whole_file: bool,
    /// For each of [`Input::named_columns`], whether its row had it.
    #[serde(skip)]
    pub has_named: Vec<bool>,
    pub id: String,
    pub revision: Revision,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fields: Option<Fields>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub vector: Option<Vector>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tokens: Option<Tokens>,
}

impl Filing {
    pub fn new(row: Row, input: &Input, place: Place) -> Result<Self, BadInput> {
        Self::from_row(row, input, place.clone()).map_err(|cause| place.bad(cause))
    }

    fn from_row(mut row: Row, input: &Input, place: Place) -> Result<Self, String> {
        picking::lift_members(&mut row, input)?;
        let mut has_named = Vec::from_iter(input.named_columns().map(|(option, named)| match option {
            "--text-column" | "--fields" => {
                picking::has_path(&row, named) || has_name_with_bar(&row, named, input)
            }
            "--ignore" if picking::can_be_left_out(named, input) => picking::has_path(&row, named),
            _ => picking::has_column(&row, named) || input.fields.iter().any(|field| field.name == named),
        }));
        let (row, converted) = picking::pick(row, input)?;
        let has_id_column = row.iter().any(|(name, _)| input.is_id(&column_name(name)));
        let mut columns = Map::new();
        for (name, value) in row {
            let name = column_name(&name);
            let is_picked =
                input.fields.iter().any(|field| field.name == name) && !input.ignore.contains(&name);
            if is_picked || !input.is_ignored(&name) {
                insert(&mut columns, name, value)?;
            }
        }
        let is_delete = |op: &&Value| op.as_str().is_some_and(|op| op.trim().eq_ignore_ascii_case("delete"));
        if let Some(op) = columns.get("op").filter(is_delete) {
            return Err(format!("`op` is {op}, but import only puts; use `tidemark seal`"));
        }
        let id_name = columns.keys().rfind(|name| input.is_id(name)).cloned();
        let id = match id_name.as_ref().and_then(|name| columns.remove(name)) {
            Some(Value::String(id)) if !id.trim().is_empty() => {
                value::check_id(&id_name.unwrap_or_default(), &id, input)?;
                id
            }
            Some(Value::Number(id)) if !id.is_f64() => id.to_string(),
            Some(other) => {
                return Err(format!("the id is {}; it must be text or a whole number", shown(&other)));
            }
            None if has_id_column => return Err("the id is empty".into()),
            None => {
                return Err(format!(
                    "there is no id among {}; name its column with --id-column",
                    names(&columns)
                ));
            }
        };
        let revision = columns.remove("revision").map_or(Ok(input.revision), |value| revision(&value))?;
        if input.redact && revision == 1 {
            return Err(
                "a redaction needs a higher revision than the one it removes; give --revision 2 or more"
                    .into(),
            );
        }
        let text = text(&mut columns, &converted, input)?;
        let (vector, tokens) = (vectors(&mut columns, "vector")?, vectors(&mut columns, "tokens")?);
        if text.is_none() && vector.is_none() && tokens.is_none() {
            let found = names(&columns);
            return Err(format!("there is no text, `vector` or `tokens` among {found}; see --text-column"));
        }
        let fields = text.is_some().then(|| fields(columns, input, &mut has_named)).transpose()?;
        for (name, bytes, limit) in [
            ("id", id.len(), MAX_ID_BYTES),
            ("text", text.as_ref().map_or(0, String::len), MAX_TEXT_BYTES),
            ("fields", fields.as_ref().map_or(0, |fields| fields.json().len()), MAX_FIELDS_BYTES),
        ] {
            if bytes > limit {
                return Err(format!("the {name} has {bytes} bytes; the limit is {limit}"));
            }
        }
        Ok(Self {
            place,
            is_whole_file: false,
            has_named,
            id,
            revision: Revision(revision),
            text,
            fields,
            vector,
            tokens,
        })
    }

    pub fn has_content_for(&self, index: Index) -> bool {
        match index {
            Index::Keyword => self.text.is_some(),
            Index::Dense => self.vector.is_some(),
            Index::Token => self.tokens.is_some(),
        }
    }

    fn parts(&self) -> [&[u8]; 5] {
        [
            self.id.as_bytes(),
            self.text.as_deref().unwrap_or_default().as_bytes(),
            self.fields.as_ref().map_or("", Fields::json).as_bytes(),
            self.vector.as_ref().map_or(&[], |vector| vector.0.as_bytes()),
            self.tokens.as_ref().map_or(&[], |tokens| tokens.values.as_bytes()),
        ]
    }

    pub fn bytes(&self) -> usize {
        self.parts().iter().map(|part| part.len()).sum()
    }

    pub fn hash_into(&self, hasher: &mut blake3::Hasher) {
        hasher.update(&self.revision.0.to_le_bytes());
        for part in self.parts() {
            hasher.update(&part.len().to_le_bytes()).update(part);
        }
    }
}

/// Whether what looks like one of several paths is part of the name of a text column that the row has.
fn has_name_with_bar(row: &Row, path: &str, input: &Input) -> bool {
    input
        .text_column
        .iter()
        .any(|name| name.split('|').any(|part| part == path) && picking::has_column(row, name))
}

/// A null is no value.
fn insert(columns: &mut Map<String, Value>, name: String, value: Value) -> Result<(), String> {
    if columns.contains_key(&name) {
        return Err(format!("{} appears twice", excerpt(&name)));
    }
    columns.extend((!value.is_null()).then_some((name, value)));
    Ok(())
}

fn shown(value: &Value) -> String {
    match value {
        Value::String(text) => excerpt(text),
        Value::Array(_) => "a list".into(),
        Value::Object(_) => "an object".into(),
        other => other.to_string(),
    }
}

fn names(columns: &Map<String, Value>) -> String {
    format!("[{}]", columns.keys().take(20).map(|name| excerpt(name)).collect::<Vec<_>>().join(", "))
}

/// Data frames write whole numbers as 3.0 once their column has a gap.
fn revision(value: &Value) -> Result<u64, String> {
    let number = value.as_f64().or_else(|| value.as_str()?.trim().parse().ok());
    number
        .filter(|number| number.fract() == 0.0 && (1.0..=MAX_REVISION as f64).contains(number))
        .map(|number| number as u64)
        .ok_or_else(|| {
            format!("the revision is {}; it must be a whole number from 1 to 2^53-1", shown(value))
        })
}

/// Of several text columns, all but the last are also kept as fields: a title, say.
fn text(
    columns: &mut Map<String, Value>,
    converted: &[&String],
    input: &Input,
) -> Result<Option<String>, String> {
    let mut whole: Option<String> = None;
    for (place, name) in input.text_column.iter().enumerate() {
        if let Some(Value::String(part)) = columns.get_mut(name) {
            value::check_line_ends(name, part, input.kind(name))?;
            if !converted.contains(&name)
                && let Some(plain) = source::markup::converted(name, part, input)?
            {
                *part = plain;
            }
        }
        let is_last = place + 1 == input.text_column.len();
        let mut part = if is_last { columns.remove(name) } else { columns.get(name).cloned() };
        if let Some(Value::String(part)) = &mut part
            && input.is_null(part.trim())
        {
            part.clear();
        }
        match (part, &mut whole) {
            (None, _) => {}
            (Some(Value::String(part)), None) => whole = Some(part),
            (Some(Value::String(part)), Some(whole)) => whole.extend(["\n\n", &part]),
            (Some(other), _) => return Err(format!("`{name}` is {}, not text", shown(&other))),
        }
    }
    Ok(whole)
}

/// A table's cell holds a list or an object as JSON in a string.
fn unwrapped(value: Value, name: &str) -> Result<Value, String> {
    match value {
        Value::String(json) if json.trim_start().starts_with(['[', '{']) => {
            serde_json::from_str(&json).map_err(|error| format!("`{name}` is not valid JSON: {error}"))
        }
        other => Ok(other),
    }
}

fn vectors<T: for<'de> Deserialize<'de>>(
    columns: &mut Map<String, Value>,
    name: &str,
) -> Result<Option<T>, String> {
    let parse = |value| {
        T::deserialize(unwrapped(value, name)?)
            .map_err(|error| format!("`{name}`: {}", tidemark_client::api::json_problem(&error)))
    };
    columns.remove(name).map(parse).transpose()
}

pub fn members_of_fields(value: Value, input: &Input) -> Result<Map<String, Value>, String> {
    let object = match value {
        Value::String(json) if json.trim_start().starts_with('{') => {
            source::parse_fields(&json, input).map_err(|cause| format!("`fields`: {cause}"))
        }
        other => unwrapped(other, "fields"),
    };
    match object? {
        Value::Object(members) => Ok(members),
        other => Err(format!("`fields` is {}, not an object", shown(&other))),
    }
}

/// The members of `fields`, and every column that is nothing else.
fn fields(mut columns: Map<String, Value>, input: &Input, has_named: &mut [bool]) -> Result<Fields, String> {
    let members = columns.remove("fields").map(|it| members_of_fields(it, input)).transpose()?;
    let picked =
        Vec::from_iter(input.fields.iter().map(|it| &it.name).filter(|&it| columns.contains_key(it)));
    for (name, value) in members.unwrap_or_default() {
        let column = column_name(&name);
        has_named.iter_mut().zip(input.named_columns()).for_each(|(has, (option, named))| {
            let is_left_out = option == "--ignore" && named.strip_prefix("fields.") == Some(&column);
            *has |= is_left_out || (named == column && option != "--text-column");
        });
        if !input.is_ignored(&column) && !input.is_member_ignored(&column) && !picked.contains(&&column) {
            insert(&mut columns, name, value)?;
        }
    }
    for (name, value) in columns.iter_mut().filter(|(name, _)| !picked.contains(name)) {
        *value = value::field(name, input.kind(name), value.take(), input)?;
    }
    columns.retain(|_, value| !value.is_null() && !value.as_object().is_some_and(Map::is_empty));
    let is_nested = |value: &Value| match value {
        Value::Array(elements) => !elements.iter().all(Value::is_string),
        other => other.is_object(),
    };
    if let Some((name, _)) = columns.iter().find(|(_, value)| is_nested(value)) {
        return Err(format!(
            "the field {} must be a string, a number, a boolean or a list of strings; see --ignore",
            excerpt(name)
        ));
    }
    columns.sort_keys();
    let encoded = |columns: &Map<_, _>| Fields::from_value(columns).expect("JSON values are plain data");
    let all = encoded(&columns);
    if all.json().len() <= MAX_FIELDS_BYTES {
        return Ok(all);
    }
    // Such a column is a part of the filing's body and no title, and the text has all of it.
    columns.retain(|name, value| {
        !input.is_text(name) || value.as_str().is_none_or(|text| text.len() <= LONGEST_TITLE_BYTES)
    });
    Ok(encoded(&columns))
}
