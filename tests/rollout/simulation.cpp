#include "tests/rollout/simulation.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "rules/reference_matcher.hpp"

namespace seawall::rollout {
namespace {

using mesh::Peer;
using mesh::Topic;

std::uint64_t digest_of(const std::map<rules::Match, rules::Rule>& rules) {
  std::uint64_t digest = 0;
  for (const auto& [match, rule] : rules) {
    digest += Random((std::uint64_t{match.source.address().v4()} << 8) + static_cast<int>(rule.action))();
  }
  return digest;
}

}  // namespace

Simulation::Simulation(std::uint64_t seed)
    : random_(seed, "writes"), network({.sites = 4, .origins = 3, .controllers = 3}, seed) {
  spdlog::set_level(spdlog::level::off);
  network.now = now();
  for (const auto& [role, count] : {std::pair("site", 4), {"gateway", 3}, {"controller", 3}}) {
    for (int i = 0; i < count; ++i) names_.push_back(fmt::format("{}-{}", role, i));
  }
  for (const std::string& name : names_of("site")) setup_.sites.push_back(config::node_id(name));
  set_roster(names_of("gateway"));
  start("");
  run_for(3s);
}

std::vector<std::string> Simulation::names_of(const std::string& nodes) const {
  std::vector<std::string> names;
  std::ranges::copy_if(names_, std::back_inserter(names),
                       [&](const auto& name) { return name.starts_with(nodes); });
  return names;
}

Background Simulation::background() {
  return [this](std::function<void()> work, std::function<void()> then) {
    work();
    time_.after(2ms, std::move(then));
  };
}

void Simulation::start(const std::string& nodes) {
  kill(nodes);
  for (const std::string& name : names_of(nodes)) {
    dead_.erase(name);
    mesh::Mesh& mesh = network.start(name);
    if (name.starts_with("site")) start_site(name, mesh);
    if (name.starts_with("gateway")) start_gateway(name, mesh);
    if (name.starts_with("controller")) start_controller(name, mesh);
  }
  update_cuts();
}

void Simulation::start_site(const std::string& name, mesh::Mesh& mesh) {
  Site& site = sites[name];
  const auto stage = [&site](std::span<const rules::Change> changes) {
    for (const auto& [rule, remove] : changes) {
      if (remove) site.staged.erase(rule.match);
      if (!remove) site.staged[rule.match] = rule;
    }
  };
  const auto commit = [this, name, &site](Version version) {
    if (site.filter_is_stuck) throw Error("stuck");
    EXPECT_GT(version, site.enforced);
    site.enforced = version;
    switches_.push_back({name, version, digest_of(site.staged)});
  };
  const auto reset = [&site] {
    site.staged.clear();
    ++site.snapshots;
  };
  site.logic = std::make_unique<SiteLogic>(
      mesh, SiteHooks{reset, stage, commit, [&site](Instant until) { site.lease = until; }}, site_capacity);
  SiteLogic& logic = *site.logic;
  mesh.on_receive(Topic::lease,
                  [&](const Peer& from, ByteView bytes) { logic.handle_answer(from, bytes, now()); });
  mesh.on_receive(Topic::rules, std::bind_front(&SiteLogic::handle_page, &logic));
  mesh.on_receive(Topic::abuse, std::bind_front(&SiteLogic::handle_partners, &logic));
  mesh.on_session([&](const Peer& peer) { logic.handle_session(peer, now()); });
}

void Simulation::start_gateway(const std::string& name, mesh::Mesh& mesh) {
  GatewayLogic& logic = *(gateways_[name] = std::make_unique<GatewayLogic>(mesh, background()));
  logic.remember(gateway_disks_[name]);
  mesh.on_receive(Topic::lease,
                  [&](const Peer& from, ByteView bytes) { logic.handle_datagram(from, bytes, now()); });
  mesh.on_receive(Topic::rules,
                  [&](const Peer& from, ByteView bytes) { logic.handle_page(from, bytes, now()); });
  mesh.on_receive(Topic::abuse,
                  [&](const Peer& from, ByteView bytes) { logic.handle_partners(from, bytes); });
  mesh.on_session([&](const Peer& peer) { logic.handle_session(peer, now()); });
}

void Simulation::start_controller(const std::string& name, mesh::Mesh& mesh) {
  auto& [store, logic] = controllers_[name];
  store = std::make_unique<PaperStore>(quorum);
  const auto resend = [this] {
    for (auto& [id, write] : open_writes_) write.sent_to = nullptr;
  };
  logic = std::make_unique<ControllerLogic>(
      Surroundings{mesh, *store, background(), background(), [] { return 0; }}, setup_, resend);
  store->on_leadership(std::bind_front(&ControllerLogic::handle_leadership, logic.get()));
  mesh.on_receive(Topic::lease, [this, logic = logic.get()](const Peer& from, ByteView bytes) {
    logic->handle_ask(from, bytes, now());
  });
  mesh.on_session(std::bind_front(&ControllerLogic::handle_session, logic.get()));
}

void Simulation::kill(const std::string& nodes) {
  for (const std::string& name : names_of(nodes)) {
    dead_.insert(name);
    network.start(name);  // Its new transport knows none of the old handlers, and is cut off.
    if (const auto gateway = gateways_.extract(name)) {
      gateway_disks_[name] =
          std::ranges::max(gateway_disks_[name], gateway.mapped()->received(), {}, &Stamp::version);
    }
    if (controllers_.erase(name) > 0) {
      for (auto& [id, write] : open_writes_) write.sent_to = nullptr;
    }
    if (const auto site = sites.find(name); site != sites.end()) {
      site->second = {.highest_forwarded = site->second.highest_forwarded,
                      .withdrawals = site->second.withdrawals};
    }
  }
  update_cuts();
}

void Simulation::partition(const std::string& nodes, const std::string& from, bool one_way) {
  for (const std::string& a : names_of(nodes)) {
    for (const std::string& b : names_of(from)) {
      partitions_.emplace(a, b);
      if (!one_way) partitions_.emplace(b, a);
    }
  }
  update_cuts();
}

void Simulation::revive() {
  for (const std::string& name : std::set(dead_)) start(name);
}

void Simulation::heal() {
  partitions_.clear();
  update_cuts();
}

void Simulation::update_cuts() {
  network.cut = partitions_;
  for (const std::string& dead : dead_) {
    for (const std::string& name : names_) network.cut.insert({{dead, name}, {name, dead}});
  }
}

void Simulation::elect(const std::string& controller) {
  elected_ = controller;
  quorum.term = quorum.term.next();
  controllers_.at(controller).store->set_term(quorum.term);
}

void Simulation::replace_store(std::map<std::string, std::string> entries) {
  quorum.entries = std::move(entries);
  quorum.first_term = quorum.term.next();
}

void Simulation::set_roster(const std::vector<std::string>& gateways) {
  setup_.gateways.clear();
  for (const std::string& name : gateways) setup_.gateways.push_back(config::node_id(name));
  for (auto& [name, controller] : controllers_) controller.logic->configure(setup_);
}

void Simulation::hide_site(const std::string& controller, const std::string& site, bool is_deleted) {
  Setup setup = setup_;
  std::erase(setup.sites, config::node_id(site));
  setup.deleted_sites += is_deleted ? 1 : 0;
  controllers_.at(controller).logic->configure(setup);
}

void Simulation::set_capacity(rules::Capacity capacity) {
  setup_.settings.capacity = capacity;
  for (auto& [name, controller] : controllers_) controller.logic->configure(setup_);
}

Leader* Simulation::leader() const {
  return controllers_.contains(elected_) ? controllers_.at(elected_).logic->leader() : nullptr;
}

void Simulation::run_for(Duration span) {
  for (const Instant end = now() + span; now() < end && !testing::Test::HasFailure();) step();
}

void Simulation::step() {
  network.run_for(1ms);
  const bool ticks = now().time_since_epoch() % kTickPeriod == 0ms;
  for (auto& [name, site] : sites) {
    if (site.logic && site.logic->next_due() <= now()) site.logic->work(now());
  }
  if (ticks) {
    for (auto& [name, gateway] : gateways_) gateway->tick(now());
    for (auto& [name, controller] : controllers_) controller.logic->tick(now());
    hold_election();
    if (churn > 0 && open_writes_.size() < 40 && now().time_since_epoch() % 50ms == 0ms)
      write(churn, churned_addresses);
    send_writes();
  }
  time_.run_for(1ms);
  check_promise();
}

void Simulation::hold_election() {
  quorum.is_up = controllers_.size() >= 2;
  const bool is_led =
      controllers_.contains(elected_) && controllers_.at(elected_).store->term() == quorum.term;
  if (is_led || !quorum.is_up) next_election_ = now() + 1s;
  if (elects_by_itself && now() >= next_election_) {
    elect(std::next(controllers_.begin(), static_cast<int>(random_.below(controllers_.size())))->first);
  }
}

void Simulation::write(size_t changes, std::uint32_t address_count) {
  Write write{fmt::format("{:08}", ++write_count_)};
  for (size_t i = 0; i < changes; ++i) {
    const Prefix source(IpAddress::from_v4(0x0a000000 + random_.below(address_count) * 37), 32);
    const auto action = random_.chance(0.5) ? rules::Action::drop : rules::Action::allow;
    write.records.push_back({{.rule = {{source}, action}, .remove = random_.chance(0.3)}});
  }
  open_writes_[write.id] = write;
}

void Simulation::send_writes() {
  Leader* const to = leader();
  std::vector<Write> due;
  for (auto& [id, write] : open_writes_) {
    if (to != nullptr && std::exchange(write.sent_to, to) != to) due.push_back(write);
  }
  for (const Write& write : due) {
    Submission submission{
        .make_edit = [write] { return rules::Edit{.list = "feed", .records = write.records}; }};
    submission.receipt.set_user("feed");
    submission.receipt.set_id(write.id);
    to->submit(std::move(submission), [this, write](const Verdict& verdict) {
      ASSERT_FALSE(verdict.failed()) << verdict.reason;
      const Version version{verdict.receipt.version()};
      if (open_writes_.erase(write.id) > 0) EXPECT_TRUE(written_.emplace(version, write.records).second);
      EXPECT_EQ(written_[version], write.records) << "a retry was applied twice";
    });
  }
}

void Simulation::check_promise() {
  for (const auto& [name, controller] : controllers_) {
    const Leader* any = controller.logic->leader();
    if (any != nullptr && any->acknowledged() > acknowledged())
      acknowledgements_.emplace_back(now(), any->acknowledged());
  }
  while (acknowledgements_.size() > 1 && acknowledgements_[1].first <= now() - kLease)
    acknowledgements_.pop_front();
  for (auto& [name, site] : sites) {
    const bool announces = site.lease > now();
    if (std::exchange(site.announces, announces) && !announces) ++site.withdrawals;
    if (announces)
      ASSERT_GE(site.enforced.value, acknowledgements_.front().second.value) << name << " is stale";
    if (!site.lease) continue;
    ASSERT_GE(site.enforced.value, site.highest_forwarded.value) << name << " went back";
    site.highest_forwarded = site.enforced;
  }
}

int Simulation::announcing() const {
  return static_cast<int>(
      std::ranges::count_if(sites, [](const auto& site) { return site.second.announces; }));
}

int Simulation::withdrawals() const {
  int sum = 0;
  for (const auto& [name, site] : sites) sum += site.withdrawals;
  return sum;
}

void Simulation::expect_convergence() {
  churn = 0;
  run_for(8s);
  ASSERT_NE(leader(), nullptr);
  EXPECT_TRUE(open_writes_.empty());
  EXPECT_EQ(acknowledged().value, leader()->head().value);
  EXPECT_EQ(announcing(), sites.size());
  for (const auto& [name, site] : sites) EXPECT_EQ(site.enforced.value, acknowledged().value) << name;
  if (checks_content) check_content();
}

void Simulation::check_content() const {
  std::map<Version, std::uint64_t> digests = {{}};
  rules::ReferenceMatcher truth;
  for (const auto& [version, records] : written_) {
    for (const rules::Record& record : records) truth.apply(record);
    digests[version] = digest_of(truth.rules());
  }
  for (const auto& [site, version, digest] : switches_) {
    ASSERT_EQ(digest, std::prev(digests.upper_bound(version))->second) << site << " at " << version.value;
  }
}

}  // namespace seawall::rollout
