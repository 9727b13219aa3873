#include "lab/world/host/sandbox.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <fstream>

#include "base/error.hpp"
#include "base/unique_fd.hpp"
#include "lab/report/exit_code.hpp"

namespace seawall::lab::world {
namespace {

void seal(const Path& directory) {
  check_errno(::unshare(CLONE_NEWNET | CLONE_NEWNS), "make the lab's namespaces");
  check_errno(::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), "make the lab's mounts private");
  check_errno(::mount("proc", "/proc", "proc", 0, nullptr), "mount /proc");
  const UniqueFd own(check_errno(::open(directory.c_str(), O_PATH | O_CLOEXEC), "open the lab's directory"));
  check_errno(::mount("tmpfs", "/run", "tmpfs", 0, "mode=755"), "mount /run");
  std::filesystem::create_directory("/run/seawall");
  std::filesystem::create_directory(inside());
  const std::string source = fmt::format("/proc/self/fd/{}", own.get());
  check_errno(::mount(source.c_str(), inside().c_str(), nullptr, MS_BIND, nullptr),
              "mount the lab's directory");
}

/// A login shell's soft limit of 1,024 is too few for the devices and BGP sessions of 60 sites.
void allow_descriptors() {
  constexpr rlim_t kEnough = 16384;
  rlimit limit{};
  check_errno(::getrlimit(RLIMIT_NOFILE, &limit), "read the limit on descriptors");
  if (limit.rlim_cur >= kEnough) return;
  limit.rlim_cur = std::min(limit.rlim_max, kEnough);
  check_errno(::setrlimit(RLIMIT_NOFILE, &limit), "use the descriptors that are allowed");
}

void become_lab(int supervisor, const Path& directory) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  pollfd died{.fd = supervisor, .events = POLLIN};
  if (::poll(&died, 1, 0) != 0) ::_exit(1);
  (void)::signal(SIGPIPE, SIG_IGN);
  seal(directory);
  allow_descriptors();
  ::setsid();
}

}  // namespace

void weigh_against_nodes(size_t nodes) {
  constexpr size_t kFewNodes = 4;
  std::ofstream("/proc/self/autogroup") << (nodes > kFewNodes ? "-15" : "-5");
}

int run_sealed(const Path& directory, const std::function<int()>& lab) {
  sigset_t awaited;
  sigemptyset(&awaited);
  for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGCHLD}) sigaddset(&awaited, number);
  ::sigprocmask(SIG_BLOCK, &awaited, nullptr);

  const UniqueFd self(check_errno(::syscall(SYS_pidfd_open, ::getpid(), 0), "open a pidfd"));
  check_errno(::unshare(CLONE_NEWPID), "make a PID namespace");
  (void)std::fflush(nullptr);
  const pid_t child = check_errno(::fork(), "start the lab");
  if (child == 0) {
    const int exit_code = exit_code_of([&] {
      become_lab(self.get(), directory);
      return lab();
    });
    (void)std::fflush(nullptr);
    ::_exit(exit_code);
  }

  int status = 0;
  while (::waitpid(child, &status, WNOHANG) != child) {
    const int number = ::sigwaitinfo(&awaited, nullptr);
    if (number < 0 || number == SIGCHLD) continue;
    ::kill(child, SIGKILL);
    ::waitpid(child, nullptr, 0);
    return 128 + number;
  }
  ::sigprocmask(SIG_UNBLOCK, &awaited, nullptr);
  if (!WIFEXITED(status)) throw Error("the lab died of signal {}", WTERMSIG(status));
  return WEXITSTATUS(status);
}

}  // namespace seawall::lab::world
