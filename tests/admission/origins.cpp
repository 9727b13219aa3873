#include "tests/admission/origins.hpp"

namespace seawall::admission {

Origins::Gateway::Gateway(NodeId id, const config::MeshConfig& config, size_t shard_count, Random& random,
                          Instant now)
    : memory(id, config), supervisor(id, config, *memory.counts, memory.histories, random(), now) {
  while (shards.size() < shard_count)
    shards.emplace_back(static_cast<ShardIndex>(shards.size()), memory, random());
}

Origins::Origins(const Layout& layout)
    : random(layout.seed), applications(layout.origins), gateways_each_(layout.gateways) {
  config_.services = {{.name = "payments"}, {.name = "other"}};
  for (int origin = 0; origin < layout.origins; ++origin) {
    config_.origins.push_back({.cap_rps = layout.cap});
    for (int i = 0; i < layout.gateways; ++i) {
      config_.origins.back().gateways.push_back({{.id = {static_cast<std::uint32_t>(gateways.size())}}});
      gateways.emplace_back();
    }
  }
  if (layout.configure) layout.configure(config_);
  for (size_t i = 0; i < gateways.size(); ++i) {
    gateways[i] = std::make_unique<Gateway>(NodeId{static_cast<std::uint32_t>(i)}, config_, layout.shards,
                                            random, time.now());
    time.after(from_seconds(random.uniform(0, 0.1)), [this, i] { tick(i); });
  }
  time.run_for(2200ms);
}

void Origins::in_shard(size_t gateway, size_t shard, Duration delay, std::function<void(Shard&)> action) {
  ShardProcess& process = gateways[gateway]->shards[shard];
  if (delay > 0s || process.paused_until > time.now()) {
    return time.at(
        std::max(time.now() + delay, process.paused_until),
        [=, this, action = std::move(action)]() mutable { in_shard(gateway, shard, 0s, std::move(action)); });
  }
  action(process.shard);
  schedule(gateway, shard);
}

void Origins::request(size_t gateway, size_t shard, const Request& request,
                      const std::shared_ptr<Tally>& tally, OnDecision on_end) {
  in_shard(gateway, shard, 0s, [=, this, on_end = std::move(on_end)](Shard& process) {
    OnDecision decide = [=, this, asked = time.now()](Decision decision) {
      on_decision(gateway, shard, request, decision, tally, on_end, asked);
    };
    const Decision screened = process.screen(request, 0s, time.now());
    if (screened.kind != Decision::Kind::go) return decide(screened);
    in_shard(gateway, shard, claim_time, [=, this, decide = std::move(decide)](Shard& claimed) mutable {
      claimed.request(request, screened, std::move(decide), time.now());
    });
  });
}

void Origins::on_decision(size_t gateway, size_t shard, const Request& request, Decision decision,
                          const std::shared_ptr<Tally>& tally, const OnDecision& on_end, Instant asked) {
  tally->longest_wait = std::max(tally->longest_wait, request.spent + (time.now() - asked));
  if (decision.kind == Decision::Kind::detour) {
    Request guest = request;
    guest.guest = decision.weight;
    guest.may_detour = false;
    guest.spent += time.now() - asked + detour_time;
    const size_t host = decision.gateway.value;
    return time.after(detour_time, [=, this] {
      const auto there = std::make_shared<Tally>();
      this->request(host, random.below(gateways[host]->shards.size()), guest, there, [=, this](Decision end) {
        Request again = request;
        again.spent += time.now() - asked;
        again.refused_by = decision.gateway;
        tally->longest_wait = std::max(tally->longest_wait, there->longest_wait);
        if (end.is_refusal() && !request.refused_by && again.spent < 800ms)
          return this->request(gateway, shard, again, tally, on_end);
        tally->granted += there->granted;
        tally->refused += there->refused;
        tally->late += there->late;
        end.move_client = decision.move_client;
        if (on_end) on_end(end);
      });
    });
  }
  ++(decision.is_refusal() ? tally->refused : tally->granted);
  if (decision.is_refusal()) return on_end ? time.after(0s, [=] { on_end(decision); }) : void();
  tally->late += time.now() - asked > claim_time + 500ms ? 1 : 0;
  Request granted = request;
  granted.granted = decision.granted;
  // The shard may be paused between the permit and the write.
  in_shard(gateway, shard, 200us, [=, this](Shard& sender) mutable {
    sender.mark_sent(granted, time.now());
    Application& application = applications[origin_of(gateway)];
    auto& resting = gateways[gateway]->shards[shard].resting;
    if (!resting.empty() && resting.back().second + 1s < time.now()) resting.clear();
    const bool is_new = resting.empty();
    const size_t process = is_new ? accept(application) : resting.back().first;
    if (!is_new) resting.pop_back();
    const Instant read =
        std::max(time.now(), application.frozen_until[process]) + from_seconds(random.uniform(0, 0.001));
    application.receipts.push_back(read);
    const Duration service = service_time(request);
    const Duration proof = says_continue ? from_seconds(random.uniform(0.008, 0.02)) : service;
    if (proof < service)
      in_shard(gateway, shard, read + proof - time.now(),
               [=, this](Shard& asker) { asker.mark_read(granted, time.now()); });
    in_shard(gateway, shard, read + service - time.now() + 1ns, [=, this, &resting](Shard& asker) {
      resting.emplace_back(process, time.now());
      if (proof >= service) asker.mark_read(granted, time.now());
      asker.finish(request);
      if (on_end) on_end(decision);
    });
  });
}

std::optional<size_t> Origins::pass(const flows::Doors& doors, SourceId source) {
  double draw = random.uniform();
  for (const filter::Door& door : doors.doors) {
    draw -= door.weight;
    if (draw < 0) return door.gateway;
  }
  if (doors.for_regulars.empty()) return std::nullopt;
  const size_t gateway = doors.for_regulars[source.value % doors.for_regulars.size()].gateway;
  const Standing standing = gateways[gateway]->supervisor.sources().judge(source, {}, time.now()).standing;
  return standing >= Standing::regular ? std::optional(gateway) : std::nullopt;
}

size_t Origins::accept(const Application& application) {
  const std::vector<Instant>& frozen_until = application.frozen_until;
  const size_t process = random.below(frozen_until.size());
  if (!application.shares_socket || frozen_until[process] <= time.now()) return process;
  return std::ranges::min_element(frozen_until) - frozen_until.begin();
}

std::shared_ptr<Tally> Origins::offer(size_t gateway, double rps, Duration span, Request like) {
  auto tally = std::make_shared<Tally>();
  arrive({gateway, rps, time.now() + span, like, tally});
  return tally;
}

void Origins::arrive(const Stream& stream) {
  time.after(from_seconds(random.exponential(1 / stream.rps)), [this, stream] {
    if (time.now() > stream.end) return;
    const auto enter = [this, stream] {
      Request next = stream.like;
      if (next.source == SourceId()) next.source = source_of(IpAddress::from_v4(random()));
      request(stream.gateway, random.below(gateways[stream.gateway]->shards.size()), next, stream.tally);
    };
    if (!stream.like.first) {
      enter();
    } else if (random.chance(gateways[stream.gateway]->supervisor.room().bearable)) {
      time.after(400ms, enter);
    } else {
      ++stream.tally->turned_away;
    }
    arrive(stream);
  });
}

void Origins::schedule(size_t gateway, size_t shard) {
  ShardProcess& process = gateways[gateway]->shards[shard];
  const auto due = process.shard.next_wake(time.now());
  if (!due || *due >= process.wake) return;
  process.wake = *due;
  time.at(*due, [=, this, &process] {
    if (process.wake != *due) return;
    in_shard(gateway, shard, 0s, [this, &process](Shard& woken) {
      while (woken.serve_one(time.now())) {
      }
      process.wake = Instant::max();
    });
  });
}

// Summaries and allowances each take a millisecond, and wait while their shard is paused.
void Origins::tick(size_t index) {
  Gateway& gateway = *gateways[index];
  if (gateway.dead) return;
  const Supervisor::Orders orders = gateway.supervisor.tick(time.now());
  const auto news = std::make_shared<News>(orders.news.value_or(News()));
  for (const NodeId heir : orders.heirs) {
    learn(whole_histories(gateway.supervisor.histories(), time.now()),
          gateways[heir.value]->supervisor.histories(), time.now());
  }
  for (const auto& [to, report] : orders.reports) {
    time.after(origin_of(to.value) == origin_of(index) ? 1ms : detour_time / 2, [=, this] {
      gateways[to.value]->supervisor.handle_report({static_cast<std::uint32_t>(index)}, report, time.now());
      learn(*news, gateways[to.value]->supervisor.histories(), time.now());
    });
  }
  const auto allowance = std::make_shared<Bytes>(encode(orders.allowance));
  for (size_t shard = 0; shard < gateway.shards.size(); ++shard) {
    in_shard(index, shard, 1ms, [=, this, &gateway](Shard& process) {
      const auto summary = process.allow(decode_allowance(*allowance).value(), time.now());
      if (!summary) return;
      time.after(1ms, [=, this, &gateway, bytes = encode(*summary)] {
        gateway.supervisor.handle_summary(shard, decode_summary(bytes).value(), time.now());
      });
    });
  }
  for (const Supervisor::Ban& ban : orders.bans) banned.push_back(ban.source);
  for (const Supervisor::Eviction& eviction : orders.evictions) {
    if (on_eviction) on_eviction(eviction.connection);
  }
  time.after(kTickPeriod, [this, index] { tick(index); });
}

size_t Origins::peak_receipts(size_t origin) {
  std::vector<Instant>& receipts = applications[origin].receipts;
  std::ranges::sort(receipts);
  size_t peak = 0;
  for (size_t first = 0, last = 0; last < receipts.size(); ++last) {
    while (receipts[last] - receipts[first] > 1s) ++first;
    peak = std::max(peak, last - first + 1);
  }
  return peak;
}

double Origins::least_rate(size_t origin, Instant from, Instant until) {
  std::vector<Instant>& receipts = applications[origin].receipts;
  std::ranges::sort(receipts);
  double least = HUGE_VAL;
  for (; from + 5s <= until; from += 250ms) {
    least = std::min<double>(
        least, std::ranges::lower_bound(receipts, from + 5s) - std::ranges::lower_bound(receipts, from));
  }
  return least / 5;
}

}  // namespace seawall::admission
