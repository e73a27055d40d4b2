//! The rule of the level that tests upgrade to: `w` is `vv`, as in `VVilliam`.
//!
//! It changes many of the stored words and hardly any answer. So the checkers need know nothing of it, and yet a query
//! that is read by other rules than its index gets an answer that they reject.

use tidemark_core::Level;

use super::Word;

/// The last word, if the rule is in force.
pub(super) struct Respeller(Option<String>);

impl Respeller {
    pub fn new() -> Self {
        Self((Level::in_force() == Level::REHEARSAL).then(String::new))
    }

    /// In a release it is false when compiled.
    #[inline(always)]
    pub fn is_on(&self) -> bool {
        Level::LAST == Level::REHEARSAL && self.0.is_some()
    }

    #[inline(always)]
    pub fn respell<'a>(&'a mut self, word: Word<'a>) -> Word<'a> {
        if !self.is_on() || !word.text.contains('w') {
            return word;
        }
        let text = self.0.insert(word.text.replace('w', "vv"));
        let mut head = [0; 16];
        head.iter_mut().zip(text.bytes()).for_each(|(place, byte)| *place = byte);
        Word { text, head: u128::from_le_bytes(head), ..word }
    }
}
