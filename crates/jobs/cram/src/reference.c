/* htslib loads a whole chromosome, up to 250 MB, into every process that writes or reads a CRAM.
 * It has no call to be handed the bases instead, so this fills in its table of references. */

#include "cram/cram.h"
#include "htslib/hfile.h"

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

/* Encodes any last reads, takes back all that was lent, and closes the file. */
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

/* The decoder must be lent the bases of each container before it reads that, and htslib's public
 * calls do not say which those are. */
struct container {
    int64_t contig, start, span, records, next_offset;
};

/* Reads and checks the head of the container at `offset`. */
int logstep_cram_container(htsFile *file, int64_t offset, struct container *head) {
    cram_fd *cram = file->fp.cram;
    cram_container *found = cram_seek(cram, offset, SEEK_SET) ? NULL : cram_read_container(cram);
    if (!found) return -1;
    *head = (struct container){found->ref_seq_id, found->ref_seq_start, found->ref_seq_span,
                               found->num_records, htell(cram->fp) + found->length};
    int status = found->length < 0 ? -1 : 0;
    cram_free_container(found);
    return status;
}

/* Where the file's next byte lies. */
int64_t logstep_cram_tell(htsFile *file) { return htell(file->fp.cram->fp); }

/* Whether the latest read was decoded with bases that were lent, and not with the file's own. */
int logstep_cram_used_lent_bases(htsFile *file) {
    cram_container *current = file->fp.cram->ctr;
    if (!current || !current->slice) return 1;
    return !current->comp_hdr->no_ref && current->slice->hdr->ref_base_id < 0;
}
