//! A stretch of the reference, addressed by positions that may be negative.

use std::ops::Range;

use logstep_align::Genome;

/// Bases of the genome, and `N` beyond its ends.
#[derive(Default)]
pub struct Reference {
    start: i32,
    bases: Vec<u8>,
    /// The positions at which a contig starts or ends.
    borders: Vec<i32>,
    /// The contig that it has been [wrapped](Self::wrap) round.
    circle: Option<Range<i32>>,
}

impl Reference {
    /// How far past its reads a pile's reference reaches.
    pub const MARGIN: i32 = 1024;

    /// Becomes `span` of the `genome`, counted from `origin`.
    pub fn load(&mut self, genome: &Genome, origin: u64, span: Range<i32>) {
        let locate =
            |position: i32| origin.saturating_add_signed(position.into()).min(genome.size());
        let (start, end) = (locate(span.start), locate(span.end));
        genome.fetch(start..end, &mut self.bases);
        let missing = (start as i64 - origin as i64 - i64::from(span.start)).max(0) as usize;
        self.bases.splice(..0, std::iter::repeat_n(b'N', missing));
        self.bases.resize(span.len(), b'N');
        (self.start, self.circle) = (span.start, None);

        self.borders.clear();
        let mut position = start;
        while position < end {
            let contig = genome.contig_at(position).span;
            let inside =
                [contig.start, contig.end].into_iter().filter(|it| (start..=end).contains(it));
            self.borders.extend(inside.map(|border| border.wrapping_sub(origin) as i32));
            position = contig.end;
        }
    }

    /// Lets a circular contig run on past each of its ends with the bases of the other, in place of
    /// its neighbours'.
    pub fn wrap(&mut self, genome: &Genome, origin: u64, circle: Range<i32>) {
        let mut base = Vec::new();
        let beyond = self.span().zip(&mut self.bases).filter(|it| !circle.contains(&it.0));
        for (position, letter) in beyond {
            let within = circle.start + (position - circle.start).rem_euclid(circle.len() as i32);
            let within = origin.saturating_add_signed(within.into());
            genome.fetch(within..within + 1, &mut base);
            *letter = base[0];
        }
        self.borders.clear();
        self.circle = Some(circle);
    }

    /// Both ends of the contig that it has been wrapped round, which are one place: its origin.
    pub fn circle_ends(&self) -> Option<[i32; 2]> {
        self.circle.as_ref().map(|circle| [circle.start, circle.end])
    }

    pub fn span(&self) -> Range<i32> {
        self.start..self.start + self.bases.len() as i32
    }

    /// As much of `span` as it holds.
    pub fn clamp(&self, span: Range<i32>) -> Range<i32> {
        let Range { start, end } = self.span();
        span.start.clamp(start, end)..span.end.max(span.start).clamp(start, end)
    }

    /// The bases of as much of `span` as it holds.
    pub fn get(&self, span: Range<i32>) -> &[u8] {
        let span = self.clamp(span);
        &self.bases[(span.start - self.start) as usize..(span.end - self.start) as usize]
    }

    /// The bases from `position` on.
    pub fn from(&self, position: i32) -> &[u8] {
        self.get(position..i32::MAX)
    }

    pub fn at(&self, position: i32) -> u8 {
        *self.bases.get(position.wrapping_sub(self.start) as usize).unwrap_or(&b'N')
    }

    /// Whether all of `span` lies in one contig.
    pub fn is_contiguous(&self, span: Range<i32>) -> bool {
        let next = self.borders.partition_point(|&border| border <= span.start);
        self.borders.get(next).is_none_or(|&border| border >= span.end)
    }
}
