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
  Process& process = *(processes_[node] = std::make_unique<Process>());
  network.start(node);
  process.voter.emplace(id_of(node), random_(), disks[node], Voter::Settings{.page_bytes = page_bytes});
  if (node < gateway_count) {
    process.governor.emplace(id_of(node), config, random_(), time.now());
    process.shards.resize(shards);
    for (size_t index = 0; index < shards; ++index) start_shard(node, index);
  }
  tick(node);
}

void Cluster::kill(size_t node) {
  for (const ShardPtr& shard : processes_[node]->shards) end_shard(*shard);
  if (random_.chance(0.5)) unsent_.erase(node);
  network.kill(node);
  disks[node].crash();
  processes_[node].reset();
}

void Cluster::start_shard(size_t gateway, size_t index) {
  std::vector<ShardPtr>& all = processes_[gateway]->shards;
  Shard& shard = *(all[index] = std::make_shared<Shard>(random_(), gateway));
  const auto is_reachable = [=, this](NodeId to) { return network.reachable(gateway, to.value); };
  const auto send_batch = [=, this, &shard](NodeId to, std::string_view bytes) {
    enqueue(gateway, shard.last_out,
            [=, this, batch = std::string(bytes)] { send(gateway, to.value, batch); });
  };
  const auto note = [=, this](const Attempt& made) { unsent_[gateway][made.owner_run][made.number] = made; };
  shard.owner.emplace(shard.run, Owner::Links{is_reachable, send_batch, note}, shards);
  std::erase_if(unsent_[gateway], [&](const auto& left) {
    const auto is_its_owner = [&](const ShardPtr& one) {
      return one && !one->is_dead && one->run == left.first;
    };
    if (std::ranges::any_of(all, is_its_owner)) return false;
    for (const auto& [number, orphan] : left.second) shard.orphans.push_back(orphan);
    return true;
  });
  if (processes_[gateway]->roster.version() > 0) tell_roster(all[index]);
}

void Cluster::end_shard(Shard& shard) {
  for (const std::string& key : shard.keys_seen) history.keys[key].owner_died = true;
  shard.is_dead = true;
}

void Cluster::kill_shard(size_t gateway, size_t index) {
  Shard& shard = *processes_[gateway]->shards[index];
  if (shard.is_dead) return;
  end_shard(shard);
  network.after(gateway, from_seconds(random_.exponential(0.02)), [=, this] { start_shard(gateway, index); });
}

void Cluster::enqueue(size_t gateway, Instant& last, Network::Action action) {
  if (shards == 1) return action();
  last = std::max(last + 1ns, time.now() + from_seconds(random_.exponential(0.01)));
  network.after(gateway, last - time.now(), std::move(action));
}

void Cluster::tell(const ShardPtr& shard, const std::function<void(Shard&)>& news) {
  enqueue(shard->gateway, shard->last_in, [=] {
    if (shard->is_dead) return;
    news(*shard);
    shard->owner->flush();
  });
}

