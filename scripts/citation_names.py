"""Writes the table of reporters and codes that queries are read by.

The facts come from reporters-db, by Free Law Project, and from the lists below. To make the table again:

    pip install reporters-db==3.2.70
    python scripts/citation_names.py
"""

import re
from collections import defaultdict
from collections.abc import Iterable
from importlib.metadata import distribution
from pathlib import Path

from reporters_db import JOURNALS, LAWS, REPORTERS, STATE_ABBREVIATIONS

FOLDER = Path(__file__).parent.parent / "crates/index/text/src/citations"

# In each list, a line has the spellings of one name, with the standard one first.
MORE_REPORTERS = """
U.S. | U S
S. Ct. | Sup. Ct.
F. Supp. | FSupp | Fed. Supp.
N.E. | N E
N.W. | N W
S.E. | S E
S.W. | S W
A.D. | App. Div.
N.Y.S. | N.Y. Supp.
Ohio St. | Oh. St.
Cong. Rec.
U.S.C.C.A.N. | U.S. Code Cong. & Admin. News | U.S. Code Cong. & Ad. News
"""
MORE_CODES = """
U.S.C. | U S C
C.F.R. | C F R
I.R.C. | Internal Revenue Code | 26 U.S.C.
Bankruptcy Code | Bankr. Code | 11 U.S.C.
U.C.C. | Uniform Commercial Code
U.S.S.G. | Sentencing Guidelines | Sentencing Guidelines Manual
Fed. R. Civ. P. | FRCP | Fed. Rule Civ. Proc. | Fed. Rules Civ. Proc. | Federal Rule of Civil Procedure
Fed. R. Civ. P. | Fed. R. Civ. Proc. | F.R. Civ. P. | Federal Rules of Civil Procedure
Fed. R. Crim. P. | Fed. Rule Crim. Proc. | Fed. Rules Crim. Proc. | Federal Rule of Criminal Procedure
Fed. R. Crim. P. | Fed. R. Crim. Proc. | F.R. Crim. P. | Federal Rules of Criminal Procedure
Fed. R. App. P. | FRAP | Fed. Rule App. Proc. | Fed. Rules App. Proc. | Federal Rule of Appellate Procedure
Fed. R. App. P. | Fed. R. App. Proc. | F.R. App. P. | Federal Rules of Appellate Procedure
Fed. R. Evid. | FRE | Fed. Rule Evid. | Fed. Rules Evid. | Federal Rule of Evidence
Fed. R. Evid. | F.R. Evid. | Federal Rules of Evidence
Fed. R. Bankr. P. | FRBP | Fed. Rule Bkrtcy. Proc. | Federal Rule of Bankruptcy Procedure
Exec. Order | Executive Order | E.O.
Pub. L. | P.L.
H.R. Rep. | H. Rep. | House Report
S. Rep. | Senate Report
H.R. Conf. Rep.
H.R. Doc.
S. Doc.
H.R.
H.R. Res. | H. Res.
H.R.J. Res. | H.J. Res.
S. Res.
S.J. Res.
Proclamation
I.R.S. Notice
Rev. Rul. | Revenue Ruling
Rev. Proc. | Revenue Procedure
Priv. Ltr. Rul. | PLR | Private Letter Ruling
T.D.
T.C. Memo.
T.C. Summ. Op. | T.C. Summary Opinion
Ariz. Rev. Stat. | A.R.S.
Colo. Rev. Stat. | C.R.S.
Conn. Gen. Stat. | C.G.S. | C.G.S.A.
Ga. Code | O.C.G.A.
Haw. Rev. Stat. | HRS
Ill. Comp. Stat. | ILCS
Ind. Code | IC
Kan. Stat. | Kan. Stat. Ann. | K.S.A.
Ky. Rev. Stat. | KRS
La. Rev. Stat. | La. Rev. Stat. Ann. | La. R.S. | LSA-R.S.
Mass. Gen. Laws | M.G.L. | M.G.L.A.
Md. Code Regs. | COMAR
Me. Rev. Stat. | M.R.S. | M.R.S.A.
Mich. Comp. Laws | MCL | M.C.L.A.
Mo. Rev. Stat. | RSMo
Mont. Code | MCA
N.C. Gen. Stat. | N.C.G.S.
N.H. Rev. Stat. | RSA
N.J. Admin. Code | N.J.A.C.
N.J. Stat. | N.J.S.A.
N.M. Stat. | NMSA
N.Y. C.P.L.R. | CPLR
N.Y. Comp. Codes R. & Regs. | NYCRR
Nev. Rev. Stat. | NRS
Ohio Rev. Code | R.C. | O.R.C.
Or. Admin. R. | OAR
Or. Rev. Stat. | ORS | Ore. Rev. Stat.
Pa. Cons. Stat. | Pa. Cons. Stat. Ann. | Pa. C.S. | Pa. C.S.A.
S.D. Codified Laws | SDCL
Tenn. Code | T.C.A.
Vt. Stat. | V.S.A.
Wash. Admin. Code | WAC
Wash. Rev. Code | RCW
CPL
G.L.
G.L. c. | G.L. ch. | M.G.L. c. | M.G.L.A. c. | Gen. Laws ch. | Gen. Laws c.
MCR
"""
# The words of codes' names, and of their divisions.
WORDS = """
Admin. | Administrative
Agric. | Agriculture
amend. | Amdt. | Amendment
art. | Article
Bus. | Business
ch. | c. | chap. | Chapter
Civ. | Civil
cl. | Clause
Code | Code Ann.
Com. | Commercial | Commerce
Comp. | Compiled
Cons. | Consol. | Consolidated
Const. | Constitution
Corp. | Corporation | Corporations
Crim. | Criminal
Dom. | Domestic
Educ. | Education
Elec. | Election | Elections
Evid. | Evidence
Exec. | Executive
Fam. | Family
Fed. | Federal
Fin. | Finance | Financial
Gen. | General
Gov't | Gov. | Govt. | Government
Ins. | Insurance
Inst. | Institutions
Jud. | Judiciary | Judicial
Lab. | Labor
Mun. | Municipal
Pen. | Penal
Prac. | Practice
Prob. | Probate
Proc. | Procedure
Prof. | Professions
Prop. | Property
pt. | Part
Pub. | Public
Reg. | Regs. | Regulation | Regulations
Rem. | Remedies
Rev. | Revised
Stat. | Stats. | Stat. Ann. | Statutes
tit. | Title
Transp. | Transportation
Unif. | Uniform
Util. | Utilities
Veh. | Vehicle
Welf. | Welfare
Fish
Food
Health
Local
Model
Restatement
Safety
Tax
Water
"""
MORE_STATES = """
U.S. | United States
D.C. | District of Columbia
P.R. | Puerto Rico
Cal. | Calif.
Or. | Ore.
"""
# These spellings are ordinary words or agencies' names far more often than they cite anything.
LEFT_OUT = {"at", "in", "no", "to", "cfpb", "cftc", "sba", "registration", "risk", "idea", "taxes"}
# The database gives these spellings to one reporter, though they also name other books.
ALSO_OTHERS = {"app", "wallcc", "wallcirct"}
SERIES = re.compile(r"[ (\[]*\d ?(st|d|nd|rd|th)[.)\]]*$", re.IGNORECASE)
PUBLISHER = re.compile(r" \((CCH|BNA|RIA|P-H|West|MB|CBC|LRP)\)")
NEEDS_VOLUME = re.compile(r"\$volume(?!_nominative)|\$full_cite(?!_cch|_single|_paragraph)|<volume>")

