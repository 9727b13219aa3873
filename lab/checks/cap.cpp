// Promise 3: no origin receives more than its cap, excess is refused in so many words, and nothing else is.
#include <algorithm>

#include "lab/checks/checks.hpp"
#include "lab/checks/findings.hpp"
#include "lab/checks/waits.hpp"

namespace seawall::lab::checks {
namespace {

using history::Attempt;
using history::Ending;
using history::Receipt;

constexpr double kNoRefusalBelow = 0.9;
constexpr double kLeastUse = 0.95;
constexpr Duration kFastAnswer = 50ms;
/// A refusal may answer demand this old: a request waits briefly, and word of a closing door takes time.
constexpr Duration kDemandMemory = 3s;
constexpr size_t kUseWindowSeconds = 5;

/// Moments, to be counted in windows.
class Moments {
 public:
  void add(Instant at) { moments_.push_back(at); }
  void sort() { std::ranges::sort(moments_); }

  [[nodiscard]] size_t between(Instant from, Instant until) const {
    return std::ranges::lower_bound(moments_, until) - std::ranges::lower_bound(moments_, from);
  }
  /// The most in any one second that ends between these times.
  [[nodiscard]] size_t peak(Instant from, Instant until) const {
    size_t most = 0;
    for (Instant end = until; end >= from; end -= 50ms) most = std::max(most, between(end - 1s, end));
    return most;
  }

 private:
  std::vector<Instant> moments_;
};

struct Refusal {
  const ConnectionStory* story = nullptr;
  const Attempt* attempt = nullptr;
  std::string_view how;
};

class CapCheck {
 public:
  CapCheck(const Run& run, report::Refusals& figures)
      : run_(run), figures_(figures), findings_(run), received_(run.setup.origins.size()) {}

  report::Promise judge() {
    for (size_t origin = 0; origin < received_.size(); ++origin) check_windows(origin);
    for (const ConnectionStory& story : run_.connections) check_connection(story);
    for (const RequestStory& story : run_.requests) check_refused_request(story);
    count_demand();
    for (const Refusal& refusal : refusals_) check_need(refusal);
    check_use();
    return findings_.promise();
  }

 private:
  void check_windows(size_t origin) {
    const history::OriginSetup& setup = run_.setup.origins[origin];
    std::vector<const Receipt*> receipts;
    size_t first = 0;
    Instant reported = kAlways;
    for (const Receipt& receipt : run_.all<Receipt>()) {
      if (std::cmp_not_equal(receipt.origin, origin)) continue;
      received_[origin].add(receipt.at);
      receipts.push_back(&receipt);
      while (receipt.at - receipts[first]->at >= 1s) ++first;
      const size_t count = receipts.size() - first;
      if (count <= setup.cap_rps || receipt.at - reported < 1s) continue;
      reported = receipt.at;
      findings_.add_violation(
          "over the cap", receipt.at,
          fmt::format("{} received {} requests in {:.1f} ms, and its cap is {} a second", setup.name, count,
                      to_milliseconds(receipt.at - receipts[first]->at), setup.cap_rps),
          {*receipts[first], receipt});
    }
    findings_.add_cases("sliding windows", receipts.size());
  }

  void check_connection(const ConnectionStory& story) {
    const history::Connection& connection = *story.connection;
    if (story.attempts.empty()) return;
    if (connection.ending == Ending::refused)
      add_refusal({&story, story.attempts.front(), "at the SYN"}, figures_.at_syn);
    for (const Attempt* attempt : story.attempts) {
      if (is_refusal(*attempt)) add_refusal({&story, attempt, "with 503"}, figures_.with_503);
    }
    if (!story.was_established()) return check_unopened(story);
    findings_.add_cases("handshakes");
    if (story.last_answer()) return;

    const bool cut_short = (connection.ending == Ending::reset || connection.ending == Ending::hung_up) &&
                           path_was_flawless(story) && !gateway_failed(story);
    if (connection.ending == Ending::reset && connection.bytes_acked == 0) {
      if (cut_short)
        add_refusal({&story, story.attempts.front(), "after the handshake"}, figures_.after_handshake);
    } else if (cut_short || (hung(run_, story) && !lacked_bytes(run_, story))) {
      findings_.add_violation(
          "half-accepted", connection.at,
          fmt::format("{} finished its handshake, had {} bytes acknowledged, and {} with neither answer nor "
                      "refusal",
                      run_.describe(story), connection.bytes_acked, cut_short ? "was closed" : "timed out"),
          run_.evidence(story));
    }
  }

