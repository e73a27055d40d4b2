//! Reads files of filings and writes them to a cluster.
//!
//! The input is read twice, with 40 bytes of memory a filing. [`Input::survey`] checks all of it before anything is written;
//! [`Import::run`] then sends it, from where an earlier run of the same input stopped.

mod batch;
mod blanks;
mod bookmark;
mod columns;
mod conflicts;
mod deliver;
pub mod documents;
mod error;
mod filing;
mod given_fields;
mod lists;
mod memory;
mod older_vectors;
mod options;
mod picking;
mod repeats;
mod resume;
mod source;
mod stream;
mod survey;
mod value;

pub use batch::Encode;
pub use deliver::{Import, Outcome};
pub use error::{BadInput, Error, Place};
pub use filing::Filing;
pub use given_fields::FieldReader;
pub use options::{ColumnType, Format, Input, column_name};
pub use source::{Parts, file_being_decoded};
pub use stream::StreamStamps;
pub use survey::Survey;