Table = dict[str, list[str]]


def key(spelling: str) -> str:
    """The letters and digits by which a name is looked up."""
    return re.sub(r"['\u2019]s\b|[^a-z0-9]", "", spelling.lower())


def words(spelling: str) -> str:
    """Roughly the words that a search sees, in which dotted initials are one."""
    joined = re.sub(r"(?<=\b[a-z])\. ?(?=[a-z]\b)", "", spelling.lower())
    return " ".join(re.findall(r"[a-z0-9]+", joined))


def add(table: Table, spellings: list[str]) -> None:
    for spelling in spellings:
        line = table.setdefault(key(spellings[0]), [])
        if key(spelling) not in LEFT_OUT and words(spelling) not in map(words, line):
            line.append(spelling)


def add_lines(table: Table, lines: str) -> Table:
    for line in lines.strip().splitlines():
        add(table, line.split(" | "))
    return table


def without_series(spellings: Iterable[str]) -> list[str]:
    """Queries read a series such as `2d` by rule, so the table has only the names before it."""
    forms = (SERIES.sub("", form).strip() for name in spellings for form in (PUBLISHER.sub("", name), name))
    return [form for form in forms if key(form).isalpha()]


def reporters() -> Table:
    """A spelling that several reporters share gets a line of its own, so that it finds only itself."""
    claimed: Table = {}
    for reporter in (reporter for same_name in REPORTERS.values() for reporter in same_name):
        for edition in filter(lambda edition: without_series([edition]), reporter["editions"]):
            others = [other for other, meant in reporter["variations"].items() if meant == edition]
            # An earlier name without the series, such as `Ohio App.` for `Ohio App. 2d`, is another book.
            others = [other for other in others if bool(SERIES.search(other)) == bool(SERIES.search(edition))]
            add(claimed, without_series([edition, *others]))
    for name, journals in JOURNALS.items():
        if without_series([name]):
            add(claimed, without_series([name, *journals[0]["variations"]]))
    claimants = defaultdict(set)
    for standard, spellings in claimed.items():
        for spelling in spellings:
            claimants[words(spelling)].add(standard)
    table: Table = {}
    for standard, spellings in claimed.items():
        own = [it for it in spellings if len(claimants[words(it)]) == 1]
        own = [it for it in own if len(key(it)) > 1 and key(it) not in ALSO_OTHERS]
        add(table, [it for it in spellings if key(it) == standard] + own)
    add_lines(table, MORE_REPORTERS)
    placed = {words(spelling) for line in table.values() for spelling in line}
    for spelling in (spelling for line in claimed.values() for spelling in line):
        if words(spelling) not in placed and len(key(spelling)) > 1:
            add(table, [spelling])
    return table


