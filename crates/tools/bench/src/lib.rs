//! The stand-in workload: generator, loader, writer fleets and search load.
