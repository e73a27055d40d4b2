use proptest::{collection::vec, prelude::*, sample};
use tidemark_core::record::UnstampedPut;

use super::*;

const ID: BatchId = BatchId([7; 16]);

/// Few distinct ids, so that slots often hold several puts.
fn puts() -> impl Strategy<Value = Vec<Put>> {
    let put = (0..40u32, 1..1000u64, any::<u64>(), vec(any::<u8>(), 0..50)).prop_map(
        |(number, revision, stamp, content)| {
            let id = format!("filing-{number}");
            Put {
                key: DocKey::of(&id),
                id,
                revision: Revision(revision),
                stamp: PutStamp(stamp),
                content: content.into(),
            }
        },
    );
    vec(put, 0..60)
}

fn directives() -> impl Strategy<Value = Vec<Bytes>> {
    vec(vec(any::<u8>(), 0..20).prop_map(Bytes::from), 0..3)
}

fn slots() -> impl Strategy<Value = SlotRange> {
    (0..=SLOTS, 0..=SLOTS).prop_map(|(a, b)| SlotRange { start: a.min(b), end: a.max(b) })
}

fn expected(puts: &[Put], slots: SlotRange) -> Vec<Put> {
    let in_slot = |slot| puts.iter().filter(move |put| put.key.slot() == slot).cloned();
    (slots.start..slots.end).flat_map(in_slot).collect()
}

fn cut(batch: &Bytes, slots: SlotRange) -> Slice {
    Layout::parse(batch).unwrap().slice(batch, slots)
}

proptest! {
    #[test]
    fn a_slice_holds_its_slots_in_order_and_all_directives(
        puts in puts(), directives in directives(), slots in slots(),
    ) {
        let batch = encode(ID, Commit(9), &puts, &directives).unwrap();
        let layout = Layout::parse(&batch).unwrap();
        prop_assert_eq!((layout.id, layout.expires, layout.bytes()), (ID, Commit(9), batch.len()));
        prop_assert!(batch.len() <= size_bound(&puts, &directives));
        let changes = layout.slice(&batch, slots).decode(ID, slots).unwrap().in_commit(Commit(5));
        prop_assert_eq!(changes, Changes { puts: expected(&puts, slots), directives });
    }

    #[test]
    fn every_flipped_bit_and_every_cut_is_damage(
        puts in puts(), directives in directives(), place: sample::Index, bit in 0..8u8,
    ) {
        let mut batch = encode(ID, Commit(9), &puts, &directives).unwrap().to_vec();
        let place = place.index(batch.len());
        prop_assert!(matches!(Layout::parse(&batch[..place]), Err(Damaged(_))));
        batch[place] ^= 1u8 << bit;
        prop_assert!(matches!(Layout::parse(&batch), Err(Damaged(_))));
    }

    #[test]
    fn a_slice_of_other_slots_is_refused_or_right(puts in puts(), served in slots(), wanted in slots()) {
        let batch = encode(ID, Commit(9), &puts, &[]).unwrap();
        if let Ok(changes) = cut(&batch, served).decode(ID, wanted) {
            prop_assert_eq!(changes.in_commit(Commit(5)).puts, expected(&puts, wanted));
        }
    }

    #[test]
    fn noise_is_refused(noise in vec(any::<u8>(), 0..200), slots in slots()) {
        prop_assert!(Layout::parse(&[&MAGIC[..], &noise].concat()).is_err());
        let head = cut(&encode(ID, Commit(9), &[], &[]).unwrap(), slots).head;
        let slice = Slice { head, runs: noise.into() };
        prop_assert!(slice.decode(ID, slots).is_err());
    }
}

#[test]
fn parts_of_another_batch_are_refused() {
    let slice = |id| cut(&encode(id, Commit(9), &[], &[]).unwrap(), SlotRange::ALL);
    let (ours, theirs) = (slice(ID), slice(BatchId([8; 16])));
    assert_eq!(ours.verify(ID, SlotRange::ALL), Ok(()));
    assert!(theirs.verify(ID, SlotRange::ALL).is_err());
    assert!(Slice { head: ours.head, runs: theirs.runs }.verify(ID, SlotRange::ALL).is_err());
}

/// A batch with no puts, in any version of the format.
fn empty_batch(version: u32) -> Vec<u8> {
    let mut batch = encode(ID, Commit(9), &[], &[]).unwrap().to_vec();
    let head = Layout::parse(&batch).unwrap().head();
    let sum = checksum(&version.to_le_bytes(), &batch[CHECKED_FROM..head.end]);
    let (header, _) = Header::mut_from_prefix(&mut batch).unwrap();
    (header.version, header.checksum) = (version.into(), sum.into());
    batch
}

#[test]
fn a_newer_version_is_not_taken_for_damage() {
    assert_eq!(Layout::parse(&empty_batch(VERSION + 1)), Err(BatchError::Newer(VERSION + 1)));
}

#[test]
fn puts_of_the_formats_without_stamps_keep_the_order_that_they_had() {
    let old =
        UnstampedPut { key: DocKey::of("a"), id: "a".into(), revision: Revision(4), content: "text".into() };
    let slot = old.key.slot();
    for (version, stamp) in [(1, PutStamp::before(Commit(5))), (2, PutStamp::ZERO)] {
        let mut batch = empty_batch(version);
        batch.truncate(batch.len() - size_of::<RunHeader>());
        append_run(&mut batch, ID, 0..slot, &[&old]);
        append_run::<Put>(&mut batch, ID, slot + 1..SLOTS, &[]);
        let decoded = cut(&batch.into(), SlotRange::ALL).decode(ID, SlotRange::ALL).unwrap();
        assert_eq!(decoded.in_commit(Commit(5)).puts, [old.clone().stamped(stamp)]);
    }
}