def without_volumes() -> set[str]:
    """The keys of the reporters that may be cited by a page or a paragraph alone."""
    return {
        key(PUBLISHER.sub("", name))
        for same_name in REPORTERS.values()
        for reporter in same_name
        for name, edition in reporter["editions"].items()
        if any(not NEEDS_VOLUME.search(form) for form in edition.get("regexes", []))
    }


def codes(states: Table, name_words: Table) -> Table:
    """An annotated code shares its sections, and so its line, with the plain one."""
    table: Table = {}
    for name, laws in LAWS.items():
        if key(name) not in states:
            add(table, [name.removesuffix(" Ann."), name, *laws[0]["variations"]])
    add_lines(table, MORE_CODES)
    in_full = {line[0]: line[-1] for line in name_words.values() if line[0].endswith(".")}
    in_full |= STATE_ABBREVIATIONS
    for name, laws in LAWS.items():
        parts = name.removesuffix(" Ann.").split()
        if laws[0]["cite_type"] == "leg_statute" and parts[0] in STATE_ABBREVIATIONS and len(parts) > 1:
            add(table, [" ".join(parts), " ".join(in_full.get(part, part) for part in parts)])
    return table


def main() -> None:
    states: Table = {}
    for short, full in STATE_ABBREVIATIONS.items():
        add(states, [short, full])
    add_lines(states, MORE_STATES)
    name_words = add_lines({}, WORDS)
    all_codes = codes(states, name_words)
    taken = {key(spelling) for line in all_codes.values() for spelling in line}
    reports = {name: [it for it in line if key(it) not in taken] for name, line in reporters().items()}
    unnumbered = without_volumes()
    sections = {
        "reporters": {name: line for name, line in reports.items() if name not in unnumbered},
        "reporters that need no volume": {name: line for name, line in reports.items() if name in unnumbered},
        "codes": all_codes,
        "states": states,
        "words": name_words,
    }
    source = distribution("reporters-db")
    lines = [
        f"# Made by scripts/citation_names.py, mostly from reporters-db {source.version}. Do not edit.",
        "# That database is by Free Law Project, under the licence in names.LICENSE.",
    ]
    for title, table in sections.items():
        lines += [f"[{title}]", *(" | ".join(line) for _, line in sorted(table.items()) if line)]
    (FOLDER / "names.txt").write_text("\n".join(lines) + "\n", encoding="utf-8")
    (FOLDER / "names.LICENSE").write_text(source.read_text("licenses/LICENSE"), encoding="utf-8")


if __name__ == "__main__":
    main()
