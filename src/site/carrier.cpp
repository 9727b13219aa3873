#include "site/carrier.hpp"

#include "base/error.hpp"
#include "rules/live_clients.hpp"

namespace seawall::site {
namespace {

static_assert(rules::kFullPacketBytes == flows::kMaxPacketBytes);

steering::Received received_on(const filter::LinkCounters& link) {
  // Not closed_port, since the rules leave a service's port open at every address of its prefix.
  filter::Tally junk = link[filter::Verdict::wrong_protocol];
  junk += link[filter::Verdict::fragment];
  return {link.offered().packets, link.offered().bytes, link.passed().packets,
          link.passed().bytes,    junk.packets,         junk.bytes};
}

}  // namespace

Carrier::Carrier(node::Node& node, flows::ArrivalHandler on_arrival, std::function<void()> on_lease)
    : node_(node),
      rule_room_(node),
      dataplane_(node.loop(), node.config(), self(), flows::kMaxPacketBytes, node.mesh().hash_seed(),
                 rule_room_.capacity()),
      forwarding_(node, dataplane_, std::move(on_arrival)),
      rules_(node, rule_hooks(std::move(on_lease))) {}

void Carrier::attach(bool is_restart) {
  try {
    dataplane_.attach();
  } catch (const Error&) {
    if (!is_restart) throw;
  }
  attached_ = true;
  tunnels().ask_for_replies();
}

TrafficPass::Hooks Carrier::traffic_pass_hooks(std::function<void()> on_passed,
                                               std::function<void()> on_alone) {
  return {.readiness =
              [this] {
                const Instant now = Clock::now();
                return gate_.announce_until(now) > now ? std::optional(dataplane_.enforced_version())
                                                       : std::nullopt;
              },
          .attach = [this] { attach(true); },
          .freeze =
              [this] {
                frozen_ = true;
                return dataplane_.enforced_version();
              },
          .on_passed = std::move(on_passed),
          .on_alone = std::move(on_alone),
          .serves_until = [this] { return gate_.announce_until(Clock::now()); },
          .forwarded = [this] { return tunnels().forwarded_packets(); }};
}

std::vector<steering::Received> Carrier::received() {
  std::vector<steering::Received> totals;
  std::ranges::transform(dataplane_.counters(), std::back_inserter(totals), received_on);
  return totals;
}

void Carrier::commit(rules::Version version) {
  try {
    dataplane_.commit(version);
    rule_room_.note_commit();
  } catch (const Error&) {
    rule_room_.note_refusal(dataplane_.refused_size());
    throw;
  }
}

rollout::SiteHooks Carrier::rule_hooks(std::function<void()> on_lease) {
  const auto unless_frozen = [this](const auto& act) {
    return [this, act](auto... arguments) {
      if (!frozen_) act(arguments...);
    };
  };
  return {
      .reset = unless_frozen([this] { dataplane_.reset_rules(); }),
      .stage = unless_frozen([this](std::span<const rules::Change> changes) { dataplane_.stage(changes); }),
      .commit = unless_frozen([this](rules::Version version) { commit(version); }),
      .lease = unless_frozen([this, on_lease = std::move(on_lease)](Instant until) {
        gate_.set_lease(until, Clock::now());
        on_lease();
      })};
}

}  // namespace seawall::site
