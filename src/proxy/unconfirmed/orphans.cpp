#include "proxy/unconfirmed/orphans.hpp"

#include <linux/inet_diag.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "base/error.hpp"
#include "netlink/netlink.hpp"

namespace seawall::proxy {
namespace {

constexpr Duration kPeriod = 500ms;
constexpr Duration kListingPeriod = 250ms;
constexpr Duration kTimerSlack = 50ms;
/// The requests of a shard's last 0.25 to 0.5 s leave no orphan. At a process that has been frozen for
/// longer, those that do stand for them.
constexpr size_t kPermitsForEachOrphan = 4;
/// Each needs a socket, and the supervisor must not fall silent. With fewer, permits would return slowly.
constexpr size_t kMostSynsInALook = 1000;

/// The TCP connections of this family that this host has closed first.
std::vector<inet_diag_msg> closed_here(std::uint8_t family) {
  const inet_diag_req_v2 question{
      .sdiag_family = family,
      .sdiag_protocol = IPPROTO_TCP,
      .idiag_states = 1U << TCP_FIN_WAIT1 | 1U << TCP_FIN_WAIT2 | 1U << TCP_TIME_WAIT};
  std::vector<inet_diag_msg> connections;
  const auto take = [&](const nlmsghdr& reply) {
    connections.push_back(netlink::body_of<inet_diag_msg>(reply));
  };
  if (!netlink::Request(SOCK_DIAG_BY_FAMILY, NLM_F_DUMP, question).send(NETLINK_SOCK_DIAG, take))
    throw Error("cannot list this host's TCP connections: the kernel lacks tcp_diag");
  return connections;
}

Duration fin_timeout() {
  int seconds = 0;
  std::ifstream("/proc/sys/net/ipv4/tcp_fin_timeout") >> seconds;
  return seconds * 1s;
}

}  // namespace

Orphans::Orphans(Loop& loop, std::function<bool(const Endpoint&)> is_application,
                 const std::vector<Path>& files)
    : is_application_(std::move(is_application)),
      next_look_(loop, [this](Instant now) { look(now); }),
      listing_(loop, kListingPeriod, [this](Instant now) { list_for_next_run(now); }) {
  for (const Path& file : files) {
    await(OrphanFile::read(file));
    files_.emplace_back(loop, file);
  }
}

void Orphans::await(Connections connections) {
  awaited_.merge(connections);
  if (!awaited_.empty()) next_look_.set(Clock::now() + kPeriod);
}

std::set<Endpoint> Orphans::applications() const {
  std::set<Endpoint> all;
  for (const auto& [connection, expiry] : awaited_) all.insert(connection.second);
  for (const auto& [connection, far_end] : forgotten_) all.insert(connection.second);
  return all;
}

size_t Orphans::count_at(const Endpoint& application) const {
  const auto leads_there = [&](const auto& one) { return one.first.second == application; };
  return std::ranges::count_if(awaited_, leads_there) + std::ranges::count_if(forgotten_, leads_there);
}

void Orphans::foresee(const Connection& connection, std::weak_ptr<void> permit) {
  if (!files_.empty()) foreseen_[connection] = std::move(permit);
}

void Orphans::list_for_next_run(Instant now) {
  std::erase_if(foreseen_, [](const auto& one) { return one.second.expired(); });
  Connections connections = awaited_;
  for (const auto& [connection, far_end] : forgotten_) connections.emplace(connection, Instant());
  const Instant expiry = foreseen_.empty() ? now : now + fin_timeout();
  for (const auto& [connection, permit] : foreseen_) connections.emplace(connection, expiry);
  const auto shared = std::make_shared<const Connections>(std::move(connections));
  for (OrphanFile& file : files_) file.save(shared);
  if (listener_) listener_(*shared);
}

void Orphans::hold(std::shared_ptr<void> permit) {
  held_.push_back(std::move(permit));
  awaits_all_ = true;
  next_look_.set(Clock::now() + kPeriod);  // by when a dying process has closed all its sockets
}

void Orphans::hold_for(const Connection& connection, std::shared_ptr<void> permit) {
  tied_.emplace(connection, std::move(permit));
  awaited_.try_emplace(connection);
  next_look_.set_no_later_than(Clock::now() + kPeriod);
}

std::vector<std::shared_ptr<void>> Orphans::held() const {
  std::vector<std::shared_ptr<void>> all = held_;
  for (const auto& [connection, permit] : tied_) all.push_back(permit);
  return all;
}

Orphans::Listing Orphans::list(Instant now) const {
  Listing listing;
  for (const std::uint8_t family : {AF_INET, AF_INET6}) {
    const auto endpoint = [family](const void* address, std::uint16_t port) {
      return Endpoint{
          IpAddress::from_bytes({static_cast<const std::uint8_t*>(address), family == AF_INET ? 4U : 16U}),
          ntohs(port)};
    };
    for (const inet_diag_msg& one : closed_here(family)) {
      const Connection connection(endpoint(one.id.idiag_src, one.id.idiag_sport),
                                  endpoint(one.id.idiag_dst, one.id.idiag_dport));
      if (one.idiag_inode != 0 || !is_application_(connection.second)) continue;
      if (one.idiag_state == TCP_TIME_WAIT) {
        listing.ended.insert(connection);
      } else {
        listing.orphans[connection] = now + one.idiag_expires * 1ms - kTimerSlack;
      }
    }
  }
  return listing;
}

void Orphans::look(Instant now) {
  Listing listing;
  try {
    listing = list(now);
  } catch (const Error& error) {
    spdlog::warn("{}", error.what());
  }
  Connections& orphans = listing.orphans;
  for (const auto& [connection, expiry] : awaited_) {
    if (!orphans.contains(connection) && Clock::now() >= expiry)
      forgotten_.try_emplace(connection, connection.first, connection.second);
  }
  if (!std::exchange(awaits_all_, false))
    std::erase_if(orphans, [&](const auto& one) { return !awaited_.contains(one.first); });
  awaited_ = std::move(orphans);
  std::erase_if(forgotten_, [&](const auto& one) { return listing.ended.contains(one.first); });
  size_t syns_left = kMostSynsInALook;
  for (auto one = forgotten_.begin(); one != forgotten_.end();) {
    const bool is_over = !is_application_(one->first.second) || one->second.is_gone(syns_left);
    one = is_over ? forgotten_.erase(one) : std::next(one);
  }

  std::erase_if(tied_, [&](const auto& one) {
    return !awaited_.contains(one.first) && !forgotten_.contains(one.first);
  });
  const auto is_untied = [this](const auto& one) { return !tied_.contains(one.first); };
  const size_t untied =
      std::ranges::count_if(awaited_, is_untied) + std::ranges::count_if(forgotten_, is_untied);
  held_.resize(std::min(held_.size(), kPermitsForEachOrphan * untied));
  if (held_.empty()) {
    std::erase_if(awaited_, is_untied);
    std::erase_if(forgotten_, is_untied);
  }
  if (!held_.empty() || !tied_.empty()) next_look_.set(now + kPeriod);
}

}  // namespace seawall::proxy
