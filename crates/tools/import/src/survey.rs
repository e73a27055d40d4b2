//! The first pass: checks every filing, so that a fault near the end is not found after hours of writing.

use std::{
    collections::{BTreeSet, HashMap},
    path::PathBuf,
};

use tidemark_client::api::{ApiError, MadeBy, Status};
use tidemark_core::{DocKey, Index, PerIndex, limits::MAX_DOCUMENT_TOKENS};

use crate::{
    BadInput, Error, Filing, Input, Place,
    columns::Columns,
    error::excerpt,
    repeats::{Puts, Replaced},
    source,
};

/// Enough to show a pattern, and few enough to read.
pub(crate) const MAX_FAULTS: usize = 10;

#[derive(Clone, Debug)]
pub struct Survey {
    pub filings: u64,
    pub bytes: u64,
    /// How many filings bring content for each index.
    pub content: PerIndex<u64>,
    /// How many have text, and lack a kind of vector.
    pub encodable: u64,
    pub replaced: Replaced,
    /// How many texts are empty.
    pub empty: u64,
    /// Files in folders that are not text files.
    pub other_files: u64,
    /// How many filings are text files.
    pub whole_files: u64,
    /// About values that are imported as they are, and may not be what was meant.
    pub warnings: Vec<String>,
    /// Of all the filings, in order.
    pub hash: blake3::Hash,
}

impl Input {
    /// With a cluster, also checks that it takes the input's vectors, which `MadeBy` says the origin of.
    pub fn survey(&self, cluster: Option<(&Status, &MadeBy)>, progress: impl Fn()) -> Result<Survey, Error> {
        self.check_options().map_err(|bad| Error::Rejected(vec![bad]))?;
        let (mut filings, mut bytes, mut encodable, mut empty) = (0, 0, 0, 0);
        let (mut content, mut hasher) = (PerIndex::<u64>::default(), blake3::Hasher::new());
        let (mut puts, mut faults) = (Puts::default(), Vec::new());
        let (mut columns, mut file_ids) = (Columns::new(self), FileIds::default());
        let mut unused =
            BTreeSet::from_iter(self.files.iter().map(PathBuf::as_path).filter(|it| !it.is_dir()));
        for filing in self.filings() {
            let checked = filing.and_then(|filing| {
                check_vectors(&filing, cluster).and_then(|()| file_ids.add(&filing)).map(|()| filing)
            });
            let filing = match checked {
                Ok(filing) => filing,
                Err(bad) => {
                    faults.push(bad);
                    if faults.len() == MAX_FAULTS { break } else { continue }
                }
            };
            columns.add(&filing);
            unused.remove(&*filing.place.file);
            filings += 1;
            bytes += filing.bytes() as u64;
            filing.hash_into(&mut hasher);
            Index::ALL
                .into_iter()
                .for_each(|index| content[index] += u64::from(filing.has_content_for(index)));
            encodable += u64::from(filing.lacks_vectors());
            empty += u64::from(filing.text.as_ref().is_some_and(|text| text.trim().is_empty()));
            puts.add(&filing, cluster.is_some_and(|(status, _)| status.models.is_some()));
            progress();
        }
        let other_files = source::other_files(self);
        if faults.is_empty() && filings > 0 {
            faults.extend(columns.faults().take(MAX_FAULTS));
        } else if faults.is_empty() && !self.documents.failed.is_empty() {
            faults.extend(self.documents.failed.iter().cloned());
        } else if faults.is_empty() && other_files > 0 {
            let folder = self.files.iter().find(|path| path.is_dir()).unwrap_or(&self.files[0]);
            faults.push(Place::file(folder).bad(
                "a folder is read only for text, PDF and Word files, and this has none; name its other files, as in FOLDER/*.parquet",
            ));
        }
        if !faults.is_empty() {
            return Err(Error::Rejected(faults));
        } else if filings == 0 {
            return Err(Error::Empty);
        }
        for bad in &self.documents.failed {
            unused.remove(&*bad.place.file);
        }
        let unused = unused.into_iter().map(|file| Place::file(file).bad("it holds no filings.").to_string());
        Ok(Survey {
            filings,
            bytes,
            content,
            encodable,
            replaced: puts.replaced(),
            empty,
            other_files,
            whole_files: file_ids.0.len() as u64,
            warnings: unused
                .chain(columns.warnings())
                .chain(self.documents.warnings.iter().cloned())
                .collect(),
            hash: hasher.finalize(),
        })
    }
}

/// The ids that were made from files' names, each with a hash of its text.
#[derive(Default)]
struct FileIds(HashMap<DocKey, DocKey>);

impl FileIds {
    fn add(&mut self, filing: &Filing) -> Result<(), BadInput> {
        let Some(text) = filing.text.as_deref().filter(|_| filing.is_whole_file).map(DocKey::of) else {
            return Ok(());
        };
        if *self.0.entry(DocKey::of(&filing.id)).or_insert(text) == text {
            return Ok(());
        }
        Err(filing.place.bad(format_args!(
            "an earlier file of the input has the same id, {}; import the folder above both, or each with its own --id-prefix",
            excerpt(&filing.id)
        )))
    }
}

impl Filing {
    pub(crate) fn lacks_vectors(&self) -> bool {
        self.text.is_some() && (self.vector.is_none() || self.tokens.is_none())
    }
}

fn check_vectors(filing: &Filing, cluster: Option<(&Status, &MadeBy)>) -> Result<(), BadInput> {
    let Some((status, made_by)) = cluster else { return Ok(()) };
    for index in [Index::Dense, Index::Token].into_iter().filter(|&index| filing.has_content_for(index)) {
        MadeBy::check(Some(made_by), index, status.models.as_ref()).map_err(|_| {
            let column = if index == Index::Dense { "vector" } else { "tokens" };
            filing.place.bad(format_args!(
                "the cluster takes `{column}` only from its own model, which `tidemark status` shows. If that made \
                 it, name it in --{index}-model; or give --ignore {column}, to have it made from the text"
            ))
        })?;
    }
    let check = |name, values: Result<&[f32], ApiError>, dims| {
        let values = values.map_err(|error| filing.place.bad(error.message))?;
        tidemark_vector::check(values, dims)
            .map_err(|error| filing.place.bad(format_args!("`{name}`: {error}")))
    };
    if let Some(vector) = &filing.vector {
        check("vector", vector.checked(status.dense_dims), status.dense_dims)?;
    }
    if let Some(tokens) = &filing.tokens {
        check("tokens", tokens.checked(status.token_dims, MAX_DOCUMENT_TOKENS), status.token_dims)?;
    }
    Ok(())
}
