//! Finds a query's terms in a text, with no index.

use foldhash::HashMap;

use crate::{Places, Query, TermId, Unit, Words};

pub(crate) struct Scan {
    /// The byte range of each word.
    pub offsets: Vec<(usize, usize)>,
    positions: Vec<Vec<u32>>,
    starts: [Vec<u32>; 2],
}

impl Scan {
    pub fn new(query: &Query, text: &str) -> Self {
        let terms = query.terms().iter().enumerate();
        let (roots, exact): (Vec<_>, Vec<_>) = terms.partition(|(_, term)| term.root);
        let exact: HashMap<&str, TermId> =
            exact.into_iter().map(|(id, term)| (term.text.as_str(), id)).collect();
        let positions = vec![Vec::new(); query.terms().len()];
        let mut scan = Self { offsets: Vec::new(), positions, starts: Default::default() };
        let mut words = Words::new(text);
        while let Some((word, boundary)) = words.next_with_boundary() {
            let position = scan.offsets.len() as u32;
            scan.offsets.push((word.start, word.end));
            let rooted = roots.iter().filter(|(_, root)| word.text.starts_with(&root.text)).map(|(id, _)| id);
            for &id in rooted.chain(exact.get(word.text)) {
                scan.positions[id].push(position);
            }
            for unit in Unit::ALL.into_iter().filter(|&unit| boundary.ends(unit)) {
                scan.starts[unit as usize].push(position);
            }
        }
        scan
    }

    pub fn found_any(&self) -> bool {
        self.positions.iter().any(|positions| !positions.is_empty())
    }
}

impl Places for Scan {
    fn has(&mut self, term: TermId) -> bool {
        !self.positions[term].is_empty()
    }

    fn positions(&mut self, term: TermId) -> &[u32] {
        &self.positions[term]
    }

    fn starts(&mut self, unit: Unit) -> &[u32] {
        &self.starts[unit as usize]
    }
}