void Cluster::tell_roster(const ShardPtr& shard) {
  tell(shard, [roster = processes_[shard->gateway]->roster](Shard& told) {
    told.owner->set_layout(Layout(roster));
    for (const Attempt& orphan : std::exchange(told.orphans, {}))
      told.owner->settle({orphan}, State::released);
  });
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
  if (node < gateway_count) {
    for (const ShardPtr& shard : process.shards)
      tell(shard, [this](Shard& told) { told.owner->tick(time.now()); });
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
  for (const ShardPtr& shard : process.shards)
    tell(shard, [peer](Shard& told) { told.owner->handle_session(id_of(peer)); });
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
    // Each must know its own, as a shard gets those that were meant for the one before it.
    for (const ShardPtr& shard : process.shards)
      tell(shard, [=, this](Shard& told) {
        told.owner->handle_reply(id_of(from), unwrap(bytes)->body, time.now());
      });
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
  for (const ShardPtr& shard : process.shards) tell_roster(shard);
}

// As on the voter's thread: nothing leaves until the sync is over, and what arrives meanwhile waits.
void Cluster::step_voter(size_t node) {
  Process& process = *processes_[node];
  if (process.syncing) return;
  std::vector<LetterView> inputs;
  for (const auto& [from, bytes] : process.inbox) inputs.push_back({from, bytes});
  const bool more_follows = !inputs.empty() && random_.chance(0.2);
  const Letters letters = process.voter->step(inputs, time.now(), more_follows);
  process.inbox.clear();
  process.syncing = true;
  network.after(node, from_seconds(random_.exponential(0.005)), [=, this, &process] {
    disks[node].finish_sync();
    process.syncing = false;
    if (process.ticks % 2 == 1 && !more_follows) process.synced = process.voter->status();
    for (const auto& [to, bytes] : letters) send(node, to.value, bytes);
    if (more_follows || !process.inbox.empty() || process.voter->next_step() < time.now() + 50ms)
      step_voter(node);
  });
}

void Cluster::serve(size_t gateway) {
  while (processes_[gateway]->governor->shard.serve_one(time.now())) {
  }
}

std::set<Key> Cluster::survey() {
  Survey survey;
  survey.set_limit(10'000);
  for (const auto& process : processes_) {
    for (const ShardPtr& shard : process->shards) survey.add_live_runs(shard->run);
  }
  for (size_t voter = 0; voter < size(); ++voter) send(0, voter, wrap(Kind::survey, survey));
  time.run_for(1s);
  return std::exchange(surveyed_, {});
}

void Cluster::request(size_t gateway, const std::string& key) {
  network.after(gateway, {}, [=, this] {
    const ShardPtr shard = processes_[gateway]->shards[random_.below(shards)];
    if (key.empty()) return forward(shard, key, std::nullopt);
    if (!shard->is_dead) claim(shard, key, Request::claim, time.now());
  });
}

void Cluster::claim(const ShardPtr& by, const std::string& key, Request request, Instant began) {
  const size_t gateway = by->gateway;
  Attempt attempt{
      .key = hash_of(key), .origin = origin_id(config.gateways()[gateway]->origin), .request = request};
  attempt.set_binding(keyring_.binding_of({.key = key}));
  const auto on_finding = [=, this, shard = std::weak_ptr(by)](Finding finding) {
    const Verdict verdict =
        judge(finding, attempt.key, attempt.binding(), keyring_, [](std::uint64_t) { return true; });
    // Bolder than a gateway, which would not repeat a request that is still running.
    if (key[0] == kRepeatable && request == Request::claim && !finding.won &&
        origin_for_repeat(finding.rivals) == attempt.origin)
      return claim(shard.lock(), key, Request::repeat, began);
    History::OfKey& seen = history.keys[key];
    seen.verdicts.push_back(verdict);
    seen.longest_wait = std::max(seen.longest_wait, time.now() - began);
    if (verdict == Verdict::replay) seen.replays.push_back(finding.answer);
    if (verdict == Verdict::proceed) forward(shard.lock(), key, finding.won);
  };
  by->keys_seen.insert(key);
  by->owner->claim(attempt, keyring_.seal_note(attempt.key, {.key = key}, 0), on_finding, time.now());
  by->owner->flush();
}

void Cluster::forward(const ShardPtr& by, const std::string& key, const std::optional<Ticket>& ticket) {
  const size_t gateway = by->gateway;
  const auto on_permit = [=, this](admission::Decision decision) {
    if (decision.is_refusal()) return settle(by, ticket, State::released);
    // The permit of a shard that has died goes to a request without a key.
    const std::optional<Ticket> sent = by->is_dead ? std::nullopt : ticket;
    if (sent) unsent_[gateway][by->run].erase(sent->attempt.number);
    // A pause can fall between the permit and the write, which is sometimes held up by a slow client.
    const Duration hesitation = from_seconds(random_.exponential(slow_clients_s));
    network.after(gateway, hesitation, [=, this] { receive_at_application(by, key, sent); });
  };
  admission::Shard& shard = processes_[gateway]->governor->shard;
  const admission::Decision screened = shard.screen(kRequest, 0s, time.now());
  screened.is_refusal() ? on_permit(screened) : shard.request(kRequest, screened, on_permit, time.now());
  serve(gateway);
}

void Cluster::receive_at_application(const ShardPtr& by, const std::string& key,
                                     const std::optional<Ticket>& ticket) {
  const size_t gateway = by->gateway;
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
    settle(by, ticket, random_.chance(lost_share) ? State::lost : State::answered, answer);
    serve(gateway);
  });
}

void Cluster::settle(const ShardPtr& by, const std::optional<Ticket>& ticket, State state,
                     const std::string& answer) {
  if (!ticket || by->is_dead) return;
  Owner& owner = *by->owner;
  owner.settle(
      *ticket, state,
      state == State::answered ? keyring_.seal(ticket->attempt.key, ticket->attempt.binding(), answer) : "");
  owner.flush();
}

}  // namespace seawall::simulation
