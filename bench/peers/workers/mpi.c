// One site's side of an MPI all-reduce. measure.go describes the conversation.
//
//     mpi CONTROL ring|alltoall FLOATS
#include <err.h>
#include <mpi.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

static int rank, sites;

// Open MPI polls, and calls this when it finds nothing. A nap far shorter than any
// link's delay leaves the processors to the emulator.
int sched_yield(void) { return usleep(50); }

// value is a nonzero integer, small enough that every partial sum is exact.
static float value(uint64_t step, uint64_t site, uint64_t i) {
  uint64_t x = (i ^ step << 48 ^ site << 40) * 0x9e3779b97f4a7c15;
  return 1 + (int)((x ^ x >> 32) * 0xd6e8feb86659fd93 >> 48);
}

// alltoall has each site gather one slice from all, sum it, and send the sum to all.
static void alltoall(float *gradient, float *scratch, size_t slice) {
  MPI_Alltoall(gradient, slice, MPI_FLOAT, scratch, slice, MPI_FLOAT, MPI_COMM_WORLD);
  for (int site = 1; site < sites; site++)
    for (size_t i = 0; i < slice; i++) scratch[i] += scratch[site * slice + i];
  for (int site = 1; site < sites; site++) memcpy(scratch + site * slice, scratch, slice * sizeof(float));
  MPI_Alltoall(scratch, slice, MPI_FLOAT, gradient, slice, MPI_FLOAT, MPI_COMM_WORLD);
}

// connect_all opens Open MPI's lazy connections, which step 0 should not pay for.
// Only one end of a pair sends: when both dial several links at once, it can hang.
static void connect_all(float *gradient, size_t floats) {
  MPI_Request requests[sites];
  for (int site = 0; site < sites; site++) {
    float *part = gradient + site * floats;
    requests[site] = MPI_REQUEST_NULL;
    if (site > rank) MPI_Isend(part, floats, MPI_FLOAT, site, 0, MPI_COMM_WORLD, &requests[site]);
    if (site < rank) MPI_Irecv(part, floats, MPI_FLOAT, site, 0, MPI_COMM_WORLD, &requests[site]);
  }
  MPI_Waitall(sites, requests, MPI_STATUSES_IGNORE);
  MPI_Barrier(MPI_COMM_WORLD);
}

static int is_sum(const float *gradient, size_t floats, int step) {
  for (size_t i = 0; i < floats; i++) {
    float want = 0;
    for (int site = 0; site < sites; site++) want += value(step, site, i);
    if (gradient[i] != want) return 0;
  }
  return 1;
}

static void say(int control, const char *line) { send(control, line, strlen(line), MSG_NOSIGNAL); }

// hear waits for the driver's next command, and returns 0 if there is none.
static int hear(int control) {
  char c;
  while (recv(control, &c, 1, 0) == 1)
    if (c == '\n') return 1;
  return 0;
}

int main(int argc, char **argv) {
  if (argc != 4) errx(2, "usage: mpi CONTROL ring|alltoall FLOATS");
  prctl(PR_SET_PDEATHSIG, SIGKILL);  // an orphan would poll for ever
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &sites);
  size_t slice = strtoull(argv[3], NULL, 10) / sites, floats = slice * sites;
  float *gradient = calloc(floats, sizeof(float)), *scratch = calloc(floats, sizeof(float));
  if (!gradient || !scratch) err(1, "allocate");
  connect_all(gradient, slice / 8);

  struct sockaddr_un address = {.sun_family = AF_UNIX};
  snprintf(address.sun_path, sizeof address.sun_path, "%s", argv[1]);
  int control = socket(AF_UNIX, SOCK_STREAM, 0);
  if (connect(control, (struct sockaddr *)&address, sizeof address)) err(1, "connect to %s", argv[1]);

  for (int step = 0;; step++) {
    for (size_t i = 0; i < floats; i++) gradient[i] = value(step, rank, i);
    say(control, "ready\n");
    if (!hear(control)) break;
    if (strcmp(argv[2], "ring") == 0)
      MPI_Allreduce(MPI_IN_PLACE, gradient, floats, MPI_FLOAT, MPI_SUM, MPI_COMM_WORLD);
    else
      alltoall(gradient, scratch, slice);
    // A send is complete once the kernel has it, so no peer still needs this rank.
    say(control, "done\n");
    hear(control);
    say(control, is_sum(gradient, floats, step) ? "right\n" : "wrong\n");
  }
  MPI_Finalize();
  return 0;
}
