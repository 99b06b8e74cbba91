/* htslib loads a whole chromosome, up to 250 MB, into every process that writes a CRAM.
 * It has no call to be handed the bases instead, so this fills in its table of references. */

#include <stdlib.h>

#include "cram/cram.h"

/* The name of every entry that `logstep_cram_declare` has made. htslib does not own those. */
static char declared[] = "";

/* Adds `contig` to the table of a file whose header lists no contigs. Parsing a header of thousands
 * of contigs would take longer than encoding the reads of a region. */
int logstep_cram_declare(htsFile *file, int contig) {
    refs_t *references = file->fp.cram->refs;
    if (contig < references->nref) return -1;
    ref_entry **table = realloc(references->ref_id, ((size_t)contig + 1) * sizeof *table);
    if (!table) return -1;
    references->ref_id = table;
    while (references->nref <= contig) table[references->nref++] = NULL;
    if (!(table[contig] = calloc(1, sizeof(ref_entry)))) return -1;
    table[contig]->name = declared;
    return 0;
}

/* Has htslib read `contig` from `bases`, which the caller goes on owning. */
int logstep_cram_lend(htsFile *file, int contig, char *bases, int64_t length) {
    refs_t *references = file->fp.cram->refs;
    if (contig < 0 || contig >= references->nref || !references->ref_id[contig]) return -1;
    ref_entry *entry = references->ref_id[contig];
    entry->seq = bases;
    entry->length = length;
    entry->count = 1;         /* A user that never leaves, so that htslib never frees the bases. */
    entry->validated_md5 = 1; /* Only the bases under the reads are filled in. */
    return 0;
}

/* htslib tries every codec on every data series of a file's first containers, and an encoder of ours
 * makes no others. So it is told which are worth trying. Stored bases are few, and keep them all. */
void logstep_cram_choose_codecs(htsFile *file) {
    for (int series = 0; series < DS_END; series++) {
        int *codecs = &file->fp.cram->m[series]->revised_method;
        switch (series) {
        case DS_QS: *codecs = 1 << RANS1; break;
        case DS_RN: *codecs = 1 << GZIP; break;
        case DS_BA: case DS_IN: case DS_SC: break;
        default: *codecs = 1 << RANS0 | 1 << RANS1;
        }
    }
}

/* Encodes any last reads, takes back all that was lent, and closes the file. */
int logstep_cram_close(htsFile *file) {
    refs_t *references = file->fp.cram->refs;
    references->count++; /* The table must outlive the file. */
    int status = hts_close(file);
    for (int contig = 0; contig < references->nref; contig++) {
        ref_entry *entry = references->ref_id[contig];
        if (entry) entry->seq = NULL;
        if (entry && entry->name == declared) free(entry);
    }
    refs_free(references);
    return status;
}
