#include "base/network_namespace.hpp"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include "base/error.hpp"
#include "base/process.hpp"

namespace seawall {
namespace {

/// Deep enough that a device loses nothing while its reader waits for a core.
constexpr int kQueuePackets = 16384;

void write_all(int fd, std::string_view text, std::string_view attempt) {
  check_errno(::write(fd, text.data(), text.size()), attempt);
}

}  // namespace

NetworkNamespace NetworkNamespace::current() {
  return NetworkNamespace(UniqueFd(
      check_errno(::open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC), "open a network namespace")));
}

std::optional<NetworkNamespace> NetworkNamespace::open(const std::string& file) {
  UniqueFd fd(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  return fd ? std::optional(NetworkNamespace(std::move(fd))) : std::nullopt;
}

NetworkNamespace NetworkNamespace::create() {
  NetworkNamespace made = current();
  made.visit([&] {
    check_errno(::unshare(CLONE_NEWNET), "make a network namespace");
    made = current();
  });
  made.prepare();
  return made;
}

// Only a process of its own can make a user namespace, and this one is there for nothing else.
NetworkNamespace NetworkNamespace::create_owned() {
  int handle = -1;
  const auto child = static_cast<pid_t>(check_errno(
      ::syscall(SYS_clone, CLONE_NEWUSER | CLONE_NEWNET | CLONE_PIDFD | SIGCHLD, 0, &handle, 0, 0),
      "make a user namespace (user.max_user_namespaces must allow one for each shard)"));
  if (child == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    ::close_range(0, ~0U, 0);
    ::sleep(60);
    ::_exit(1);
  }
  const absl::Cleanup end_child = [child] {
    ::kill(child, SIGKILL);
    ::waitpid(child, nullptr, 0);
  };
  NetworkNamespace made = current();
  NetworkNamespace(UniqueFd(handle)).visit([&] { made = current(); });
  made.prepare();
  return made;
}

void NetworkNamespace::prepare() const {
  const UniqueFd socket = open_socket(SOCK_DGRAM);
  ifreq loopback{.ifr_ifrn = {"lo"}, .ifr_ifru = {.ifru_flags = IFF_UP}};
  check_errno(::ioctl(socket.get(), SIOCSIFFLAGS, &loopback), "bring loopback up");
  // A new namespace inherits these from the host, whose choices must not matter here.
  for (const char* scope : {"all", "default"}) {
    set(fmt::format("ipv4/conf/{}/rp_filter", scope), "0");
    set(fmt::format("ipv4/conf/{}/forwarding", scope), "0");
  }
}

void NetworkNamespace::visit(const std::function<void()>& work) const {
  const NetworkNamespace home = current();
  check_errno(::setns(fd(), CLONE_NEWNET), "enter a network namespace");
  const absl::Cleanup go_home = [&] {
    if (::setns(home.fd(), CLONE_NEWNET) != 0) std::abort();
  };
  work();
}

UniqueFd NetworkNamespace::open_socket(int type, int family) const {
  UniqueFd socket;
  visit([&] {
    socket.reset(check_errno(::socket(family, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "open a socket"));
  });
  return socket;
}

UniqueFd NetworkNamespace::add_device(const std::string& name, Framing framing, Queues queues) const {
  UniqueFd device;
  visit([&] {
    device.reset(check_errno(::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), "open /dev/net/tun"));
  });
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = (framing == Framing::ip ? IFF_TUN : IFF_TAP) | IFF_NO_PI |
                      (queues == Queues::many ? IFF_MULTI_QUEUE : 0);
  check_errno(::ioctl(device.get(), TUNSETIFF, &request), "make the device " + name);
  return device;
}

void NetworkNamespace::configure(const std::vector<std::string>& lines) const {
  const UniqueFd script(check_errno(::memfd_create("ip-batch", MFD_CLOEXEC), "hold a script for ip"));
  write_all(script.get(), fmt::format("{}\n", fmt::join(lines, "\n")), "write a script for ip");
  ::lseek(script.get(), 0, SEEK_SET);
  visit([&] {
    run_checked({.arguments = {"ip", "-batch", "-"}, .before_exec = [&] { ::dup2(script.get(), 0); }});
  });
}

void NetworkNamespace::set(const std::string& key, const std::string& value) const {
  visit([&] {
    const std::string path = "/proc/sys/net/" + key;
    const UniqueFd file(check_errno(::open(path.c_str(), O_WRONLY | O_CLOEXEC), "open " + path));
    write_all(file.get(), value, "set " + path);
  });
}

std::vector<std::string> bring_up(const std::string& device, const std::string& address) {
  // Without a link-local IPv6 address the kernel sends nothing unasked.
  return {fmt::format("link set {} addrgenmode none", device),
          fmt::format("address add {} dev {}", address, device),
          fmt::format("link set {} txqueuelen {} up", device, kQueuePackets)};
}

}  // namespace seawall
