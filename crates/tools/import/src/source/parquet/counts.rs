//! Checks that a file's counts agree. No checksum covers them, and the row reader silently stops at the smallest.

use parquet::{
    errors::{ParquetError, Result},
    file::reader::{FileReader, RowGroupReader},
};

fn agree(what: &str, stated: i64, counted: i128) -> Result<()> {
    if i128::from(stated) == counted {
        return Ok(());
    }
    Err(ParquetError::General(format!("it states {stated} {what}, and has {counted}")))
}

pub fn check(file: &impl FileReader) -> Result<()> {
    let rows = file.metadata().row_groups().iter().map(|group| i128::from(group.num_rows())).sum();
    agree("rows", file.metadata().file_metadata().num_rows(), rows)?;
    (0..file.num_row_groups()).try_for_each(|group| check_group(&*file.get_row_group(group)?))
}

/// Reads only the pages' headers.
fn check_group(group: &dyn RowGroupReader) -> Result<()> {
    for (place, column) in group.metadata().columns().iter().enumerate() {
        if column.column_descr().max_rep_level() == 0 {
            agree("rows in a group", group.metadata().num_rows(), column.num_values().into())?;
        }
        let (mut pages, mut values) = (group.get_column_page_reader(place)?, 0);
        while let Some(page) = pages.peek_next_page()? {
            values += page.num_levels.unwrap_or(0) as i128;
            pages.skip_next_page()?;
        }
        agree("values in a column", column.num_values(), values)?;
    }
    Ok(())
}