  void check_unopened(const ConnectionStory& story) {
    if (!syns_were_ignored(run_, story)) return;
    findings_.add_violation(
        "SYN ignored", story.connection->at,
        fmt::format("the SYNs of {} reached a working site, and got neither handshake nor reset",
                    run_.describe(story)),
        run_.evidence(story));
  }

  [[nodiscard]] bool gateway_failed(const ConnectionStory& story) const {
    return std::ranges::any_of(run_.possible_gateways(story), [&](const GatewayHealth& gateway) {
      return gateway.failing.touches(story.connection->dialled, story.connection->at);
    });
  }

  [[nodiscard]] bool path_was_flawless(const ConnectionStory& story) const {
    return std::ranges::all_of(story.packets, [&](const history::ClientPacket* packet) {
      return packet->syn ||
             (packet->fate == history::Fate::delivered &&
              run_.health.sites.at(packet->site).working.covers(packet->at, story.connection->at));
    });
  }

  void add_refusal(const Refusal& refusal, std::uint64_t& figure) {
    findings_.add_cases("refusals");
    if (refusal.attempt->at >= run_.zero) refusals_.push_back(refusal);
    if (run_.second_of(refusal.attempt->at)) ++figure;
  }

  void check_refused_request(const RequestStory& story) {
    bool never_passed_on = true;
    bool said_held = false;
    const Attempt* refusal = nullptr;  // if that is what the last try to be sent got
    for (const Attempt* attempt : story.attempts) {
      const auto report = [&](std::string_view kind, std::string_view what) {
        findings_.add_violation(kind, attempt->at, fmt::format("request {} {}", attempt->request, what),
                                story.evidence());
      };
      if (is_refusal(*attempt) && !attempt->retry_after)
        report("no Retry-After", "got 503 without Retry-After");
      if (is_refusal(*attempt) && story.receipt_of(*attempt) != nullptr)
        report("refused but received", "got 503, yet it reached the application");
      // A gateway that is cut off in mid-claim cannot free the key, and may say so. It has not refused.
      const bool conflict = attempt->status == 409 || attempt->status == 422;
      said_held |= attempt->reason == "key_held";
      const bool held = attempt->status == 409 && said_held && ledger_was_disturbed(*attempt);
      if (never_passed_on && conflict && !held) {
        report(refusal != nullptr ? "refusal used up the key" : "conflict on an unused key",
               fmt::format("had never been passed on, yet try {} got {}", attempt->number, attempt->status));
      }
      if (attempt->position >= 0) refusal = is_refusal(*attempt) ? attempt : nullptr;
      never_passed_on &= is_refusal(*attempt) || attempt->position < 0 || (held && story.receipts.empty());
    }
  }

  [[nodiscard]] bool ledger_was_disturbed(const Attempt& attempt) const {
    return std::ranges::any_of(run_.health.gateway_troubled, [&](const Spans& troubled) {
      return troubled.touches(attempt.sent, attempt.at);
    });
  }

  /// Demand is counted twice: as clients sent it, and as it reached the mesh, which differs after an outage.
  void count_demand() {
    for (const Attempt& attempt : run_.all<Attempt>()) sent_.add(attempt.sent);
    for (const Refusal& refusal : refusals_) arrived_.add(refusal.attempt->at);
    for (const Receipt& receipt : run_.all<Receipt>()) {
      arrived_.add(receipt.at);
      if (receipt.sender != history::Sender::client) sent_.add(receipt.at);
      if (receipt.service >= kFastAnswer) slow_.add(receipt.at + receipt.service);
    }
    for (Moments* moments : {&sent_, &arrived_, &slow_}) moments->sort();
  }

  /// The tail of an ordinary service time does not count.
  [[nodiscard]] bool answers_were_fast(Instant from, Instant until) const {
    return slow_.between(from, until + 1s) <= 1 + arrived_.between(from, until) / 50;
  }

  [[nodiscard]] double live_cap(size_t origin, Instant from, Instant until) const {
    const history::OriginSetup& setup = run_.setup.origins[origin];
    double cap = 0;
    for (size_t gateway = 0; gateway < run_.health.gateways.size(); ++gateway) {
      if (std::cmp_equal(run_.health.origin_of_gateway[gateway], origin) &&
          run_.health.gateways[gateway].serving.covers(from, until))
        cap += setup.cap_rps / setup.gateways;
    }
    return cap;
  }

