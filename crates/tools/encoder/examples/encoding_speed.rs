//! Times one core on a query and on a filing: `encoding_speed CACHE DENSE_MODEL [TOKEN_MODEL]`.

use std::{env, time::Instant};

use tidemark_encoder::Library;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let [cache, dense, token @ ..] = &arguments[..] else {
        return Err("name a cache folder and a model".into());
    };
    rayon::ThreadPoolBuilder::new().num_threads(1).build_global()?;
    let library = Library { cache: Some(cache.into()), folders: Vec::new() };
    let encoder = library.choose(dense, token.first().unwrap_or(dense))?;
    let query = "when may the police search a parked car without a warrant";
    let filing =
        "The officers searched the car without a warrant, and the court suppressed what they found. "
            .repeat(50);
    let time = |name: &str, work: &dyn Fn() -> bool| {
        let mut times: Vec<_> = (0..21).map(|_| (Instant::now(), assert!(work())).0.elapsed()).collect();
        times.sort();
        println!("{name}: best {:.1?}, median {:.1?}", times[0], times[10]);
    };
    time("a query of 11 words", &|| encoder.query(query).is_ok());
    time(&format!("a filing of {} bytes", filing.len()), &|| encoder.filing(&filing).is_ok());
    Ok(())
}
