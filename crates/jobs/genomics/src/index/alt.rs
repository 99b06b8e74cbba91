//! Which contigs count as ALT contigs: those that `REF.fa.alt` lists, and those that are named so.

use std::{ops::Range, path::Path};

use anyhow::{Context, Result};
use logstep_align::{AltContigs, Genome};
use logstep_api::print_line;
use logstep_io::fs::{if_present, unreadable};

use super::{Role, Roles};

/// The ALT contigs that are known only by their names or titles.
pub struct Unlisted {
    pub spans: Vec<Range<u64>>,
    /// Whether a provenance that says nothing of them means these, as that of release 0.2.0 does.
    pub is_implied: bool,
}

/// Reads the list, and has the `roles` defer to it. An empty file says that no contig is an ALT contig.
pub fn read_alt_contigs(
    reference: &Path,
    genome: &Genome,
    roles: &mut Roles,
) -> Result<(AltContigs, Unlisted)> {
    let (listed, list) = (AltContigs::read(reference, genome)?, AltContigs::path(reference));
    roles.defer_to(&listed, genome);
    let implied =
        if listed.spans().is_empty() { roles.spans(genome, Role::Alt) } else { Vec::new() };
    let mut spans = [Role::Alt, Role::GrcAlt].map(|role| roles.spans(genome, role)).concat();
    spans.retain(|span| !listed.contains(span.start));
    let file = if_present(list.metadata()).with_context(|| unreadable(&list))?;
    if let Some(first) = spans.first().filter(|_| file.is_some_and(|it| it.len() == 0)) {
        print_line(&format!(
            "logstep: warning: {} has ALT contigs ({} in all, such as {}), but {} is empty. Variants \
             are missed wherever they resemble the primary assembly. Unless that is meant, remove it.",
            reference.display(),
            spans.len(),
            genome.contig_at(first.start).name.escape_ascii(),
            list.display(),
        ));
        spans.clear();
    }
    Ok((listed, Unlisted { is_implied: spans == implied, spans }))
}
