//! Feeds damaged input to every parser that this project wrote. None may panic, hang or allocate much.
//!
//! `TIDEMARK_FUZZ_ROUNDS=100` tries a hundred times as many inputs. Each is a function of its number, which a
//! failure prints.

#[path = "../../src/entropy.rs"]
mod entropy;
mod files;
mod guard;
mod messages;
mod mutate;
mod packed_texts;
mod requests;
