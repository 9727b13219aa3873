#include "lab/world/host/host.hpp"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>

#include "base/error.hpp"

namespace seawall::lab::world {
namespace {

UniqueFd open_namespace(const Path& process, const char* kind) {
  const Path path = process / "ns" / kind;
  return UniqueFd(check_errno(::open(path.c_str(), O_RDONLY | O_CLOEXEC), "open " + path.string()));
}

/// Starts a command after `choose` has picked the PID namespace of this thread's children.
Process start_in_process_tree(const std::function<int()>& choose, const Command& command) {
  const UniqueFd own = open_namespace("/proc/thread-self", "pid");
  check_errno(choose(), "change the PID namespace");
  const absl::Cleanup restore = [&] { ::setns(own.get(), CLONE_NEWPID); };
  return Process(command);
}

bool mount_own_file_systems() {
  const auto mount = [](const char* type, const char* where) {
    return ::mount(type, where, type, 0, nullptr) == 0;
  };
  return ::unshare(CLONE_NEWNS) == 0 && mount("proc", "/proc") && mount("sysfs", "/sys") &&
         mount("bpf", "/sys/fs/bpf") && mount("tmpfs", "/run/seawall") && mount("tmpfs", "/dev/shm");
}

Process start_init(const NetworkNamespace& network) {
  std::array<int, 2> ends{};
  check_errno(::pipe2(ends.data(), O_CLOEXEC), "open a pipe");
  const UniqueFd outcome(ends[0]);
  UniqueFd report(ends[1]);
  const auto prepare = [&] {
    const int failure = ::setns(network.fd(), CLONE_NEWNET) == 0 && mount_own_file_systems() ? 0 : errno;
    (void)::signal(SIGCHLD, SIG_IGN);  // so the kernel reaps orphans
    if (::write(report.get(), &failure, sizeof failure) < 0) ::_exit(1);
  };
  Process init = start_in_process_tree(
      [] { return ::unshare(CLONE_NEWPID); },
      {.arguments = {"sleep", "infinity"}, .parent_death_signal = 0, .before_exec = prepare});
  report.reset();
  int failure = ECHILD;
  check_errno(TEMP_FAILURE_RETRY(::read(outcome.get(), &failure, sizeof failure)), "hear from a new host");
  if (failure != 0) throw Error("cannot mount a host's file systems: {}", std::strerror(failure));
  return init;
}

}  // namespace

Host::Host() : network_(NetworkNamespace::create()), init_(start_init(network_)) {}

Process Host::start(Command command) const {
  command.parent_death_signal = 0;  // The host's end is theirs, and not that of the starting thread.
  command.before_exec = [] { ::setsid(); };
  return start_beside(fmt::format("/proc/{}", init_pid()), std::move(command));
}

std::vector<pid_t> Host::processes() const {
  const Path tree = process_tree_of(fmt::format("/proc/{}", init_pid()));
  std::vector<pid_t> found;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    pid_t pid = 0;
    if (!absl::SimpleAtoi(entry.path().filename().string(), &pid) || pid == init_pid()) continue;
    if (process_tree_of(entry.path()) == tree) found.push_back(pid);
  }
  return found;
}

Path process_tree_of(const Path& process) {
  std::error_code gone;
  return std::filesystem::read_symlink(process / "ns/pid", gone);
}

Process start_beside(const Path& process, Command command) {
  const UniqueFd network = open_namespace(process, "net");
  const UniqueFd mounts = open_namespace(process, "mnt");
  const UniqueFd tree = open_namespace(process, "pid");
  const Path directory = std::filesystem::current_path();
  command.before_exec = [&, then = command.before_exec] {
    if (::setns(network.get(), CLONE_NEWNET) != 0 || ::setns(mounts.get(), CLONE_NEWNS) != 0) ::_exit(126);
    (void)::chdir(directory.c_str());
    if (then) then();
  };
  return start_in_process_tree([&] { return ::setns(tree.get(), CLONE_NEWPID); }, command);
}

}  // namespace seawall::lab::world
