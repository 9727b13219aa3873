// Origins of real Governors on virtual time, with open-loop clients.
#pragma once

#include <memory>

#include "admission/governor.hpp"
#include "tests/support/virtual_time.hpp"

namespace seawall::admission {

struct Tally {
  double granted = 0;
  double refused = 0;
  double turned_away = 0;  ///< First requests whose connection the door refused.
  double late = 0;         ///< Granted after more than half a second.
};

class Origins {
 public:
  Origins(int origin_count, int gateways_each, std::uint32_t cap, std::uint64_t seed = 1) : random(seed) {
    for (int origin = 0; origin < origin_count; ++origin) {
      config_.origins.push_back({.cap_rps = cap});
      for (int i = 0; i < gateways_each; ++i) {
        config_.origins.back().gateways.push_back({{.id = {static_cast<std::uint32_t>(gateways.size())}}});
        gateways.emplace_back();
      }
    }
    for (size_t i = 0; i < gateways.size(); ++i) {
      gateways[i] = std::make_unique<Gateway>(NodeId{static_cast<std::uint32_t>(i)}, config_, time.now());
      time.after(from_seconds(random.uniform(0, 0.1)), [this, i] { tick(i); });
    }
    time.run_for(2s);
  }

  /// Poisson arrivals for a while, each from its own address unless one is given.
  std::shared_ptr<Tally> offer(size_t gateway, double rps, Duration span,
                               Standing standing = Standing::established,
                               std::optional<IpAddress> source = {}) {
    auto tally = std::make_shared<Tally>();
    arrive({gateway, rps, time.now() + span, standing, source, tally});
    return tally;
  }

  void request(size_t gateway, const IpAddress& source, Standing standing,
               const std::shared_ptr<Tally>& tally, const OnPermit& then = {}) {
    Governor& governor = gateways[gateway]->governor;
    const auto on_permit = [=, this, &governor, asked = time.now()](bool granted) {
      ++(granted ? tally->granted : tally->refused);
      if (then) then(granted);
      if (!granted) return;
      tally->late += time.now() - asked > 500ms ? 1 : 0;
      const Instant begun = std::max(time.now(), stalled_until);
      time.at(begun + from_seconds(random.exponential(service_s)), [=, this, &governor] {
        governor.finish(time.now());
        schedule(gateway);
      });
    };
    governor.request(source, standing, on_permit, time.now());
    schedule(gateway);
  }

  struct Gateway {
    Gateway(NodeId id, const config::MeshConfig& config, Instant now) : governor(id, config, now) {}
    Governor governor;
    Instant wake = Instant::max();
    bool dead = false;
    bool draining = false;
  };

  test::VirtualTime time;
  Random random;
  double service_s = 0.004;
  Instant stalled_until;  ///< The applications answer nothing before this.
  std::vector<std::unique_ptr<Gateway>> gateways;
  int ticks_all_closed = 0;

 private:
  struct Stream {
    size_t gateway;
    double rps;
    Instant end;
    Standing standing;
    std::optional<IpAddress> source;
    std::shared_ptr<Tally> tally;
  };

  void arrive(const Stream& stream) {
    time.after(from_seconds(random.exponential(1 / stream.rps)), [this, stream] {
      if (time.now() > stream.end) return;
      const auto enter = [this, stream] {
        request(stream.gateway, stream.source.value_or(IpAddress::from_v4(random())), stream.standing,
                stream.tally);
      };
      if (stream.standing != Standing::fresh) {
        enter();
      } else if (random.chance(gateways[stream.gateway]->governor.door().room().bearable)) {
        time.after(400ms, enter);
      } else {
        ++stream.tally->turned_away;
      }
      arrive(stream);
    });
  }

  void schedule(size_t index) {
    Gateway& gateway = *gateways[index];
    const auto due = gateway.governor.next_wake();
    if (!due || *due >= gateway.wake) return;
    gateway.wake = *due;
    time.at(*due, [this, &gateway, index, due] {
      if (gateway.wake != *due) return;
      while (gateway.governor.serve_one(time.now())) {
      }
      gateway.wake = Instant::max();
      schedule(index);
    });
  }

  void tick(size_t index) {
    if (gateways[index]->dead) return;
    for (const auto& [to, report] : gateways[index]->governor.tick(time.now())) {
      time.after(1ms, [=, this] {
        gateways[to.value]->governor.handle_report({static_cast<std::uint32_t>(index)}, report, time.now());
      });
    }
    const auto closed = [](const auto& gateway) { return gateway->governor.door().closed(); };
    if (index == 0 && std::ranges::all_of(gateways, closed)) ++ticks_all_closed;
    schedule(index);
    time.after(kTickPeriod, [this, index] { tick(index); });
  }

  config::MeshConfig config_;
};

}  // namespace seawall::admission
