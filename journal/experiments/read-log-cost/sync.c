// Times five ways to make 600 bytes durable, in the current folder: cc -O sync.c && ./a.out
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { REOPEN, APPEND, OVERWRITE, DSYNC, DIRECT, WAYS, TIMES = 600, ROW = 600, BLOCK = 4096 };
static const char *NAMES[] = {"open, append, open, fsync", "append, fdatasync",
                              "overwrite, fdatasync", "overwrite, O_DSYNC", "overwrite, O_DIRECT"};

static double micros(clockid_t clock) {
  struct timespec t;
  clock_gettime(clock, &t);
  return t.tv_sec * 1e6 + t.tv_nsec / 1e3;
}

static int rising(const void *a, const void *b) {
  return *(const double *)a > *(const double *)b ? 1 : -1;
}

static void store(int way, int file, const char *bytes, long offset) {
  if (way == REOPEN) {
    int again = open("sync.dat", O_WRONLY | O_APPEND);
    write(again, bytes, ROW);
    close(again);
    again = open("sync.dat", O_RDONLY);
    fsync(again);
    close(again);
  } else if (way == DIRECT) {
    pwrite(file, bytes, BLOCK, offset / BLOCK * BLOCK);
  } else {
    pwrite(file, bytes, ROW, offset);
    if (way != DSYNC) fdatasync(file);
  }
}

int main(void) {
  char *bytes = memset(aligned_alloc(BLOCK, BLOCK), 1, BLOCK);
  for (int way = 0; way < WAYS; way++) {
    int flags = (way >= DSYNC ? O_DSYNC : 0) | (way == DIRECT ? O_DIRECT : 0);
    int file = open("sync.dat", O_CREAT | O_RDWR | flags, 0600);
    for (int i = 0; way >= OVERWRITE && i < 256; i++) write(file, bytes, BLOCK);
    fsync(file);
    double waits[TIMES], cpu = micros(CLOCK_THREAD_CPUTIME_ID);
    for (int i = 0; i < TIMES; i++) {
      double start = micros(CLOCK_MONOTONIC);
      store(way, file, bytes, (long)i * ROW);
      waits[i] = micros(CLOCK_MONOTONIC) - start;
    }
    cpu = (micros(CLOCK_THREAD_CPUTIME_ID) - cpu) / TIMES;
    qsort(waits, TIMES, sizeof *waits, rising);
    printf("%-26s median %.0f us, processor %.0f us\n", NAMES[way], waits[TIMES / 2], cpu);
    close(file);
    unlink("sync.dat");
  }
}
