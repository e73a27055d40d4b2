//! The court that a citation gives with its date, and whether a filing is that court's.
//!
//! Both are brought to one short form, which is CourtListener's where that has one: `9th Cir.` is `ca9`, and `S.D.N.Y.` is `nysd`.

use std::sync::LazyLock;

use regex::Regex;

/// Each has its name, its abbreviation in citations, and its postal code.
const STATES: &str = "west virginia,wva,wv;district of columbia,dc,dc;alabama,ala,al;alaska,alaska,ak;arizona,ariz,az;\
    arkansas,ark,ar;california,cal,ca;colorado,colo,co;connecticut,conn,ct;delaware,del,de;florida,fla,fl;georgia,ga,ga;\
    hawaii,haw,hi;idaho,idaho,id;illinois,ill,il;indiana,ind,in;iowa,iowa,ia;kansas,kan,ks;kentucky,ky,ky;louisiana,la,la;\
    maine,me,me;maryland,md,md;massachusetts,mass,ma;michigan,mich,mi;minnesota,minn,mn;mississippi,miss,ms;missouri,mo,mo;\
    montana,mont,mt;nebraska,neb,ne;nevada,nev,nv;new hampshire,nh,nh;new jersey,nj,nj;new mexico,nm,nm;new york,ny,ny;\
    north carolina,nc,nc;north dakota,nd,nd;ohio,ohio,oh;oklahoma,okla,ok;oregon,or,or;pennsylvania,pa,pa;puerto rico,pr,pr;\
    rhode island,ri,ri;south carolina,sc,sc;south dakota,sd,sd;tennessee,tenn,tn;texas,tex,tx;utah,utah,ut;vermont,vt,vt;\
    virginia,va,va;washington,wash,wa;wisconsin,wis,wi;wyoming,wyo,wy";
const CIRCUITS: &str = "first second third fourth fifth sixth seventh eighth ninth tenth eleventh";
const DISTRICTS: [&str; 6] = ["northern", "southern", "eastern", "western", "middle", "central"];
/// The words that tell a state's court, and how citations abbreviate it after the state. The first that fits counts.
const STATE_COURTS: [(&str, &[&str]); 10] = [
    ("special appeals", &["ctspecapp", "app"]),
    ("criminal appeals", &["crimapp", "ctcrimapp"]),
    ("civil appeals", &["civapp", "ctcivapp"]),
    ("appellate division", &["appdiv", "superctappdiv"]),
    ("supreme", &[""]),
    ("appeal", &["ctapp", "app", "appct", "distctapp"]),
    ("appellate", &["ctapp", "app", "appct"]),
    ("chancery", &["ch"]),
    ("superior", &["super", "superct"]),
    ("commonwealth court", &["commw", "commwct"]),
];
/// The same for the federal courts that have no circuit or district.
const NATIONAL_COURTS: [(&str, &[&str]); 5] = [
    ("court of federal claims", &["fedcl"]),
    ("court of claims", &["ctcl"]),
    ("court of international trade", &["ctintltrade"]),
    ("tax court", &["tc"]),
    ("veterans claims", &["vetapp"]),
];
const SUPREME: &str = "scotus";
/// A filing names its court within so many bytes, on lines that are no longer than the second.
const HEAD_BYTES: usize = 2000;
const LINE_BYTES: usize = 120;

fn pattern(written: &str) -> Regex {
    Regex::new(written).expect("the pattern is valid")
}

static NO_COURT: LazyLock<Regex> = LazyLock::new(|| {
    pattern(
        r"(?-u:\b)(?:(?:Jan|Feb|Mar|Apr|May|June?|July?|Aug|Sept?|Oct|Nov|Dec)[a-z]*\.?(?: [0-9]{1,2},?| Term)? *$|[Ee]n [Bb]anc)",
    )
});
static CIRCUIT: LazyLock<Regex> =
    LazyLock::new(|| pattern(r"^(?:([0-9]+)(?:st|n?d|r?d|th)cir|(dc|fed)cir|ca([0-9]+|dc|fed))(?:cuit)?$"));
/// What follows these is about the court below.
static BELOW: LazyLock<Regex> = LazyLock::new(|| {
    pattern(r"(?i)appeals? from|certiorari|on (?:writ|petition|review|appeal)|error to|review of")
});

fn states() -> impl Iterator<Item = [&'static str; 3]> {
    STATES.split(';').filter_map(|it| Vec::from_iter(it.split(',')).try_into().ok())
}

