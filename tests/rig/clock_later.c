// Lets hours pass for a process: adds the seconds in the file $LATER, a 64-bit number, to its steady clocks.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long none, *later = &none;
__attribute__((constructor)) static void map(void) {
  later = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("LATER"), O_RDONLY), 0);
}
int clock_gettime(clockid_t id, struct timespec *t) {
  int r = syscall(SYS_clock_gettime, id, t);
  if (!r && (id == CLOCK_MONOTONIC || id == CLOCK_BOOTTIME)) t->tv_sec += *later;
  return r;
}
int pthread_cond_clockwait(pthread_cond_t *c, pthread_mutex_t *m, clockid_t id, const struct timespec *until) {
  struct timespec t = {until->tv_sec - (id == CLOCK_MONOTONIC ? *later : 0), until->tv_nsec};
  return ((typeof(&pthread_cond_clockwait))dlsym(RTLD_NEXT, "pthread_cond_clockwait"))(c, m, id, &t);
}
