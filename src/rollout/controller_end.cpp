#include "rollout/controller_end.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"

namespace seawall::rollout {
namespace {

constexpr Duration kSampleLifetime = 30s;
constexpr Duration kAbusersPeriod = 200ms;
constexpr size_t kMaxWaitingAbusers = 100'000;
constexpr rules::LogTime kLongestBlock = 24 * 3600;

std::optional<IpAddress> to_address(const std::string& bytes) {
  if (bytes.size() != 4 && bytes.size() != 16) return std::nullopt;
  return IpAddress::from_bytes(as_bytes(bytes));
}

}  // namespace

ControllerEnd::ControllerEnd(Surroundings surroundings, Setup setup)
    : surroundings_(std::move(surroundings)),
      setup_(std::move(setup)),
      witness_(surroundings_.mesh, surroundings_.store) {
  handle_leadership(surroundings_.store.term());
}

void ControllerEnd::configure(Setup setup) {
  setup_ = std::move(setup);
  if (leader_) leader_->configure(setup_);
}

void ControllerEnd::handle_leadership(std::optional<store::Term> term) {
  term_ = term;
  leader_.reset();
  obstacle_ = term ? "the leading controller is loading the rules" : "this controller does not lead";
  next_load_ = {};
  next_abusers_ = {};
}

void ControllerEnd::load() {
  next_load_ = Instant::max();
  read_log(surroundings_.store, lifetime_.guard([this, term = *term_](auto entries) {
    if (term != term_) return;
    if (entries) return take_up(term, std::move(*entries));
    next_load_ = now_ + 250ms;
  }));
}

void ControllerEnd::take_up(store::Term term, std::vector<store::Entry> entries) {
  struct Job {
    std::vector<store::Entry> entries;
    std::optional<Recovered> recovered;
    std::string error;
  };
  auto job = std::make_shared<Job>(std::move(entries));
  const auto work = [job] {
    try {
      job->recovered = recover(std::move(job->entries));
    } catch (const Error& error) {
      job->error = error.what();
    }
  };
  surroundings_.editing(work, lifetime_.guard([this, term, job] {
    if (term != term_) return;
    if (!job->recovered) {
      obstacle_ = job->error;
      return spdlog::error("{}", obstacle_);
    }
    leader_ = std::make_unique<Leader>(surroundings_, term, std::move(*job->recovered), setup_, now_);
    publish_clients();
  }));
}

void ControllerEnd::handle_ask(const mesh::Peer& from, ByteView payload, Instant now) {
  if (!term_ || (from.role != Role::site && from.role != Role::gateway)) return;
  const auto ask = decode<wire::Ask>(payload);
  if (!ask) return;
  witness_.handle_ask(from.id, *ask);
  if (leader_) leader_->handle_ask(from.id, *ask, now);
}

void ControllerEnd::handle_session(const mesh::Peer& peer) {
  if (leader_) leader_->handle_session(peer.id);
}

void ControllerEnd::tick(Instant now) {
  now_ = now;
  if (!term_) return;
  witness_.tick(now);
  if (now >= next_load_) load();
  if (!leader_) return;
  leader_->tick(now);
  if (!abusers_.empty() && now >= next_abusers_) block_abusers();
}

void ControllerEnd::handle_clients(const mesh::Peer& from, ByteView payload, Instant now) {
  const auto message = decode<wire::Clients>(payload);
  if (!message || from.role != Role::gateway) return;
  Sample& sample = samples_[from.id] = {now};
  for (const std::string& bytes : message->addresses()) {
    const double connections = static_cast<double>(message->connections()) / message->addresses_size();
    if (const auto address = to_address(bytes)) sample.clients.push_back({*address, connections});
  }
  publish_clients();
}

void ControllerEnd::publish_clients() {
  if (!leader_) return;
  std::erase_if(samples_, [&](const auto& entry) { return entry.second.taken + kSampleLifetime < now_; });
  std::vector<rules::LiveClient> clients;
  for (const auto& [id, sample] : samples_)
    clients.insert(clients.end(), sample.clients.begin(), sample.clients.end());
  leader_->set_live_clients(std::make_shared<rules::LiveClients>(std::move(clients), setup_.service_ports));
}

void ControllerEnd::handle_abusers(const mesh::Peer& from, ByteView payload) {
  const auto message = decode<wire::Abusers>(payload);
  if (!message || from.role != Role::gateway || !term_) return;
  for (const auto& abuser : message->abusers()) {
    const auto address = to_address(abuser.address());
    if (!address || abusers_.size() >= kMaxWaitingAbusers) continue;
    abusers_[*address] = std::clamp<rules::LogTime>(abuser.lifetime_s(), 1, kLongestBlock);
  }
}

void ControllerEnd::block_abusers() {
  rules::Edit edit{.list = std::string(kAbusersList)};
  // The last twentieth of the tables is kept for the operator.
  const size_t limit = leader_->capacity().rules / 20 * 19;
  const size_t room = limit - std::min(limit, leader_->editor().rule_count());
  for (const auto& [address, lifetime] : std::exchange(abusers_, {})) {
    if (edit.records.size() >= room) break;
    edit.records.push_back({{{{Prefix(address, address.bit_count())}}}, {}, lifetime});
  }
  next_abusers_ = Instant::max();
  leader_->submit(automatic_write("gateways", "change abusers", std::move(edit)),
                  [this](const Verdict&) { next_abusers_ = now_ + kAbusersPeriod; });
}

}  // namespace seawall::rollout
