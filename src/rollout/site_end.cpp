#include "rollout/site_end.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "identity/profile.hpp"
#include "node/node.hpp"
#include "rollout/site_logic.hpp"
#include "rollout/version_file.hpp"
#include "rules/text.hpp"

namespace seawall::rollout {
namespace {

constexpr Duration kLongestOverride = 24h;
constexpr Duration kRestAfterSaving = 1s;

double seconds_left(Instant until) {
  return std::max(0.0, to_seconds(until - Clock::now()));
}

}  // namespace

class SiteEnd::Shell {
 public:
  Shell(node::Node& node, SiteHooks hooks)
      : node_(node),
        logic_(node.mesh(), std::move(hooks), node.config().rules.capacity),
        version_(node),
        timer_(node.loop(), [this](Instant now) { work(now); }) {
    logic_.remember(version_.newest(), version_.is_proven());
    node.mesh().on_receive(mesh::Topic::lease, [this](const mesh::Peer& from, ByteView payload) {
      logic_.handle_answer(from, payload, Clock::now());
    });
    node.mesh().on_receive(mesh::Topic::rules, [this](const mesh::Peer& from, ByteView payload) {
      logic_.handle_page(from, payload);
      timer_.set_no_later_than(logic_.next_due());
    });
    node.mesh().on_receive(mesh::Topic::abuse, std::bind_front(&SiteLogic::handle_partners, &logic_));
    node.mesh().on_session([this](const mesh::Peer& peer) { logic_.handle_session(peer, Clock::now()); });
    timer_.set(Clock::now());

    node.add_status("rules", [this] { return describe(); });
    node.add_metrics([this](node::Metrics& metrics) { collect(metrics); });
    node.api().add_json("GET", "/v1/lease", [this](const http::Request&) { return describe(); });
    node.api().add_json("PUT", "/v1/lease/override", [this](const http::Request& request) {
      const Duration span = std::chrono::seconds(rules::parse_lifetime(request.parameter("for")));
      if (span > kLongestOverride) throw InputError("an override lasts at most 24h");
      spdlog::warn("{} lets this site announce without a lease for {:.0f} s", request.user, to_seconds(span));
      logic_.override_until(Clock::now() + span);
      return describe();
    });
    node.api().add_json("DELETE", "/v1/lease/override", [this](const http::Request&) {
      logic_.override_until({});
      return describe();
    });
  }

 private:
  void work(Instant now) {
    logic_.work(now);
    timer_.set(logic_.next_due());
    hurry(node_.loop(), logic_.next_due());
    save_version(now);
    const bool leased = logic_.lease_until() > now;
    if (leased == std::exchange(leased_, leased)) return;
    lapses_ += leased ? 0 : 1;
    if (leased) return spdlog::info("holding a lease, at rule version {}", logic_.enforced().value);
    spdlog::warn("the lease has lapsed, at rule version {}", logic_.enforced().value);
  }

  void save_version(Instant now) {
    const bool is_due = now >= next_save_ && logic_.received() > version_.newest().version;
    if (node_.profile().is_standby || (!is_due && logic_.is_proven() == version_.is_proven())) return;
    next_save_ = now + kRestAfterSaving;
    version_.save({logic_.received(), logic_.received_term()}, logic_.is_proven());
  }

  [[nodiscard]] http::Json describe() const {
    const config::Member* stand_in = node_.config().find_member(logic_.stand_in().value_or(NodeId{}));
    return {{"enforced", logic_.enforced().value},
            {"received", logic_.received().value},
            {"caught_up", logic_.lease_until().has_value()},
            {"lease_s", seconds_left(logic_.lease_until().value_or(Instant{}))},
            {"lapses", lapses_},
            {"override_s", seconds_left(logic_.overridden_until())},
            {"source", stand_in != nullptr ? stand_in->name : "controllers"}};
  }

  void collect(node::Metrics& metrics) const {
    metrics.gauge("rules_enforced_version", "The rule version in the filter.",
                  static_cast<double>(logic_.enforced().value));
    metrics.gauge("rules_lease_held", "Whether the site has fresh proof that its rules are current.",
                  leased_ ? 1 : 0);
    metrics.gauge("rules_lease_overridden", "Whether an operator lets the site announce without a lease.",
                  logic_.overridden_until() > Clock::now() ? 1 : 0);
    metrics.counter("rules_lease_lapses_total", "Times that the lease ran out.", lapses_);
  }

  node::Node& node_;
  SiteLogic logic_;
  VersionFile version_;
  Instant next_save_;
  Timer timer_;
  bool leased_ = false;
  unsigned lapses_ = 0;
};

SiteEnd::SiteEnd(node::Node& node, SiteHooks hooks)
    : shell_(std::make_unique<Shell>(node, std::move(hooks))) {}

SiteEnd::~SiteEnd() = default;

}  // namespace seawall::rollout
