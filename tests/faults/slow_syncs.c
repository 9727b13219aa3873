// Preloaded, it adds 4 s to each sync for as long as the file $SLOW_SYNCS exists.
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_slowly(long call, int fd) {
  for (int tenths = 0; tenths < 40 && access(getenv("SLOW_SYNCS"), F_OK) == 0; ++tenths) usleep(100000);
  return (int)syscall(call, fd);
}

int fsync(int fd) {
  return sync_slowly(SYS_fsync, fd);
}

int fdatasync(int fd) {
  return sync_slowly(SYS_fdatasync, fd);
}
