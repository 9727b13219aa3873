#include "tests/ledger/simulation/cluster.hpp"

#include "mesh/mesh.hpp"
#include "tests/ledger/mesh_shape.hpp"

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
      network(time, random, size(),
              [this](size_t at, size_t peer) {
                Process& process = *processes_[at];
                process.inbox.push_back({id_of(peer)});
                step_voter(at);
                if (process.owner) process.owner->handle_session(id_of(peer));
              }),
      random_(random),
      processes_(size()) {}

void Cluster::start(size_t node) {
  Process& process = *(processes_[node] = std::make_unique<Process>(random_()));
  network.start(node);
  if (node < gateway_count) {
    process.governor.emplace(id_of(node), config, random_(), time.now());
    const Owner::Links links{[=, this](NodeId to) { return network.reachable(node, to.value); },
                             [=, this](NodeId to, std::string_view bytes) {
                               send_to_voter(node, to.value, *mesh::decode<ToVoter>(as_bytes(bytes)));
                             },
                             [=, this](const Ticket& ticket) {
                               (unsent_[node][ticket.attempt.number()] = ticket).asked_seats = kAllSeats;
                             }};
    process.owner.emplace(process.run, layout_of(config, retired), links);
    for (const auto& [number, orphan] : std::exchange(unsent_[node], {}))
      process.owner->settle(orphan, RELEASED);
  }
  follow_retirements(node);
  tick(node);
}

void Cluster::kill(size_t node) {
  for (const std::string& key : processes_[node]->keys_seen) history.keys[key].owner_died = true;
  if (random_.chance(0.5)) unsent_.erase(node);
  network.kill(node);
  disks[node].crash();
  processes_[node].reset();
}

void Cluster::follow_retirements(size_t node) {
  Process& process = *processes_[node];
  const Layout layout = layout_of(config, retired);
  if (std::exchange(process.layout, layout.id()) == layout.id()) return;
  if (process.owner) process.owner->set_layout(layout);
  process.voter.reset();
  if (layout.members().contains(id_of(node)))
    process.voter.emplace(id_of(node), random_(), layout, disks[node], 1h);
}

bool Cluster::is_voting(size_t node) const {
  const auto& process = processes_[node];
  return process && process->layout == layout_of(config, retired).id() &&
         (!process->voter || (process->voter->status().voting && !process->syncing));
}

void Cluster::tick(size_t node) {
  Process& process = *processes_[node];
  step_voter(node);
  if (process.owner) {
    process.owner->tick(time.now());
    process.owner->flush();
    for (const auto& [to, report] : process.governor->tick(time.now()).reports) {
      network.send_datagram(node, to.value, [=, this] {
        processes_[to.value]->governor->supervisor.handle_report(id_of(node), report, time.now());
      });
    }
    serve(node);
  }
  network.after(node, kOwnerTick, [=, this] { tick(node); });
}

void Cluster::serve(size_t gateway) {
  while (processes_[gateway]->governor->shard.serve_one(time.now())) {
  }
}

void Cluster::send_to_voter(size_t from, size_t to, const ToVoter& message) {
  network.send_message(from, to, [=, this] {
    processes_[to]->inbox.push_back({id_of(from), message.SerializeAsString()});
    step_voter(to);
  });
}

// As on the voter's thread: nothing leaves until the sync is over, and what arrives meanwhile waits.
void Cluster::step_voter(size_t node) {
  Process& process = *processes_[node];
  if (!process.voter) process.inbox.clear();
  if (!process.voter || process.syncing) return;
  const Voter::Output output = process.voter->step(std::exchange(process.inbox, {}), time.now());
  process.syncing = true;
  network.after(node, from_seconds(random_.exponential(0.005)), [=, this, &process] {
    disks[node].finish_sync();
    process.syncing = false;
    for (const auto& [to, gossip] : output.gossip) send_to_voter(node, to.value, gossip);
    for (const auto& [to, reply] : output.replies) {
      network.send_message(node, to.value, [=, this] {
        processes_[to.value]->owner->handle_reply(id_of(node), reply, time.now());
        processes_[to.value]->owner->flush();
      });
    }
    if (!process.inbox.empty()) step_voter(node);
  });
}

void Cluster::request(size_t gateway, const std::string& key) {
  network.after(gateway, {}, [=, this] {
    if (key.empty()) return forward(gateway, key, std::nullopt);
    const KeyedRequest request{.key = key};
    const Key hash = keyring_.key_of(request);
    const std::string binding = keyring_.binding_of(request);
    const auto on_finding = [=, this](Finding finding) {
      const Verdict verdict = judge(finding, hash, binding, keyring_, [](std::uint64_t) { return true; });
      history.keys[key].verdicts.push_back(verdict);
      if (verdict == Verdict::replay) history.keys[key].replays.push_back(finding.answer);
      if (verdict == Verdict::proceed) forward(gateway, key, finding.won);
    };
    Process& process = *processes_[gateway];
    process.keys_seen.insert(key);
    process.owner->claim(hash, binding, on_finding, time.now());
    process.owner->flush();
  });
}

void Cluster::forward(size_t gateway, const std::string& key, const std::optional<Ticket>& ticket) {
  const auto on_permit = [=, this](admission::Decision decision) {
    if (decision.is_refusal()) return settle(gateway, ticket, RELEASED);
    if (ticket) unsent_[gateway].erase(ticket->attempt.number());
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
    if (ticket) history.keys[key].answers.push_back(answer);
  });
  network.after(gateway, transit + from_seconds(random_.exponential(0.01)), [=, this] {
    processes_[gateway]->governor->shard.mark_read(kRequest, time.now());
    processes_[gateway]->governor->shard.finish(kRequest);
    settle(gateway, ticket, random_.chance(0.05) ? LOST : ANSWERED, answer);
    serve(gateway);
  });
}

void Cluster::settle(size_t gateway, const std::optional<Ticket>& ticket, State state,
                     const std::string& answer) {
  if (!ticket) return;
  Owner& owner = *processes_[gateway]->owner;
  owner.settle(*ticket, state,
               state == ANSWERED ? keyring_.seal(ticket->key, ticket->attempt.binding(), answer) : "");
  owner.flush();
}

}  // namespace seawall::simulation
