#include "lab/world/host/machine.hpp"

#include <bpf/libbpf.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/sysinfo.h>
#include <sys/wait.h>

#include "base/error.hpp"
#include "base/process.hpp"
#include "base/unique_fd.hpp"

namespace seawall::lab::world {
namespace {

void require(bool present, std::string_view what) {
  if (!present) throw Error("the lab needs {}", what);
}

bool may_make_namespaces() {
  const pid_t child = check_errno(::fork(), "fork");
  if (child == 0) ::_exit(::unshare(CLONE_NEWNET | CLONE_NEWNS | CLONE_NEWPID) == 0 ? 0 : 1);
  int status = 0;
  return ::waitpid(child, &status, 0) == child && status == 0;
}

}  // namespace

void check_requirements() {
  require(::geteuid() == 0, "root, to make network namespaces and load XDP programs: run it with sudo");
  require(may_make_namespaces(),
          "network, mount and PID namespaces (CAP_SYS_ADMIN; in a container, --privileged)");
  require(static_cast<bool>(UniqueFd(::open("/dev/net/tun", O_RDWR | O_CLOEXEC))),
          "/dev/net/tun (CONFIG_TUN; try `modprobe tun`)");
  require(libbpf_probe_bpf_prog_type(BPF_PROG_TYPE_XDP, nullptr) == 1,
          "a kernel that loads XDP programs (CONFIG_BPF_SYSCALL and CAP_BPF)");
  for (const auto& [program, package] :
       {std::pair{"ip", "iproute2"}, {"bird", "bird2"}, {"etcd", "etcd-server"}, {"openssl", "openssl"}}) {
    try {
      run({.arguments = {program, "--version"}});
    } catch (const Error&) {
      require(false, fmt::format("the program {}: install the package {}", program, package));
    }
  }
}

int usable_cores() {
  cpu_set_t cores;
  return ::sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

double memory_gb() {
  return static_cast<double>(::get_phys_pages()) * ::getpagesize() / 1e9;
}

}  // namespace seawall::lab::world
