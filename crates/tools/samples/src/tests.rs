//! A message is stored as released, and then changed in each way that a maintainer might.

use serde::Deserialize;
use tidemark_core::{Since, TokenBits};

use super::*;

/// Makes a module with one version of the message.
macro_rules! version {
    ($name:ident, { $($fields:tt)* }, { $($variants:tt)* }) => {
        mod $name {
            use super::*;

            #[derive(Serialize, Deserialize)]
            struct Message { bits: TokenBits, actions: Vec<Action>, $($fields)* }

            #[derive(Serialize, Deserialize)]
            enum Action { Nothing, Many(Vec<Action>), $($variants)* }

            pub fn samples() -> Samples {
                let mut samples = Samples::default();
                samples.add::<Message>("message");
                samples
            }
        }
    };
}

type Next = Since<{ Level::REHEARSAL.number() }, u8>;

version!(released, { first: u32, last: u32 }, { Put(Option<String>) });
version!(added, { first: u32, last: u32, more: bool }, { Put(Option<String>) });
version!(swapped, { last: u32, first: u32 }, { Put(Option<String>) });
version!(widened, { first: u32, last: u64 }, { Put(Option<String>) });
version!(changed_variant, { first: u32, last: u32 }, { Put(Option<(String, u8)>) });
version!(inserted_variant, { first: u32, last: u32 }, { Delete, Put(Option<String>) });
version!(appended_variant, { first: u32, last: u32 }, { Put(Option<String>), Delete });
version!(at_next_level, { first: u32, more: Next, last: u32 }, { Put(Option<String>), Delete });

#[test]
fn a_released_level_is_bound_and_an_unreleased_one_is_not() {
    let folder = tempfile::tempdir().unwrap();
    let shelf = |program, released| Shelf { folder: folder.path().into(), program, released };
    let only_newest = Program { oldest: Level::NEWEST, newest: Level::NEWEST };
    let (before, after) = (shelf(only_newest, Level::L1), shelf(only_newest, Level::NEWEST));
    let next = shelf(Program { newest: Level::REHEARSAL, ..only_newest }, Level::NEWEST);
    assert!(after.check("test", &released::samples()).is_err(), "nothing is stored yet");
    before.store("test", &released::samples()).unwrap();
    after.check("test", &released::samples()).unwrap();
    assert!(after.store("test", &added::samples()).unwrap_err().contains("add a level"));

    let breaking = [
        added::samples,
        swapped::samples,
        widened::samples,
        changed_variant::samples,
        inserted_variant::samples,
    ];
    for changed in breaking.map(|samples| samples()) {
        before.check("test", &changed).unwrap();
        for shelf in [&after, &next] {
            assert!(shelf.check("test", &changed).unwrap_err().contains("has changed"));
        }
    }
    assert!(after.check("test", &appended_variant::samples()).unwrap_err().contains("Action::Delete is new"));
    assert!(after.check("test", &Samples::default()).unwrap_err().contains("message is gone"));
    next.check("test", &at_next_level::samples()).unwrap();
}

#[test]
fn method_numbers_are_found_in_both_of_their_forms() {
    let lines = [
        "    const METHOD: u16 = 200;",
        "    400 Search: A => B;",
        "    101: A => B,",
        "404 => None,",
        "let a = 300;",
    ];
    assert_eq!(lines.map(method_in), [Some("200"), Some("400"), Some("101"), None, None]);
}

#[test]
fn the_level_of_a_release_is_marked_as_released() {
    assert_eq!(
        (env!("CARGO_PKG_VERSION"), Level::RELEASED),
        ("0.6.0", Level::L7),
        "for a release, run scripts/store-samples, and then set `Level::RELEASED` and this pair"
    );
}
