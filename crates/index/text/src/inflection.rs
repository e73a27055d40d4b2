//! The English plurals and singulars of a word, by spelling alone.
//!
//! With no dictionary, some forms are no words: `parties` gives `partie` beside `party`. Those find nothing, and do no harm.
//! The rules only have to avoid forms that are other words, as `Cas.` would be for `cases`.

/// Shorter words are initials and particles, apart from those in [`IRREGULAR`].
const LEAST_LETTERS: usize = 3;

/// Words that are no nouns, or that only look like another word's plural.
const UNINFLECTED: &str = "about after against all also always and any are because been before being besides between but can \
    could did does for from had has have her hers him his how into its laches less may mens must news nor not our ours \
    over perhaps plus series shall she should species sometimes such than that the their them then there these they this \
    those thus under unless upon versus was were what when where whereas whether which while who whom whose why with \
    without would yes you your";

/// Each singular and its plural. Any regular plural is found too, as `memorandums` is.
const IRREGULAR: &str = "addendum/addenda alias/aliases alumnus/alumni amicus/amici appendix/appendices bias/biases \
    bus/buses calf/calves cargo/cargoes child/children corpus/corpora criterion/criteria curriculum/curricula datum/data \
    dictum/dicta echo/echoes embargo/embargoes erratum/errata foot/feet formula/formulae forum/fora gas/gases goose/geese \
    grandchild/grandchildren half/halves hero/heroes index/indices indicium/indicia knife/knives lens/lenses life/lives \
    matrix/matrices medium/media memorandum/memoranda menu/menus midwife/midwives moratorium/moratoria mouse/mice \
    negro/negroes ox/oxen phenomenon/phenomena referendum/referenda self/selves shelf/shelves stepchild/stepchildren \
    syllabus/syllabi taxi/taxis alibi/alibis bureau/bureaus thief/thieves tomato/tomatoes potato/potatoes tooth/teeth \
    tornado/tornadoes veto/vetoes wharf/wharves wife/wives wolf/wolves";

/// Words that are no plurals, or not of the word that their spelling suggests.
const FALSE_PLURALS: &str = "alexis annis antis apis aris atlantis bonus bris campus cannabis census chris circus corps corpus curtis \
    davis dennis ellis focus francis genus goes harris iris julius juris legis lewis locus lois loris louis lotus marcus \
    maris minus modus morris nexus noes paris status tennis torus travis virus willis \
    actus allis animis annus bellis bonis casus communis consensus contractus cursus delictus denis ferris finis foris fructus \
    gratis gravis jactus levis litis luis mentis minis morbis mortis omnis pais partis quis regis reis situs suis \
    transitus usus";

const MORE_IRREGULAR: &str = "summons/summonses atlas/atlases canvas/canvases quiz/quizzes iris/irises leaf/leaves loaf/loaves \
    hoof/hooves scarf/scarves stimulus/stimuli nucleus/nuclei radius/radii fungus/fungi terminus/termini stratum/strata \
    bacterium/bacteria consortium/consortia symposium/symposia vertebra/vertebrae";

/// These are irregular at the end of a longer word too.
const IRREGULAR_ENDINGS: &str =
    "child/children wife/wives knife/knives shelf/shelves tooth/teeth foot/feet wolf/wolves";

fn pairs(list: &str) -> impl Iterator<Item = (&str, &str)> {
    list.split(' ').filter_map(|pair| pair.split_once('/')).flat_map(|(one, many)| [(one, many), (many, one)])
}

fn is_listed(word: &str, list: &str) -> bool {
    list.split(' ').any(|listed| listed == word)
}

