#include "tests/ledger/simulation/cluster.hpp"

#include "ledger/health.hpp"

namespace seawall::simulation {
namespace {

using config::NodeId;
using namespace ledger;

const admission::Request kRequest{.exempt = true};

NodeId id_of(size_t node) {
  return {static_cast<std::uint32_t>(node)};
}

}  // namespace

Cluster::Cluster(config::MeshConfig mesh, Random& random)
    : config(std::move(mesh)),
      gateway_count(config.gateways().size()),
      disks(gateway_count + config.controllers.size()),
      network(time, random, size(), [this](size_t at, size_t peer) { handle_session(at, peer); }),
      random_(random),
      wish_(roster_of(config)),
      processes_(size()) {}

void Cluster::start(size_t node) {
  Process& process = *(processes_[node] = std::make_unique<Process>(random_()));
  network.start(node);
  process.voter.emplace(id_of(node), random_(), disks[node], Voter::Settings{.page_bytes = page_bytes});
  if (node < gateway_count) {
    process.governor.emplace(id_of(node), config, random_(), time.now());
    process.owner.emplace(
        process.run,
        Owner::Links{
            [=, this](NodeId to) { return network.reachable(node, to.value); },
            [=, this](NodeId to, std::string_view bytes) { send(node, to.value, std::string(bytes)); },
            [=, this](const Attempt& attempt) { unsent_[node][attempt.number] = attempt; }});
    for (const auto& [number, orphan] : std::exchange(unsent_[node], {})) process.orphans.push_back(orphan);
  }
  tick(node);
}

void Cluster::kill(size_t node) {
  for (const std::string& key : processes_[node]->keys_seen) history.keys[key].owner_died = true;
  if (random_.chance(0.5)) unsent_.erase(node);
  network.kill(node);
  disks[node].crash();
  processes_[node].reset();
}

void Cluster::set_listed(size_t gateway, bool listed) {
  unlisted_.insert(gateway);
  if (listed) unlisted_.erase(gateway);
  config::MeshConfig file = config;
  for (config::Origin& origin : file.origins)
    std::erase_if(origin.gateways, [&](const auto& one) { return unlisted_.contains(one.id.value); });
  std::erase_if(file.origins, [](const auto& origin) { return origin.gateways.empty(); });
  if (!file.origins.empty()) wish_ = roster_of(file);
}

// Its new run is complete for a term, or else those who are have taken its ranges.
bool Cluster::has_caught_up(size_t node) const {
  const Layout layout(stored_roster_);
  for (Range range = 0; range < kRangeCount; ++range) {
    if (!layout.lists(id_of(node), range)) continue;
    const auto& process = processes_[node];
    const Term& term = layout.open_term(range);
    if (!process || !term.has({id_of(node), process->synced.run}) ||
        process->synced.complete[range] < term.number)
      return false;
  }
  return true;
}

bool Cluster::is_at_rest() const {
  const Layout layout(stored_roster_);
  const auto is_single = [&](Range range) {
    return layout.history(range).terms.size() == 1 &&
           layout.voters(range).size() == Seats(stored_roster_).count();
  };
  return stored_roster_.version() > 0 && std::ranges::all_of(layout.samples(), is_single) &&
         std::ranges::all_of(layout.all_voters(), [&](NodeId node) { return has_caught_up(node.value); });
}

void Cluster::tick(size_t node) {
  Process& process = *processes_[node];
  step_voter(node);
  if (++process.ticks % 2 == 0)
    send(node, size() - 1, wrap(Kind::health, health_of(process.synced, ledger::hash_of(wish_))));
  if (process.owner) {
    process.owner->tick(time.now());
    process.owner->flush();
    for (const auto& [to, report] : process.governor->tick(time.now()).reports) {
      network.send_datagram(node, to.value, [=, this] {
        processes_[to.value]->governor->supervisor.handle_report(id_of(node), report, time.now());
      });
    }
    serve(node);
  } else {
    place(node);
  }
  network.after(node, kOwnerTick, [=, this] { tick(node); });
}

void Cluster::place(size_t controller) {
  PlacementInputs inputs{.wish = wish_, .retirements = retirements};
  std::string summary = fmt::format("{} {}", stored_roster_.version(), ledger::hash_of(wish_));
  for (const auto& [name, retired] : retirements) summary += retired ? name : "";
  for (const auto& [node, health] : processes_[controller]->heard) {
    if (!network.reachable(controller, node.value)) continue;
    inputs.healths[node] = health;
    summary += health.SerializeAsString();
  }
  if (std::exchange(last_inputs_, summary) != summary) {
    const Placement placement = place_ranges(stored_roster_, inputs);
    if (placement.next) {
      stored_roster_ = *placement.next;
      waived_ranges += placement.waived_ranges;
    }
  }
  follow(controller, stored_roster_);
}

void Cluster::handle_session(size_t at, size_t peer) {
  Process& process = *processes_[at];
  send(at, peer, wrap(Kind::roster, process.roster));
  process.heard.erase(id_of(peer));
  process.inbox.push_back({id_of(peer)});
  step_voter(at);
  if (process.owner) process.owner->handle_session(id_of(peer));
}

void Cluster::send(size_t from, size_t to, std::string bytes) {
  network.send_message(from, to, [=, this, bytes = std::move(bytes)] { receive(from, to, bytes); });
}

void Cluster::receive(size_t from, size_t to, const std::string& bytes) {
  Process& process = *processes_[to];
  const Envelope envelope = *unwrap(bytes);
  if (envelope.kind == Kind::roster) {
    follow(to, *parse<Roster>(envelope.body));
  } else if (envelope.kind == Kind::health) {
    process.heard[id_of(from)] = *parse<Health>(envelope.body);
  } else if (envelope.kind == Kind::reply) {
    process.owner->handle_reply(id_of(from), envelope.body, time.now());
    process.owner->flush();
  } else if (envelope.kind == Kind::survey_reply) {
    const SurveyReply reply = *parse<SurveyReply>(envelope.body);
    for (std::string_view items = reply.attempts(); const auto item = take_item(items);) {
      if (keyring_.open_note(item->attempt.key, item->blob)) surveyed_.insert(item->attempt.key);
    }
  } else {
    process.inbox.push_back({id_of(from), bytes});
    step_voter(to);
  }
}

void Cluster::follow(size_t node, const Roster& roster) {
  Process& process = *processes_[node];
  if (roster.version() <= process.roster.version()) return;
  process.roster = roster;
  const std::string message = wrap(Kind::roster, roster);
  for (size_t peer = 0; peer < size(); ++peer) {
    if (peer != node) send(node, peer, message);
  }
  process.inbox.push_back({id_of(node), message});
  if (!process.owner) return;
  process.owner->set_layout(Layout(roster));
  for (const Attempt& orphan : std::exchange(process.orphans, {}))
    process.owner->settle({orphan}, State::released);
  process.owner->flush();
}

// As on the voter's thread: nothing leaves until the sync is over, and what arrives meanwhile waits.
void Cluster::step_voter(size_t node) {
  Process& process = *processes_[node];
  if (process.syncing) return;
  const Letters letters = process.voter->step(std::exchange(process.inbox, {}), time.now());
  process.syncing = true;
  network.after(node, from_seconds(random_.exponential(0.005)), [=, this, &process] {
    disks[node].finish_sync();
    process.syncing = false;
    if (process.ticks % 2 == 1) process.synced = process.voter->status();
    for (const auto& [to, bytes] : letters) send(node, to.value, bytes);
    if (!process.inbox.empty() || process.voter->next_step() < time.now() + 50ms) step_voter(node);
  });
}

void Cluster::serve(size_t gateway) {
  while (processes_[gateway]->governor->shard.serve_one(time.now())) {
  }
}

std::set<Key> Cluster::survey() {
  Survey survey;
  survey.set_limit(10'000);
  for (const auto& process : processes_) survey.add_live_runs(process->run);
  for (size_t voter = 0; voter < size(); ++voter) send(0, voter, wrap(Kind::survey, survey));
  time.run_for(1s);
  return std::exchange(surveyed_, {});
}

void Cluster::request(size_t gateway, const std::string& key) {
  network.after(gateway, {}, [=, this] {
    if (key.empty()) return forward(gateway, key, std::nullopt);
    claim(gateway, key, Request::claim, time.now());
  });
}

void Cluster::claim(size_t gateway, const std::string& key, Request request, Instant began) {
  Attempt attempt{
      .key = hash_of(key), .origin = origin_id(config.gateways()[gateway]->origin), .request = request};
  attempt.set_binding(keyring_.binding_of({.key = key}));
  const auto on_finding = [=, this](Finding finding) {
    const Verdict verdict =
        judge(finding, attempt.key, attempt.binding(), keyring_, [](std::uint64_t) { return true; });
    // Bolder than a gateway, which would not repeat a request that is still running.
    if (key[0] == kRepeatable && request == Request::claim && !finding.won &&
        origin_for_repeat(finding.rivals) == attempt.origin)
      return claim(gateway, key, Request::repeat, began);
    History::OfKey& seen = history.keys[key];
    seen.verdicts.push_back(verdict);
    seen.longest_wait = std::max(seen.longest_wait, time.now() - began);
    if (verdict == Verdict::replay) seen.replays.push_back(finding.answer);
    if (verdict == Verdict::proceed) forward(gateway, key, finding.won);
  };
  Process& process = *processes_[gateway];
  process.keys_seen.insert(key);
  process.owner->claim(attempt, keyring_.seal_note(attempt.key, {.key = key}, 0), on_finding, time.now());
  process.owner->flush();
}

void Cluster::forward(size_t gateway, const std::string& key, const std::optional<Ticket>& ticket) {
  const auto on_permit = [=, this](admission::Decision decision) {
    if (decision.is_refusal()) return settle(gateway, ticket, State::released);
    if (ticket) unsent_[gateway].erase(ticket->attempt.number);
    // A pause can fall between the permit and the write, which is sometimes held up by a slow client.
    const Duration hesitation = from_seconds(random_.exponential(slow_clients_s));
    network.after(gateway, hesitation, [=, this] { receive_at_application(gateway, key, ticket); });
  };
  admission::Shard& shard = processes_[gateway]->governor->shard;
  const admission::Decision screened = shard.screen(kRequest, 0s, time.now());
  screened.is_refusal() ? on_permit(screened) : shard.request(kRequest, screened, on_permit, time.now());
  serve(gateway);
}

void Cluster::receive_at_application(size_t gateway, const std::string& key,
                                     const std::optional<Ticket>& ticket) {
  const std::string answer = std::to_string(random_());
  const Duration transit = from_seconds(random_.uniform(0, 0.02));
  time.after(transit, [=, this] {
    history.receipts[config.gateways()[gateway]->origin].push_back(time.now());
    if (!ticket) return;
    history.keys[key].answers.push_back(answer);
    history.keys[key].origins.insert(config.gateways()[gateway]->origin);
  });
  network.after(gateway, transit + from_seconds(random_.exponential(0.01)), [=, this] {
    processes_[gateway]->governor->shard.mark_read(kRequest, time.now());
    processes_[gateway]->governor->shard.finish(kRequest);
    settle(gateway, ticket, random_.chance(lost_share) ? State::lost : State::answered, answer);
    serve(gateway);
  });
}

void Cluster::settle(size_t gateway, const std::optional<Ticket>& ticket, State state,
                     const std::string& answer) {
  if (!ticket) return;
  Owner& owner = *processes_[gateway]->owner;
  owner.settle(
      *ticket, state,
      state == State::answered ? keyring_.seal(ticket->attempt.key, ticket->attempt.binding(), answer) : "");
  owner.flush();
}

}  // namespace seawall::simulation
