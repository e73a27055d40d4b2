//! What only the `pandas` entry of a Parquet file says: zones, types that Parquet lacks, and an index with no column.

use serde::Deserialize;
use serde_json::Value;

use super::{of_foreign_type, times::Times};

/// NumPy's names for the types whose stored values are bare counts, or parts of a value.
const FOREIGN_TYPES: [&str; 3] = ["interval", "period", "timedelta"];

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Frame {
    index_columns: Vec<FrameIndex>,
    columns: Vec<Value>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum FrameIndex {
    Range { name: Value, start: i64, stop: i64, step: i64 },
    Column(serde::de::IgnoredAny),
}

/// Evenly spaced whole numbers, such as the matters 101, 102 and 103. Pandas saves only how they run.
pub struct RangeColumn {
    pub name: String,
    start: i64,
    stop: i64,
    step: i64,
}

impl RangeColumn {
    /// Rows count from 0. Nothing past the range's end.
    pub fn at(&self, row: i64) -> Option<i64> {
        let value = self.start.checked_add(self.step.checked_mul(row)?)?;
        (self.stop.cmp(&value) == self.step.cmp(&0)).then_some(value)
    }

    /// A program that filters or splits a table copies the entry unchanged, and the rows' numbers are then lost.
    pub fn check(&self, rows: i64) -> Result<(), String> {
        if rows == 0 || (self.at(rows - 1).is_some() && self.at(rows).is_none()) {
            return Ok(());
        }
        Err(format!(
            "`{}` was the data frame's index, and its values don't fit this file's rows; save the frame after \
             reset_index(), or see --ignore",
            self.name
        ))
    }
}

impl Frame {
    pub fn parse(json: &str) -> Result<Self, String> {
        serde_json::from_str(json).map_err(|error| format!("its `pandas` entry can't be read: {error}"))
    }

    /// Adds the zones that `times` lacks. It refuses a wanted column whose values would be misread.
    pub fn explain(&self, times: &mut Times, is_wanted: impl Fn(&str) -> bool) -> Result<(), String> {
        for column in &self.columns {
            let name = column["field_name"].as_str().or(column["name"].as_str());
            let Some(name) = name.filter(|name| is_wanted(name) && !times.members.contains_key(*name)) else {
                continue;
            };
            let kind = column["numpy_type"].as_str().unwrap_or_default();
            if FOREIGN_TYPES.iter().any(|foreign| kind.starts_with(foreign)) {
                return Err(of_foreign_type(name, kind));
            } else if let Some(zone) = column["metadata"]["timezone"].as_str() {
                // Python writes a fixed offset as UTC-05:00.
                let zone = zone.strip_prefix("UTC").filter(|offset| !offset.is_empty()).unwrap_or(zone);
                times.members.insert(name.into(), Times::in_zone(Some(zone))?);
            }
        }
        Ok(())
    }

    /// A range with no name only numbers the rows.
    pub fn ranges(self) -> impl Iterator<Item = RangeColumn> {
        self.index_columns.into_iter().filter_map(|index| match index {
            FrameIndex::Range { name: Value::Null, .. } | FrameIndex::Column(_) => None,
            FrameIndex::Range { name, start, stop, step } => {
                let name = name.as_str().map_or_else(|| name.to_string(), String::from);
                Some(RangeColumn { name, start, stop, step })
            }
        })
    }
}