/// The forms of a folded word, other than itself. If one word is a form of another, the reverse holds too.
pub(crate) fn other_forms(word: &str) -> Vec<String> {
    let mut forms = regular_plurals(word);
    for (plural, singular) in [("s", ""), ("es", ""), ("ies", "y"), ("ses", "sis"), ("men", "man")] {
        let singular = word.strip_suffix(plural).map(|stem| format!("{stem}{singular}"));
        forms.extend(
            singular.filter(|singular| regular_plurals(singular).iter().any(|plural| plural == word)),
        );
    }
    let listed = |list| pairs(list).filter(|&(one, _)| one == word).map(|(_, other)| other.to_owned());
    forms.extend(listed(IRREGULAR));
    let compounds = pairs(IRREGULAR_ENDINGS)
        .filter_map(|(one, other)| Some(format!("{}{other}", word.strip_suffix(one)?)));
    for form in listed(MORE_IRREGULAR).chain(compounds) {
        forms.extend((!forms.contains(&form)).then_some(form));
    }
    forms
}

fn may_inflect(word: &str) -> bool {
    word.len() >= LEAST_LETTERS
        && word.bytes().all(|letter| letter.is_ascii_lowercase())
        && !is_listed(word, UNINFLECTED)
}

fn regular_plurals(word: &str) -> Vec<String> {
    if !may_inflect(word) {
        return Vec::new();
    }
    let with = |dropped: usize, ending: &str| format!("{}{ending}", &word[..word.len() - dropped]);

    let mut plurals = match word.as_bytes() {
        // Spelling does not tell `monarchs` from `marches`, nor `memos` from `mottoes`.
        [.., b'c', b'h'] | [_, _, _, _, .., b'o'] => vec![with(0, "es"), with(0, "s")],
        // `Various` and `famous` are no plurals.
        [.., b'i' | b'u'] if !word.ends_with("ou") || is_listed(word, "mou iou bayou caribou") => {
            vec![with(0, "s")]
        }
        [_, _, .., b's', b'i', b's'] => vec![with(2, "es")],
        [.., b's', b's'] | [_, _, _, .., b'u', b's'] | [.., b'x' | b'z'] | [.., b's', b'h'] => {
            vec![with(0, "es")]
        }
        // A word in `s` is taken for a plural, and few nouns end in `i` or `u`.
        [.., b's' | b'i' | b'u'] => Vec::new(),
        [.., before, b'y'] if !b"aeou".contains(before) || word.ends_with("quy") => vec![with(1, "ies")],
        b"man" | [_, _, .., b'm', b'a', b'n'] => vec![with(2, "en"), with(0, "s")],
        _ => vec![with(0, "s")],
    };
    plurals.retain(|plural| may_inflect(plural) && !is_listed(plural, FALSE_PLURALS));
    plurals
}

#[cfg(test)]
mod tests {
    use super::*;

    fn are_forms(pair: &str) -> [bool; 2] {
        let (one, other) = pair.split_once('/').unwrap();
        [(one, other), (other, one)].map(|(word, form)| other_forms(word).iter().any(|found| found == form))
    }

    #[test]
    fn a_singular_and_its_plural_find_each_other() {
        let pairs = "damage/damages party/parties attorney/attorneys witness/witnesses tax/taxes search/searches fee/fees \
            case/cases use/uses bonus/bonuses basis/bases analysis/analyses woman/women human/humans child/children \
            memorandum/memoranda memorandum/memorandums colloquy/colloquies photo/photos veto/vetoes tie/ties \
            epoch/epochs dui/duis mou/mous pakistani/pakistanis guru/gurus summons/summonses torpedo/torpedoes \
            godchild/godchildren housewife/housewives";
        pairs.split(' ').for_each(|pair| assert_eq!(are_forms(pair), [true; 2], "{pair}"));
    }

    #[test]
    fn other_words_are_no_forms() {
        let pairs = "new/news doe/does cas/cases los/loses us/uses rat/rates it/its men/mens oman/omen les/less car/cares \
            corp/corps situ/situs transitu/transitus sui/suis qui/quis pari/paris sho/shoes cano/canoes";
        pairs.split(' ').for_each(|pair| assert_eq!(are_forms(pair), [false; 2], "{pair}"));
        assert!(["the", "of", "1983", "10b", "été"].iter().all(|word| other_forms(word).is_empty()));
    }
}
