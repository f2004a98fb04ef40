//! Real clusters under load, with faults of processes, power, disks, links and clocks.

mod tools;
