// A Nextflow module. The tests run its two scripts, but it has never been run under Nextflow itself.
//
//   include { LOGSTEP_INDEX; LOGSTEP_CALL } from './logstep.nf'
//   workflow {
//       LOGSTEP_INDEX(file(params.fasta))
//       LOGSTEP_CALL(LOGSTEP_INDEX.out.index, file(params.input), file("${params.outdir}/calls"))
//   }
//
// Further options, such as --cram, go in `ext.args`. For many hosts, give LOGSTEP_CALL its `cpus` and
// `memory` on each, and these:
//
//   clusterOptions = '--nodes=16 --ntasks-per-node=1 --no-kill --signal=USR1@300'
//   ext.launcher = 'srun --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none'
//
// With that --signal, logstep saves five minutes before the time limit, and the next attempt goes on
// from there. Without it, Nextflow terminates srun, which kills every host before it can save.

process LOGSTEP_INDEX {
    input:
    path fasta

    output:
    path 'index', emit: index

    script:
    def cpus = task.cpus
    """
    mkdir index
    cp -L "${fasta}" index/reference
    # Nextflow stages a link to the FASTA file alone. Its lists of contigs lie beside some target of that.
    for list in alt roles; do
        source="${fasta}"
        until [ -e "\$source.\$list" ] || [ -L "\$source.\$list" ] || [ ! -L "\$source" ]; do
            source=\$(cd "\$(dirname "\$source")" && realpath -s "\$(readlink "\$source")")
        done
        if [ -e "\$source.\$list" ] || [ -L "\$source.\$list" ]; then
            cp -L "\$source.\$list" "index/reference.\$list"
        fi
    done
    RAYON_NUM_THREADS=${cpus} logstep index index/reference
    """
}

process LOGSTEP_CALL {
    // Nextflow does not see the reads that the sheet names. logstep does, and ends at once if nothing has changed.
    cache false
    // Status 75 means stopped, with the work saved.
    errorStrategy { task.exitStatus == 75 || task.exitStatus > 128 ? 'retry' : 'finish' }
    maxRetries 5

    input:
    path index
    path sheet
    // An absolute path. Each attempt has a new work folder, so what it resumes from must lie outside.
    val outdir

    output:
    path 'calls', emit: calls
    path 'calls/cohort.vcf.gz', emit: vcf, optional: true
    path 'calls/qc.tsv', emit: qc

    script:
    def launcher = task.ext.launcher ?: ''
    def args = task.ext.args ?: ''
    def cpus = task.cpus
    """
    ${launcher} logstep call --reference "\$(realpath "${index}")/reference" --samples "\$(realpath "${sheet}")" \\
        --output "${outdir}" --overwrite --threads ${cpus} ${args}
    ln -s "${outdir}" calls
    """
}
