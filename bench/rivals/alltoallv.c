// Open MPI's all-to-all, the rival of `logstep bench shuffle`.
//
//     alltoallv REPEATS BYTES_A_PAIR...
//
// Prints a JSON line for each size. `seconds` is the slowest rank's time for one exchange, as the
// median of REPEATS. An exchange before those opens the connections. Filling the buffers and
// checking every byte are not timed.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

static int me, ranks;

static unsigned char expected(int origin, int destination, int repeat, int at) {
  return origin * 131 + destination * 31 + repeat * 7 + at;
}

static int ascending(const void *a, const void *b) {
  return (*(const double *)a > *(const double *)b) - (*(const double *)a < *(const double *)b);
}

static double exchange(unsigned char *out, unsigned char *in, int bytes, int repeat) {
  int counts[ranks], offsets[ranks];
  for (int peer = 0; peer < ranks; peer++) {
    counts[peer] = bytes, offsets[peer] = peer * bytes;
    for (int at = 0; at < bytes; at++) out[peer * bytes + at] = expected(me, peer, repeat, at);
  }

  MPI_Barrier(MPI_COMM_WORLD);
  double start = MPI_Wtime();
  MPI_Alltoallv(out, counts, offsets, MPI_BYTE, in, counts, offsets, MPI_BYTE, MPI_COMM_WORLD);
  double seconds = MPI_Wtime() - start;
  MPI_Allreduce(MPI_IN_PLACE, &seconds, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);

  for (int peer = 0; peer < ranks; peer++)
    for (int at = 0; at < bytes; at++)
      if (in[peer * bytes + at] != expected(peer, me, repeat, at)) MPI_Abort(MPI_COMM_WORLD, 1);
  return seconds;
}

int main(int argc, char **argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  int repeats = atoi(argv[1]);
  for (int arg = 2; arg < argc; arg++) {
    int bytes = atoi(argv[arg]);
    unsigned char *out = calloc(ranks, bytes), *in = calloc(ranks, bytes);
    double seconds[repeats];
    exchange(out, in, bytes, repeats);
    for (int repeat = 0; repeat < repeats; repeat++)
      seconds[repeat] = exchange(out, in, bytes, repeat);
    qsort(seconds, repeats, sizeof *seconds, ascending);
    if (me == 0)
      printf("{\"nodes\": %d, \"bytes_per_pair\": %d, \"seconds\": %.6f}\n", ranks, bytes,
             seconds[repeats / 2]);
    free(out), free(in);
  }
  MPI_Finalize();
}
