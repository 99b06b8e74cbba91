//! Times each way of inflating a FASTQ file, on one core: `inflate FILE [MiB of a slice]`.

use std::{env, fs::File, path::Path};

use anyhow::{Context, Result};
use logstep_compressed::{Bookmark, End, Reader, Skim};
use rustix::time::{ClockId, clock_gettime};

fn main() -> Result<()> {
    let path = env::args().nth(1).context("usage: inflate FILE [MiB of a slice]")?;
    let slice = env::args().nth(2).map_or(Ok(16), |it| it.parse::<u64>())? << 20;
    let (file, mut buffer) = (File::open(&path)?, vec![0; 16 << 10]);
    let size = file.metadata()?.len();

    let (mut reader, began) = (Reader::open(Path::new(&path))?, cpu_ns());
    while reader.read(&mut buffer)? > 0 {}
    let whole = cpu_ns() - began;

    for is_tallied in [false, true] {
        let (mut start, mut records, mut scouted, mut times) = (Bookmark::default(), 0, 0, [0; 4]);
        for offset in (0..size).step_by(slice as usize) {
            let mut clock = cpu_ns();
            let mut lap = |step: usize| {
                times[step] += cpu_ns() - clock;
                clock = cpu_ns();
            };
            let mut skim = Skim::new(file.try_clone()?, size, 1 << 30, &|| Ok(()))?;
            skim.scout(offset..offset + slice, &mut || false)?;
            lap(0);
            skim.tally(&mut || !is_tallied)?;
            lap(1);
            let mut found = skim.walk(&start, End::Offset(offset + slice), 4)?;
            lap(2);
            while found.text.read(&mut buffer)? > 0 {}
            lap(3);
            (start, records) = (found.end, records + found.records);
            scouted += found.scouted_bytes;
        }
        let [scout, tally, walk, read] = times.map(|ns| 2 * ns / records);
        println!(
            "ns for two reads: {} in order, or scout {scout} + tally {tally} + walk {walk} + read {read}. \
             {}% was scouted, and a walk takes {} µs",
            2 * whole / records,
            100 * scouted / start.text_offset(),
            times[2] / size.div_ceil(slice) / 1000
        );
    }
    Ok(())
}

fn cpu_ns() -> u64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}
