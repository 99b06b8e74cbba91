//! What the leader holds and sends, as the cluster, the samples and the bytes grow.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use logstep_api::{Emit, Finish, NodeContext, Pairs, Part, Plan, Setting, TaskId};
use logstep_collective::view::{Epoch, HostId, NodeId};
use logstep_io::fs;
use logstep_protocol::{
    file_names::{Own, WriteId, own_name},
    saved::files::Body,
};
use logstep_state::files::pack_name;
use logstep_store::run::Extent;

use logstep_store::anchor::Anchor;

use super::*;
use logstep_protocol::saved::files::SavedPart;

/// Its note has some counts for each sample, like the campaign's.
#[derive(Default)]
struct Counting {
    most_merged_bytes: AtomicUsize,
}

type Counts = Vec<[u64; 18]>;

impl Job for Counting {
    fn settings(&self) -> Vec<Setting> {
        Vec::new()
    }

    fn plan(&self) -> Result<Plan> {
        Ok(Plan::new(0))
    }

    fn map(&self, _: TaskId, _: &mut dyn Emit, _: &Context) -> Result<()> {
        Ok(())
    }

    fn reduce(&self, _: &mut Pairs, _: &mut Part, _: &Context) -> Result<()> {
        Ok(())
    }

    fn merge_notes(&self, parts: &[WrittenPart], _: &Context) -> Result<Vec<u8>> {
        self.most_merged_bytes.fetch_max(parts.iter().map(|it| it.note.len()).sum(), Relaxed);
        let mut all: Counts = postcard::from_bytes(&parts[0].note)?;
        for part in &parts[1..] {
            let more: Counts = postcard::from_bytes(&part.note)?;
            all.iter_mut().flatten().zip(more.iter().flatten()).for_each(|(sum, it)| *sum += it);
        }
        Ok(postcard::to_stdvec(&all)?)
    }

    fn finish(&self, whole: &WrittenPart, _: &Context) -> Result<Finish> {
        let all: Counts = postcard::from_bytes(&whole.note)?;
        Ok(Finish { warnings: vec![format!("{} {}", all[0][0], whole.bytes)], ..Finish::default() })
    }
}

/// Sizes in bytes.
#[derive(Debug)]
struct Sizes {
    answers: usize,
    orders: usize,
    assembled: usize,
    list: u64,
    most_merged: usize,
}

/// Stages an output of one joined file, and five files of `file_bytes` for each sample. Only the
/// tables and the notes are really written.
fn measure(nodes: u64, samples: u64, joined_bytes: u64, file_bytes: u64) -> Result<Sizes> {
    let dir = tempfile::tempdir()?;
    let folders = Folders::new(&Anchor::new(dir.path()), &dir.path().join("out"), Arc::default());
    folders.create()?;
    let open_pack =
        |host| folders.runs.write_from(pack_name(Epoch(1), WriteId(1), HostId(host)), 0);
    let note = postcard::to_stdvec(&vec![[200u64; 18]; samples as usize])?;
    let extent = Extent { offset: 0, bytes: 1 << 20, checksum: 0 };
    let mut parts = Vec::new();
    for host in 0..nodes {
        let pack = open_pack(host)?;
        let extents = vec![extent; ((joined_bytes / nodes) >> 20) as usize];
        let named = |file: u64| {
            let saved =
                own_name(Epoch(1), NodeId { host: HostId(host), serial: 0 }, file, Own::Part);
            let content =
                Content { file: saved, offset: 0, sum: Sum { bytes: file_bytes, crc: 0 } };
            (format!("samples/P{file:05}.g.vcf.gz.tbi"), content)
        };
        parts.push(SavedPart {
            keys: None,
            bodies: vec![packs::append_table(&pack, &extents)?],
            note: Some(packs::append(&pack, &note)?),
            named: (host..5 * samples).step_by(nodes as usize).map(named).collect(),
        });
    }
    let answers = postcard::to_stdvec(&parts)?.len();
    let bytes: u64 = parts.iter().flat_map(|part| &part.bodies).map(Body::bytes).sum();

    let job = Counting::default();
    let staging = Staging {
        job: &job,
        cx: &Context::new(NodeContext::new([], dir.path().into(), 1, 1 << 30)),
        layout: &Layout::Joined("joined".into()),
        folders: &folders,
        name: "1-2.staging",
        nodes: nodes as usize,
        launch: 1,
    };
    let mut staged =
        stage(staging, SavedOutput { parts, appended: Vec::new() }, || open_pack(nodes).unwrap())?;
    assert_eq!(staged.account.warnings, [format!("{} {bytes}", 200 * nodes)]);
    let done = |op| match op {
        AssemblyOp::Link { part, name, .. } => Content { file: name, ..part },
        AssemblyOp::Copy { name, offset, sources, .. } => {
            let bytes = sources.iter().map(|(_, wanted)| wanted.end - wanted.start).sum();
            Content { file: name, offset, sum: Sum { bytes, crc: offset } }
        }
        AssemblyOp::Vet { part, .. } => part,
        AssemblyOp::Read { name, .. } => Content { file: name, ..Content::default() },
    };
    let (mut orders, mut assembled, mut stretches, mut is_last) = (0, 0, Vec::new(), false);
    while !is_last {
        let round = staged.advance(stretches)?;
        is_last = matches!(round, Round::Links(_));
        let (Round::Joins(ops) | Round::Links(ops)) = round;
        orders += postcard::to_stdvec(&ops)?.len();
        stretches = ops.into_iter().map(done).collect();
        assembled += postcard::to_stdvec(&stretches)?.len();
    }
    let list = staged.complete()?.list.bytes;
    Ok(Sizes { answers, orders, assembled, list, most_merged: job.most_merged_bytes.into_inner() })
}

#[test]
fn messages_grow_with_nodes_plus_files_and_notes_are_merged_in_bounded_batches() {
    for (nodes, samples, bytes) in [(10, 10, 1 << 30), (10, 1000, 1 << 40), (1000, 1000, 1 << 40)] {
        let sizes = measure(nodes, samples, bytes, bytes).unwrap();
        let allowed = (200 * nodes + 100 * 5 * samples) as usize;
        let Sizes { answers, orders, assembled, list, most_merged } = sizes;
        assert!(answers.max(orders).max(assembled).max(list as usize) < allowed, "{sizes:?}");
        assert!(most_merged < 2 << 20, "{sizes:?}");
    }
}

#[test]
#[ignore = "it writes 3 GB of notes"]
fn at_the_size_of_the_real_campaign() {
    let sizes = measure(8000, 10_000, 2420 << 30, 200 << 30).unwrap();
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let peak = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1).unwrap();
    eprintln!("{sizes:?}, and at most {peak} KiB of memory");
    assert!(sizes.answers.max(sizes.orders) < 16 << 20 && peak.parse::<u64>().unwrap() < 256 << 10);
}
