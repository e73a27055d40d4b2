//! Finds a query's terms in a text, with no index.

use foldhash::HashMap;

use crate::{Mark, Places, Query, Rules, TermId, Words};

pub(crate) struct Scan {
    /// The byte range of each word.
    pub offsets: Vec<(usize, usize)>,
    /// For each term, the first that is spelled alike. Only that one has positions.
    alike: Vec<TermId>,
    positions: Vec<Vec<u32>>,
    marked: [Vec<u32>; Mark::ALL.len()],
}

impl Scan {
    pub fn new(query: &Query, text: &str, rules: Rules) -> Self {
        let terms = query.terms().iter().enumerate();
        let (roots, exact): (Vec<_>, Vec<_>) = terms.partition(|(_, term)| term.root);
        let exact: HashMap<&str, TermId> =
            exact.into_iter().rev().map(|(id, term)| (term.text.as_str(), id)).collect();
        let alike = query.terms().iter().enumerate();
        let alike = alike.map(|(id, term)| if term.root { id } else { exact[term.text.as_str()] }).collect();
        let positions = vec![Vec::new(); query.terms().len()];
        let mut scan = Self { offsets: Vec::new(), alike, positions, marked: Default::default() };
        let mut words = Words::under(rules, text);
        while let Some((word, marks)) = words.next_with_marks() {
            let position = scan.offsets.len() as u32;
            scan.offsets.push((word.start, word.end));
            let rooted = roots.iter().filter(|(_, root)| word.text.starts_with(&root.text)).map(|(id, _)| id);
            for &id in rooted.chain(exact.get(word.text)) {
                scan.positions[id].push(position);
            }
            for mark in marks.iter() {
                scan.marked[mark as usize].push(position);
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
        !self.positions[self.alike[term]].is_empty()
    }

    fn positions(&mut self, term: TermId) -> &[u32] {
        &self.positions[self.alike[term]]
    }

    fn marked(&mut self, mark: Mark) -> &[u32] {
        &self.marked[mark as usize]
    }
}
