//! How many blocks cross each of a node's links, round by round.

use anyhow::{Result, ensure};

/// Equal hosts. Ranks count the nodes of one host after another.
#[derive(Clone, Copy)]
pub struct Shape {
    pub hosts: usize,
    pub per_host: usize,
}

/// One socket, in one round.
pub struct Duty {
    pub peer: usize,
    /// Both ends know the link by its round and the length of its step.
    pub name: [u32; 2],
    pub dials: bool,
    pub blocks_out: usize,
    pub blocks_in: usize,
}

impl Shape {
    pub fn nodes(self) -> usize {
        self.hosts * self.per_host
    }

    pub fn schedule(self, me: usize, radices: &[usize], one_way: bool) -> Result<Vec<Vec<Duty>>> {
        ensure!(radices.iter().product::<usize>() >= self.nodes(), "--radix is too short");
        let by_host = self.hosts > 1 && radices[0] == self.per_host;
        let (mut rounds, mut stride) = (Vec::new(), 1);
        for (round, &radix) in (0..).zip(radices) {
            // The nodes among which this round's steps wrap around.
            let ring = if by_host && round == 0 { self.per_host } else { self.nodes() };
            let peer = |step: usize| me - me % ring + (me + step) % ring;
            let radix = radix.min(ring.div_ceil(stride));
            let blocks =
                |digit| (0..self.nodes()).filter(|at| at / stride % radix == digit).count();

            let mut duties = Vec::new();
            for length in 1..if one_way { radix } else { radix / 2 + 1 } {
                let two_way = !one_way && 2 * length < radix;
                let (forth, back) =
                    (blocks(length), if two_way { blocks(radix - length) } else { 0 });
                let (step, name) = (length * stride, [round, length as u32]);
                duties.extend([
                    Duty {
                        peer: peer(step),
                        name,
                        dials: true,
                        blocks_out: forth,
                        blocks_in: back,
                    },
                    Duty {
                        peer: peer(ring - step),
                        name,
                        dials: false,
                        blocks_out: back,
                        blocks_in: forth,
                    },
                ]);
            }
            rounds.push(duties);
            stride *= radix;
        }
        Ok(rounds)
    }
}
