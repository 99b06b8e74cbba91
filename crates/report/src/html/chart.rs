//! Inline SVG. Every chart has the same width and margins, so that their axes line up.

use std::{collections::BTreeSet, ops::Range};

use super::markup::escape;

/// A chart in the making. Horizontal places are shares of the plot's width, from 0 to 1.
pub struct Chart {
    height: u32,
    shapes: String,
}

/// A stripe of a chart, in pixels from its top.
pub type Band = Range<u32>;

const WIDTH: u32 = 960;
const PLOT: Range<u32> = 110..930;

impl Chart {
    pub fn new(height: u32) -> Self {
        Self { height, shapes: String::new() }
    }

    /// Names a band in the left margin, and shades it.
    pub fn band(&mut self, band: &Band, name: &str) {
        self.spans(band, "band", [0.0..1.0]);
        self.margin_note(band.start.midpoint(band.end), name);
    }

    /// Text in the left margin, centred on `y`.
    pub fn margin_note(&mut self, y: u32, text: &str) {
        self.text(PLOT.start - 8, y + 4, "end", text);
    }

    /// Text inside the top left corner of a band.
    pub fn caption(&mut self, band: &Band, text: &str) {
        self.text(PLOT.start + 6, band.start + 14, "start", text);
    }

    /// A label under the plot.
    pub fn tick(&mut self, place: f64, text: &str) {
        self.text(x_of(place), self.height - 4, "middle", text);
    }

    /// Fills stretches of a band, none narrower than a pixel.
    pub fn spans(&mut self, band: &Band, class: &str, spans: impl IntoIterator<Item = Range<f64>>) {
        let pixels = |span: Range<f64>| x_of(span.start)..x_of(span.end).max(x_of(span.start) + 1);
        let filled: BTreeSet<u32> = spans.into_iter().flat_map(pixels).collect();
        let filled = Vec::from_iter(filled);
        let stretches = filled.chunk_by(|x, next| x + 1 == *next).map(|stretch| {
            let (x, width) = (stretch[0], stretch.len());
            format!("M{x} {}h{width}V{}H{x}z", band.start, band.end)
        });
        self.path(class, &stretches.collect::<String>());
    }

    /// Like [`Self::spans`], but a pixel is filled only as high as the spans cover it. So many short
    /// spans do not pass for one long one.
    pub fn occupancy(&mut self, band: &Band, class: &str, spans: impl Iterator<Item = Range<f64>>) {
        let mut covered = vec![0.0; PLOT.len()];
        let width = covered.len() as f64;
        for Range { start, end } in spans.map(|span| span.start * width..span.end * width) {
            let pixels = covered.iter_mut().enumerate().take(end.ceil() as usize);
            for (x, share) in pixels.skip(start as usize) {
                *share += end.min(x as f64 + 1.0) - start.max(x as f64);
            }
        }
        let one_pixel = 1.0 / band.len() as f64;
        let visible = |share: f64| if share > 0.0 { share.max(one_pixel) } else { 0.0 };
        let steps =
            covered.iter().enumerate().map(|(x, &share)| (x as f64 / width, visible(share)));
        self.steps(band, class, steps);
    }

    /// The area under a value that changes in steps. Values are shares of the band's height.
    pub fn steps(&mut self, band: &Band, class: &str, steps: impl Iterator<Item = (f64, f64)>) {
        let mut corners: Vec<_> = steps.map(|(at, value)| (x_of(at), y_of(band, value))).collect();
        // Of the steps within one pixel, the last is the one that lasts.
        corners.reverse();
        corners.dedup_by_key(|&mut (x, _)| x);
        corners.reverse();
        corners.dedup_by_key(|&mut (_, y)| y);
        let outline: String = corners.iter().map(|(x, y)| format!("H{x}V{y}")).collect();
        let (Range { start, end }, floor) = (PLOT, band.end);
        self.path(class, &format!("M{start} {floor}{outline}H{end}V{floor}z"));
    }

    /// A dashed line across a band at a share of its height, named in the margin.
    pub fn level(&mut self, band: &Band, value: f64, name: &str) {
        let y = y_of(band, value);
        self.path("level", &format!("M{} {y}H{}", PLOT.start, PLOT.end));
        self.margin_note(y, name);
    }

    /// `description` stands in for the picture where it cannot be seen.
    pub fn finish(self, description: &str) -> String {
        let (Self { height, shapes }, label) = (self, escape(description));
        format!(
            "<svg viewBox=\"0 0 {WIDTH} {height}\" role=img aria-label=\"{label}\">\n{shapes}</svg>\n"
        )
    }

    fn path(&mut self, class: &str, outline: &str) {
        self.shapes += &format!("<path class={class} d=\"{outline}\"/>\n");
    }

    fn text(&mut self, x: u32, y: u32, anchor: &str, text: &str) {
        self.shapes += &format!("<text x={x} y={y} text-anchor={anchor}>{}</text>\n", escape(text));
    }
}

fn x_of(place: f64) -> u32 {
    PLOT.start + (place.clamp(0.0, 1.0) * PLOT.len() as f64).round() as u32
}

fn y_of(band: &Band, value: f64) -> u32 {
    band.end - (value.clamp(0.0, 1.0) * band.len() as f64).round() as u32
}