/// Whether these folded letters are a state's name.
pub(crate) fn is_state(letters: &[u8]) -> bool {
    states().any(|it| it[0].bytes().filter(|&it| it != b' ').eq(letters.iter().copied()))
}

#[derive(Clone, Debug, PartialEq)]
pub struct Court(String);

impl Court {
    /// Of what stands before the year in a citation's parenthesis. Nothing, if that is only the rest of a date.
    pub(crate) fn read(written: &str) -> Option<Self> {
        let letters =
            NO_COURT.replace_all(written, "").replace(|it: char| !it.is_alphanumeric(), "").to_lowercase();
        let circuit = || match CIRCUIT.captures(&letters)?.iter().skip(1).flatten().next()?.as_str() {
            "fed" => Some("cafc".into()),
            own => Some(format!("ca{own}")),
        };
        let district = || {
            let (direction, state) = letters.split_once('d')?;
            let [.., code] = states().find(|it| it[1] == state)?;
            ["", "n", "s", "e", "w", "m", "c"].contains(&direction).then(|| format!("{code}{direction}d"))
        };
        let supreme = (letters == "us").then(|| SUPREME.into());
        Some(Self(supreme.or_else(circuit).or_else(district).unwrap_or(letters)))
            .filter(|it| !it.0.is_empty())
    }

    pub(crate) fn is_supreme(&self) -> bool {
        self.0 == SUPREME
    }

    /// Whether it is the court of a filing with this text, and with these values in a field for that.
    pub fn is_of(&self, text: &str, values: &[&str]) -> bool {
        let is_named = |name: &str| {
            let state = |own: &str| states().find_map(|it| own.strip_prefix(it[1])).map(String::from);
            // A citation leaves out the state that its reporter shows.
            short_forms(name).iter().any(|own| *own == self.0 || state(own).as_ref() == Some(&self.0))
        };
        values.iter().any(|value| Self::read(value).as_ref() == Some(self) || is_named(value))
            || name_in(text).is_some_and(|name| is_named(&name))
    }
}

/// The lines with which a text's heading names its own court.
fn name_in(text: &str) -> Option<String> {
    let head = &text[..text.floor_char_boundary(HEAD_BYTES)];
    let head = &head[..BELOW.find(head).map_or(head.len(), |it| it.start())];
    let lines = head.lines().map(|it| it.trim().to_lowercase()).filter(|it| !it.is_empty());
    // A court may be a party, as in `Doe v. Superior Court`.
    let mut is_party = false;
    let is_other = |line: &String| {
        let has = |word| line.split(|it: char| !it.is_alphabetic()).any(|it| it == word);
        let follows_versus =
            std::mem::replace(&mut is_party, line.trim_end_matches('.').rsplit(' ').next() == Some("v"));
        follows_versus || has("v") || !has("court")
    };
    let mut lines = lines.take_while(|it| it.len() <= LINE_BYTES).skip_while(is_other);
    let first = lines.next()?;
    let goes_on = |line: &String| {
        ["for ", "of ", "district of ", "state of "].iter().any(|it| line.starts_with(it))
            || [" circuit", " district of ", "appellate division"].iter().any(|it| line.contains(it))
    };
    Some(lines.take(2).take_while(goes_on).fold(first, |name, line| name + " " + &line))
}

