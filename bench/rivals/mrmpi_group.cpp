// MR-MPI grouping key<TAB>value lines by key, the rival of `logstep stream` with no commands.
// It does less: keys are ordered within a part only, values are unordered, and nothing is saved
// for a restart. bench/grouping builds and runs it.
//
//   mrmpi_group PAGE_MEGABYTES OUTPUT_DIR INPUT...
#include <mpi.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string>

#include "keyvalue.h"
#include "mapreduce.h"

using MAPREDUCE_NS::KeyValue;
using MAPREDUCE_NS::MapReduce;

static const int COMPARE_AS_STRINGS = 5;

static void check(bool succeeded, const char *path) {
  if (succeeded) return;
  perror(path);
  MPI_Abort(MPI_COMM_WORLD, 1);
}

static void read_lines(int task, KeyValue *pairs, void *paths) {
  const char *path = static_cast<char **>(paths)[task];
  FILE *file = fopen(path, "r");
  check(file, path);
  char *line = nullptr;
  size_t capacity = 0;
  for (ssize_t length; (length = getline(&line, &capacity, file)) > 0;) {
    char *tab = static_cast<char *>(memchr(line, '\t', length));
    *tab = 0;
    pairs->add(line, tab - line + 1, tab + 1, line + length - tab - 1);
  }
  free(line);
  fclose(file);
}

static void write_group(char *key, int key_bytes, char *values, int count, int *sizes, KeyValue *,
                        void *part) {
  FILE *file = static_cast<FILE *>(part);
  // When a group spans pages, MR-MPI passes itself in place of the sizes.
  auto *job = values ? nullptr : reinterpret_cast<MapReduce *>(sizes);
  int blocks = 1;
  if (job) job->multivalue_blocks(blocks);
  for (int block = 0; block < blocks; block++) {
    if (job) count = job->multivalue_block(block, &values, &sizes);
    for (int i = 0; i < count; values += sizes[i++]) {
      fwrite_unlocked(key, 1, key_bytes - 1, file);
      fputc_unlocked('\t', file);
      fwrite_unlocked(values, 1, sizes[i], file);
    }
  }
}

int main(int argc, char **argv) {
  MPI_Init(&argc, &argv);
  {
    MapReduce job(MPI_COMM_WORLD);
    job.memsize = atoi(argv[1]);
    job.set_fpath(argv[2]);
    job.map(argc - 3, read_lines, argv + 3);
    job.aggregate(nullptr);
    job.sort_keys(COMPARE_AS_STRINGS);
    job.convert();

    std::string path = std::string(argv[2]) + "/part-" + std::to_string(job.my_proc());
    FILE *part = fopen(path.c_str(), "w");
    check(part, path.c_str());
    job.reduce(write_group, part);
    check(!fflush(part) && !fsync(fileno(part)) && !fclose(part), path.c_str());
  }
  MPI_Finalize();
}
