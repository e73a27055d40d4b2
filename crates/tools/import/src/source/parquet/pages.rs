//! Hides pages that have no values. Pyarrow writes some, and the row reader takes one for the end of its column.

use parquet::{
    bloom_filter::Sbbf,
    column::page::{Page, PageMetadata, PageReader},
    errors::Result,
    file::{
        metadata::{ParquetMetaData, RowGroupMetaData},
        reader::{FileReader, RowGroupReader},
    },
    record::reader::RowIter,
    schema::types::Type,
};

/// A file, one of its row groups, or the pages of a column.
pub struct WithoutEmptyPages<T>(pub T);

impl<F: FileReader> FileReader for WithoutEmptyPages<F> {
    fn metadata(&self) -> &ParquetMetaData {
        self.0.metadata()
    }

    fn num_row_groups(&self) -> usize {
        self.0.num_row_groups()
    }

    fn get_row_group(&self, group: usize) -> Result<Box<dyn RowGroupReader + '_>> {
        Ok(Box::new(WithoutEmptyPages(self.0.get_row_group(group)?)))
    }

    fn get_row_iter(&self, projection: Option<Type>) -> Result<RowIter<'_>> {
        RowIter::from_file(projection, self)
    }
}

impl RowGroupReader for WithoutEmptyPages<Box<dyn RowGroupReader + '_>> {
    fn metadata(&self) -> &RowGroupMetaData {
        self.0.metadata()
    }

    fn num_columns(&self) -> usize {
        self.0.num_columns()
    }

    fn get_column_page_reader(&self, column: usize) -> Result<Box<dyn PageReader>> {
        Ok(Box::new(WithoutEmptyPages(self.0.get_column_page_reader(column)?)))
    }

    fn get_column_bloom_filter(&self, column: usize) -> Option<&Sbbf> {
        self.0.get_column_bloom_filter(column)
    }

    fn get_row_iter(&self, projection: Option<Type>) -> Result<RowIter<'_>> {
        RowIter::from_row_group(projection, self)
    }
}

impl WithoutEmptyPages<Box<dyn PageReader>> {
    fn at_next_page(&mut self) -> Result<&mut dyn PageReader> {
        while self.0.peek_next_page()?.is_some_and(|page| !page.is_dict && page.num_levels == Some(0)) {
            self.0.skip_next_page()?;
        }
        Ok(&mut *self.0)
    }
}

impl PageReader for WithoutEmptyPages<Box<dyn PageReader>> {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        self.at_next_page()?.get_next_page()
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        self.at_next_page()?.peek_next_page()
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.at_next_page()?.skip_next_page()
    }

    fn at_record_boundary(&mut self) -> Result<bool> {
        self.at_next_page()?.at_record_boundary()
    }
}

impl Iterator for WithoutEmptyPages<Box<dyn PageReader>> {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.get_next_page().transpose()
    }
}