/// Those of a court's whole name, such as `United States Court of Appeals for the Ninth Circuit`.
fn short_forms(name: &str) -> Vec<String> {
    let name = name.to_lowercase();
    let words = Vec::from_iter(name.split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty()));
    let name = format!(" {} ", words.join(" "));
    let has = |words: &str| name.contains(&format!(" {words}"));
    // A county or a city may follow, as in `Missouri Court of Appeals, Kansas City District`.
    let state =
        states().filter_map(|it| Some((name.find(&format!(" {} ", it[0]))?, it))).min().map(|it| it.1);
    if let Some((_, forms)) = NATIONAL_COURTS.iter().find(|it| state.is_none() && has(it.0)) {
        return forms.iter().map(|&it| it.into()).collect();
    }
    let is_federal = has("united states") || has("u s ");
    if has("appeals") && has("circuit") && (is_federal || state.is_none()) {
        let numbered = (1..).zip(CIRCUITS.split(' ')).map(|(number, word)| (word, number.to_string()));
        let mut all = numbered.chain([("columbia", "dc".into()), ("federal", "fc".into())]);
        return Vec::from_iter(
            all.find(|it| has(&format!("{} circuit", it.0))).map(|it| format!("ca{}", it.1)),
        );
    }
    match state {
        None => Vec::from_iter((is_federal && has("supreme court")).then(|| SUPREME.into())),
        Some([_, abbreviation, code]) if is_federal => {
            let is_own = |it: &&&str| has(&format!("{it} district")) || has(&format!("{} d ", &it[..1]));
            let direction = DISTRICTS.iter().find(is_own).map_or("", |it| &it[..1]);
            let district = has("district court").then(|| format!("{code}{direction}d"));
            Vec::from_iter(
                district.or(has("bankruptcy court").then(|| format!("bankr{direction}d{abbreviation}"))),
            )
        }
        Some([_, abbreviation, _]) => {
            let endings = match STATE_COURTS.iter().find(|it| has(it.0)) {
                // New York's Supreme Court is a trial court, and these courts of appeals are the highest.
                Some(("supreme", _)) if abbreviation == "ny" => &["supct"],
                Some(("appeal", _)) if ["ny", "md", "dc"].contains(&abbreviation) => &[""],
                found => found.map_or(&[][..], |it| it.1),
            };
            endings.iter().map(|it| format!("{abbreviation}{it}")).collect()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_court_is_borne_out_only_by_its_own_name() {
        let ninth = "UNITED STATES COURT OF APPEALS\nFOR THE NINTH CIRCUIT\n\nDOE v. TEXAS\n\n\
            Appeal from the United States District Court for the Southern District of California";
        let all = [
            (["9th Cir.", "CA9"], ninth, "ca9"),
            (["2d Cir.", "2nd Cir. May 1,"], "United States Court of Appeals, Second Circuit.", "2d Cir."),
            (
                ["D.C. Cir.", "CADC"],
                "United States Court of Appeals for the District of Columbia Circuit",
                "cadc",
            ),
            (
                ["S.D. Cal.", "SD Cal."],
                "UNITED STATES DISTRICT COURT\nSOUTHERN DISTRICT OF CALIFORNIA",
                "casd",
            ),
            (["S.D.N.Y.", "SDNY"], "United States District Court, S.D. New York.", "nysd"),
            (["D.D.C.", "DDC"], "United States District Court for the District of Columbia", "dcd"),
            (["D. Mass.", "D. Mass. Dec. 12,"], "U.S. District Court, D. Massachusetts.", "mad"),
            (["Tex.", "Tex"], "IN THE SUPREME COURT OF TEXAS", "tex"),
            (
                ["Tex. Crim. App.", "Crim. App."],
                "Court of Criminal Appeals of Texas",
                "Texas Court of Criminal Appeals",
            ),
            (
                ["Cal. Ct. App.", "Cal. App."],
                "Court of Appeal of California, Second District",
                "California Court of Appeal",
            ),
            (["Va.", "Va"], "Supreme Court of Virginia", "va"),
            (
                ["Kan. Ct. App.", "Kan. App."],
                "Ann COURTNEY v. ROE\n\nCourt of Appeals of Kansas",
                "Kansas Court of Appeals",
            ),
            (
                ["Mo. Ct. App.", "Mo. App."],
                "Missouri Court of Appeals, Kansas City District",
                "Missouri Court of Appeals",
            ),
            (
                ["4th Cir.", "CA4"],
                "DOE\nv.\nSUPREME COURT OF VIRGINIA\nNo. 7\nU.S. Court of Appeals, Fourth Circuit",
                "ca4",
            ),
            (["Fed. Cl.", "Fed.Cl."], "DOE v. TAX COURT\nUnited States Court of Federal Claims", "Fed. Cl."),
            (["W. Va.", "W.Va."], "Supreme Court of Appeals of West Virginia", "wva"),
            (["N.Y.", "NY"], "Court of Appeals of New York", "ny"),
            (["U.S.", "US"], "Supreme Court of the United States", "scotus"),
        ];
        for (own, (forms, ..)) in all.iter().enumerate() {
            for (form, (other, (_, text, value))) in
                forms.iter().flat_map(|it| all.iter().enumerate().map(move |own| (it, own)))
            {
                let court = Court::read(form).unwrap();
                assert_eq!(
                    [court.is_of(text, &[]), court.is_of("", &[value])],
                    [own == other; 2],
                    "{form} in {text}"
                );
            }
        }
        assert!(Court::read("Ct. App.").unwrap().is_of("Court of Appeal of California", &[]));
        for date in ["", "May 1, ", "Dec. Term ", "en banc, "] {
            assert_eq!(Court::read(date), None, "{date}");
        }
    }
}
