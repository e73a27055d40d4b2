//! Clock, disk, network and CPU, passed in so that a seed can replace them.