  [[nodiscard]] double live_cap(Instant from, Instant until) const {
    double cap = 0;
    for (size_t origin = 0; origin < received_.size(); ++origin) cap += live_cap(origin, from, until);
    return cap;
  }

  void check_need(const Refusal& refusal) {
    const Instant at = refusal.attempt->at;
    const Instant from = std::max(refusal.attempt->sent, at - kDemandMemory) - kDemandMemory;
    if (!run_.health.ledger_majority.covers(from, at)) return;
    const double cap = live_cap(from, at);
    const size_t demand = std::max(sent_.peak(from, at), arrived_.peak(from, at));
    if (demand >= kNoRefusalBelow * cap) return;
    findings_.add_violation(
        "needless refusal", at,
        fmt::format("request {} on {} was refused {}, while demand was at most {} a second against live caps "
                    "of {}. {}",
                    refusal.attempt->request, run_.describe(*refusal.story), refusal.how, demand, cap,
                    describe_load(at - kDemandMemory, at)),
        run_.evidence(*refusal.story));
  }

  /// Only whole origins are judged, since a frozen gateway keeps a share that cannot be seen from outside.
  void check_use() {
    double all_received = 0;
    double all_allowed = 0;
    for (size_t second = 0; second + kUseWindowSeconds <= run_.length_s; second += kUseWindowSeconds) {
      const Instant from = run_.zero + std::chrono::seconds(second);
      const Instant until = from + std::chrono::seconds(kUseWindowSeconds);
      if (!demand_was_excess(from - kDemandMemory, until)) continue;
      double received = 0;
      double allowed = 0;
      for (size_t origin = 0; origin < received_.size(); ++origin) {
        const double cap = run_.setup.origins[origin].cap_rps;
        if (std::round(live_cap(origin, from, until)) < cap) continue;
        received += received_[origin].between(from, until);
        allowed += cap * kUseWindowSeconds;
      }
      findings_.add_cases("5 s of excess demand");
      all_received += received;
      all_allowed += allowed;
      if (received >= kLeastUse * allowed) continue;
      findings_.add_violation(
          "cap left unused", from,
          fmt::format(
              "in 5 s of excess demand the origins received {} requests, {:.1f}% of their live caps. {}",
              received, 100 * received / allowed, describe_load(from, until)),
          {});
    }
    if (all_allowed > 0) figures_.cap_use = all_received / all_allowed;
  }

  /// What an origin takes is no demand on the others, even while it is not yet in order.
  [[nodiscard]] double room(Instant from, Instant until) const {
    double total = 0;
    for (size_t origin = 0; origin < received_.size(); ++origin)
      total += std::max<double>(live_cap(origin, from, until), received_[origin].between(from, until));
    return total;
  }

  [[nodiscard]] std::string describe_load(Instant from, Instant until) const {
    const auto by_second = [&](const Moments& moments) {
      std::vector<size_t> counts;
      for (Instant at = from; at < until; at += 1s) counts.push_back(moments.between(at, at + 1s));
      return fmt::to_string(fmt::join(counts, " "));
    };
    std::string text = fmt::format("Each second from {:.1f} s: received or refused {}", run_.seconds(from),
                                   by_second(arrived_));
    for (size_t origin = 0; origin < received_.size(); ++origin) {
      text += fmt::format("; {} got {} of a live cap of {}", run_.setup.origins[origin].name,
                          by_second(received_[origin]), live_cap(origin, from, until));
    }
    return text;
  }

  [[nodiscard]] bool demand_was_excess(Instant from, Instant until) const {
    if (!run_.health.ledger_majority.covers(from, until) || !answers_were_fast(from, until)) return false;
    for (Instant at = from; at < until; at += 1s) {
      if (live_cap(at, at + 1s) == 0 || arrived_.between(at, at + 1s) <= room(at, at + 1s)) return false;
    }
    return true;
  }

  const Run& run_;
  report::Refusals& figures_;
  Findings findings_;
  std::vector<Refusal> refusals_;
  std::vector<Moments> received_;  // by origin
  Moments sent_;
  Moments arrived_;
  Moments slow_;
};

}  // namespace

report::Promise check_cap(const Run& run, report::Report& report) {
  return CapCheck(run, report.refusals.emplace()).judge();
}

}  // namespace seawall::lab::checks
