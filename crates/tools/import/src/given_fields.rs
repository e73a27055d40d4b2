//! Reads the fields that another command is given, as an import would store them.

use clap::{Args, Command, FromArgMatches};
use serde_json::{Map, Value};

use crate::{ColumnType, Input, options::Markup, source, value};

pub struct FieldReader(Input);

impl FieldReader {
    pub fn new(types: Vec<ColumnType>) -> Self {
        let options = Input::augment_args(Command::new("import")).get_matches_from(["import", "-"]);
        let defaults = Input::from_arg_matches(&options).expect("only the file has no default");
        Self(Input { types, markup: Some(Markup::None), ..defaults })
    }

    /// As a table's cell, which says no type itself.
    pub fn cell(&self, name: &str, text: &str) -> Result<Value, String> {
        let column = crate::column_name(name);
        self.checked(&column, value::of_cell(&column, text, b',', &self.0)?)
    }

    /// As a line's `fields`.
    pub fn object(&self, json: &str) -> Result<Map<String, Value>, String> {
        let Value::Object(fields) = source::parse_fields(json, &self.0)? else {
            unreachable!("it reads an object")
        };
        fields
            .into_iter()
            .map(|(name, value)| self.checked(&name, value).map(|value| (name, value)))
            .collect()
    }

    fn checked(&self, name: &str, value: Value) -> Result<Value, String> {
        value::field(name, self.0.kind(name), value, &self.0)
    }
}
