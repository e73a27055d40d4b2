//! The keyword index against brute force.

mod bound;
mod crowds;
mod language;
mod naive;
mod ranking;

mod scifact;
mod segments;
mod statistics;
mod support;
mod tiles;
