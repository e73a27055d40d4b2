//! Words that lawyers search for, and that no company is named for.
//!
//! `Libel & Gannett Co.` has the shape of `Procter & Gamble Co.`, so only its words can tell what the `&` is. Trades such as
//! `insurance`, `securities` and `trust` are left out, as they do stand in names.

use super::Piece;

const SUBJECTS: &str = "abortion abstention admiralty admissibility adoption alimony amendment antitrust appeal \
    arbitration arrest arson assault asylum attachment bail bankruptcy bias breach bribery burglary causation \
    censorship certiorari citizenship clause coercion collusion comity concurrence confession confrontation consent \
    conspiracy contempt contraception contract conviction copyright counsel crime custody damage deception defamation \
    defect deference deportation desegregation detention disability discovery discrimination dismissal dissent divorce \
    doctrine duress easement election embezzlement entrapment equality estoppel eviction evidence exclusion exhaustion \
    extortion extradition federalism felony foreclosure foreseeability forfeiture fraud frisk gerrymandering habeas \
    harassment hearsay homicide immunity impeachment indictment infringement injunction injury insanity intent \
    interrogation jeopardy judgment jurisdiction jury laches larceny libel lien limitation malice malpractice mandamus \
    manslaughter marriage materiality misconduct misrepresentation monopoly mootness murder negligence nuisance \
    obscenity overruled parole penalty perjury picketing plea pleading pornography precedent preclusion preemption \
    pregnancy prejudice privacy privilege probation punishment quota racketeering rape redistricting religion remand \
    remedy rescission restitution restraint retaliation retroactivity right ripeness robbery sanction school scienter \
    scrutiny search segregation seizure sentence sentencing slander sovereignty speech standing suppression \
    surveillance taking taxation testimony theft tolling tort trademark treason trespass trial vagueness venue verdict \
    viability voting waiver warning warrant wiretap witness zoning";

pub(super) fn is_subject(piece: &Piece<'_>) -> bool {
    let singular = piece.word.strip_suffix('s');
    piece.is_loose() && SUBJECTS.split(' ').any(|subject| subject == piece.word || Some(subject) == singular)
}
