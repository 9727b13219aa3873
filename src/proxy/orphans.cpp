#include "proxy/orphans.hpp"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <fstream>

#include "base/error.hpp"
#include "base/unique_fd.hpp"

namespace seawall::proxy {
namespace {

constexpr Duration kPeriod = 500ms;
constexpr Duration kTimerSlack = 50ms;
/// The requests of a worker's last 0.25 to 0.5 s leave no orphan. At a process that has been frozen for
/// longer, those that do stand for them.
constexpr size_t kPermitsForEachOrphan = 4;

/// The TCP connections of this family that this host has closed, and their peers have not.
std::vector<inet_diag_msg> half_closed(std::uint8_t family) {
  constexpr const char* kWhat = "list this host's TCP connections";
  const UniqueFd kernel(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  check_errno(kernel.get(), kWhat);
  const struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{{.nlmsg_len = sizeof request,
             .nlmsg_type = SOCK_DIAG_BY_FAMILY,
             .nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP},
            {.sdiag_family = family,
             .sdiag_protocol = IPPROTO_TCP,
             .idiag_states = 1U << TCP_FIN_WAIT1 | 1U << TCP_FIN_WAIT2}};
  check_errno(send(kernel.get(), &request, sizeof request, 0), kWhat);
  std::vector<inet_diag_msg> connections;
  std::vector<nlmsghdr> buffer(2048);
  while (true) {
    ssize_t left = recv(kernel.get(), buffer.data(), buffer.size() * sizeof(nlmsghdr), 0);
    check_errno(left, kWhat);
    for (nlmsghdr* message = buffer.data(); NLMSG_OK(message, left); message = NLMSG_NEXT(message, left)) {
      if (message->nlmsg_type == NLMSG_DONE) return connections;
      if (message->nlmsg_type == NLMSG_ERROR) throw Error("cannot {}: the kernel lacks tcp_diag", kWhat);
      connections.push_back(*static_cast<const inet_diag_msg*>(NLMSG_DATA(message)));
    }
  }
}

Duration fin_timeout() {
  int seconds = 0;
  std::ifstream("/proc/sys/net/ipv4/tcp_fin_timeout") >> seconds;
  return seconds * 1s;
}

}  // namespace

Orphans::Orphans(Loop& loop, std::function<bool(const Endpoint&)> is_application,
                 const std::vector<Path>& files)
    : is_application_(std::move(is_application)), next_look_(loop, [this](Instant now) { look(now); }) {
  for (const Path& file : files) {
    awaited_.merge(OrphanFile::read(file));
    files_.emplace_back(loop, file, std::bind_front(&Orphans::list_for_next_run, this));
  }
  if (!awaited_.empty()) next_look_.set(Clock::now() + kPeriod);
}

void Orphans::foresee(const Connection& connection, std::weak_ptr<void> permit) {
  if (!files_.empty()) foreseen_[connection] = std::move(permit);
}

Orphans::Connections Orphans::list_for_next_run(Instant now) {
  std::erase_if(foreseen_, [](const auto& one) { return one.second.expired(); });
  Connections connections = awaited_;
  for (const auto& [connection, far_end] : forgotten_) connections.emplace(connection, Instant());
  const Instant expiry = foreseen_.empty() ? now : now + fin_timeout();
  for (const auto& [connection, permit] : foreseen_) connections.emplace(connection, expiry);
  return connections;
}

void Orphans::hold(std::shared_ptr<void> permit) {
  held_.push_back(std::move(permit));
  awaits_all_ = true;
  next_look_.set(Clock::now() + kPeriod);  // by when a dying process has closed all its sockets
}

Orphans::Connections Orphans::list(Instant now) const {
  Connections orphans;
  for (const std::uint8_t family : {AF_INET, AF_INET6}) {
    const auto endpoint = [family](const void* address, std::uint16_t port) {
      return Endpoint{
          IpAddress::from_bytes({static_cast<const std::uint8_t*>(address), family == AF_INET ? 4U : 16U}),
          ntohs(port)};
    };
    for (const inet_diag_msg& one : half_closed(family)) {
      const Endpoint peer = endpoint(one.id.idiag_dst, one.id.idiag_dport);
      if (one.idiag_inode == 0 && is_application_(peer))
        orphans[{endpoint(one.id.idiag_src, one.id.idiag_sport), peer}] =
            now + one.idiag_expires * 1ms - kTimerSlack;
    }
  }
  return orphans;
}

void Orphans::look(Instant now) {
  Connections orphans;
  try {
    orphans = list(now);
  } catch (const Error& error) {
    spdlog::warn("{}", error.what());
  }
  for (const auto& [connection, expiry] : awaited_) {
    if (!orphans.contains(connection) && Clock::now() >= expiry)
      forgotten_.try_emplace(connection, connection.first, connection.second);
  }
  if (!std::exchange(awaits_all_, false))
    std::erase_if(orphans, [&](const auto& one) { return !awaited_.contains(one.first); });
  awaited_ = std::move(orphans);
  for (auto one = forgotten_.begin(); one != forgotten_.end();)
    one =
        !is_application_(one->first.second) || one->second.is_gone() ? forgotten_.erase(one) : std::next(one);

  held_.resize(std::min(held_.size(), kPermitsForEachOrphan * (awaited_.size() + forgotten_.size())));
  if (!held_.empty()) return next_look_.set(now + kPeriod);
  awaited_.clear();
  forgotten_.clear();
}

}  // namespace seawall::proxy
