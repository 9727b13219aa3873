#include "gateway/supervisor/unread_copies.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "admission/cap.pb.h"
#include "identity/profile.hpp"

namespace seawall::gateway {
namespace {

using Connections = proxy::Orphans::Connections;

/// Of sites, and of controllers. Other gateways hold none, since they may share this one's power.
constexpr size_t kHoldersOfEachRole = 2;
constexpr size_t kMostSettledRuns = 16;
constexpr Duration kPeriod = 10ms;

std::string binding_of(const std::string& gateway) {
  return "unconfirmed requests of " + gateway;
}

void add_connections(UnreadRecord& record, const Connections& connections) {
  std::map<std::pair<IpAddress, Endpoint>, UnreadRecord::Connections*> groups;
  for (const auto& [connection, expiry] : connections) {
    const auto& [own, application] = connection;
    UnreadRecord::Connections*& group = groups[{own.address, application}];
    if (group == nullptr) {
      group = record.add_connections();
      group->set_own_address(own.address.to_string());
      group->set_application(application.to_string());
    }
    group->add_own_ports(own.port);
  }
}

Connections connections_of(const UnreadRecord& record) {
  Connections connections;
  for (const UnreadRecord::Connections& group : record.connections()) {
    const IpAddress own = IpAddress::parse(group.own_address()).value();
    const Endpoint application = Endpoint::parse(group.application()).value_or(Endpoint());
    for (const std::uint16_t port : group.own_ports()) connections[{{own, port}, application}] = Instant();
  }
  return connections;
}

}  // namespace

UnreadCopies::UnreadCopies(node::Node& node, admission::Custody& custody,
                           proxy::UnconfirmedRequests& unconfirmed_requests)
    : node_(node),
      custody_(custody),
      unconfirmed_requests_(unconfirmed_requests),
      keyring_(ledger::Keyring::load(node.directories().config / identity::files::kLedgerKey)),
      settled_file_(node.directories().state / "settled-runs"),
      telling_(node.loop(), kPeriod, std::bind_front(&UnreadCopies::tell, this)) {
  record_.set_boot(custody.unread_file().boot());
  record_.set_run(node.mesh().run().value);
  std::ifstream lines(settled_file_);
  for (std::uint64_t run = 0; lines >> run;) settled_runs_.push_back(run);
  unconfirmed_requests.inherit(permits_for(custody.unread_file().get()));
  unconfirmed_requests.on_listing(lifetime_.guard(std::bind_front(&UnreadCopies::note, this)));
  node.mesh().on_receive(mesh::Topic::unread, lifetime_.guard(std::bind_front(&UnreadCopies::hear, this)));
  node.mesh().on_receive(mesh::Topic::unread_left,
                         lifetime_.guard(std::bind_front(&UnreadCopies::hear_of_predecessor, this)));
}

UnreadCopies::~UnreadCopies() {
  if (sent_.empty() || custody_.unread_file().get() > 0) return;
  try {
    settled_runs_.push_back(node_.mesh().run().value);
    if (settled_runs_.size() > kMostSettledRuns) settled_runs_.pop_front();
    write_file(settled_file_, fmt::format("{}\n", fmt::join(settled_runs_, "\n")));
  } catch (const std::exception& error) {
    spdlog::warn("{}", error.what());
  }
}

std::vector<proxy::SharedPermit> UnreadCopies::permits_for(size_t count) {
  std::erase_if(inherited_, [](const auto& permit) { return permit.expired(); });
  std::vector<proxy::SharedPermit> permits(inherited_.begin(), inherited_.end());
  const size_t lacking = count - std::min(count, permits.size());
  for (auto& permit : custody_.inherit(lacking))
    inherited_.emplace_back(permits.emplace_back(std::move(permit)));
  permits.resize(count);
  return permits;
}

void UnreadCopies::hear(const mesh::Peer& from, ByteView sealed) {
  // In a later session, it holds what this run has sent it.
  if (!sent_.insert_or_assign(from.id, std::nullopt).second) return;
  const std::optional<std::string> text = keyring_.open({}, binding_of(node_.self().name), as_text(sealed));
  UnreadRecord record;
  if (!text || !record.ParseFromString(*text) || record.requests() == 0) return;
  if (std::ranges::count(settled_runs_, record.run()) > 0) return;
  if (record.boot() == custody_.unread_file().boot() || !honoured_.insert(*text).second) return;
  unconfirmed_requests_.inherit_from_earlier_boot(permits_for(record.requests()), connections_of(record));
}

void UnreadCopies::hear_of_predecessor(const mesh::Peer& /*from*/, ByteView message) {
  const auto left = mesh::decode<admission::UnreadLeft>(message);
  const std::optional<std::string> text =
      left ? keyring_.open({}, binding_of(left->gateway()), left->sealed()) : std::nullopt;
  UnreadRecord record;
  if (!text || !record.ParseFromString(*text)) return;
  size_t& adopted = adopted_[record.run()];
  if (record.requests() <= adopted) return;
  custody_.adopt(record.requests() - adopted);
  adopted = record.requests();
}

void UnreadCopies::note(const Connections& connections) {
  const std::string before = record_.SerializeAsString();
  record_.clear_connections();
  add_connections(record_, connections);
  if (record_.SerializeAsString() != before) ++revision_;
}

void UnreadCopies::tell(Instant now) {
  const int requests = custody_.unread_bound().choose(now);
  if (std::cmp_not_equal(requests, record_.requests())) ++revision_;
  record_.set_requests(requests);

  mesh::Mesh& mesh = node_.mesh();
  std::map<config::Role, size_t> holders;
  int on_record = requests;
  for (auto& [id, sent] : sent_) {
    const mesh::Peer* peer = mesh.find_peer(id);
    if (peer == nullptr || !peer->reachable) continue;
    const bool is_holder = ++holders[peer->role] <= kHoldersOfEachRole;
    const bool has_it = mesh.backlog_bytes(id, mesh::Topic::unread) == 0;
    const int held = !sent ? 0 : has_it ? sent->requests : std::min(sent->requests, sent->replaced);
    if (is_holder) on_record = std::min(on_record, held);
    // The others get an empty record, so that none is left with an old one.
    const Copy copy = is_holder ? Copy{revision_, requests, held} : Copy{};
    if (!has_it || (sent && sent->revision == copy.revision)) continue;
    const std::string text = is_holder ? record_.SerializeAsString() : "";
    mesh.send_message(id, mesh::Topic::unread,
                      as_bytes(keyring_.seal({}, binding_of(node_.self().name), text)));
    sent = copy;
  }
  custody_.unread_bound().confirm(on_record);
}

}  // namespace seawall::gateway
