// Makes each sync take longer. A sync that is waiting ends as soon as the disk is quick again.
#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>
#include <thread>

#include "dials.hpp"

namespace {

int call_late(long call, int fd) {
  using namespace std::chrono;
  const auto began = steady_clock::now();
  while (steady_clock::now() - began < nanoseconds(seawall::lab::preload::dials().sync_delay_ns))
    std::this_thread::sleep_for(1ms);
  return static_cast<int>(::syscall(call, fd));
}

}  // namespace

extern "C" {

int fsync(int fd) {
  return call_late(SYS_fsync, fd);
}

int fdatasync(int fd) {
  return call_late(SYS_fdatasync, fd);
}
}
