/* htslib's encoder loads a whole chromosome, up to 250 MB, into every process that writes a CRAM.
 * It has no call to be handed the bases instead, so this fills in its table of references. */

#include "cram/cram.h"

/* Has the encoder read `contig` from `bases`, which the caller goes on owning. */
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

/* Encodes the last reads, takes back all that was lent, and closes the file. */
int logstep_cram_close(htsFile *file) {
    refs_t *references = file->fp.cram->refs;
    references->count++; /* The table must outlive the file. */
    int status = hts_close(file);
    for (int contig = 0; contig < references->nref; contig++) {
        if (references->ref_id[contig]) references->ref_id[contig]->seq = NULL;
    }
    refs_free(references);
    return status;
}
