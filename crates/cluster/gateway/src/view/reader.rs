//! The views, as one caller reads them.

use std::ops::Deref;

use tidemark_api::ApiError;

use super::{
    pin::{Failure, Pin},
    views::Views,
    wanted::Wanted,
};
use crate::caller::Caller;

/// A caller's way to pins. Only the read gate, [`Gateway::reading`](crate::Gateway::reading), makes one.
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    pub views: &'a Views,
    pub caller: &'a Caller,
}

impl<'a> Reader<'a> {
    /// [`Views::pinned`], with pins that carry the caller.
    pub fn pinned<T, F: Future<Output = Result<T, Failure>>>(
        self,
        wanted: &'a Wanted,
        attempt: impl Fn(Pin<'a>) -> F,
    ) -> impl Future<Output = Result<T, ApiError>> {
        self.views.pinned_for(Some(self.caller), wanted, attempt)
    }
}

impl Deref for Reader<'_> {
    type Target = Views;

    fn deref(&self) -> &Views {
        self.views
    }
}
