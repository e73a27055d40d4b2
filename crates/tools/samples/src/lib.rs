//! Stored sample bytes of every message and file, for each level that this program speaks.
//!
//! A crate's test lists its types, and [`check`] makes up values of them: one with every enum's first variant, and one more
//! for each other variant. Their bytes must be those in `stored/LEVEL/`, if that level is released. `scripts/store-samples`
//! stores those of the newest level, until it is released.

mod invent;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
};

use base64::{Engine, engine::general_purpose::STANDARD};
use invent::{Choices, Made, Variant};
use serde::{Serialize, de::DeserializeOwned};
use tidemark_core::{Level, Program};

type Maker = Box<dyn Fn(&Choices) -> Result<Made, String>>;

/// What one crate sends and stores.
#[derive(Default)]
pub struct Samples(Vec<(String, Maker)>);

impl Samples {
    /// A type that is sent or stored in postcard. Its name may never change, and has no spaces.
    pub fn add<T: Serialize + DeserializeOwned + 'static>(&mut self, name: impl Into<String>) {
        self.0.push((name.into(), Box::new(invent::make::<T>)));
    }

    /// Bytes that `make` gives for some fixed input, at the level in force.
    pub fn add_bytes(&mut self, name: impl Into<String>, make: impl Fn() -> Vec<u8> + 'static) {
        self.0.push((name.into(), Box::new(move |_| Ok(Made { bytes: make(), variants: Vec::new() }))));
    }

    /// Panics unless each method number in the sources under `folder` is the name of a sample. While a level is being made,
    /// the lists need not keep up.
    pub fn require_methods(&self, folder: &Path) {
        if !is_storing() && Level::RELEASED < Level::NEWEST {
            return;
        }
        for path in fs::read_dir(folder).expect("it has the sources").flatten().map(|entry| entry.path()) {
            if path.is_dir() {
                self.require_methods(&path);
            }
            for method in fs::read_to_string(&path).unwrap_or_default().lines().filter_map(method_in) {
                let has_sample = self.0.iter().any(|(name, _)| name == method);
                assert!(has_sample, "add the call {method} of {} to the list in samples.rs", path.display());
            }
        }
    }

    /// Each sample's name is that of its type, and then the variants that were chosen.
    fn make_all(&self) -> Result<BTreeMap<String, Vec<u8>>, String> {
        let (mut all, mut met) = (BTreeMap::new(), BTreeSet::<Variant>::new());
        for (root, _) in &self.0 {
            let mut due = vec![root.clone()];
            while let Some(name) = due.pop() {
                let Made { bytes, variants } = self.make(&name)?;
                let new = variants.into_iter().filter(|variant| met.insert(variant.clone()));
                due.extend(new.map(|variant| format!("{name} {}::{}", variant.of, variant.name)));
                all.insert(name, bytes);
            }
        }
        Ok(all)
    }

    fn make(&self, name: &str) -> Result<Made, String> {
        let mut words = name.split(' ');
        let root = words.next().unwrap_or_default();
        let (_, make) = self.0.iter().find(|(own, _)| own == root).ok_or(format!("{root} is gone"))?;
        let choices =
            words.filter_map(|word| word.split_once("::")).map(|(of, name)| (of.into(), name.into()));
        make(&choices.collect()).map_err(|cause| format!("{name}: {cause}"))
    }
}

/// Panics if a sample of a released level has changed.
pub fn check(name: &str, samples: &Samples) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("stored");
    let shelf = Shelf { folder, program: Program::RELEASE, released: Level::RELEASED };
    let outcome = if is_storing() { shelf.store(name, samples) } else { shelf.check(name, samples) };
    outcome.unwrap_or_else(|failure| panic!("{failure}"));
}

/// Of `const METHOD: u16 = 200;`, or of a macro's `400 Search: Prepare => Prepared;`.
fn method_in(line: &str) -> Option<&str> {
    let line = line.trim_start();
    let rest = line.strip_prefix("const METHOD: u16 = ").or_else(|| line.contains(" => ").then_some(line))?;
    let (number, after) = rest.split_at_checked(3)?;
    let is_method =
        number.parse::<u16>().is_ok() && after.starts_with([';', ':', ' ']) && !after.starts_with(" =>");
    is_method.then_some(number)
}

fn is_storing() -> bool {
    std::env::var_os("TIDEMARK_STORE_SAMPLES").is_some()
}

struct Shelf {
    folder: PathBuf,
    program: Program,
    released: Level,
}

impl Shelf {
    fn path(&self, level: Level, name: &str) -> PathBuf {
        self.folder.join(format!("{level}/{name}.txt"))
    }

    fn store(&self, name: &str, samples: &Samples) -> Result<(), String> {
        let level = self.program.newest;
        if level <= self.released {
            return Err(format!("level {level} is released, so its samples stay as they are; add a level"));
        }
        let all = level.apply(|| samples.make_all())?;
        let lines = all.iter().map(|(name, bytes)| format!("{name}\t{}\n", STANDARD.encode(bytes)));
        let path = self.path(level, name);
        let written = fs::create_dir_all(self.folder.join(level.to_string()))
            .and_then(|()| fs::write(&path, String::from_iter(lines)));
        written.map_err(|error| format!("{}: {error}", path.display()))
    }

    fn check(&self, name: &str, samples: &Samples) -> Result<(), String> {
        let Program { oldest, newest } = self.program;
        let fresh = newest.apply(|| samples.make_all())?;
        if fresh != newest.apply(|| samples.make_all())? {
            return Err("the samples differ from run to run, so they could never be stored".into());
        }
        for level in oldest.through(newest.min(self.released)) {
            let path = self.path(level, name);
            let text = fs::read_to_string(&path).map_err(|error| format!("{}: {error}", path.display()))?;
            let stored = BTreeMap::from_iter(text.lines().filter_map(|line| line.split_once('\t')));
            let fault = |(&name, &bytes): (&&str, &&str)| match level.apply(|| samples.make(name)) {
                Ok(made) => (STANDARD.encode(made.bytes) != bytes).then(|| format!("{name} has changed")),
                Err(cause) => Some(cause),
            };
            let mut faults = Vec::from_iter(stored.iter().filter_map(fault));
            // Once there is a later level, what is new may be meant for that.
            let new = fresh.keys().filter(|name| level == newest && !stored.contains_key(name.as_str()));
            faults.extend(new.map(|name| format!("{name} is new")));
            if !faults.is_empty() {
                return Err(format!(
                    "level {level} is released, and its programs would misread these: {}. Make the change at a new level, as \
                     docs/testing.md says. A field or variant that is only renamed needs `#[serde(rename)]`",
                    faults.join("; ")
                ));
            }
        }
        Ok(())
    }
}
