# Three needless failures in workflows with `--each` or Snakemake

**Showed.**

| What happens | Cause | Fix to try |
| --- | --- | --- |
| `campaign.sbatch` gives up with "nothing more is saved", though each allocation finishes more of a sample's commands | It goes by saved phases and tasks | Count shelved commands in `status --json` |
| A script of `--each` is edited, and accepted by `--assume-unchanged`. The next `--overwrite` runs it again on the old samples, and is refused over their delivered folders | Results are published with their old record of used files (`campaign/each/results`) | Keep the accepted versions in the state folder |
| A Snakemake rule cannot name a sample's file among its outputs. Snakemake makes `calls/samples/` first, so `calls` is refused as another's folder | Only a folder with no entry counts as empty (`output/replacement`), since a rename can replace no other | Take a tree of empty folders for empty, and remove it before the rename |

**Found by.** Independent tests.

**Open.** No fix has been tried.

**Test.** Each row has one in `known_issues::workflows`, which is expected to fail.
